package recovery

import (
	"context"
	"errors"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func makeFastCollectionOptions() testcluster.Options {
	return testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{
		"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "15s",
	}}
}

func countTombstones(f *fixture.Fixture, extentID uint64) (count int) {
	for _, filesystem := range f.ListDrives() {
		if slices.ContainsFunc(filesystem.ListFiles(), func(file drivefs.Entry) bool { return file.Name == drive.TombstonePath(extentID) }) {
			count++
		}
	}
	return count
}

func TestRecoveryOfAFullClusterLeavesNoDanglingKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, kept, deleted, extentID := fixture.DeleteWithFailedLog(t)
		f.FreeExtentsOfFullCluster(extentID)
		time.Sleep(3 * time.Minute)
		if count := countTombstones(f, extentID); count != 12 {
			t.Errorf("%d drives have a tombstone after three sweeps, expected 12", count)
		}
		f.RequireReportedKeys(f.CrashAndRecover(), deleted, nil)
		f.RequireKeys(0, kept, deleted)
		if audit, err := fixture.CallAdmin(f, 0, adminapi.Audit, adminapi.Empty{}); err != nil || audit.DanglingCount > 0 {
			t.Errorf("the audit gave %+v and error %v, expected no dangling entry", audit, err)
		}
		releaseAndConverge(f)
	})
}

func TestRecoveryOfTheIndexOfAFullClusterLeavesNoDanglingKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
		_, err := fixture.CallAdmin(f, 0, adminapi.ChangeSettings, adminapi.Settings{Values: makeFastCollectionOptions().Settings})
		fixture.RequireNoError(t, err)
		kept, deleted := f.PutObjects(1, "kept", 1), f.PutObjects(0, "photo", 1)
		extentID := f.GetExtentID(deleted[0])
		time.Sleep(fixture.MaxLostWrites)
		f.FailRecoveryExtentWrites()
		f.DeleteKeys(deleted)
		f.FreeExtentsOfFullCluster(extentID)
		voters := f.ListReplicaHolders(node.IndexStoreDirectory)
		f.Crash(voters...)
		f.FailReads()
		for nodeIndex := range 9 {
			fixture.RequireNoError(t, f.Node(nodeIndex).SetFaults(node.Faults{}))
		}
		f.RequireReportedKeys(f.LoseAndRecoverMetadata(voters...), deleted, nil)
		f.RequireKeys(0, kept, deleted)
	})
}

func TestRecoveryOfAFullClusterRemovesOnlyDeletedVersionsAndUploads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, makeFastCollectionOptions())
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		store := f.Node(0).Store
		putPart := func(address object.Address, uploadID string, number int) {
			_, err := store.PutPart(t.Context(), address, uploadID, number, object.Content{Body: fixture.Body{Reader: strings.NewReader("part")}, Size: 4})
			fixture.RequireNoError(t, err)
		}
		aborted, replaced := f.ToAddress("aborted"), f.ToAddress("replaced")
		abortedID, err := store.CreateUpload(t.Context(), aborted, object.Upload{})
		fixture.RequireNoError(t, err)
		replacedID, err := store.CreateUpload(t.Context(), replaced, object.Upload{})
		fixture.RequireNoError(t, err)
		f.RequireSuccess(http.MethodPut, "versioned", "older")
		putPart(replaced, replacedID, 1)
		time.Sleep(fixture.MaxLostWrites)
		versionID := f.RequireSuccess(http.MethodPut, "versioned", "newer").Header.Get("x-amz-version-id")
		putPart(aborted, abortedID, 1)
		putPart(replaced, replacedID, 2)
		extentID := f.GetExtentID("versioned")
		time.Sleep(fixture.MaxLostWrites)
		f.FailRecoveryExtentWrites()
		f.RequireSuccess(http.MethodDelete, "versioned?versionId="+versionID, "")
		fixture.RequireNoError(t, store.AbortUpload(t.Context(), aborted, abortedID))
		putPart(replaced, replacedID, 2)
		f.FreeExtentsOfFullCluster(extentID)

		f.RequireReportedKeys(f.CrashAndRecover(), []string{"aborted", "versioned"}, []string{"replaced"})
		if actual := f.RequireSuccess(http.MethodGet, "versioned", "").Body; actual != "older" {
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
				f := fixture.New(t, makeFastCollectionOptions())
				deleted, kept := f.PutObjects(0, "deleted", 3), f.PutObjects(0, "kept", 1)
				inputID := f.GetExtentID(kept[0])
				time.Sleep(fixture.MaxLostWrites)
				f.FailRecoveryExtentWrites()
				f.DeleteKeys(deleted)
				f.WaitUntil(func() error {
					if f.GetExtentID(kept[0]) == inputID {
						return errors.New("the extent is not compacted")
					}
					return nil
				})
				outputID := f.GetExtentID(kept[0])
				f.FreeExtentsOfFullCluster(inputID)
				f.Crash(f.ListNodes()...)
				removeShardFiles(f, outputID, erasure.AllSlots(lostSlotCount))
				f.FailReads()
				report := f.LoseAndRecoverMetadata(f.ListNodes()...)
				if lostSlotCount == 0 {
					f.RequireReportedKeys(report, deleted, nil)
					f.RequireKeys(0, kept, deleted)
					return
				}
				f.RequireReportedKeys(report, nil, slices.Concat(deleted, kept))
				report, err := f.RecoverMetadata() // The output now has its seal.
				fixture.RequireNoError(t, err)
				f.RequireReportedKeys(report, nil, slices.Concat(deleted, kept))
			})
		})
	}
}

// The shard files of a live object are lost, and one site has tombstones.
func TestRecoveryRemovesNoObjectWithoutTombstonesInTwoSites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, makeFastCollectionOptions())
		keys := f.PutObjects(0, "photo", 1)
		extentID := f.GetExtentID(keys[0])
		time.Sleep(fixture.MaxLostWrites)
		for slot := range erasure.AllSlots(12).InSite(0).All() {
			shard := drive.LocateShard(f.Node(0).Control.Map(), extentID, slot)
			fixture.RequireNoError(t, f.Node(0).Drives.ReplaceWithTombstone(t.Context(), shard))
		}
		f.Crash(f.ListNodes()...)
		removeShardFiles(f, extentID, erasure.AllSlots(12).OutsideSite(0))
		f.RequireReportedKeys(f.LoseAndRecoverMetadata(f.ListNodes()...), nil, keys)
	})
}

func TestTombstonesEndWithTheLagOfTheLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, kept, _, extentID := fixture.DeleteWithFailedLog(t)
		f.FreeExtentsOfFullCluster(extentID)
		if count := countTombstones(f, extentID); count != 12 {
			t.Errorf("%d drives have a tombstone, expected 12", count)
		}
		f.SetDrivesFull(false)
		// A drive keeps its tombstones when it leaves the group, and the group's maintainer lists only the current drives.
		for _, filesystem := range f.ListDrives() {
			fixture.RequireNoError(t, filesystem.MakeDirectory(path.Dir(drive.TombstonePath(extentID))))
			file, err := filesystem.Open(drive.TombstonePath(extentID), drivefs.ModeCreate)
			fixture.RequireNoError(t, err)
			fixture.RequireNoError(t, file.Close())
		}
		f.FailReads()
		time.Sleep(fixture.MaxLostWrites)
		laterExtentID := f.GetExtentID(kept[0])
		f.DeleteKeys(kept)
		f.WaitUntil(func() error { return f.CheckFilesDeleted(laterExtentID) })
		if count := countTombstones(f, laterExtentID); count > 0 {
			t.Errorf("%d drives have a tombstone of a deletion that is in the log, expected none", count)
		}
		time.Sleep(2 * time.Minute) // Two sweeps.
		if count := countTombstones(f, extentID); count > 0 {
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
		f := fixture.New(t, options)
		keys := f.PutObjects(0, "photo", 1)
		extentID := f.GetExtentID(keys[0])
		f.FailRecoveryExtentWrites()
		f.DeleteKeys(keys)
		f.FreeExtentsOfFullCluster(extentID)
		if count := countTombstones(f, extentID); count > 0 {
			t.Errorf("%d drives have a tombstone, expected none", count)
		}
	})
}

// The collector stops for good between the deletions of the row and of the files, so the sweep deletes those.
func TestRecoveryAfterTheCrashOfACollectorLeavesNoDanglingKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isArmed atomic.Bool
		collectors := make(chan int, 1)
		options := makeFastCollectionOptions()
		options.Hook = func(ctx context.Context, nodeIndex int, point fault.Point) {
			if point == gc.PointAfterDelete && isArmed.Swap(false) {
				collectors <- nodeIndex
				<-ctx.Done()
			}
		}
		f := fixture.New(t, options)
		kept, deleted := f.PutObjects(1, "kept", 1), f.PutObjects(0, "photo", 1)
		extentID := f.GetExtentID(deleted[0])
		time.Sleep(fixture.MaxLostWrites)
		f.FailRecoveryExtentWrites()
		f.SetDrivesFull(true)
		time.Sleep(time.Minute) // The unused extents are deleted.
		isArmed.Store(true)
		f.DeleteKeys(deleted)
		collector := <-collectors
		f.Crash(collector)
		f.Start(collector)
		f.FreeExtentsOfFullCluster(extentID)
		f.RequireReportedKeys(f.CrashAndRecover(), deleted, nil)
		f.RequireKeys(0, kept, deleted)
	})
}

// The log lacks the deletions, and what allowed them. A version under a compliance retention that applies cannot have been deleted.
func TestRecoveryOfAFullClusterRemovesVersionsThatWereLocked(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, makeFastCollectionOptions())
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.RequireSuccess(http.MethodPut, "?object-lock", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
		const mode, until = "X-Amz-Object-Lock-Mode", "X-Amz-Object-Lock-Retain-Until-Date"
		formatDate := func(period time.Duration) string { return time.Now().Add(period).UTC().Format(time.RFC3339) }
		putVersion := func(key string, headers ...string) object.Address {
			versionID := f.RequireSuccess(http.MethodPut, key, "content", headers...).Header.Get("X-Amz-Version-Id")
			return object.Address{BucketID: f.BucketID, Key: key, VersionID: versionID}
		}
		addresses := []object.Address{
			putVersion("bypassed", mode, "GOVERNANCE", until, formatDate(time.Hour)),
			putVersion("ended", mode, "COMPLIANCE", until, formatDate(20*time.Second)),
			putVersion("held", "X-Amz-Object-Lock-Legal-Hold", "ON"),
		}
		extentIDs := []uint64{f.GetExtentID("bypassed"), f.GetExtentID("ended"), f.GetExtentID("held")}
		time.Sleep(fixture.MaxLostWrites)
		putVersion("retained", mode, "COMPLIANCE", until, formatDate(time.Hour))
		retainedExtentID := f.GetExtentID("retained")
		time.Sleep(fixture.MaxLostWrites)
		f.FailRecoveryExtentWrites()
		time.Sleep(fixture.MaxLostWrites)
		fixture.RequireNoError(t, f.Node(0).Store.SetLegalHold(t.Context(), addresses[2], false))
		for _, address := range addresses {
			fixture.RequireNoError(t, f.Node(0).Store.Delete(t.Context(), address, object.Conditions{BypassesGovernance: true}))
		}
		f.FreeExtentsOfFullCluster(extentIDs...)
		for slot := range erasure.AllSlots(12).All() {
			fixture.RequireNoError(t, f.Node(0).Drives.ReplaceWithTombstone(t.Context(), drive.LocateShard(f.Node(0).Control.Map(), retainedExtentID, slot)))
		}
		f.RequireReportedKeys(f.CrashAndRecover(), []string{"bypassed", "ended", "held"}, []string{"retained"})
	})
}

// waitForCompaction deletes keys, and returns the extent to which keptKey is then moved.
func waitForCompaction(f *fixture.Fixture, keys []string, keptKey string) (outputID uint64) {
	inputID := f.GetExtentID(keptKey)
	f.DeleteKeys(keys)
	f.WaitUntil(func() error {
		if outputID = f.GetExtentID(keptKey); outputID == inputID {
			return errors.New("the extent is not compacted")
		}
		return nil
	})
	return outputID
}

// The log lacks the compactions. If every file of the last output is lost, only tombstones show that objects were relocated.
func TestRecoveryListsTheObjectsOfAVanishedOutputAsDangling(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isCompactedTwice, isOutputLost bool }{
		"the output is lost":          {isOutputLost: true},
		"the second output is lost":   {isCompactedTwice: true, isOutputLost: true},
		"the second output is intact": {isCompactedTwice: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, makeFastCollectionOptions())
				deleted, kept := f.PutObjects(0, "deleted", 3), f.PutObjects(0, "kept", 1)
				freedIDs := []uint64{f.GetExtentID(kept[0])}
				time.Sleep(fixture.MaxLostWrites)
				f.FailRecoveryExtentWrites()
				if test.isCompactedTwice {
					freedIDs = append(freedIDs, waitForCompaction(f, deleted[:2], kept[0]))
				}
				outputID := waitForCompaction(f, deleted, kept[0])
				f.FreeExtentsOfFullCluster(freedIDs...)
				f.Crash(f.ListNodes()...)
				if test.isOutputLost {
					removeShardFiles(f, outputID, erasure.AllSlots(12))
				}
				f.FailReads()
				report := f.LoseAndRecoverMetadata(f.ListNodes()...)
				if test.isOutputLost {
					f.RequireReportedKeys(report, nil, slices.Concat(deleted, kept))
					return
				}
				f.RequireReportedKeys(report, deleted, nil)
				f.RequireKeys(0, kept, deleted)
			})
		})
	}
}
