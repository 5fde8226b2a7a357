package objects

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance/repack"
)

// The first node loses its lease while it is paused. Both nodes then copy every record, and race for its locators.
func TestTwoNodesRewriteOneExtent(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		pausedNodes, resumed, bothVerified := make(chan int, 2), make(chan struct{}), make(chan struct{})
		var allocationCount, relocationCount atomic.Int32
		waitFor := func(ctx context.Context, event <-chan struct{}) {
			select {
			case <-event:
			case <-ctx.Done():
			}
		}
		f.setHook(func(ctx context.Context, nodeIndex int, point fault.Point) {
			switch {
			case point == repack.PointBeforeAllocate && allocationCount.Add(1) <= 2:
				pausedNodes <- nodeIndex
				waitFor(ctx, resumed)
			case point == repack.PointBeforeRelocate:
				if relocationCount.Add(1) == 2 {
					close(bothVerified)
				}
				waitFor(ctx, bothVerified)
			}
		})
		photos := f.putPhotos(40, 10_000)
		inputID := f.getFirstLocator("photo0").ExtentId
		firstNode := <-pausedNodes
		f.Network.Isolate(f.ListNodeIDs(firstNode)...)
		time.Sleep(time.Second)
		f.Network.Heal()
		time.Sleep(20 * time.Second)
		if count := allocationCount.Load(); count != 1 {
			t.Fatalf("%d rewrites have begun while the first one renews its lease, expected 1", count)
		}
		f.Network.Isolate(f.ListNodeIDs(firstNode)...)
		time.Sleep(15 * time.Second)
		f.Network.Heal()
		if secondNode := <-pausedNodes; secondNode == firstNode {
			t.Fatalf("node %d has taken its own batch again", firstNode)
		}
		f.WaitUntilReady()
		time.Sleep(10 * time.Second)
		photos["photo1"] = generateBytes(100, 20_000)
		f.putObject("photo1", photos["photo1"])
		f.deleteObject("photo2")
		delete(photos, "photo2")
		close(resumed)
		<-bothVerified
		f.waitUntilDeleted(inputID)
		f.requireContents(photos)
		f.requireAbsent("photo2")
		for key := range photos {
			f.deleteObject(key)
		}
		f.waitUntilDrivesAreEmpty()
	}, "repack_age=1s")
}

// One gateway writes into few groups, which few nodes maintain.
func TestBacklogOfOneGatewayIsRewrittenByMostNodes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		var mutex sync.Mutex
		outputCounts := map[int]int{}
		f.setHook(func(_ context.Context, nodeIndex int, point fault.Point) {
			if point == repack.PointAfterSeal {
				mutex.Lock()
				outputCounts[nodeIndex]++
				mutex.Unlock()
				time.Sleep(3 * time.Second) // A full output takes longer than a collection interval.
			}
		})
		photos := f.putPhotos(300, 100_000)
		f.waitUntilCollected()
		inputIDs := f.findExtentIDs(photos)
		f.changeHeader(func(header *clusterpb.Header) { header.Settings.RepackAgeMs = 1 })
		for inputID := range inputIDs {
			f.waitUntilDeleted(inputID)
		}
		f.requireContents(photos)
		mutex.Lock()
		defer mutex.Unlock()
		if len(outputCounts) < 9 {
			t.Errorf("the outputs of %d inputs by node are %v, expected at least 9 nodes", len(inputIDs), outputCounts)
		}
	}, "extent_max_bytes=1MiB")
}

func TestRunningRewritesKeepTheirLeasesInAControlFailover(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		var mutex sync.Mutex
		var workerIndexes []int
		listWorkers := func() []int {
			mutex.Lock()
			defer mutex.Unlock()
			return slices.Clone(workerIndexes)
		}
		resumed := make(chan struct{})
		f.setHook(func(ctx context.Context, nodeIndex int, point fault.Point) {
			if point == repack.PointAfterSeal {
				mutex.Lock()
				workerIndexes = append(workerIndexes, nodeIndex)
				mutex.Unlock()
				select {
				case <-resumed:
				case <-ctx.Done():
				}
			}
		})
		photos := f.putPhotos(30, 100_000)
		f.waitUntilCollected()
		inputIDs := f.findExtentIDs(photos)
		f.changeHeader(func(header *clusterpb.Header) { header.Settings.RepackAgeMs = 1 })
		time.Sleep(20 * time.Second)
		workers, leaderIndex := listWorkers(), f.findControlLeader()
		expectedCount := len(workers)
		if slices.Contains(workers, leaderIndex) {
			expectedCount++ // Another node takes its batch.
		}
		f.Kill(leaderIndex)
		time.Sleep(2 * time.Second)
		f.Start(leaderIndex)
		f.WaitUntilReady()
		time.Sleep(30 * time.Second)
		if actual := listWorkers(); len(workers) < 2 || len(actual) != expectedCount {
			t.Errorf("the nodes %v had outputs before the failover of node %d and %v after it, expected %d outputs", workers, leaderIndex, actual, expectedCount)
		}
		close(resumed)
		for inputID := range inputIDs {
			f.waitUntilDeleted(inputID)
		}
		f.requireContents(photos)
		f.requireNoDanglingEntry()
	}, "extent_max_bytes=1MiB")
}

func (f *fixture) findExtentIDs(objects map[string][]byte) map[uint64]bool {
	extentIDs := map[uint64]bool{}
	for key := range objects {
		extentIDs[f.getFirstLocator(key).ExtentId] = true
	}
	return extentIDs
}
