package objects

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/maintenance/repack"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/test/filesearch"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
)

const (
	erasedText = "ERASED-TEXT"
	erasedKey  = "photos/" + erasedText
	keptKey    = "photos/kept"
)

// putErasedAndKeptObjects writes erasedText as a key and as a content type, into an extent that stays almost full.
// It returns once the drives have that text and the object's wrapped key.
func (f *fixture) putErasedAndKeptObjects() (keptContent []byte) {
	keptContent = generateBytes(1, 200_000)
	f.WaitUntil(func() error {
		f.putObject(keptKey, keptContent)
		content := newContent([]byte(strings.Repeat(erasedText, 20)))
		_, err := f.store().Put(f.t.Context(), f.toAddress(erasedKey), content, object.Metadata{ContentType: erasedText}, object.Conditions{})
		requireError(f.t, err, nil)
		if f.getFirstLocator(keptKey).ExtentId != f.getFirstLocator(erasedKey).ExtentId {
			return fmt.Errorf("keys %q and %q are in different extents", keptKey, erasedKey)
		}
		f.erasedWrappedKeys, err = clustersearch.ListWrappedKeys(f.t.Context(), f.Node(0).Index, f.BucketID, erasedKey)
		requireError(f.t, err, nil)
		if len(f.findText(erasedText)) == 0 || len(f.findText(f.erasedWrappedKeys[0])) == 0 {
			return fmt.Errorf("no file has the name, or none has the wrapped key, of key %q", erasedKey)
		}
		return nil
	})
	return keptContent
}

// createAndDeleteErasedBucket writes erasedText as the name of a bucket.
func (f *fixture) createAndDeleteErasedBucket() {
	bucket, err := f.Node(0).Control.CreateBucket(f.t.Context(), erasedText, "root")
	requireError(f.t, err, nil)
	requireError(f.t, f.Node(0).Control.MarkBucketDeleted(f.t.Context(), bucket.Id), nil)
}

func (f *fixture) findErasedText() (paths []string) {
	for _, text := range append(f.erasedWrappedKeys, erasedText) {
		paths = append(paths, f.findText(text)...)
	}
	return paths
}

func (f *fixture) findText(text string) []string {
	paths, err := clustersearch.FindText(f.Cluster, text)
	requireError(f.t, err, nil)
	return paths
}

func (f *fixture) requireErased(keptContent []byte) {
	f.t.Helper()
	if paths := f.findErasedText(); len(paths) > 0 {
		f.t.Fatalf("the deleted object remains in %v", paths)
	}
	f.requireContent(1, keptKey, keptContent)
}

func (f *fixture) startErasure() {
	_, err := adminapi.StartErasure.Call(f.t.Context(), f.NewAdminClient(0), adminapi.Empty{})
	requireError(f.t, err, nil)
}

func (f *fixture) listRemainingLocations() []adminapi.ErasureLocation {
	erasure, err := adminapi.GetErasure.Call(f.t.Context(), f.NewAdminClient(0), adminapi.Empty{})
	requireError(f.t, err, nil)
	return erasure.Remaining
}

func (f *fixture) requireRemainingKinds(kinds ...string) {
	f.t.Helper()
	remaining := f.listRemainingLocations()
	for _, kind := range kinds {
		if !slices.ContainsFunc(remaining, func(location adminapi.ErasureLocation) bool { return location.Kind == kind }) {
			f.t.Fatalf("the remaining locations are %v, expected one of kind %s", remaining, kind)
		}
	}
}

func (f *fixture) waitForErasure() {
	f.t.Helper()
	f.WaitUntil(func() error {
		time.Sleep(time.Second)
		if remaining := f.listRemainingLocations(); len(remaining) > 0 {
			return fmt.Errorf("the erasure is incomplete in %v", remaining)
		}
		return nil
	})
}

func (f *fixture) isErasureOverdue() bool {
	status, err := adminapi.GetStatus.Call(f.t.Context(), f.NewAdminClient(0), adminapi.Empty{})
	requireError(f.t, err, nil)
	return slices.ContainsFunc(status.Findings, func(finding adminapi.Finding) bool { return finding.ID == "ERASURE_OVERDUE" })
}

func (f *fixture) setSuspensionReason(reason string) {
	requireError(f.t, f.Node(0).Control.ChangeMap(f.t.Context(), func(current *cluster.Map) (*clusterpb.MapUpdate, error) {
		header := current.Header.CloneVT()
		header.DeletionsSuspendedReason = reason
		return &clusterpb.MapUpdate{Header: header}, nil
	}), nil)
}

func TestDeletedObjectIsErasedWithinThePeriodWithoutGarbageHint(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		keptContent := f.putErasedAndKeptObjects()
		time.Sleep(25 * time.Second) // The extent is sealed, and measured without garbage.
		f.deleteObject(erasedKey)
		time.Sleep(5 * time.Second)
		for _, row := range f.listExtents() {
			_, err := cluster.ModifyExtent(t.Context(), f.Node(0).Control, row, func(current *clusterpb.Extent) bool {
				current.GarbageBytes = 0
				return current.State == clusterpb.Extent_SEALED
			})
			requireError(t, err, nil)
		}
		if len(f.findErasedText()) == 0 {
			t.Fatal("no file has the object just after its deletion")
		}
		f.createAndDeleteErasedBucket()
		for range 29 {
			time.Sleep(5 * time.Second)
			if f.isErasureOverdue() {
				t.Fatalf("the erasure is overdue in %v", f.listRemainingLocations())
			}
		}
		f.requireErased(keptContent)
	}, "erasure_period=150s", "audit_period=720h")
}

func TestShortestAcceptedErasurePeriodIsMet(t *testing.T) {
	for period, settings := range map[time.Duration][]string{
		60 * time.Second: {},
		61 * time.Second: {"extent_max_age=37s", "quarantine_period=0s"},
		66 * time.Second: {"extent_max_age=30s", "collection_interval=5s"},
	} {
		t.Run(period.String(), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				shorter := adminapi.Settings{Values: map[string]string{"erasure_period": (period - time.Second).String()}}
				_, err := adminapi.ChangeSettings.Call(t.Context(), f.NewAdminClient(0), shorter)
				if err == nil || !strings.Contains(err.Error(), "expected at least "+period.String()) {
					t.Errorf("the settings %v gave the error %v, expected one that names %v", shorter.Values, err, period)
				}
				keptContent := f.putErasedAndKeptObjects()
				f.deleteObject(erasedKey)
				f.createAndDeleteErasedBucket()
				time.Sleep(period)
				f.requireErased(keptContent)
			}, append(settings, "erasure_period="+period.String())...)
		})
	}
}

func TestRequestedErasureListsOfflineNodeAndCompletesAfterItsReturn(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		keptContent := f.putErasedAndKeptObjects()
		time.Sleep(time.Second)
		f.Crash(2)
		f.deleteObject(erasedKey)
		f.startErasure()
		time.Sleep(15 * time.Second)
		f.requireRemainingKinds("drive", "index_store", "extents")
		f.Start(2)
		f.waitForErasure()
		f.requireErased(keptContent)
	}, "audit_period=720h")
}

func TestRequestedErasureCoversRewriteThatWasPlannedBeforeTheDeletion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		reached, resume := f.pauseAt(repack.PointBeforeAllocate)
		keptContent := f.putErasedAndKeptObjects()
		<-reached
		f.deleteObject(erasedKey)
		f.startErasure()
		time.Sleep(2 * cluster.ErasureRequestDelay)
		resume()
		f.waitForErasure()
		f.requireErased(keptContent)
	}, "repack_age=1s", "audit_period=720h")
}

func TestSetAsideStoreIsErasedOnlyWhileDeletionsAreAllowed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		keptContent := f.putErasedAndKeptObjects()
		time.Sleep(time.Second)
		f.Crash(2)
		disk := f.Disks(2).Index
		directory := disk.PathJoin(f.Config.Nodes[2].IndexDirectory, node.IndexStoreDirectory)
		setAside := disk.PathJoin(directory, "corrupt")
		requireError(t, disk.Rename(disk.PathJoin(directory, "database"), setAside), nil)
		f.Start(2)
		f.deleteObject(erasedKey)
		f.setSuspensionReason("a replica is contradicted")
		f.startErasure()
		// The store is overdue after the part of erasure_period that follows the cycle.
		const reportDelay = 10 * time.Second
		settings := f.Node(0).Control.Map().Settings()
		time.Sleep(cluster.Duration(settings.ErasurePeriodMs-cluster.ComputeErasureCycleMs(settings)) + reportDelay)
		f.requireRemainingKinds("set_aside_stores")
		if paths, err := filesearch.FindText(disk, setAside, erasedText); len(paths) == 0 {
			t.Fatalf("%s lost its rows while deletions were suspended: %v", setAside, err)
		}
		if !f.isErasureOverdue() {
			t.Error("health does not report the overdue store")
		}
		f.setSuspensionReason("")
		f.waitForErasure()
		f.requireErased(keptContent)
	}, "erasure_period=2m")
}

func TestRestartsDoNotProlongTheQuarantineOfStrayFile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		clusterMap := f.Node(0).Control.Map()
		groupID := clusterMap.ListGroupIDs()[0]
		strayFile := drive.LocateShard(clusterMap, cluster.ExtentID(groupID, 1<<20), 0)
		filesystem := f.Disks(slices.Index(f.ListNodeIDs(f.ListNodes()...), strayFile.NodeID)).Drives[0]
		path := drive.ShardFilePath(strayFile.ExtentID, strayFile.Slot)
		requireError(t, errors.Join(filesystem.MakeDirectory("shards"), filesystem.MakeDirectory(filepath.Dir(path))), nil)
		file, err := filesystem.Open(path, drivefs.ModeCreate)
		requireError(t, err, nil)
		requireError(t, file.Close(), nil)
		hasFile := func() bool {
			return slices.ContainsFunc(f.listShardFiles(), func(entry drivefs.Entry) bool { return entry.Name == path })
		}
		for restartCount := range 4 {
			if restartCount <= 2 && !hasFile() {
				t.Fatalf("%s was deleted within quarantine_period, after %d restarts", path, restartCount)
			}
			f.Kill(f.ListNodes()...)
			f.Start(f.ListNodes()...)
			time.Sleep(12 * time.Second)
		}
		if hasFile() {
			t.Fatalf("%s remains after quarantine_period", path)
		}
	}, "quarantine_period=30s")
}

// requireRecoveryExtentsToExpire fails if a recovery extent reaches the age of erasure_period within duration.
func (f *fixture) requireRecoveryExtentsToExpire(duration time.Duration) {
	client := f.Node(0).Control
	query := cluster.ExtentQuery{GroupIDs: client.Map().ListGroupIDs()}
	var maxAge time.Duration
	for range duration / time.Second {
		time.Sleep(time.Second)
		requireError(f.t, cluster.VisitExtents(f.t.Context(), client, query, func(row *clusterpb.Extent) error {
			if cluster.IsRecoveryExtent(row.Id) {
				maxAge = max(maxAge, client.Now().Sub(time.UnixMilli(max(row.ErasedBeforeMs, f.periodChangesMs[row.Id]))))
			}
			return nil
		}), nil)
	}
	f.t.Logf("the maximum age of a recovery extent is %v", maxAge)
	if erasurePeriod := cluster.Duration(client.Map().Settings().ErasurePeriodMs); maxAge == 0 || maxAge >= erasurePeriod {
		f.t.Fatalf("expected an age between 0 and erasure_period (%v)", erasurePeriod)
	}
}

// setErasurePeriod bypasses the validation, because a cluster keeps a shorter period that release 0.3.0 has accepted.
func (f *fixture) setErasurePeriod(period time.Duration) {
	f.changeHeader(func(header *clusterpb.Header) { header.Settings.ErasurePeriodMs = period.Milliseconds() })
	client := f.Node(0).Control
	f.periodChangesMs = map[uint64]int64{}
	changeMs := client.Now().UnixMilli()
	requireError(f.t, cluster.VisitExtents(f.t.Context(), client, cluster.ExtentQuery{GroupIDs: client.Map().ListGroupIDs()}, func(row *clusterpb.Extent) error {
		if row.IsSpare {
			f.periodChangesMs[row.Id] = changeMs
		}
		return nil
	}), nil)
}

// Requested checkpoints start 11 s after an extent is due, which is too late for this erasure_period.
func TestRecoveryExtentsExpireWithinShortErasurePeriod(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, f *fixture) {
		f.setErasurePeriod(30 * time.Second)
		f.putObject(keptKey, generateBytes(1, 1000))
		f.requireRecoveryExtentsToExpire(time.Minute)
	}, "quarantine_period=3s", "epoch_interval=500ms")
}

func TestRecoveryExtentsExpireWhenOneStoreLeadsManyRanges(t *testing.T) {
	runWithOneLeader(t, 60, 45*time.Second)
}

func TestRecoveryExtentsOfHundredsOfRangesExpireWithinShortErasurePeriod(t *testing.T) {
	shortestPeriod := cluster.Duration(cluster.ComputeMinErasurePeriodMs(&clusterpb.Settings{}))
	runWithOneLeader(t, 200, shortestPeriod, "quarantine_period=3s", "epoch_interval=1s", "collection_interval=1s")
}

// runWithOneLeader requires that recovery extents expire while one store leads splitCount+1 ranges, with round trips of 70 ms.
func runWithOneLeader(t *testing.T, splitCount int, erasurePeriod time.Duration, settings ...string) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.setErasurePeriod(erasurePeriod)
		var splitKeys []index.Key
		for keyIndex := range splitCount {
			splitKeys = append(splitKeys, index.Key{BucketID: f.BucketID, Name: fmt.Sprint(keyIndex)})
		}
		requireError(t, f.Node(0).Index.Split(t.Context(), splitKeys), nil)
		time.Sleep(2 * time.Second) // The children elect their leaders.
		for _, nodeIndex := range f.ListNodes() {
			requireError(t, f.Node(nodeIndex).SetFaults(node.Faults{LeadershipTarget: f.Config.Nodes[0].Name}), nil)
		}
		f.Network.SetLatency(func(_, _ uint32) time.Duration { return 35 * time.Millisecond }, 0)
		f.requireRecoveryExtentsToExpire(max(time.Minute, erasurePeriod*4/3))
	}, settings...)
}

// The block stands for a stripe that a paused drive has appended after it missed the trim of the seal.
func TestErasureCoversBlocksBeyondASeal(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		keptContent := generateBytes(1, 200_000)
		f.putObject(keptKey, keptContent)
		time.Sleep(20 * time.Second)
		row, err := f.Node(0).Control.GetExtent(t.Context(), f.getFirstLocator(keptKey).ExtentId)
		requireError(t, err, nil)
		block := buffer.Get(drive.BlockSize)
		copy(block.Bytes, erasedText)
		drive.WriteTrailers(block.Bytes, row.Id, 0, row.BlockCount)
		shard := drive.LocateShard(f.Node(0).Control.Map(), row.Id, 0)
		payload := rpc.Payload{Buffer: block, Bytes: block.Bytes}
		requireError(t, f.Node(0).Drives.WriteRepair(t.Context(), drive.ClassRepair, shard, row.BlockCount, payload), nil)
		if len(f.findErasedText()) == 0 {
			t.Fatal("no file has the block before the erasure")
		}
		f.startErasure()
		f.waitForErasure()
		f.requireErased(keptContent)
	}, "audit_period=720h")
}
