package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// releaseAndConverge requires that only the release of the hold stands between the cluster and health.
func releaseAndConverge(f *fixture.Fixture) {
	f.T.Helper()
	waitForFindings := func(expected ...string) {
		f.WaitUntil(func() error {
			time.Sleep(3 * time.Second)
			status, err := fixture.CallAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
			if err == nil && !slices.EqualFunc(status.Findings, expected, func(finding adminapi.Finding, id string) bool { return finding.ID == id }) {
				err = fmt.Errorf("the findings are %+v, expected %v", status.Findings, expected)
			}
			return err
		})
	}
	waitForFindings("DELETIONS_SUSPENDED")
	client := f.NewRecoveryClient()
	defer client.Close()
	_, err := client.ReleaseHold(f.T.Context())
	fixture.RequireNoError(f.T, err)
	waitForFindings()
}

func TestRecoveryFromTheLossOfAllMetadata(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		present := f.PutObjects(0, "a", 5)
		absent := f.PutObjects(0, "b", 3)
		time.Sleep(fixture.MaxLostWrites) // The first checkpoint has these, and only the log has the rest.
		f.SplitAt("b", "m")
		f.DeleteKeys(absent)
		present = append(present, f.PutObjects(1, "z", 5)...)
		key, err := fixture.CallAdmin(f, 0, adminapi.CreateKey, adminapi.AccessKey{Owner: "owner", Unrestricted: true})
		fixture.RequireNoError(t, err)
		for round := range 2 { // The second round starts from what the recovered cluster has written.
			time.Sleep(fixture.MaxLostWrites)
			f.WipeIndexDisks(f.ListNodes()...)
			f.Start(f.ListNodes()...)
			report, err := f.RecoverMetadata()
			fixture.RequireNoError(t, err)
			if report.Control == nil || report.Index.GroupCount != 3 || len(report.Index.Gaps)+len(report.Control.Gaps) > 0 {
				t.Fatalf("recovered control %+v and index %+v, expected 3 ranges and no gap", report.Control, report.Index)
			}
			f.WaitUntilReady()
			present = append(present, f.PutObjects(2, fmt.Sprint("round", round), 3)...)
			f.RequireKeys(3, present, absent)
			current := f.Node(0).Control.Map()
			if actual, expected := f.DecryptSecret(current.AccessKeys[key.ID]), key.Secret; actual != expected {
				t.Fatalf("the access key has the secret %q, expected %q", actual, expected)
			}
			requireNoSecretOnDrives(f, key.Secret)
		}
		releaseAndConverge(f)
	})
}

func requireNoSecretOnDrives(f *fixture.Fixture, secret string) {
	drives := f.Node(0).Drives
	inventory := archive.ListInventory(f.T.Context(), drives, f.ListNodeIDs(f.ListNodes()...), f.Node(0).Control.Map().Header.ClusterId, 0, cluster.CatalogExtent, cluster.CheckpointExtent)
	for extentID, shards := range inventory.Shards {
		_, err := archive.ScanMessages(f.T.Context(), drives, shards, func(_ string, message []byte) error {
			if bytes.Contains(message, []byte(secret)) {
				return fmt.Errorf("extent %#x holds a secret in clear text", extentID)
			}
			return nil
		})
		fixture.RequireNoError(f.T, err)
	}
}

func TestRecoveryWithASiteDownReplacesItsOldReplicas(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 2, NodesPerSite: 3, DrivesPerNode: 2})
		f.SplitAt("m")
		present := f.PutObjects(0, "a", 3)
		absent := f.PutObjects(0, "x", 3)
		time.Sleep(fixture.MaxLostWrites)
		f.Crash(f.ListSite(2)...)
		time.Sleep(fixture.MaxLostWrites)
		f.DeleteKeys(absent)
		present = append(present, f.PutObjects(0, "y", 3)...)
		time.Sleep(fixture.MaxLostWrites)

		running := slices.Concat(f.ListSite(0), f.ListSite(1))
		f.WipeIndexDisks(running...)
		f.Start(running...)
		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		f.WaitUntilReady()
		present = append(present, f.PutObjects(0, "z", 3)...)
		f.RequireKeys(1, present, absent)

		f.Start(f.ListSite(2)...)
		releaseAndConverge(f)
		f.RequireKeys(2, present, absent)
	})
}

func TestRecoveryAddsTheEntriesOfASurvivingMinority(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 3})
		f.SplitAt("m")
		present := f.PutObjects(0, "a", 3)
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.IndexStoreDirectory)
		gateway := voters[len(voters)-1] // It keeps running, with its old map and routes.
		f.RequireKeys(gateway, present, nil)

		// Full drives keep the deletion out of the log.
		f.SetDrivesFull(true)
		absent := f.DeleteKeys(present[:1])
		time.Sleep(time.Second)
		f.WipeIndexDisks(voters[:5]...)
		time.Sleep(fixture.MaxLostWrites)
		f.Start(voters[:5]...)
		f.SetDrivesFull(false)
		report, err := f.RecoverMetadataFromMinority()
		fixture.RequireNoError(t, err)
		if report.Index.SurvivorCount == 0 {
			t.Fatalf("the result is %+v, expected a survivor", report.Index)
		}
		f.RequireKeys(gateway, present[1:], absent)
		releaseAndConverge(f)
		f.RequireKeys(0, f.PutObjects(gateway, "z", 3), absent)
	})
}

func TestRecoveryLeavesGroupsThatMayHaveAQuorum(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 4, NodesPerSite: 3, DrivesPerNode: 2})
		present := f.PutObjects(0, "a", 3)
		time.Sleep(fixture.MaxLostWrites)
		if report, err := f.RecoverMetadata(); err != nil || !reflect.DeepEqual(report, recovery.Report{}) {
			t.Fatalf("a healthy cluster gave %+v and %v, expected no change", report, err)
		}
		f.Crash(0, 3, 6)
		f.WipeIndexDisks(1, 2)
		f.Start(1, 2)
		if report, err := f.RecoverMetadata(); err == nil || !strings.Contains(err.Error(), "could still complete a quorum") {
			t.Fatalf("with 4 intact and 3 stopped voters, the recovery gave %+v and %v, expected a refusal", report, err)
		}
		f.Start(0, 3, 6)
		f.WaitUntilReady()
		f.RequireKeys(0, present, nil)
		if header := f.Node(0).Control.Map().Header; header.RecoveryIncarnation != 0 || header.DeletionsSuspendedReason != "" {
			t.Fatalf("the header is %v, expected no trace of a recovery", header)
		}
	})
}

func TestRecoveryOfOneCellLeavesTheOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 5, IndexCells: 2})
		f.SplitAt("m")
		present := slices.Concat(f.PutObjects(0, "a", 3), f.PutObjects(0, "z", 3))
		leaderIndex, status := f.FindLeader(node.IndexStoreDirectory)
		fixture.RequireNoError(t, f.FindHost(leaderIndex, node.IndexStoreDirectory).SetCell(t.Context(), status.Descriptor, 2))
		time.Sleep(2 * fixture.MaxLostWrites)
		otherHolder := f.FindNodeIndex(f.Node(0).Control.Map().Cells[1].NodeIds[0])
		expected := f.FindHost(otherHolder, node.IndexStoreDirectory).ListReplicas()[0].Descriptor

		quarantined := createQuarantinedExtent(f)
		lost := f.ListReplicaHolders(node.IndexStoreDirectory)
		f.WipeIndexDisks(lost...)
		f.Start(lost...)
		report, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		actual, _ := f.FindHost(otherHolder, node.IndexStoreDirectory).Status(expected.GroupId)
		if report.Index.GroupCount != 1 || !actual.Descriptor.EqualVT(expected) {
			t.Fatalf("recovered %+v, and the other range is {%v}, expected one group and {%v}", report.Index, actual.Descriptor, expected)
		}
		if row, err := f.Node(0).Control.GetExtent(t.Context(), quarantined.Id); row.GetState() != clusterpb.Extent_SEALED {
			t.Errorf("the quarantined extent is {%v} with error %v, expected that it needs a new proof", row, err)
		}
		f.WaitUntilReady()
		f.RequireKeys(otherHolder, append(present, f.PutObjects(otherHolder, "b", 3)...), nil)
	})
}

func createQuarantinedExtent(f *fixture.Fixture) *clusterpb.Extent {
	table := f.Node(0).Control
	rows, err := table.AllocateExtents(f.T.Context(), cluster.AllocationRequest{WriterID: 1, Count: 1})
	fixture.RequireNoError(f.T, err)
	row, err := table.SealExtent(f.T.Context(), cluster.Seal{ExtentID: rows[0].Id})
	fixture.RequireNoError(f.T, err)
	row.State = clusterpb.Extent_QUARANTINED
	row, err = table.UpdateExtent(f.T.Context(), row)
	fixture.RequireNoError(f.T, err)
	return row
}

func TestRecoveryFencesAndListsLostWrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 6})
		present := f.PutObjects(0, "a", 2)
		time.Sleep(fixture.MaxLostWrites)
		f.WaitForLogWrite()
		lost := f.PutObjects(0, "lost", 1)
		lostBucket, err := f.Node(0).Control.CreateBucket(t.Context(), "lost", "root")
		fixture.RequireNoError(t, err)
		lostExtents, err := f.Node(0).Control.AllocateExtents(t.Context(), cluster.AllocationRequest{WriterID: 1, Count: 16})
		fixture.RequireNoError(t, err)
		lostEpoch := f.Node(0).Control.Map().Header.Epoch
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)

		client := f.NewRecoveryClient()
		defer client.Close()
		report, err := client.Recover(t.Context())
		fixture.RequireNoError(t, err)
		unindexed, skippedCount, err := client.ListUnindexed(t.Context(), report.Index.Point)
		if err != nil || skippedCount > 0 || len(unindexed) != 1 || unindexed[0].Key != lost[0] {
			t.Fatalf("listed %+v with %d skipped extents and error %v, expected %v", unindexed, skippedCount, err, lost)
		}
		f.WaitUntilReady()
		f.RequireKeys(0, present, lost)
		_, err = f.Node(0).Index.Delete(t.Context(), index.Key{BucketID: f.BucketID, Name: present[0]}, lostEpoch, index.Conditions{})
		if !errors.Is(err, index.ErrBelowEpochFloor) {
			t.Errorf("a mutation from before the recovery gave %v, expected %v", err, index.ErrBelowEpochFloor)
		}
		bucket, err := f.Node(0).Control.CreateBucket(t.Context(), "lost", "root")
		if err != nil || bucket.Id <= lostBucket.Id {
			t.Errorf("the new bucket is {%v} with error %v, expected an ID above %d", bucket, err, lostBucket.Id)
		}
		rows, err := f.Node(0).Control.ListExtents(t.Context(), cluster.ExtentQuery{GroupIDs: f.Node(0).Control.Map().ListGroupIDs(), Limit: 1000})
		fixture.RequireNoError(t, err)
		for _, row := range rows {
			if cluster.GetExtentSequence(row.Id) == cluster.GetExtentSequence(lostExtents[0].Id) {
				t.Errorf("extent %#x has the sequence number of the lost extent %#x", row.Id, lostExtents[0].Id)
			}
		}
	})
}

func TestRecoveryDoesNotListRepackedObjectsAsUnindexed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 6, Settings: map[string]string{
			"extent_max_age": "10s", "epoch_interval": "2s", "collection_interval": "1s", "repack_age": "1s",
		}})
		keys := f.PutObjects(0, "a", 8)
		readExtentID := func() uint64 {
			row, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: keys[0]})
			fixture.RequireNoError(t, err)
			return row.Locators[0].ExtentId
		}
		inputID := readExtentID()
		f.WaitUntil(func() error {
			time.Sleep(time.Second)
			if readExtentID() == inputID {
				return fmt.Errorf("extent %#x is not repacked", inputID)
			}
			return nil
		})
		deleted := f.DeleteKeys(keys[:1])
		time.Sleep(fixture.MaxLostWrites)
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)

		client := f.NewRecoveryClient()
		defer client.Close()
		report, err := client.Recover(t.Context())
		fixture.RequireNoError(t, err)
		unindexed, _, err := client.ListUnindexed(t.Context(), report.Index.Point)
		if err != nil || len(unindexed) != 1 || unindexed[0].Key != deleted[0] {
			t.Fatalf("listed %d objects with error %v, expected only %v", len(unindexed), err, deleted)
		}
		if records := unindexed[0].Records; len(records) != 1 || unindexed[0].Bytes != uint64(records[0].Length) {
			t.Errorf("listed %d bytes in the records %v, expected one copy", unindexed[0].Bytes, records)
		}
	})
}

func TestUndeleteCopiesBackFromQuarantinedExtents(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 7, Settings: map[string]string{
			"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "3s", "quarantine_period": "5m", "checkpoint_period": "20s",
		}})
		earlier := f.DeleteKeys(f.PutObjects(0, "p/earlier", 1))
		old := f.PutObjects(0, "p/old", 3)
		other := f.PutObjects(0, "q/other", 1)
		s3Client := f.NewS3Client(0)
		multipart := s3Client.Put("p/multipart", 1, 6<<20)
		fixture.RequireNoError(t, multipart.Err)
		time.Sleep(25 * time.Second)
		request := recovery.UndeleteRequest{Bucket: testcluster.Bucket, Prefix: "p/", Since: time.Now(), ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch"}
		f.SplitAt("p/old0001")
		deleted := f.DeleteKeys(append(old, f.PutObjects(0, "p/recent", 1)...))
		f.DeleteKeys(append(other, "p/multipart"))
		f.WaitUntil(func() error {
			time.Sleep(10 * time.Second)
			status, err := fixture.CallAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
			if err == nil && (status.Capacity.QuarantinedBytes < 6<<20 || time.Since(request.Since) < 30*time.Second) {
				err = fmt.Errorf("the capacity is %+v", status.Capacity)
			}
			return err
		})
		replacement := s3Client.Put(deleted[0], 2, 100)

		client := f.NewRecoveryClient()
		defer client.Close()
		requireOutcomes := func(expectedCount, expectedSkippedCount int) {
			t.Helper()
			var outcomes []recovery.UndeletedObject
			gaps, err := client.Undelete(t.Context(), request, func(outcome recovery.UndeletedObject) { outcomes = append(outcomes, outcome) })
			copied := slices.DeleteFunc(slices.Clone(outcomes), func(outcome recovery.UndeletedObject) bool { return outcome.IsSkipped || outcome.Error != "" })
			if err != nil || len(gaps) > 0 || len(outcomes) != expectedCount || len(copied) != expectedCount-expectedSkippedCount {
				t.Fatalf("the outcomes are %+v with gaps %v and error %v, expected %d, of which %d skipped", outcomes, gaps, err, expectedCount, expectedSkippedCount)
			}
		}
		request.IsDryRun = true
		requireOutcomes(5, 1)
		f.RequireKeys(1, nil, deleted[1:])
		request.IsDryRun = false
		requireOutcomes(5, 1)
		f.RequireKeys(1, deleted[1:], append(earlier, other...))
		for key, expected := range map[string]s3client.Response{"p/multipart": multipart, deleted[0]: replacement} {
			if actual := s3Client.Get(key); actual.Version != expected.Version {
				t.Errorf("GET %s gave %+v, expected %+v", key, actual, expected)
			}
		}
		request.Overwrites = true
		request.Prefix = deleted[0]
		requireOutcomes(1, 0)
		f.RequireKeys(1, deleted, nil)
		request.Since = time.Now().Add(-6 * time.Minute)
		if _, err := client.Undelete(t.Context(), request, nil); err == nil || !strings.Contains(err.Error(), "quarantine_period") {
			t.Errorf("a time before the quarantine period gave %v", err)
		}
	})
}

func TestOldStoresThatReturnAfterARecoveryServeNothing(t *testing.T) {
	t.Parallel()
	for _, cellID := range []uint32{1, 2} { // The nodes of cell 1 are also the voters of control.
		t.Run(fmt.Sprint("cell=", cellID), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, testcluster.Options{Seed: 8, IndexCells: int(cellID)})
				keys := f.PutObjects(0, "a", 1)
				leaderIndex, status := f.FindLeader(node.IndexStoreDirectory)
				fixture.RequireNoError(t, f.FindHost(leaderIndex, node.IndexStoreDirectory).SetCell(t.Context(), status.Descriptor, cellID))
				time.Sleep(2 * fixture.MaxLostWrites)
				voters := f.ListReplicaHolders(node.IndexStoreDirectory)
				f.Crash(voters...)
				oldDisks := map[int]testcluster.Disks{}
				for _, nodeIndex := range voters {
					oldDisks[nodeIndex] = testcluster.Disks{Index: f.Disks(nodeIndex).Index}
				}
				f.WipeIndexDisks(voters...)
				f.Start(voters...)
				_, err := f.RecoverMetadata()
				fixture.RequireNoError(t, err)
				f.DeleteKeys(keys)

				for nodeIndex, disks := range oldDisks {
					f.ReplaceDisks(nodeIndex, disks)
				}
				f.Start(voters...)
				time.Sleep(fixture.MaxLostWrites)
				if result := f.ReadObjects(voters[0], keys); result.IntactCount > 0 {
					t.Fatal("the old stores returned an object that was deleted after the recovery")
				}
			})
		})
	}
}

func TestLaggingLogIsAFindingAndBlocksNoCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 9})
		keys := f.PutObjects(0, "a", 1)
		for _, isFull := range []bool{true, false} {
			time.Sleep(2 * fixture.MaxLostWrites) // The drives release their preallocated space.
			f.SetDrivesFull(isFull)
			f.DeleteKeys(keys)
			time.Sleep(2 * fixture.MaxLostWrites)
			status, err := fixture.CallAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
			fixture.RequireNoError(t, err)
			hasFinding := slices.ContainsFunc(status.Findings, func(finding adminapi.Finding) bool { return finding.ID == "RECOVERY_POINT_OLD" })
			if isOld := status.Recovery.PointAgeSeconds > fixture.MaxLostWrites.Seconds(); hasFinding != isFull || isOld != isFull {
				t.Errorf("with full drives %v, the recovery is %+v and the findings are %+v", isFull, status.Recovery, status.Findings)
			}
		}
	})
}
