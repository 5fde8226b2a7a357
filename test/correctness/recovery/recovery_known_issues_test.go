package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
)

// No extent is allocated after the copies, so the data drives do not reveal the rollback.
func TestRestoredControlWithoutLaterExtentsReissuesNoBucketID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl)
		time.Sleep(fixture.MaxLostWrites)
		copies := f.CopyNodeDisks(f.ListReplicaHolders(node.ControlStoreDirectory)...)
		first, err := f.Node(0).Control.CreateBucket(t.Context(), "first", "alice")
		fixture.RequireNoError(t, err)
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if second, err := f.Node(0).Control.CreateBucket(ctx, "second", "bob"); err == nil && second.Id == first.Id {
			t.Errorf("bucket ID %d was issued twice", first.Id)
		}
	})
}

func TestQuarantineLastsUntilTheLogHasTheDeletion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _, _, extentID := fixture.DeleteWithFailedLog(t)
		time.Sleep(time.Minute)
		if f.CheckFilesDeleted(extentID) == nil {
			t.Fatal("an extent was deleted although the recovery point refers to it")
		}
		f.FailReads()
		f.WaitUntil(func() error { return f.CheckFilesDeleted(extentID) })
	})
}

// The log lacks a deletion for longer than quarantine_period, so the recovered row refers to a deleted extent.
// The test deletes its files, as the collector does if control does not hear the node whose log is late.
func TestRecoveryFromBeforeTheQuarantineLeavesNoUnreportedDanglingEntry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, kept, keys, extentID := fixture.DeleteWithFailedLog(t)
		time.Sleep(time.Minute)
		f.Crash(f.ListNodes()...)
		removeShardFiles(f, extentID, erasure.AllSlots(12))
		f.FailReads()
		report := f.LoseAndRecoverMetadata(f.ListNodes()...)
		if result := f.ReadObjects(0, keys); result.ErrorCount > 0 && !report.IsLogIncomplete() {
			t.Errorf("the recovery left %d dangling entries without a warning: %s", result.ErrorCount, result.FirstError)
		}
		if expected := []recovery.DanglingKey{{Bucket: testcluster.Bucket, Key: keys[0]}}; !slices.Equal(report.DanglingKeys, expected) {
			t.Errorf("the recovery reported the dangling keys %v, expected %v", report.DanglingKeys, expected)
		}
		f.RequireIntactObjects(0, kept)
		f.WaitUntil(func() error {
			time.Sleep(5 * time.Second)
			audit, err := fixture.CallAdmin(f, 0, adminapi.Audit, adminapi.Empty{})
			if err == nil && audit.DanglingCount == 0 && audit.SuspectExtentCount == 0 {
				return fmt.Errorf("the audit is %+v, expected a dangling entry or a suspect extent", audit)
			}
			return err
		})
	})
}

func TestRevocationTakesEffectAndFailsUntilItIsArchived(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		key, err := fixture.CallAdmin(f, 0, adminapi.CreateKey, adminapi.AccessKey{Owner: "alice", Unrestricted: true})
		fixture.RequireNoError(t, err)
		revokeKey := func() error {
			_, err := fixture.CallAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: key.ID})
			return err
		}
		time.Sleep(fixture.MaxLostWrites) // The recovery needs the first checkpoint of the index.
		f.FailRecoveryExtentWrites()
		for attempt := range 2 {
			if err := revokeKey(); err == nil || !strings.Contains(err.Error(), "the change is in effect") || f.Node(0).Control.Map().IsKeyActive(key.ID) {
				t.Fatalf("attempt %d gave error %v, expected a revoked key and an error that says so", attempt, err)
			}
		}
		f.FailReads()
		f.WaitUntil(revokeKey)
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		if f.Node(0).Control.Map().IsKeyActive(key.ID) {
			t.Error("the recovery undid an acknowledged revocation")
		}
	})
}

func TestRecoveryKeepsARevocationThatWasAcknowledgedWhileTheLogStalled(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		key, err := fixture.CallAdmin(f, 0, adminapi.CreateKey, adminapi.AccessKey{Owner: "alice", Unrestricted: true})
		fixture.RequireNoError(t, err)
		time.Sleep(fixture.MaxLostWrites)
		f.FailRecoveryExtentWrites()
		_, revocationErr := fixture.CallAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: key.ID})
		f.Crash(f.ListNodes()...)
		f.FailReads()
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		if revocationErr == nil && !f.Node(0).Control.Map().AccessKeys[key.ID].GetRevoked() {
			t.Error("the recovery undid an acknowledged revocation")
		}
	})
}

// The objects of the bucket were acknowledged and never deleted, so the recovery must make them readable and deletable.
func TestErasureCoversTheRowsOfABucketThatARecoveryLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl)
		const gatewayIndex = 9
		_, err := fixture.CallAdmin(f, 0, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{
			"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "2s", "writer_lease": "6s",
		}})
		fixture.RequireNoError(t, err)
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.ControlStoreDirectory)
		copies := f.CopyNodeDisks(voters...)
		lostBucket, err := f.Node(gatewayIndex).Control.CreateBucket(t.Context(), "lost", "alice")
		fixture.RequireNoError(t, err)
		f.BucketID = lostBucket.Id
		keys := f.PutObjects(gatewayIndex, "ERASED-TEXT", 1)
		time.Sleep(fixture.MaxLostWrites)
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		report := f.AcceptDataLoss(voters...)
		if expected := []recovery.RestoredBucket{{Name: fmt.Sprint("recovered-", lostBucket.Id), Owner: node.RootOwner}}; !slices.Equal(report.RestoredBuckets, expected) {
			t.Fatalf("the recovery restored the buckets %v, expected %v", report.RestoredBuckets, expected)
		}
		f.WaitUntilReady()
		f.RequireIntactObjects(gatewayIndex, keys)
		_, err = f.Node(gatewayIndex).Index.Delete(t.Context(), index.Key{BucketID: lostBucket.Id, Name: keys[0]}, f.Node(0).Control.Map().Header.Epoch, index.Conditions{})
		fixture.RequireNoError(t, err)
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err = client.ReleaseHold(t.Context())
		fixture.RequireNoError(t, err)
		_, err = fixture.CallAdmin(f, 0, adminapi.StartErasure, adminapi.Empty{})
		fixture.RequireNoError(t, err)
		f.WaitUntil(func() error {
			time.Sleep(time.Second)
			status, err := fixture.CallAdmin(f, 0, adminapi.GetErasure, adminapi.Empty{})
			if err == nil && len(status.Remaining) > 0 {
				err = fmt.Errorf("the erasure is incomplete in %v", status.Remaining)
			}
			return err
		})
		paths, err := clustersearch.FindText(f.Cluster, keys[0])
		fixture.RequireNoError(t, err)
		if len(paths) > 0 {
			t.Errorf("after a complete erasure, the key of the lost bucket remains in %v", paths)
		}
	})
}

func TestBucketDeletionAndReleaseWaitForTheReconciliation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		time.Sleep(fixture.MaxLostWrites)
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		client := f.NewRecoveryClient()
		defer client.Close()
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			defer cancel()
			_, _ = f.Node(0).Control.WaitForMap(ctx, func(m *cluster.Map) bool { return len(m.Header.GetRecoveredSpans()) > 0 })
		}()
		if _, err := client.Recover(ctx); err == nil {
			t.Fatal("the recovery was not interrupted")
		}
		f.WaitUntilReady()
		if _, err := client.ReleaseHold(t.Context()); err == nil {
			t.Error("the release preceded the reconciliation of the buckets")
		}
		if status := f.SendRequest(0, http.MethodDelete, "", "").Status; status != http.StatusServiceUnavailable {
			t.Errorf("DeleteBucket gave status %d, expected 503", status)
		}
		f.WaitForCriticalFinding("RECOVERY_UNFINISHED")
		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		f.RequireSuccess(http.MethodDelete, "", "")
		releaseAndConverge(f)
	})
}

// The index loses the deletion of the objects, and control keeps that of their bucket.
func TestRecoveryRestoresADeletedBucketWhoseObjectsReturn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl)
		const gatewayIndex = 9
		keys := f.PutObjects(gatewayIndex, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
		f.FailRecoveryExtentWrites()
		_, err := f.Node(gatewayIndex).Index.Delete(t.Context(), index.Key{BucketID: f.BucketID, Name: keys[0]}, f.Node(0).Control.Map().Header.Epoch, index.Conditions{})
		fixture.RequireNoError(t, err)
		if status := f.SendRequest(gatewayIndex, http.MethodDelete, "", "").Status; status != http.StatusNoContent {
			t.Fatalf("DeleteBucket gave status %d, expected 204", status)
		}
		voters := f.ListReplicaHolders(node.IndexStoreDirectory)
		f.Crash(voters...)
		f.FailReads()
		report := f.LoseAndRecoverMetadata(voters...)
		expected := []recovery.RestoredBucket{{Name: fmt.Sprint("recovered-", f.BucketID), Owner: node.RootOwner, FormerName: testcluster.Bucket}}
		if !slices.Equal(report.RestoredBuckets, expected) {
			t.Fatalf("the recovery restored the buckets %v, expected %v", report.RestoredBuckets, expected)
		}
		f.RequireIntactObjects(gatewayIndex, keys)
	})
}

// The copies assign half of the slots to drives that have since deleted their files.
func TestAcceptedLossFromBeforeADrainKeepsTheMovedFiles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 3, Settings: map[string]string{
			"extent_max_age": "4s", "collection_interval": "2s",
		}})
		keys := f.PutObjects(0, "photo", 3)
		extentID := f.GetExtentID(keys[0])
		time.Sleep(fixture.MaxLostWrites)
		copies := f.CopyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		var formerDrives []*drivefs.Memory
		for slot := range 6 {
			formerDrives = append(formerDrives, f.FindSlotFilesystem(extentID, slot))
		}
		f.DrainHalfOfGroup(&clusterpb.Locator{ExtentId: extentID})
		f.CrashAndRestore(copies)
		for slot, filesystem := range formerDrives {
			if err := filesystem.Remove(drive.ShardFilePath(extentID, slot)); !errors.Is(err, fs.ErrNotExist) {
				fixture.RequireNoError(t, err)
			}
		}
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		if report := f.AcceptDataLoss(f.ListNodes()...); len(report.DanglingKeys) > 0 {
			t.Errorf("the recovery reported the dangling keys %v, although their files exist", report.DanglingKeys)
		}
		f.WaitUntilReadable(keys)
	})
}

func TestHungDriveHidesNoOtherDriveFromARecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		hung := node.Faults{Drives: map[string]node.DriveFault{f.Config.Nodes[1].Drives[0]: {SeekTimeMs: 30_000}}}
		fixture.RequireNoError(t, f.Node(1).SetFaults(hung))
		defer func() {
			fixture.RequireNoError(t, f.Node(1).SetFaults(node.Faults{}))
			time.Sleep(30 * time.Second)
		}()
		for _, timeout := range []time.Duration{time.Minute, time.Second} { // The second listing does not wait for the drive again.
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			inventory := archive.ListInventory(ctx, f.Node(0).Drives, f.ListNodeIDs(1), f.Node(0).Control.Map().Header.ClusterId, 0, cluster.CatalogExtent)
			cancel()
			if len(inventory.DriveIDs) != 1 {
				t.Fatalf("within %v, %d drives of the node were listed, expected 1", timeout, len(inventory.DriveIDs))
			}
		}
	})
}

// forkIndex returns a cluster whose contradicted index voters were just emptied, with the keys that its history has and lacks.
// The discarded history has higher positions than the one that continues.
func forkIndex(t *testing.T) (f *fixture.Fixture, voters []int, kept, absent []string) {
	f = fixture.NewWithRoles(t, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
	deleted := f.PutObjects(0, "deleted", 1)
	time.Sleep(fixture.MaxLostWrites)
	voters = f.ListReplicaHolders(node.IndexStoreDirectory)
	minority := slices.DeleteFunc(slices.Clone(voters), func(nodeIndex int) bool { return !slices.Contains(f.ListSite(2), nodeIndex) })
	majority := slices.DeleteFunc(slices.Clone(voters), func(nodeIndex int) bool { return slices.Contains(minority, nodeIndex) })
	f.Kill(voters...)
	copies := f.CopyNodeDisks(majority...)
	f.Start(voters...)
	f.WaitUntilReadable(deleted)
	for number := range 16 { // Each split raises the generation of the last range.
		f.SplitAt(fmt.Sprintf("a%02d", number))
	}
	discarded := f.PutObjects(0, "discarded", 3)
	f.PutObjects(0, "deleted", 1)
	time.Sleep(fixture.MaxLostWrites)
	f.Crash(voters...)
	for nodeIndex, disks := range copies {
		f.ReplaceDisks(nodeIndex, disks)
	}
	others := slices.DeleteFunc(f.ListNodes(), func(nodeIndex int) bool { return slices.Contains(voters, nodeIndex) })
	f.Kill(others...) // They have cached the routes of the later ranges.
	f.EraseWitnessFiles(others...)
	f.Start(slices.Concat(others, majority)...)
	f.Attest(majority...) // The attestation is false.
	f.WaitUntilReadable(deleted)
	f.DeleteKeys(deleted)
	kept = f.PutObjects(0, "kept", 1)
	f.Start(minority...)
	f.WaitForCriticalFinding("REPLICA_CONTRADICTED")
	f.WaitForCriticalFinding("DELETIONS_SUSPENDED") // Control has recorded the fork.
	f.WipeIndexDisks(minority...)
	f.Start(minority...)
	return f, voters, kept, slices.Concat(deleted, discarded)
}

func TestRecoveryIgnoresTheLogOfAContradictedMinority(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, voters, kept, absent := forkIndex(t)
		f.WaitUntilHealthy()
		time.Sleep(2 * fixture.MaxLostWrites)
		kept = append(kept, f.PutObjects(0, "later", 1)...)
		time.Sleep(fixture.MaxLostWrites)
		if report := f.LoseAndRecoverMetadata(voters...); report.IsLogIncomplete() || report.Index.MayMixHistories {
			t.Errorf("the recovery gave %+v, expected a complete log", report.Index)
		}
		f.RequireKeys(0, kept, absent)
	})
}

func TestRecoveryBeforeTheCheckpointsOfAForkIgnoresTheDiscardedHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, voters, _, absent := forkIndex(t)
		report := loseAndRecoverHistory(f, 1, voters...)
		if result := f.ReadObjects(0, absent); result.NoSuchKeyCount != len(absent) {
			t.Errorf("the recovery gave %+v and the reads %+v, expected no key of the discarded history", report.Index, result)
		}
	})
}

// recoverForkedControl counts the buckets that a recovery restores from a discarded history with higher positions and
// map versions. Unless isForkRecorded, the minority is emptied without being contradicted.
func recoverForkedControl(t *testing.T, isForkRecorded bool) (report recovery.Report, discardedCount int) {
	f := fixture.NewWithRoles(t, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl)
	const gatewayIndex = 9
	time.Sleep(fixture.MaxLostWrites)
	voters := f.ListReplicaHolders(node.ControlStoreDirectory)
	listVoters := func(site int) []int {
		return slices.DeleteFunc(f.ListSite(site), func(nodeIndex int) bool { return !slices.Contains(voters, nodeIndex) })
	}
	minority := listVoters(1)
	copies := f.CopyNodeDisks(slices.Concat(listVoters(0), listVoters(2))...) // A restart would allocate extents, which reveal the restore.
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	createBuckets := func(round, bucketCount int) {
		for number := range bucketCount {
			_, err := f.Node(gatewayIndex).Control.CreateBucket(ctx, fmt.Sprintf("discarded-%d-%d", round, number), "alice")
			fixture.RequireNoError(t, err)
		}
		time.Sleep(fixture.MaxLostWrites)
	}
	if isForkRecorded { // The map version must exceed the later fork version before the generation rises.
		createBuckets(0, 10)
	}
	// Each replacement of a follower raises the generation.
	for range 3 {
		followers := slices.DeleteFunc(listVoters(1), func(nodeIndex int) bool {
			return f.ListNodeIDs(nodeIndex)[0] == f.Node(gatewayIndex).Control.PresumedLeaderID()
		})
		f.WipeIndexDisks(followers...)
		f.Start(followers...)
		time.Sleep(fixture.MaxLostWrites)
		f.WaitUntilHealthy()
	}
	createBuckets(1, 50)
	f.CrashAndRestore(copies)
	f.EraseWitnessFiles(f.ListNodes()...)
	f.Start(slices.DeleteFunc(f.ListNodes(), func(nodeIndex int) bool { return slices.Contains(minority, nodeIndex) })...)
	f.Attest(slices.Concat(listVoters(0), listVoters(2))...) // The attestation is false.
	time.Sleep(fixture.MaxLostWrites)
	_, err := f.Node(gatewayIndex).Control.CreateBucket(ctx, "kept", "alice")
	fixture.RequireNoError(t, err)
	if isForkRecorded {
		f.Start(minority...)
		f.WaitForCriticalFinding("REPLICA_CONTRADICTED")
		f.WaitForCriticalFinding("DELETIONS_SUSPENDED")
	}
	f.WipeIndexDisks(minority...)
	f.Start(minority...)
	f.WaitUntilHealthy()
	time.Sleep(3 * fixture.MaxLostWrites)
	if isForkRecorded {
		report = f.LoseAndRecoverMetadata(voters...)
	} else {
		report = loseAndRecoverHistory(f, 1, voters...)
	}
	clusterMap, err := f.Node(gatewayIndex).Control.RefreshMap(t.Context())
	fixture.RequireNoError(t, err)
	if clusterMap.FindBucket("kept") == nil {
		t.Error("the recovery lost the bucket of the history that was served last")
	}
	for _, bucket := range clusterMap.Buckets {
		if strings.HasPrefix(bucket.Name, "discarded-") {
			discardedCount++
		}
	}
	return report, discardedCount
}

func TestRecoveryOfControlIgnoresADiscardedHistoryWithHigherMapVersions(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		if report, discardedCount := recoverForkedControl(t, true); discardedCount > 0 || report.Control.MayMixHistories || report.IsLogIncomplete() {
			t.Errorf("the recovery gave %+v, and restored %d buckets of the discarded history", report.Control, discardedCount)
		}
	})
}

func TestRecoveryIgnoresAMinorityThatWasEmptiedBeforeItsContradiction(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		if report, discardedCount := recoverForkedControl(t, false); discardedCount > 0 || report.Control.MayMixHistories || report.IsLogIncomplete() {
			t.Errorf("the recovery gave %+v, and restored %d buckets of the emptied minority", report.Control, discardedCount)
		}
	})
}

func TestAcceptedLossKeepsObjectsThatWereCompactedSinceTheCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{
			"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "10s",
		}})
		kept := f.PutObjects(0, "kept", 2)
		deleted := f.PutObjects(0, "deleted", 4)
		var merged strings.Builder // Its records of 1 MiB are merged into two.
		for number := 0; merged.Len() < 5<<20; number++ {
			fmt.Fprintln(&merged, number)
		}
		f.RequireSuccess(http.MethodPut, "merged", merged.String())
		f.RequireSuccess(http.MethodPut, "garbage", merged.String()) // It shares the extents of the large records.
		deleted = append(deleted, "garbage")
		garbageRow, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: "garbage"})
		fixture.RequireNoError(t, err)
		extentID := f.GetExtentID(kept[0])
		time.Sleep(fixture.MaxLostWrites)
		copies := f.CopyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		f.DeleteKeys(deleted)
		_, err = fixture.CallAdmin(f, 0, adminapi.StartErasure, adminapi.Empty{})
		fixture.RequireNoError(t, err)
		for _, locator := range append(garbageRow.Locators, &clusterpb.Locator{ExtentId: extentID}) {
			f.WaitUntil(func() error { return f.CheckFilesDeleted(locator.ExtentId) })
		}
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		report := f.AcceptDataLoss(f.ListNodes()...)
		if slices.ContainsFunc(report.DanglingKeys, func(key recovery.DanglingKey) bool { return !slices.Contains(deleted, key.Key) }) {
			t.Errorf("the recovery reported the dangling keys %v, expected only deleted ones", report.DanglingKeys)
		}
		f.RequireIntactObjects(0, kept)
		if f.RequireSuccess(http.MethodGet, "merged", "").Body != merged.String() {
			t.Error("the object with merged records has other bytes")
		}
	})
}

func TestRecoveryOfControlAdoptsTheVersioningOfTheRanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl)
		const gatewayIndex = 9
		time.Sleep(fixture.MaxLostWrites)
		f.FailRecoveryExtentWrites()
		const configuration = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
		if status := f.SendRequest(gatewayIndex, http.MethodPut, "?versioning", configuration).Status; status != http.StatusOK {
			t.Fatalf("PutBucketVersioning gave status %d, expected 200", status)
		}
		voters := f.ListReplicaHolders(node.ControlStoreDirectory)
		f.Crash(voters...)
		f.FailReads()
		f.LoseAndRecoverMetadata(voters...)
		clusterMap, err := f.Node(gatewayIndex).Control.RefreshMap(t.Context())
		fixture.RequireNoError(t, err)
		if versioning := clusterMap.Buckets[f.BucketID].Versioning; versioning != clusterpb.Versioning_VERSIONING_ENABLED {
			t.Errorf("control has %v, expected VERSIONING_ENABLED as the ranges", versioning)
		}
	})
}
