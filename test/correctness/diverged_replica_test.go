package correctness

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/storedamage"
)

func (f *fixture) getDatabaseDirectory(nodeIndex int, storeName string) string {
	return path.Join(f.Config.Nodes[nodeIndex].IndexDirectory, storeName, "database")
}

func (f *fixture) readDatabaseFiles(nodeIndex int, storeName string) storedamage.Image {
	synctest.Wait()
	files, err := storedamage.Read(f.Disks(nodeIndex).Index, f.getDatabaseDirectory(nodeIndex, storeName))
	requireNoError(f.t, err)
	return files
}

func findNewestWAL(files storedamage.Image) string {
	return slices.Max(slices.DeleteFunc(slices.Collect(maps.Keys(files)), func(name string) bool { return !strings.HasSuffix(name, ".log") }))
}

// loseFlushes damages one store during a power loss of all nodes: the MANIFEST and its
// tables return to olderFiles, and the newest WAL survives.
func (f *fixture) loseFlushes(nodeIndex int, storeName string, olderFiles storedamage.Image) {
	f.Crash(f.ListNodes()...)
	time.Sleep(5 * time.Second)
	currentFiles := f.readDatabaseFiles(nodeIndex, storeName)
	olderFiles[findNewestWAL(currentFiles)] = currentFiles[findNewestWAL(currentFiles)]
	requireNoError(f.t, olderFiles.Write(f.Disks(nodeIndex).Index, f.getDatabaseDirectory(nodeIndex, storeName)))
	f.Start(f.ListNodes()...)
	f.WaitUntilReady()
	time.Sleep(15 * time.Second)
}

// writeUntilFlushed calls write until the store has a newer WAL than olderFiles, and then twice more.
func (f *fixture) writeUntilFlushed(nodeIndex int, storeName string, olderFiles storedamage.Image, write func(padding []byte)) {
	writePadding := func() {
		padding := make([]byte, 20_000)
		for i := range padding {
			padding[i] = 'a' + byte(rand.IntN(26))
		}
		write(padding)
		time.Sleep(time.Second)
	}
	for findNewestWAL(f.readDatabaseFiles(nodeIndex, storeName)) == findNewestWAL(olderFiles) {
		writePadding()
	}
	for range 3 {
		writePadding()
	}
}

func (f *fixture) ensureLeader(nodeIndex int, storeName string) {
	leaderIndex, _ := f.findLeader(storeName)
	f.t.Logf("the affected node is %d; the %s leader after the power loss is %d", nodeIndex, storeName, leaderIndex)
	f.WaitUntil(func() error {
		if leaderIndex, _ := f.findLeader(storeName); leaderIndex != nodeIndex {
			f.findHost(leaderIndex, storeName).TransferLeadership(firstGroupID, f.ListNodeIDs(nodeIndex)[0])
			time.Sleep(2 * time.Second)
			return fmt.Errorf("node %d leads", leaderIndex)
		}
		return nil
	})
}

// advanceWallClocks stands for elapsed time that is too long to simulate.
func (f *fixture) advanceWallClocks(offset time.Duration) {
	for _, nodeIndex := range f.ListNodes() {
		requireNoError(f.t, f.Node(nodeIndex).SetFaults(node.Faults{ClockOffsetMs: offset.Milliseconds(), BootClockOffsetMs: offset.Milliseconds()}))
	}
}

func (f *fixture) countShardFiles() (count int) {
	for _, nodeIndex := range f.ListNodes() {
		for _, drive := range f.Disks(nodeIndex).Drives {
			for _, file := range drive.ListFiles() {
				if strings.HasPrefix(file.Name, "shards/") {
					count++
				}
			}
		}
	}
	return count
}

func (f *fixture) logHealth() {
	status, err := callAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
	f.t.Logf("health %v, findings %v, error %v, %d shard files", status.Health, status.Findings, err, f.countShardFiles())
}

func (f *fixture) checkConsistency(storeName string) {
	leaderIndex, _ := f.findLeader(storeName)
	report, err := f.findHost(leaderIndex, storeName).CheckConsistency(f.t.Context(), firstGroupID)
	f.t.Logf("consistency check: %d matching and %d diverged replicas, error %v", len(report.MatchingNodeIDs), len(report.DivergedNodeIDs), err)
	time.Sleep(15 * time.Second)
}

func (f *fixture) divergeIndexReplica() (keys []string) {
	const storeName = node.IndexStoreDirectory
	_, status := f.findLeader(storeName)
	affectedIndex := f.findNodeIndex(status.Descriptor.Replicas[1].NodeId)
	olderFiles := f.readDatabaseFiles(affectedIndex, storeName)
	keys = f.putObjects(0, "photo", 20)
	f.writeUntilFlushed(affectedIndex, storeName, olderFiles, func(padding []byte) {
		_, err := f.Node(0).Index.Put(f.t.Context(), index.Key{BucketID: f.BucketID, Name: "padding"}, f.Node(0).Control.Map().Header.Epoch,
			&indexpb.Object{ContentType: string(padding)}, index.Conditions{})
		requireNoError(f.t, err)
	})
	f.loseFlushes(affectedIndex, storeName, olderFiles)
	f.ensureLeader(affectedIndex, storeName)
	return keys
}

// One index drive loses a flush. The other eight replicas and all data drives are intact.
func TestOneDivergedIndexReplicaLosesNoObject(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		keys := f.divergeIndexReplica()
		if result := f.readObjects(3, keys); result.IntactCount != len(keys) {
			t.Errorf("while the diverged replica leads: %+v", result)
		}
		time.Sleep(12 * time.Minute) // The first measurement of the extent.
		f.logHealth()
		f.advanceWallClocks(25 * time.Hour)
		time.Sleep(130 * time.Second)
		f.logHealth()
		f.checkConsistency(node.IndexStoreDirectory)
		if result := f.readObjects(4, keys); result.IntactCount != len(keys) {
			t.Errorf("after quarantine_period and the consistency check: %+v", result)
		}
	})
}

// A range move copies the diverged leader's rows to all nine new replicas, and deletes the eight correct ones.
func TestRangeMoveDoesNotCopyDivergedReplica(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, IndexCells: 2})
		keys := f.divergeIndexReplica()
		requireNoError(t, f.Node(0).Index.Move(t.Context(), index.Key{BucketID: f.BucketID, Name: keys[0]}, 2))
		time.Sleep(20 * time.Second)
		f.checkConsistency(node.IndexStoreDirectory)
		if result := f.readObjects(4, keys); result.IntactCount != len(keys) {
			t.Errorf("after the move and the consistency check: %+v", result)
		}
	})
}

// The same fault in one control store. The sweep takes the shard files of an unknown extent for strays.
func TestOneDivergedControlReplicaLosesNoObject(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const storeName, gatewayIndex = node.ControlStoreDirectory, 11
		// The sweep runs every 30 collection intervals: 30 minutes by default, and 1 minute here.
		f := newFixture(t, testcluster.Options{Seed: 1, Settings: map[string]string{"collection_interval": "2s"}})
		_, status := f.findLeader(storeName)
		affectedIndex := f.findNodeIndex(status.Descriptor.Replicas[1].NodeId)
		f.Shutdown(gatewayIndex)
		olderFiles := f.readDatabaseFiles(affectedIndex, storeName)
		f.Start(gatewayIndex)
		f.WaitUntilReady()
		time.Sleep(5 * time.Second)
		keys := f.putObjects(gatewayIndex, "photo", 20)
		f.writeUntilFlushed(affectedIndex, storeName, f.readDatabaseFiles(affectedIndex, storeName), func(padding []byte) {
			requireNoError(t, f.Node(0).Control.SetBucketCORS(t.Context(), f.BucketID, padding))
		})
		f.logHealth()
		f.loseFlushes(affectedIndex, storeName, olderFiles)
		f.ensureLeader(affectedIndex, storeName)
		time.Sleep(70 * time.Second)
		f.logHealth()
		f.checkConsistency(storeName)
		if result := f.readObjects(4, keys); result.IntactCount != len(keys) {
			t.Errorf("after one sweep and the consistency check: %+v", result)
		}
	})
}
