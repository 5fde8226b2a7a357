package objects

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/node"
)

func (f *fixture) setDrivesFull(isFull bool) {
	for nodeIndex, member := range f.Config.Nodes {
		faults := node.Faults{Drives: map[string]node.DriveFault{}}
		for _, path := range member.Drives {
			faults.Drives[path] = node.DriveFault{IsFull: isFull}
		}
		requireError(f.t, f.Node(nodeIndex).SetFaults(faults), nil)
	}
}

// Full drives keep the object's changes in the stores until long after the start of the erasure.
func TestRequestedErasureCoversUnarchivedChanges(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		keptContent := f.putErasedAndKeptObjects()
		f.Kill(f.ListNodes()...) // The log then needs a new extent.
		f.Start(f.ListNodes()...)
		f.setDrivesFull(true)
		time.Sleep(10 * time.Second)
		f.deleteObject(erasedKey)
		f.startErasure()
		time.Sleep(20 * time.Second)
		f.requireRemainingKinds("index_store")
		f.setDrivesFull(false)
		f.waitForErasure()
		f.requireErased(keptContent)
	}, "audit_period=720h")
}

// The file stands for the scratch database of a node that was killed during a recovery.
func TestErasureRemovesTheScratchDatabaseOfARecovery(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		filesystem := f.Disks(0).Index
		directory := filepath.Join(f.Config.Nodes[0].IndexDirectory, "recovery")
		requireError(t, filesystem.MkdirAll(directory, 0o755), nil)
		file, err := filesystem.Create(filepath.Join(directory, "000001.sst"), vfs.WriteCategoryUnspecified)
		requireError(t, err, nil)
		requireError(t, file.Close(), nil)
		f.startErasure()
		f.waitForErasure()
		_, err = filesystem.Stat(directory)
		requireError(t, err, os.ErrNotExist)
	}, "audit_period=720h")
}

// The spares have no replica when the erasure starts. One then receives a snapshot with the unarchived changes.
func TestRequestedErasureCoversUnarchivedChangesInASnapshot(t *testing.T) {
	checkErasureOfSnapshot(t, func(*fixture) {})
}

// No leader answers the spares when their purge is due.
func TestRequestedErasureCoversUnarchivedChangesInASnapshotAfterAPartition(t *testing.T) {
	checkErasureOfSnapshot(t, func(f *fixture) {
		time.Sleep(time.Second)
		voterIDs := f.Node(0).Control.Map().Cells[1].NodeIds
		spareIDs := slices.DeleteFunc(f.ListNodeIDs(f.ListNodes()...), func(nodeID uint32) bool { return slices.Contains(voterIDs, nodeID) })
		f.Network.Partition(spareIDs, voterIDs)
		time.Sleep(8 * time.Second)
		f.Network.Heal()
	})
}

func checkErasureOfSnapshot(t *testing.T, injectFault func(*fixture)) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		keptContent := f.putErasedAndKeptObjects()
		f.Kill(f.ListNodes()...) // The log then needs a new extent.
		f.Start(f.ListNodes()...)
		f.setDrivesFull(true)
		time.Sleep(10 * time.Second)
		f.deleteObject(erasedKey)
		f.startErasure()
		injectFault(f)
		time.Sleep(10 * time.Second)
		clusterMap := f.Node(0).Control.Map()
		voter := clusterMap.Nodes[clusterMap.Cells[1].NodeIds[0]].CloneVT()
		voter.State = clusterpb.Node_DRAINING
		requireError(t, f.Node(0).Control.ChangeMap(t.Context(), func(*cluster.Map) (*clusterpb.MapUpdate, error) {
			return &clusterpb.MapUpdate{Nodes: []*clusterpb.Node{voter}}, nil
		}), nil)
		time.Sleep(20 * time.Second)
		f.setDrivesFull(false)
		f.waitForErasure()
		f.requireErased(keptContent)
	}, "audit_period=720h")
}
