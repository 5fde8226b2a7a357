package correctness

import (
	"errors"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
)

func makeFastCollectionOptions() testcluster.Options {
	return testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{
		"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "15s",
	}}
}

// freeExtentsOfFullCluster exhausts the reserve until the shard files of extentIDs are deleted.
func (f *fixture) freeExtentsOfFullCluster(extentIDs ...uint64) {
	f.setDrivesFull(true)
	for _, extentID := range extentIDs {
		f.WaitUntil(func() error { return f.checkFilesDeleted(extentID) })
	}
	time.Sleep(time.Second)
}

// crashAndRecover loses the metadata that the log lacks.
func (f *fixture) crashAndRecover() recovery.Report {
	f.Crash(f.ListNodes()...)
	f.failReads()
	return f.loseAndRecoverMetadata(f.ListNodes()...)
}

func (f *fixture) countTombstones(extentID uint64) (count int) {
	for _, filesystem := range f.listDrives() {
		if slices.ContainsFunc(filesystem.ListFiles(), func(file drivefs.Entry) bool { return file.Name == drive.TombstonePath(extentID) }) {
			count++
		}
	}
	return count
}

func (f *fixture) requireReportedKeys(report recovery.Report, deleted, dangling []string) {
	f.t.Helper()
	listNames := func(keys []recovery.DanglingKey) (names []string) {
		for _, key := range keys {
			names = append(names, key.Key)
		}
		return names
	}
	if !slices.Equal(listNames(report.DeletedKeys), deleted) || !slices.Equal(listNames(report.DanglingKeys), dangling) || !report.IsLogIncomplete() {
		f.t.Errorf("the deleted keys are %v and the dangling ones %v, expected %v and %v with a warning", report.DeletedKeys, report.DanglingKeys, deleted, dangling)
	}
}

func TestRecoveryOfAFullClusterLeavesNoDanglingKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, kept, deleted, extentID := deleteWithFailedLog(t)
		f.freeExtentsOfFullCluster(extentID)
		time.Sleep(3 * time.Minute)
		if count := f.countTombstones(extentID); count != 12 {
			t.Errorf("%d drives have a tombstone after three sweeps, expected 12", count)
		}
		f.requireReportedKeys(f.crashAndRecover(), deleted, nil)
		f.requireKeys(0, kept, deleted)
		if audit, err := callAdmin(f, 0, adminapi.Audit, adminapi.Empty{}); err != nil || audit.DanglingCount > 0 {
			t.Errorf("the audit gave %+v and error %v, expected no dangling entry", audit, err)
		}
		f.releaseAndConverge()
	})
}

func TestRecoveryOfTheIndexOfAFullClusterLeavesNoDanglingKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, rolesWithoutIndex, rolesWithoutIndex, rolesWithoutIndex, indexRole, indexRole, indexRole)
		_, err := callAdmin(f, 0, adminapi.ChangeSettings, adminapi.Settings{Values: makeFastCollectionOptions().Settings})
		requireNoError(t, err)
		kept, deleted := f.putObjects(1, "kept", 1), f.putObjects(0, "photo", 1)
		extentID := f.getExtentID(deleted[0])
		time.Sleep(maxLostWrites)
		f.failRecoveryExtentWrites()
		f.deleteKeys(deleted)
		f.freeExtentsOfFullCluster(extentID)
		voters := f.listReplicaHolders(node.IndexStoreDirectory)
		f.Crash(voters...)
		f.failReads()
		for nodeIndex := range 9 {
			requireNoError(t, f.Node(nodeIndex).SetFaults(node.Faults{}))
		}
		f.requireReportedKeys(f.loseAndRecoverMetadata(voters...), deleted, nil)
		f.requireKeys(0, kept, deleted)
	})
}

func TestRecoveryOfAFullClusterRemovesOnlyDeletedVersionsAndUploads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, makeFastCollectionOptions())
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		store := f.Node(0).Store
		putPart := func(address object.Address, uploadID string, number int) {
			_, err := store.PutPart(t.Context(), address, uploadID, number, object.Content{Body: body{strings.NewReader("part")}, Size: 4})
			requireNoError(t, err)
		}
		aborted, replaced := f.toAddress("aborted"), f.toAddress("replaced")
		abortedID, err := store.CreateUpload(t.Context(), aborted, object.Upload{})
		requireNoError(t, err)
		replacedID, err := store.CreateUpload(t.Context(), replaced, object.Upload{})
		requireNoError(t, err)
		f.requireSuccess(http.MethodPut, "versioned", "older")
		putPart(replaced, replacedID, 1)
		time.Sleep(maxLostWrites)
		versionID := f.requireSuccess(http.MethodPut, "versioned", "newer").header.Get("x-amz-version-id")
		putPart(aborted, abortedID, 1)
		putPart(replaced, replacedID, 2)
		extentID := f.getExtentID("versioned")
		time.Sleep(maxLostWrites)
		f.failRecoveryExtentWrites()
		f.requireSuccess(http.MethodDelete, "versioned?versionId="+versionID, "")
		requireNoError(t, store.AbortUpload(t.Context(), aborted, abortedID))
		putPart(replaced, replacedID, 2)
		f.freeExtentsOfFullCluster(extentID)

		f.requireReportedKeys(f.crashAndRecover(), []string{"aborted", "versioned"}, []string{"replaced"})
		if actual := f.requireSuccess(http.MethodGet, "versioned", "").body; actual != "older" {
			t.Errorf("the key has the bytes %q, expected those of its older version", actual)
		}
	})
}

// The log lacks a compaction, whose input is deleted with tombstones.
func TestRecoveryOfAFullClusterRemovesNoRepackedObject(t *testing.T) {
	t.Parallel()
	for name, lostSlotCount := range map[string]int{"the output is intact": 0, "the output is undecodable": 8, "one file of the output remains": 11} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, makeFastCollectionOptions())
				deleted, kept := f.putObjects(0, "deleted", 3), f.putObjects(0, "kept", 1)
				inputID := f.getExtentID(kept[0])
				time.Sleep(maxLostWrites)
				f.failRecoveryExtentWrites()
				f.deleteKeys(deleted)
				f.WaitUntil(func() error {
					if f.getExtentID(kept[0]) == inputID {
						return errors.New("the extent is not compacted")
					}
					return nil
				})
				outputID := f.getExtentID(kept[0])
				f.freeExtentsOfFullCluster(inputID)
				f.Crash(f.ListNodes()...)
				f.removeShardFiles(outputID, erasure.AllSlots(lostSlotCount))
				f.failReads()
				report := f.loseAndRecoverMetadata(f.ListNodes()...)
				if lostSlotCount == 0 {
					f.requireReportedKeys(report, deleted, nil)
					f.requireKeys(0, kept, deleted)
					return
				}
				f.requireReportedKeys(report, nil, slices.Concat(deleted, kept))
				report, err := f.recoverMetadata() // The output now has its seal.
				requireNoError(t, err)
				f.requireReportedKeys(report, nil, slices.Concat(deleted, kept))
			})
		})
	}
}

// The shard files of a live object are lost, and one site has tombstones.
func TestRecoveryRemovesNoObjectWithoutTombstonesInTwoSites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, makeFastCollectionOptions())
		keys := f.putObjects(0, "photo", 1)
		extentID := f.getExtentID(keys[0])
		time.Sleep(maxLostWrites)
		for slot := range erasure.AllSlots(12).InSite(0).All() {
			shard := drive.LocateShard(f.Node(0).Control.Map(), extentID, slot)
			requireNoError(t, f.Node(0).Drives.ReplaceWithTombstone(t.Context(), shard))
		}
		f.Crash(f.ListNodes()...)
		f.removeShardFiles(extentID, erasure.AllSlots(12).OutsideSite(0))
		f.requireReportedKeys(f.loseAndRecoverMetadata(f.ListNodes()...), nil, keys)
	})
}

func TestTombstonesEndWithTheLagOfTheLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, kept, _, extentID := deleteWithFailedLog(t)
		f.freeExtentsOfFullCluster(extentID)
		if count := f.countTombstones(extentID); count != 12 {
			t.Errorf("%d drives have a tombstone, expected 12", count)
		}
		f.setDrivesFull(false)
		// A drive keeps its tombstones when it leaves the group, and the group's maintainer lists only the current drives.
		for _, filesystem := range f.listDrives() {
			requireNoError(t, filesystem.MakeDirectory(path.Dir(drive.TombstonePath(extentID))))
			file, err := filesystem.Open(drive.TombstonePath(extentID), drivefs.ModeCreate)
			requireNoError(t, err)
			requireNoError(t, file.Close())
		}
		f.failReads()
		time.Sleep(maxLostWrites)
		laterExtentID := f.getExtentID(kept[0])
		f.deleteKeys(kept)
		f.WaitUntil(func() error { return f.checkFilesDeleted(laterExtentID) })
		if count := f.countTombstones(laterExtentID); count > 0 {
			t.Errorf("%d drives have a tombstone of a deletion that is in the log, expected none", count)
		}
		time.Sleep(2 * time.Minute) // Two sweeps.
		if count := f.countTombstones(extentID); count > 0 {
			t.Errorf("%d drives keep their tombstone, expected none", count)
		}
	})
}

func TestNoTombstoneIsWrittenBelowItsClusterVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := makeFastCollectionOptions()
		options.ModifyEnvironment = func(_ int, environment *node.Environment) {
			environment.Versions = release.Range{Oldest: release.Baseline, Newest: release.ExtentTombstones - 1}
		}
		f := newFixture(t, options)
		keys := f.putObjects(0, "photo", 1)
		extentID := f.getExtentID(keys[0])
		f.failRecoveryExtentWrites()
		f.deleteKeys(keys)
		f.freeExtentsOfFullCluster(extentID)
		if count := f.countTombstones(extentID); count > 0 {
			t.Errorf("%d drives have a tombstone, expected none", count)
		}
	})
}
