package correctness

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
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
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
)

// loseAndRecoverMetadata empties the index directories of nodeIndexes, which are all running nodes.
func (f *fixture) loseAndRecoverMetadata(nodeIndexes ...int) recovery.Report {
	f.t.Helper()
	f.WipeIndexDisks(nodeIndexes...)
	f.Start(nodeIndexes...)
	report, err := f.recoverMetadata()
	requireNoError(f.t, err)
	return report
}

func (f *fixture) listExtents(isSelected func(*clusterpb.Extent) bool) (rows []*clusterpb.Extent) {
	f.t.Helper()
	table := f.Node(0).Control
	requireNoError(f.t, cluster.VisitExtents(f.t.Context(), table, cluster.ExtentQuery{GroupIDs: table.Map().ListGroupIDs()}, func(row *clusterpb.Extent) error {
		if isSelected(row) {
			rows = append(rows, row)
		}
		return nil
	}))
	return rows
}

func (f *fixture) listDrives() (filesystems []*drivefs.Memory) {
	for _, nodeIndex := range f.ListNodes() {
		filesystems = append(filesystems, f.Disks(nodeIndex).Drives...)
	}
	return filesystems
}

// prepareControlLogTruncation returns a function that crashes all nodes, and removes what was appended to the catalog since the call.
func (f *fixture) prepareControlLogTruncation() (truncateLog func()) {
	type shardFile struct {
		driveIndex int
		name       string
	}
	rows := f.listExtents(func(row *clusterpb.Extent) bool { return cluster.GetExtentKind(row.Id) == cluster.CatalogExtent })
	validBytes := map[shardFile]int64{}
	for driveIndex, filesystem := range f.listDrives() {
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
			file, err := f.listDrives()[shard.driveIndex].Open(shard.name, drivefs.ModeWrite)
			requireNoError(f.t, err)
			requireNoError(f.t, file.Truncate(size))
			requireNoError(f.t, file.Sync())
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
				f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{"extent_max_age": "10s"}})
				time.Sleep(maxLostWrites)
				truncateLog := f.prepareControlLogTruncation()
				groupID := f.createOnlyWritableGroup()
				time.Sleep(2 * maxLostWrites)
				keys := f.putObjects(0, "photo", 2)
				isInGroup := func(row *clusterpb.Extent) bool {
					return cluster.ExtentGroupID(row.Id) == groupID && !cluster.IsRecoveryExtent(row.Id)
				}
				if len(f.listExtents(isInGroup)) == 0 {
					t.Fatalf("group %d has no object extent", groupID)
				}
				time.Sleep(maxLostWrites)
				truncateLog()

				running := f.ListNodes()
				if isSiteDown {
					running = slices.Concat(f.ListSite(0), f.ListSite(1))
				}
				f.loseAndRecoverMetadata(running...)
				f.requireKeys(0, keys, nil)
				f.Start(f.ListNodes()...)
				f.releaseAndConverge()
				f.Crash(f.ListSite(0)...)
				time.Sleep(5 * time.Second)
				f.requireKeys(1, keys, nil)
			})
		})
	}
}

// createOnlyWritableGroup adds a placement group whose ID leaves one unused, and closes the others.
func (f *fixture) createOnlyWritableGroup() (groupID uint32) {
	requireNoError(f.t, f.Node(0).Control.ChangeMap(f.t.Context(), func(current *cluster.Map) (*clusterpb.MapUpdate, error) {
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

// failReads makes the reads of the extents of kinds fail. A checkpoint that cannot be read back gets no manifest.
func (f *fixture) failReads(kinds ...cluster.ExtentKind) {
	f.failExtentReads(func(extentID uint64) bool { return slices.Contains(kinds, cluster.GetExtentKind(extentID)) })
}

func (f *fixture) failExtentReads(isSelected func(extentID uint64) bool) {
	for _, filesystem := range f.listDrives() {
		filesystem.InjectErrors(func(operation drivefs.Operation, name string) error {
			extentText, _, _ := strings.Cut(path.Base(name), ".")
			extentID, _ := strconv.ParseUint(extentText, 16, 64)
			if operation == drivefs.OperationRead && isSelected(extentID) {
				return syscall.EMFILE
			}
			return nil
		})
	}
}

// The extent is allocated in the gap that the loss of all change buffers leaves in the log of control, and is written long after it.
func TestGapInTheLogOfControlLosesNoExtent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.ControlStoreDirectory)
		f.waitForLogWrite()
		gateway := slices.IndexFunc(f.ListNodes(), func(nodeIndex int) bool { return !slices.Contains(voters, nodeIndex) })
		f.Kill(gateway)
		f.Start(gateway)
		f.WaitUntilReady()
		f.putObjects(gateway, "first", 1)
		f.killWithoutChangeBuffers(node.ControlStoreDirectory, voters...)
		f.Start(voters...)
		f.failReads(cluster.CheckpointExtent)
		f.WaitUntilReady()
		keys := f.putObjects(gateway, "photo", 2)
		time.Sleep(maxLostWrites)
		f.Crash(f.ListNodes()...)
		f.failReads()
		if report := f.loseAndRecoverMetadata(f.ListNodes()...); len(report.Control.Gaps) == 0 {
			t.Fatalf("recovered %+v of control, expected a gap", report.Control)
		}
		audit, err := callAdmin(f, 0, adminapi.Audit, adminapi.Empty{})
		if err != nil || audit.DanglingCount > 0 {
			t.Fatalf("the audit gave %+v and %v, expected no dangling entry", audit, err)
		}
		f.releaseAndConverge()
		f.requireKeys(0, keys, nil)
	})
}

func TestLogOfASiteOutageSurvivesTheLossOfAnotherSiteAndADrive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		time.Sleep(maxLostWrites)
		f.Crash(f.ListSite(2)...)
		time.Sleep(maxLostWrites)
		keys := f.putObjects(0, "photo", 3)
		time.Sleep(maxLostWrites)
		f.Start(f.ListSite(2)...)
		time.Sleep(maxLostWrites)
		logs := f.listExtents(func(row *clusterpb.Extent) bool {
			return cluster.GetExtentKind(row.Id) == cluster.IndexLogExtent && cluster.NeedsReencoding(row)
		})
		if len(logs) == 0 {
			t.Fatal("no log extent has a two-site geometry")
		}
		clusterMap := f.Node(0).Control.Map()
		lostPath := clusterMap.Drives[drive.LocateShard(clusterMap, logs[0].Id, 0).DriveID].Path
		f.Crash(f.ListNodes()...)
		for _, filesystem := range f.listDrives() {
			if filesystem.Path() == lostPath {
				filesystem.Empty()
			}
		}
		f.loseAndRecoverMetadata(slices.Concat(f.ListSite(0), f.ListSite(2))...)
		f.requireKeys(0, keys, nil)
	})
}

func TestWrongClocksInTwoSitesNeitherRetainNorDiscardRecoveryExtents(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const checkpointPeriod = 20 * time.Second
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{
			"checkpoint_period": checkpointPeriod.String(), "collection_interval": "2s", "epoch_interval": "2s", "quarantine_period": "1s", "extent_max_age": "6s",
		}})
		keys := f.putObjects(0, "earlier", 1)
		time.Sleep(maxLostWrites)
		twoSites := slices.Concat(f.ListSite(0), f.ListSite(1))
		f.setClockOffset(largeClockOffset, twoSites...)
		time.Sleep(checkpointPeriod * 3 / 4)
		f.setClockOffset(0, twoSites...)
		f.resetTime()
		time.Sleep(time.Second)
		earlier := f.listExtents(func(row *clusterpb.Extent) bool { return cluster.IsRecoveryExtent(row.Id) })
		keys = append(keys, f.putObjects(0, "later", 1)...)
		time.Sleep(2 * checkpointPeriod)
		retained := f.listExtents(func(row *clusterpb.Extent) bool {
			return row.State != clusterpb.Extent_QUARANTINED && slices.ContainsFunc(earlier, func(other *clusterpb.Extent) bool { return other.Id == row.Id })
		})
		if len(retained) > 0 {
			t.Errorf("%d recovery extents remain after two checkpoint periods, such as {%v}", len(retained), retained[0])
		}
		f.loseAndRecoverMetadata(f.ListNodes()...)
		f.requireKeys(0, keys, nil)
	})
}
