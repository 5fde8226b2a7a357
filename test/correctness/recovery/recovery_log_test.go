package recovery

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// prepareControlLogTruncation returns a function that crashes all nodes, and removes what was appended to the catalog since the call.
func prepareControlLogTruncation(f *fixture.Fixture) (truncateLog func()) {
	type shardFile struct {
		driveIndex int
		name       string
	}
	rows := f.ListExtents(func(row *clusterpb.Extent) bool { return cluster.GetExtentKind(row.Id) == cluster.CatalogExtent })
	validBytes := map[shardFile]int64{}
	for driveIndex, filesystem := range f.ListDrives() {
		for _, row := range rows {
			for slot := range erasure.MaxIngestWidth {
				name := drive.ShardFilePath(row.Id, slot)
				if file, err := filesystem.Open(name, drivefs.ModeReadCached); err == nil {
					validBytes[shardFile{driveIndex, name}] = countValidBytes(file, row.Id, slot)
				}
			}
		}
	}
	return func() {
		f.Crash(f.ListNodes()...)
		for shard, size := range validBytes {
			file, err := f.ListDrives()[shard.driveIndex].Open(shard.name, drivefs.ModeWrite)
			fixture.RequireNoError(f.T, err)
			fixture.RequireNoError(f.T, file.Truncate(size))
			fixture.RequireNoError(f.T, file.Sync())
		}
	}
}

func countValidBytes(file drivefs.File, extentID uint64, slot int) (byteCount int64) {
	for ; ; byteCount += drive.BlockSize {
		block := make([]byte, drive.BlockSize)
		_, err := file.ReadAt(block, byteCount)
		if err != nil || !drive.VerifyBlocks(block, extentID, slot, uint32(byteCount/drive.BlockSize)).AllValid() {
			return byteCount
		}
	}
}

func TestRecoveryRestoresAPlacementGroupWhoseCreationWasLost(t *testing.T) {
	t.Parallel()
	for _, isSiteDown := range []bool{false, true} {
		t.Run(fmt.Sprint("isSiteDown=", isSiteDown), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{"extent_max_age": "10s"}})
				time.Sleep(fixture.MaxLostWrites)
				truncateLog := prepareControlLogTruncation(f)
				groupID := createOnlyWritableGroup(f)
				time.Sleep(2 * fixture.MaxLostWrites)
				keys := f.PutObjects(0, "photo", 2)
				isInGroup := func(row *clusterpb.Extent) bool {
					return cluster.ExtentGroupID(row.Id) == groupID && !cluster.IsRecoveryExtent(row.Id)
				}
				if len(f.ListExtents(isInGroup)) == 0 {
					t.Fatalf("group %d has no object extent", groupID)
				}
				time.Sleep(fixture.MaxLostWrites)
				truncateLog()

				running := f.ListNodes()
				if isSiteDown {
					running = slices.Concat(f.ListSite(0), f.ListSite(1))
				}
				f.LoseAndRecoverMetadata(running...)
				f.RequireKeys(0, keys, nil)
				f.Start(f.ListNodes()...)
				releaseAndConverge(f)
				f.Crash(f.ListSite(0)...)
				time.Sleep(5 * time.Second)
				f.RequireKeys(1, keys, nil)
			})
		})
	}
}

// createOnlyWritableGroup adds a placement group whose ID leaves one unused, and closes the others.
func createOnlyWritableGroup(f *fixture.Fixture) (groupID uint32) {
	fixture.RequireNoError(f.T, f.Node(0).Control.ChangeMap(f.T.Context(), func(current *cluster.Map) (*clusterpb.MapUpdate, error) {
		groupID = uint32(len(current.Groups) + 2)
		change := &clusterpb.MapUpdate{Groups: []*clusterpb.Group{{Id: groupID, Generation: 1, DriveIds: current.Groups[1].DriveIds}}}
		for _, group := range current.Groups {
			closed := group.CloneVT()
			closed.State = clusterpb.Group_CLOSED
			change.Groups = append(change.Groups, closed)
		}
		return change, nil
	}))
	return groupID
}

// The extent is allocated in the gap that the loss of all change buffers leaves in the log of control, and is written long after it.
func TestGapInTheLogOfControlLosesNoExtent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.ControlStoreDirectory)
		f.WaitForLogWrite()
		gateway := slices.IndexFunc(f.ListNodes(), func(nodeIndex int) bool { return !slices.Contains(voters, nodeIndex) })
		f.Kill(gateway)
		f.Start(gateway)
		f.WaitUntilReady()
		f.PutObjects(gateway, "first", 1)
		f.KillWithoutChangeBuffers(node.ControlStoreDirectory, voters...)
		f.Start(voters...)
		f.FailReads(cluster.CheckpointExtent)
		f.WaitUntilReady()
		keys := f.PutObjects(gateway, "photo", 2)
		time.Sleep(fixture.MaxLostWrites)
		f.Crash(f.ListNodes()...)
		f.FailReads()
		if report := f.LoseAndRecoverMetadata(f.ListNodes()...); len(report.Control.Gaps) == 0 {
			t.Fatalf("recovered %+v of control, expected a gap", report.Control)
		}
		audit, err := fixture.CallAdmin(f, 0, adminapi.Audit, adminapi.Empty{})
		if err != nil || audit.DanglingCount > 0 {
			t.Fatalf("the audit gave %+v and %v, expected no dangling entry", audit, err)
		}
		releaseAndConverge(f)
		f.RequireKeys(0, keys, nil)
	})
}

func TestLogOfASiteOutageSurvivesTheLossOfAnotherSiteAndADrive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		time.Sleep(fixture.MaxLostWrites)
		f.Crash(f.ListSite(2)...)
		time.Sleep(fixture.MaxLostWrites)
		keys := f.PutObjects(0, "photo", 3)
		time.Sleep(fixture.MaxLostWrites)
		f.Start(f.ListSite(2)...)
		time.Sleep(fixture.MaxLostWrites)
		logs := f.ListExtents(func(row *clusterpb.Extent) bool {
			return cluster.GetExtentKind(row.Id) == cluster.IndexLogExtent && cluster.NeedsReencoding(row)
		})
		if len(logs) == 0 {
			t.Fatal("no log extent has a two-site geometry")
		}
		clusterMap := f.Node(0).Control.Map()
		lostPath := clusterMap.Drives[drive.LocateShard(clusterMap, logs[0].Id, 0).DriveID].Path
		f.Crash(f.ListNodes()...)
		for _, filesystem := range f.ListDrives() {
			if filesystem.Path() == lostPath {
				filesystem.Empty()
			}
		}
		f.LoseAndRecoverMetadata(slices.Concat(f.ListSite(0), f.ListSite(2))...)
		f.RequireKeys(0, keys, nil)
	})
}

func TestWrongClocksInTwoSitesNeitherRetainNorDiscardRecoveryExtents(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const checkpointPeriod = 20 * time.Second
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{
			"checkpoint_period": checkpointPeriod.String(), "collection_interval": "2s", "epoch_interval": "2s", "quarantine_period": "1s", "extent_max_age": "6s",
		}})
		keys := f.PutObjects(0, "earlier", 1)
		time.Sleep(fixture.MaxLostWrites)
		twoSites := slices.Concat(f.ListSite(0), f.ListSite(1))
		f.SetClockOffset(fixture.LargeClockOffset, twoSites...)
		time.Sleep(checkpointPeriod * 3 / 4)
		f.SetClockOffset(0, twoSites...)
		f.ResetTime()
		time.Sleep(time.Second)
		earlier := f.ListExtents(func(row *clusterpb.Extent) bool { return cluster.IsRecoveryExtent(row.Id) })
		keys = append(keys, f.PutObjects(0, "later", 1)...)
		time.Sleep(2 * checkpointPeriod)
		retained := f.ListExtents(func(row *clusterpb.Extent) bool {
			return row.State != clusterpb.Extent_QUARANTINED && slices.ContainsFunc(earlier, func(other *clusterpb.Extent) bool { return other.Id == row.Id })
		})
		if len(retained) > 0 {
			t.Errorf("%d recovery extents remain after two checkpoint periods, such as {%v}", len(retained), retained[0])
		}
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		f.RequireKeys(0, keys, nil)
	})
}
