package drive_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/rpc"
)

// measureReads runs readers of each class for ten virtual seconds on a drive that serves 100 reads per
// second, and returns the reads per second of each class.
func measureReads(t *testing.T, readerCounts map[drive.Class]int) (rates [drive.ClassScrub + 1]int) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 1), nil)
		f.node.Throttled.SetSpeed(drivefs.Speed{SeekTime: 10 * time.Millisecond})
		ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
		defer cancel()
		var counts [len(rates)]atomic.Int32
		var readers sync.WaitGroup
		for class, readerCount := range readerCounts {
			for range readerCount {
				readers.Go(func() {
					for ctx.Err() == nil {
						if _, err := f.Client.Verify(ctx, class, f.shard, 0, 1); err == nil {
							counts[class].Add(1)
						}
					}
				})
			}
		}
		readers.Wait()
		for class := range rates {
			rates[class] = int(counts[class].Load()) / 10
		}
	})
	return rates
}

func TestRepairShareGrowsWithUrgencyAndClientsKeepMost(t *testing.T) {
	for _, clientCount := range []int{1, 40} {
		previous := 0
		for _, class := range []drive.Class{drive.ClassScrub, drive.ClassRepair, drive.ClassRepairUrgent, drive.ClassRepairCritical} {
			rates := measureReads(t, map[drive.Class]int{drive.ClassClient: clientCount, class: 30})
			t.Logf("%d clients: %d reads/s; %v: %d reads/s", clientCount, rates[drive.ClassClient], class, rates[class])
			if rates[class] <= previous || rates[drive.ClassClient] <= 50 {
				t.Errorf("expected more than %d reads/s for %v and more than 50 for the clients", previous, class)
			}
			previous = rates[class]
		}
	}
}

func TestRepairUsesWholeIdleDriveAndCriticalRepairGoesFirst(t *testing.T) {
	if rates := measureReads(t, map[drive.Class]int{drive.ClassRepair: 8}); rates[drive.ClassRepair] < 95 {
		t.Errorf("repair alone gets %d reads/s, expected at least 95", rates[drive.ClassRepair])
	}
	if rates := measureReads(t, map[drive.Class]int{drive.ClassRepair: 8, drive.ClassRepairCritical: 8}); rates[drive.ClassRepairCritical] < 85 {
		t.Errorf("critical repair gets %d reads/s beside other repair, expected at least 85", rates[drive.ClassRepairCritical])
	}
}

func TestOccasionalClientWaitsBehindAtMostOneRepairOperation(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		const seekTime = 10 * time.Millisecond
		f.requireError(f.appendBlocks(0, 10), nil)
		f.node.Throttled.SetSpeed(drivefs.Speed{SeekTime: seekTime})
		ctx, cancel := context.WithCancel(f.Context())
		defer cancel()
		for index := range 9 {
			class := []drive.Class{drive.ClassRepair, drive.ClassRepairUrgent, drive.ClassRepairCritical}[index%3]
			go func() {
				for ctx.Err() == nil {
					_, _ = f.Client.Verify(ctx, class, f.shard, 0, 1) // Only the load matters.
				}
			}()
		}
		for block := range uint32(10) {
			time.Sleep(503 * time.Millisecond)
			start := time.Now()
			f.requireError(f.readBlocks(f.shard, block, 1), nil)
			if elapsed := time.Since(start); elapsed > 5*seekTime/2 {
				f.Fatalf("read took %v of virtual time, expected at most two operations of %v", elapsed, seekTime)
			}
		}
	})
}

func TestRecoveryAppendIsNoSignOfClients(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		shard := f.shard
		shard.ExtentID = cluster.CatalogExtent.MakeExtentID(1, 1)
		appended := make(chan error, 1)
		f.Client.Append(drive.ClassClient, shard, 1, 0, 0, rpc.Payload{Bytes: makeBlocks(shard, 0, 1)}, time.Second, func(err error) { appended <- err })
		f.requireError(<-appended, nil)
		if f.node.Transport.Scheduler().HasClients() {
			f.Error("the node has a recent client after a recovery append")
		}
		f.requireError(f.appendBlocks(0, 1), nil)
		if !f.node.Transport.Scheduler().HasClients() {
			f.Error("the node has no recent client after an append of objects")
		}
	})
}

// The repair write takes the one grant that the repair classes share, and queues behind the append.
func TestRepairWriteDoesNotDeadlockWithWaitingBackgroundAppend(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 1), nil)
		f.node.Throttled.SetSpeed(drivefs.Speed{SeekTime: 100 * time.Millisecond})
		ctx, cancel := context.WithTimeout(f.Context(), 5*time.Second)
		defer cancel()
		go func() { _, _ = f.Client.Verify(ctx, drive.ClassRepairUrgent, f.shard, 0, 1) }() // It only holds the grant.
		time.Sleep(10 * time.Millisecond)
		appended := make(chan error, 1)
		f.Client.Append(drive.ClassRepair, f.shard, 1, 1, 0, rpc.Payload{Bytes: makeBlocks(f.shard, 1, 1)}, 5*time.Second, func(err error) { appended <- err })
		time.Sleep(10 * time.Millisecond)
		f.requireError(f.Client.WriteRepair(ctx, drive.ClassRepairUrgent, f.shard, 1, rpc.Payload{Bytes: makeBlocks(f.shard, 1, 1)}), nil)
		f.requireError(<-appended, nil)
	})
}
