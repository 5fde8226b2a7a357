package replicas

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
	"github.com/tristore/tristore/test/correctness/fixture"
)

// observerIndex is a node whose directories the tests of this file leave in place.
const observerIndex = 11

// createForeignDisks returns the disks of each node of another cluster with the same node names.
func createForeignDisks(t *testing.T) (disks []testcluster.Disks) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		disks = stopAndTakeDisks(f, f.ListNodes()...)
	})
	return disks
}

func stopAndTakeDisks(f *fixture.Fixture, nodeIndexes ...int) (disks []testcluster.Disks) {
	f.Shutdown(nodeIndexes...)
	for _, nodeIndex := range nodeIndexes {
		disks = append(disks, f.Disks(nodeIndex))
	}
	return disks
}

// waitForStoreFailures returns a node's heartbeat once the failures of both stores contain expected or,
// if that is empty, once there are none.
func waitForStoreFailures(f *fixture.Fixture, nodeIndex int, expected string) (heartbeat *controlpb.HeartbeatRequest) {
	f.T.Helper()
	matches := func(failure string) bool {
		return strings.Contains(failure, expected) && (failure == "") == (expected == "")
	}
	for range 30 {
		time.Sleep(time.Second)
		status, err := f.Node(observerIndex).Control.GetStatus(f.T.Context())
		fixture.RequireNoError(f.T, err)
		for _, nodeStatus := range status.Nodes {
			if nodeStatus.Id == f.Config.Nodes[nodeIndex].ID() {
				heartbeat = nodeStatus.LastHeartbeat
			}
		}
		if heartbeat != nil && matches(heartbeat.IndexFailure) && matches(heartbeat.ControlFailure) {
			return heartbeat
		}
	}
	f.T.Fatalf("node %d reports %v, expected store failures with %q", nodeIndex, heartbeat, expected)
	return nil
}

func requireNoMap(f *fixture.Fixture) {
	f.T.Helper()
	for _, nodeIndex := range f.ListNodes() {
		if m := f.Node(nodeIndex).Control.Map(); m.Version != 0 {
			f.T.Fatalf("node %d has a map of cluster %x, expected none", nodeIndex, m.Header.ClusterId)
		}
	}
}

func TestSeveralForeignIndexDirectoriesFailAloneAndUnchanged(t *testing.T) {
	t.Parallel()
	foreignDisks := createForeignDisks(t)[:3]
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 2})
		keys := f.PutObjects(1, "photo", 3)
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
			waitForStoreFailures(f, nodeIndex, "belongs to cluster")
			f.RequireIntactObjects(nodeIndex, keys)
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
		f := fixture.New(t, testcluster.Options{Seed: 2})
		keys := f.PutObjects(1, "photo", 3)
		f.Shutdown(storesIndex, driveIndex, machineIndex)
		for _, storeName := range storeNames {
			directory := path.Join(f.Config.Nodes[storesIndex].IndexDirectory, storeName)
			fixture.RequireNoError(t, f.Disks(storesIndex).Index.RemoveAll(directory))
			_, err := vfs.Clone(foreignDisks[storesIndex].Index, f.Disks(storesIndex).Index, directory, directory)
			fixture.RequireNoError(t, err)
		}
		f.ReplaceDisks(driveIndex, testcluster.Disks{Drives: foreignDisks[driveIndex].Drives})
		f.ReplaceDisks(machineIndex, foreignDisks[machineIndex])
		f.Start(storesIndex, driveIndex, machineIndex)
		time.Sleep(3 * time.Second)

		waitForStoreFailures(f, storesIndex, "foreign store")
		for nodeIndex, storeFailure := range map[int]string{driveIndex: "", machineIndex: "belongs to cluster"} {
			drives := waitForStoreFailures(f, nodeIndex, storeFailure).Drives
			if len(drives) != 1 || !strings.Contains(drives[0].Failure, "and this is cluster") {
				t.Errorf("node %d reports drives %v, expected a foreign one", nodeIndex, drives)
			}
		}
		if version := f.Node(machineIndex).Control.Map().Version; version != 0 {
			t.Errorf("the foreign machine has map version %d, expected no map", version)
		}
		f.RequireIntactObjects(storesIndex, keys)
		f.RequireIntactObjects(driveIndex, keys)
	})
}

func TestForeignIndexDirectoriesOnAllNodesSpreadNoMap(t *testing.T) {
	t.Parallel()
	foreignDisks := createForeignDisks(t)
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 2})
		f.Shutdown(f.ListNodes()...)
		for nodeIndex, disks := range foreignDisks {
			f.ReplaceDisks(nodeIndex, testcluster.Disks{Index: disks.Index})
		}
		f.Start(f.ListNodes()...)
		time.Sleep(10 * time.Second)
		requireNoMap(f)
	})
}

func TestSwappedDirectoriesFailAndWorkWhenSwappedBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys := f.PutObjects(1, "photo", 3)
		listStoreIDs := func() (storeIDs []uint64) {
			for nodeIndex := range 3 {
				for _, storeName := range storeNames {
					storeIDs = append(storeIDs, f.FindHost(nodeIndex, storeName).StoreID())
				}
			}
			return storeIDs
		}
		// Nodes 0 and 1 exchange their index directories, and node 2 its index and control stores.
		swapDirectories := func() {
			disks := stopAndTakeDisks(f, 0, 1, 2)
			f.ReplaceDisks(0, testcluster.Disks{Index: disks[1].Index})
			f.ReplaceDisks(1, testcluster.Disks{Index: disks[0].Index})
			first, second := f.Config.Nodes[0].IndexDirectory, f.Config.Nodes[1].IndexDirectory
			indexPath := path.Join(f.Config.Nodes[2].IndexDirectory, node.IndexStoreDirectory)
			controlPath := path.Join(f.Config.Nodes[2].IndexDirectory, node.ControlStoreDirectory)
			fixture.RequireNoError(t, errors.Join(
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
		waitForStoreFailures(f, 0, fmt.Sprintf("belongs to node %q", f.Config.Nodes[1].Name))
		waitForStoreFailures(f, 1, fmt.Sprintf("belongs to node %q", f.Config.Nodes[0].Name))
		waitForStoreFailures(f, 2, "store, not the")
		f.RequireIntactObjects(0, keys)

		swapDirectories()
		if actual := fmt.Sprint(listStoreIDs()); actual != expectedStoreIDs {
			t.Errorf("store IDs %s, expected %s", actual, expectedStoreIDs)
		}
		f.RequireIntactObjects(0, keys)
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
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: nodeCount / 3, IsIndexMounted: func(nodeIndex int) bool {
			return hasMountPoint(nodeIndex) && int64(nodeIndex) < mountedCount.Load()
		}})
		time.Sleep(2 * time.Second)
		keys := f.PutObjects(1, "photo", 3)
		ownDisks := stopAndTakeDisks(f, f.ListNodes()...)
		for _, nodeIndex := range f.ListNodes() {
			f.ReplaceDisks(nodeIndex, testcluster.Disks{Index: vfs.NewCrashableMem()})
		}
		mountedCount.Store(0)
		f.Start(f.ListNodes()...)
		time.Sleep(10 * time.Second)
		requireNoMap(f)
		for nodeIndex, disks := range ownDisks {
			if hasMountPoint(nodeIndex) {
				requireEmptyIndexDisk(f, nodeIndex)
			}
			f.ReplaceDisks(nodeIndex, testcluster.Disks{Index: disks.Index})
			mountedCount.Add(1)
			f.Start(nodeIndex)
			time.Sleep(3 * time.Second)
			if actual := f.SendRequest(nodeIndex, http.MethodGet, keys[0], ""); actual.Status != http.StatusOK && actual.Status != http.StatusServiceUnavailable {
				t.Errorf("GET after %d mounts returned %d, expected 200 or 503: %s", nodeIndex+1, actual.Status, actual.Body)
			}
		}
		f.RequireIntactObjects(1, keys)
	})
}

func requireEmptyIndexDisk(f *fixture.Fixture, nodeIndex int) {
	f.T.Helper()
	if names, err := f.Disks(nodeIndex).Index.List("/"); err != nil || len(names) > 0 {
		f.T.Errorf("the index disk of node %d has entries %v (error %v), expected none", nodeIndex, names, err)
	}
}

func TestUnmountedIndexDirectoryIsNotFormatted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isUnmounted atomic.Bool
		f := fixture.New(t, testcluster.Options{Seed: 1, IsIndexMounted: func(nodeIndex int) bool { return nodeIndex != 0 || !isUnmounted.Load() }})
		time.Sleep(2 * time.Second)
		f.ReplaceDisks(0, testcluster.Disks{Index: vfs.NewCrashableMem()})
		isUnmounted.Store(true)
		f.Start(0)
		waitForStoreFailures(f, 0, "not mounted")
		requireEmptyIndexDisk(f, 0)
		isUnmounted.Store(false)
		waitForStoreFailures(f, 0, "")
	})
}
