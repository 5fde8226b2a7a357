package replicas

import (
	"maps"
	"math/rand/v2"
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
	"github.com/tristore/tristore/test/correctness/fixture"
	"github.com/tristore/tristore/test/storedamage"
)

func readDatabaseFiles(f *fixture.Fixture, nodeIndex int, storeName string) storedamage.Image {
	synctest.Wait()
	files, err := storedamage.Read(f.Disks(nodeIndex).Index, f.GetDatabaseDirectory(nodeIndex, storeName))
	fixture.RequireNoError(f.T, err)
	return files
}

func findNewestWAL(files storedamage.Image) string {
	return slices.Max(slices.DeleteFunc(slices.Collect(maps.Keys(files)), func(name string) bool { return !strings.HasSuffix(name, ".log") }))
}

// loseFlushes damages one store during a power loss of all nodes: the MANIFEST and its
// tables return to olderFiles, and the newest WAL survives.
func loseFlushes(f *fixture.Fixture, nodeIndex int, storeName string, olderFiles storedamage.Image) {
	f.Crash(f.ListNodes()...)
	time.Sleep(5 * time.Second)
	currentFiles := readDatabaseFiles(f, nodeIndex, storeName)
	olderFiles[findNewestWAL(currentFiles)] = currentFiles[findNewestWAL(currentFiles)]
	fixture.RequireNoError(f.T, olderFiles.Write(f.Disks(nodeIndex).Index, f.GetDatabaseDirectory(nodeIndex, storeName)))
	f.Start(f.ListNodes()...)
	f.WaitUntilReady()
	time.Sleep(15 * time.Second)
}

// writeUntilFlushed calls write until the store has a newer WAL than olderFiles, and then twice more.
func writeUntilFlushed(f *fixture.Fixture, nodeIndex int, storeName string, olderFiles storedamage.Image, write func(padding []byte)) {
	writePadding := func() {
		padding := make([]byte, 20_000)
		for i := range padding {
			padding[i] = 'a' + byte(rand.IntN(26))
		}
		write(padding)
		time.Sleep(time.Second)
	}
	for findNewestWAL(readDatabaseFiles(f, nodeIndex, storeName)) == findNewestWAL(olderFiles) {
		writePadding()
	}
	for range 3 {
		writePadding()
	}
}

// advanceWallClocks stands for elapsed time that is too long to simulate.
func advanceWallClocks(f *fixture.Fixture, offset time.Duration) {
	for _, nodeIndex := range f.ListNodes() {
		fixture.RequireNoError(f.T, f.Node(nodeIndex).SetFaults(node.Faults{ClockOffsetMs: offset.Milliseconds(), BootClockOffsetMs: offset.Milliseconds()}))
	}
}

func countShardFiles(f *fixture.Fixture) (count int) {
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

func logHealth(f *fixture.Fixture) {
	status, err := fixture.CallAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
	f.T.Logf("health %v, findings %v, error %v, %d shard files", status.Health, status.Findings, err, countShardFiles(f))
}

func divergeIndexReplica(f *fixture.Fixture) (keys []string) {
	const storeName = node.IndexStoreDirectory
	_, status := f.FindLeader(storeName)
	affectedIndex := f.FindNodeIndex(status.Descriptor.Replicas[1].NodeId)
	olderFiles := readDatabaseFiles(f, affectedIndex, storeName)
	keys = f.PutObjects(0, "photo", 20)
	writeUntilFlushed(f, affectedIndex, storeName, olderFiles, func(padding []byte) {
		_, err := f.Node(0).Index.Put(f.T.Context(), index.Key{BucketID: f.BucketID, Name: "padding"}, f.Node(0).Control.Map().Header.Epoch,
			&indexpb.Object{ContentType: string(padding)}, index.Conditions{})
		fixture.RequireNoError(f.T, err)
	})
	loseFlushes(f, affectedIndex, storeName, olderFiles)
	f.EnsureLeader(affectedIndex, storeName)
	return keys
}

// One index drive loses a flush. The other eight replicas and all data drives are intact.
func TestOneDivergedIndexReplicaLosesNoObject(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys := divergeIndexReplica(f)
		if result := f.ReadObjects(3, keys); result.IntactCount != len(keys) {
			t.Errorf("while the diverged replica leads: %+v", result)
		}
		time.Sleep(12 * time.Minute) // The first measurement of the extent.
		logHealth(f)
		advanceWallClocks(f, 25*time.Hour)
		time.Sleep(130 * time.Second)
		logHealth(f)
		f.CheckConsistency(node.IndexStoreDirectory)
		if result := f.ReadObjects(4, keys); result.IntactCount != len(keys) {
			t.Errorf("after quarantine_period and the consistency check: %+v", result)
		}
	})
}

// A range move copies the diverged leader's rows to all nine new replicas, and deletes the eight correct ones.
func TestRangeMoveDoesNotCopyDivergedReplica(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, IndexCells: 2})
		keys := divergeIndexReplica(f)
		fixture.RequireNoError(t, f.Node(0).Index.Move(t.Context(), index.Key{BucketID: f.BucketID, Name: keys[0]}, 2))
		time.Sleep(20 * time.Second)
		f.CheckConsistency(node.IndexStoreDirectory)
		if result := f.ReadObjects(4, keys); result.IntactCount != len(keys) {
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
		f := fixture.New(t, testcluster.Options{Seed: 1, Settings: map[string]string{"collection_interval": "2s"}})
		_, status := f.FindLeader(storeName)
		affectedIndex := f.FindNodeIndex(status.Descriptor.Replicas[1].NodeId)
		f.Shutdown(gatewayIndex)
		olderFiles := readDatabaseFiles(f, affectedIndex, storeName)
		f.Start(gatewayIndex)
		f.WaitUntilReady()
		time.Sleep(5 * time.Second)
		keys := f.PutObjects(gatewayIndex, "photo", 20)
		writeUntilFlushed(f, affectedIndex, storeName, readDatabaseFiles(f, affectedIndex, storeName), func(padding []byte) {
			fixture.RequireNoError(t, f.Node(0).Control.SetBucketCORS(t.Context(), f.BucketID, padding))
		})
		logHealth(f)
		loseFlushes(f, affectedIndex, storeName, olderFiles)
		f.EnsureLeader(affectedIndex, storeName)
		time.Sleep(70 * time.Second)
		logHealth(f)
		f.CheckConsistency(storeName)
		if result := f.ReadObjects(4, keys); result.IntactCount != len(keys) {
			t.Errorf("after one sweep and the consistency check: %+v", result)
		}
	})
}
