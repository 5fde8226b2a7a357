package correctness

import (
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

// observerIndex is a node whose directories the tests of this file leave in place.
const observerIndex = 11

// createForeignDisks returns the disks of each node of another cluster with the same node names.
func createForeignDisks(t *testing.T) (disks []testcluster.Disks) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		disks = f.stopAndTakeDisks(f.ListNodes()...)
	})
	return disks
}

func (f *fixture) stopAndTakeDisks(nodeIndexes ...int) (disks []testcluster.Disks) {
	f.Shutdown(nodeIndexes...)
	for _, nodeIndex := range nodeIndexes {
		disks = append(disks, f.Disks(nodeIndex))
	}
	return disks
}

// waitForStoreFailures returns a node's heartbeat once the failures of both stores contain expected or,
// if that is empty, once there are none.
func (f *fixture) waitForStoreFailures(nodeIndex int, expected string) (heartbeat *controlpb.HeartbeatRequest) {
	f.t.Helper()
	matches := func(failure string) bool {
		return strings.Contains(failure, expected) && (failure == "") == (expected == "")
	}
	for range 30 {
		time.Sleep(time.Second)
		status, err := f.Node(observerIndex).Control.GetStatus(f.t.Context())
		requireNoError(f.t, err)
		for _, nodeStatus := range status.Nodes {
			if nodeStatus.Id == f.Config.Nodes[nodeIndex].ID() {
				heartbeat = nodeStatus.LastHeartbeat
			}
		}
		if heartbeat != nil && matches(heartbeat.IndexFailure) && matches(heartbeat.ControlFailure) {
			return heartbeat
		}
	}
	f.t.Fatalf("node %d reports %v, expected store failures with %q", nodeIndex, heartbeat, expected)
	return nil
}

func (f *fixture) requireIntactObjects(gatewayIndex int, keys []string) {
	f.t.Helper()
	f.WaitUntil(f.Node(gatewayIndex).CheckReady)
	if result := f.readObjects(gatewayIndex, keys); result.IntactCount != len(keys) {
		f.t.Errorf("read through node %d: %+v, expected %d intact objects", gatewayIndex, result, len(keys))
	}
}

func (f *fixture) requireNoMap() {
	f.t.Helper()
	for _, nodeIndex := range f.ListNodes() {
		if m := f.Node(nodeIndex).Control.Map(); m.Version != 0 {
			f.t.Fatalf("node %d has a map of cluster %x, expected none", nodeIndex, m.Header.ClusterId)
		}
	}
}

func TestSeveralForeignIndexDirectoriesFailAloneAndUnchanged(t *testing.T) {
	t.Parallel()
	foreignDisks := createForeignDisks(t)[:3]
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 2})
		keys := f.putObjects(1, "photo", 3)
		f.Shutdown(f.ListNodes()...)
		var expectedListings []string
		for nodeIndex, disks := range foreignDisks {
			expectedListings = append(expectedListings, disks.Index.String())
			f.ReplaceDisks(nodeIndex, testcluster.Disks{Index: disks.Index})
		}
		f.Start(f.ListNodes()...)
		// Six restarted voters do not prove each other.
		if attested := f.FollowAttestationRemedy(); len(attested) != 6 || attested[0] < len(foreignDisks) {
			t.Fatalf("health named the nodes %v, expected the six voters with their own directories", attested)
		}
		for nodeIndex, disks := range foreignDisks {
			f.waitForStoreFailures(nodeIndex, "belongs to cluster")
			f.requireIntactObjects(nodeIndex, keys)
			if actual := disks.Index.String(); actual != expectedListings[nodeIndex] {
				t.Errorf("the foreign directory has files\n%s\nexpected\n%s", actual, expectedListings[nodeIndex])
			}
		}
	})
}

func TestForeignStoresDriveAndMachineAreReported(t *testing.T) {
	t.Parallel()
	const storesIndex, driveIndex, machineIndex = 0, 1, 2
	foreignDisks := createForeignDisks(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 2})
		keys := f.putObjects(1, "photo", 3)
		f.Shutdown(storesIndex, driveIndex, machineIndex)
		for _, storeName := range storeNames {
			directory := path.Join(f.Config.Nodes[storesIndex].IndexDirectory, storeName)
			requireNoError(t, f.Disks(storesIndex).Index.RemoveAll(directory))
			_, err := vfs.Clone(foreignDisks[storesIndex].Index, f.Disks(storesIndex).Index, directory, directory)
			requireNoError(t, err)
		}
		f.ReplaceDisks(driveIndex, testcluster.Disks{Drives: foreignDisks[driveIndex].Drives})
		f.ReplaceDisks(machineIndex, foreignDisks[machineIndex])
		f.Start(storesIndex, driveIndex, machineIndex)
		time.Sleep(3 * time.Second)

		f.waitForStoreFailures(storesIndex, "foreign store")
		for nodeIndex, storeFailure := range map[int]string{driveIndex: "", machineIndex: "belongs to cluster"} {
			drives := f.waitForStoreFailures(nodeIndex, storeFailure).Drives
			if len(drives) != 1 || !strings.Contains(drives[0].Failure, "and this is cluster") {
				t.Errorf("node %d reports drives %v, expected a foreign one", nodeIndex, drives)
			}
		}
		if version := f.Node(machineIndex).Control.Map().Version; version != 0 {
			t.Errorf("the foreign machine has map version %d, expected no map", version)
		}
		f.requireIntactObjects(storesIndex, keys)
		f.requireIntactObjects(driveIndex, keys)
	})
}

func TestForeignIndexDirectoriesOnAllNodesSpreadNoMap(t *testing.T) {
	t.Parallel()
	foreignDisks := createForeignDisks(t)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 2})
		f.Shutdown(f.ListNodes()...)
		for nodeIndex, disks := range foreignDisks {
			f.ReplaceDisks(nodeIndex, testcluster.Disks{Index: disks.Index})
		}
		f.Start(f.ListNodes()...)
		time.Sleep(10 * time.Second)
		f.requireNoMap()
	})
}

func TestSwappedDirectoriesFailAndWorkWhenSwappedBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		keys := f.putObjects(1, "photo", 3)
		listStoreIDs := func() (storeIDs []uint64) {
			for nodeIndex := range 3 {
				for _, storeName := range storeNames {
					storeIDs = append(storeIDs, f.findHost(nodeIndex, storeName).StoreID())
				}
			}
			return storeIDs
		}
		// Nodes 0 and 1 exchange their index directories, and node 2 its index and control stores.
		swapDirectories := func() {
			disks := f.stopAndTakeDisks(0, 1, 2)
			f.ReplaceDisks(0, testcluster.Disks{Index: disks[1].Index})
			f.ReplaceDisks(1, testcluster.Disks{Index: disks[0].Index})
			first, second := f.Config.Nodes[0].IndexDirectory, f.Config.Nodes[1].IndexDirectory
			indexPath := path.Join(f.Config.Nodes[2].IndexDirectory, node.IndexStoreDirectory)
			controlPath := path.Join(f.Config.Nodes[2].IndexDirectory, node.ControlStoreDirectory)
			requireNoError(t, errors.Join(
				disks[0].Index.Rename(path.Dir(first), path.Dir(second)),
				disks[1].Index.Rename(path.Dir(second), path.Dir(first)),
				disks[2].Index.Rename(indexPath, indexPath+".tmp"),
				disks[2].Index.Rename(controlPath, indexPath),
				disks[2].Index.Rename(indexPath+".tmp", controlPath),
			))
			f.Start(0, 1, 2)
		}
		expectedStoreIDs := fmt.Sprint(listStoreIDs())

		swapDirectories()
		f.waitForStoreFailures(0, fmt.Sprintf("belongs to node %q", f.Config.Nodes[1].Name))
		f.waitForStoreFailures(1, fmt.Sprintf("belongs to node %q", f.Config.Nodes[0].Name))
		f.waitForStoreFailures(2, "store, not the")
		f.requireIntactObjects(0, keys)

		swapDirectories()
		if actual := fmt.Sprint(listStoreIDs()); actual != expectedStoreIDs {
			t.Errorf("store IDs %s, expected %s", actual, expectedStoreIDs)
		}
		f.requireIntactObjects(0, keys)
	})
}

// The index directories of site 0 are no mount points, so its nodes fill them once control has a leader.
func TestIndexDrivesMountedAgainNodeByNodeLoseNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 18
		var mountedCount atomic.Int64
		mountedCount.Store(nodeCount)
		hasMountPoint := func(nodeIndex int) bool { return nodeIndex%3 != 0 }
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: nodeCount / 3, IsIndexMounted: func(nodeIndex int) bool {
			return hasMountPoint(nodeIndex) && int64(nodeIndex) < mountedCount.Load()
		}})
		time.Sleep(2 * time.Second)
		keys := f.putObjects(1, "photo", 3)
		ownDisks := f.stopAndTakeDisks(f.ListNodes()...)
		for _, nodeIndex := range f.ListNodes() {
			f.ReplaceDisks(nodeIndex, testcluster.Disks{Index: vfs.NewCrashableMem()})
		}
		mountedCount.Store(0)
		f.Start(f.ListNodes()...)
		time.Sleep(10 * time.Second)
		f.requireNoMap()
		for nodeIndex, disks := range ownDisks {
			if hasMountPoint(nodeIndex) {
				f.requireEmptyIndexDisk(nodeIndex)
			}
			f.ReplaceDisks(nodeIndex, testcluster.Disks{Index: disks.Index})
			mountedCount.Add(1)
			f.Start(nodeIndex)
			time.Sleep(3 * time.Second)
			if actual := f.sendRequest(nodeIndex, http.MethodGet, keys[0], ""); actual.status != http.StatusOK && actual.status != http.StatusServiceUnavailable {
				t.Errorf("GET after %d mounts returned %d, expected 200 or 503: %s", nodeIndex+1, actual.status, actual.body)
			}
		}
		f.requireIntactObjects(1, keys)
	})
}

func (f *fixture) requireEmptyIndexDisk(nodeIndex int) {
	f.t.Helper()
	if names, err := f.Disks(nodeIndex).Index.List("/"); err != nil || len(names) > 0 {
		f.t.Errorf("the index disk of node %d has entries %v (error %v), expected none", nodeIndex, names, err)
	}
}

func TestUnmountedIndexDirectoryIsNotFormatted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isUnmounted atomic.Bool
		f := newFixture(t, testcluster.Options{Seed: 1, IsIndexMounted: func(nodeIndex int) bool { return nodeIndex != 0 || !isUnmounted.Load() }})
		time.Sleep(2 * time.Second)
		f.ReplaceDisks(0, testcluster.Disks{Index: vfs.NewCrashableMem()})
		isUnmounted.Store(true)
		f.Start(0)
		f.waitForStoreFailures(0, "not mounted")
		f.requireEmptyIndexDisk(0)
		isUnmounted.Store(false)
		f.waitForStoreFailures(0, "")
	})
}
