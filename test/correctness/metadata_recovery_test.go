package correctness

import (
	"bytes"
	"context"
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
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
)

// maxLostWrites is the age from which a recovery keeps every write (I16).
const maxLostWrites = 10 * time.Second

func (f *fixture) recoverMetadata() (recovery.Report, error) {
	client := f.NewRecoveryClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), 90*time.Second)
	defer cancel()
	return client.Recover(ctx)
}

func (f *fixture) splitAt(keys ...string) {
	f.t.Helper()
	_, err := callAdmin(f, 0, adminapi.SplitRanges, adminapi.SplitRequest{Bucket: testcluster.Bucket, Keys: keys})
	requireNoError(f.t, err)
}

func (f *fixture) deleteKeys(keys []string) []string {
	f.t.Helper()
	for _, key := range keys {
		requireNoError(f.t, f.NewS3Client(0).Delete(key).Err)
	}
	return keys
}

func (f *fixture) requireKeys(gatewayIndex int, present, absent []string) {
	f.t.Helper()
	if result := f.readObjects(gatewayIndex, present); result.IntactCount != len(present) {
		f.t.Fatalf("reading %d objects gave %+v", len(present), result)
	}
	if result := f.readObjects(gatewayIndex, absent); result.NoSuchKeyCount != len(absent) {
		f.t.Fatalf("reading %d absent keys gave %+v", len(absent), result)
	}
}

// releaseAndConverge requires that only the release of the hold stands between the cluster and health.
func (f *fixture) releaseAndConverge() {
	f.t.Helper()
	waitForFindings := func(expected ...string) {
		f.WaitUntil(func() error {
			time.Sleep(3 * time.Second)
			status, err := callAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
			if err == nil && !slices.EqualFunc(status.Findings, expected, func(finding adminapi.Finding, id string) bool { return finding.ID == id }) {
				err = fmt.Errorf("the findings are %+v, expected %v", status.Findings, expected)
			}
			return err
		})
	}
	waitForFindings("DELETIONS_SUSPENDED")
	client := f.NewRecoveryClient()
	defer client.Close()
	_, err := client.ReleaseHold(f.t.Context())
	requireNoError(f.t, err)
	waitForFindings()
}

func TestRecoveryFromTheLossOfAllMetadata(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		present := f.putObjects(0, "a", 5)
		absent := f.putObjects(0, "b", 3)
		time.Sleep(maxLostWrites) // The first checkpoint has these, and only the log has the rest.
		f.splitAt("b", "m")
		f.deleteKeys(absent)
		present = append(present, f.putObjects(1, "z", 5)...)
		key, err := callAdmin(f, 0, adminapi.CreateKey, adminapi.AccessKey{Owner: "owner", Unrestricted: true})
		requireNoError(t, err)
		for round := range 2 { // The second round starts from what the recovered cluster has written.
			time.Sleep(maxLostWrites)
			f.WipeIndexDisks(f.ListNodes()...)
			f.Start(f.ListNodes()...)
			report, err := f.recoverMetadata()
			requireNoError(t, err)
			if report.Control == nil || report.Index.GroupCount != 3 || len(report.Index.Gaps)+len(report.Control.Gaps) > 0 {
				t.Fatalf("recovered control %+v and index %+v, expected 3 ranges and no gap", report.Control, report.Index)
			}
			f.WaitUntilReady()
			present = append(present, f.putObjects(2, fmt.Sprint("round", round), 3)...)
			f.requireKeys(3, present, absent)
			current := f.Node(0).Control.Map()
			if actual, expected := f.DecryptSecret(current.AccessKeys[key.ID]), key.Secret; actual != expected {
				t.Fatalf("the access key has the secret %q, expected %q", actual, expected)
			}
			f.requireNoSecretOnDrives(key.Secret)
		}
		f.releaseAndConverge()
	})
}

func (f *fixture) requireNoSecretOnDrives(secret string) {
	drives := f.Node(0).Drives
	inventory := archive.ListInventory(f.t.Context(), drives, f.ListNodeIDs(f.ListNodes()...), f.Node(0).Control.Map().Header.ClusterId, 0, cluster.CatalogExtent, cluster.CheckpointExtent)
	for extentID, shards := range inventory.Shards {
		_, err := archive.ScanMessages(f.t.Context(), drives, shards, func(_ string, message []byte) error {
			if bytes.Contains(message, []byte(secret)) {
				return fmt.Errorf("extent %#x holds a secret in clear text", extentID)
			}
			return nil
		})
		requireNoError(f.t, err)
	}
}

func TestRecoveryWithASiteDownReplacesItsOldReplicas(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 2, NodesPerSite: 3, DrivesPerNode: 2})
		f.splitAt("m")
		present := f.putObjects(0, "a", 3)
		absent := f.putObjects(0, "x", 3)
		time.Sleep(maxLostWrites)
		f.Crash(f.ListSite(2)...)
		time.Sleep(maxLostWrites)
		f.deleteKeys(absent)
		present = append(present, f.putObjects(0, "y", 3)...)
		time.Sleep(maxLostWrites)

		running := slices.Concat(f.ListSite(0), f.ListSite(1))
		f.WipeIndexDisks(running...)
		f.Start(running...)
		_, err := f.recoverMetadata()
		requireNoError(t, err)
		f.WaitUntilReady()
		present = append(present, f.putObjects(0, "z", 3)...)
		f.requireKeys(1, present, absent)

		f.Start(f.ListSite(2)...)
		f.releaseAndConverge()
		f.requireKeys(2, present, absent)
	})
}

func TestRecoveryAddsTheEntriesOfASurvivingMinority(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 3})
		f.splitAt("m")
		present := f.putObjects(0, "a", 3)
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.IndexStoreDirectory)
		gateway := voters[len(voters)-1] // It keeps running, with its old map and routes.
		f.requireKeys(gateway, present, nil)

		// Full drives keep the deletion out of the log.
		f.setDrivesFull(true)
		absent := f.deleteKeys(present[:1])
		time.Sleep(time.Second)
		f.WipeIndexDisks(voters[:5]...)
		time.Sleep(maxLostWrites)
		f.Start(voters[:5]...)
		f.setDrivesFull(false)
		report, err := f.recoverMetadataFromMinority()
		requireNoError(t, err)
		if report.Index.SurvivorCount == 0 {
			t.Fatalf("the result is %+v, expected a survivor", report.Index)
		}
		f.requireKeys(gateway, present[1:], absent)
		f.releaseAndConverge()
		f.requireKeys(0, f.putObjects(gateway, "z", 3), absent)
	})
}

// recoverMetadataFromMinority follows the remedy for a single survivor of control, which can commit an entry at the
// instant of the loss that only one of its survivors then applies.
func (f *fixture) recoverMetadataFromMinority() (recovery.Report, error) {
	report, err := f.recoverMetadata()
	if !errors.Is(err, recovery.ErrSingleSurvivor) || !strings.HasPrefix(err.Error(), "recover control") {
		return report, err
	}
	client := f.NewRecoveryClient()
	defer client.Close()
	client.TrustsSingleSurvivor = true
	return client.Recover(f.t.Context())
}

func (f *fixture) setDrivesFull(isFull bool) {
	for nodeIndex, member := range f.Config.Nodes {
		faults := node.Faults{Drives: map[string]node.DriveFault{}}
		for _, path := range member.Drives {
			faults.Drives[path] = node.DriveFault{IsFull: isFull}
		}
		requireNoError(f.t, f.Node(nodeIndex).SetFaults(faults))
	}
}

func TestRecoveryLeavesGroupsThatMayHaveAQuorum(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 4, NodesPerSite: 3, DrivesPerNode: 2})
		present := f.putObjects(0, "a", 3)
		time.Sleep(maxLostWrites)
		if report, err := f.recoverMetadata(); err != nil || !reflect.DeepEqual(report, recovery.Report{}) {
			t.Fatalf("a healthy cluster gave %+v and %v, expected no change", report, err)
		}
		f.Crash(0, 3, 6)
		f.WipeIndexDisks(1, 2)
		f.Start(1, 2)
		if report, err := f.recoverMetadata(); err == nil || !strings.Contains(err.Error(), "could still complete a quorum") {
			t.Fatalf("with 4 intact and 3 stopped voters, the recovery gave %+v and %v, expected a refusal", report, err)
		}
		f.Start(0, 3, 6)
		f.WaitUntilReady()
		f.requireKeys(0, present, nil)
		if header := f.Node(0).Control.Map().Header; header.RecoveryIncarnation != 0 || header.DeletionsSuspendedReason != "" {
			t.Fatalf("the header is %v, expected no trace of a recovery", header)
		}
	})
}

func TestRecoveryOfOneCellLeavesTheOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 5, IndexCells: 2})
		f.splitAt("m")
		present := slices.Concat(f.putObjects(0, "a", 3), f.putObjects(0, "z", 3))
		leaderIndex, status := f.findLeader(node.IndexStoreDirectory)
		requireNoError(t, f.findHost(leaderIndex, node.IndexStoreDirectory).SetCell(t.Context(), status.Descriptor, 2))
		time.Sleep(2 * maxLostWrites)
		otherHolder := f.findNodeIndex(f.Node(0).Control.Map().Cells[1].NodeIds[0])
		expected := f.findHost(otherHolder, node.IndexStoreDirectory).ListReplicas()[0].Descriptor

		quarantined := f.createQuarantinedExtent()
		lost := f.listReplicaHolders(node.IndexStoreDirectory)
		f.WipeIndexDisks(lost...)
		f.Start(lost...)
		report, err := f.recoverMetadata()
		requireNoError(t, err)
		actual, _ := f.findHost(otherHolder, node.IndexStoreDirectory).Status(expected.GroupId)
		if report.Index.GroupCount != 1 || !actual.Descriptor.EqualVT(expected) {
			t.Fatalf("recovered %+v, and the other range is {%v}, expected one group and {%v}", report.Index, actual.Descriptor, expected)
		}
		if row, err := f.Node(0).Control.GetExtent(t.Context(), quarantined.Id); row.GetState() != clusterpb.Extent_SEALED {
			t.Errorf("the quarantined extent is {%v} with error %v, expected that it needs a new proof", row, err)
		}
		f.WaitUntilReady()
		f.requireKeys(otherHolder, append(present, f.putObjects(otherHolder, "b", 3)...), nil)
	})
}

func (f *fixture) createQuarantinedExtent() *clusterpb.Extent {
	table := f.Node(0).Control
	rows, err := table.AllocateExtents(f.t.Context(), cluster.AllocationRequest{WriterID: 1, Count: 1})
	requireNoError(f.t, err)
	row, err := table.SealExtent(f.t.Context(), cluster.Seal{ExtentID: rows[0].Id})
	requireNoError(f.t, err)
	row.State = clusterpb.Extent_QUARANTINED
	row, err = table.UpdateExtent(f.t.Context(), row)
	requireNoError(f.t, err)
	return row
}

func TestRecoveryFencesAndListsLostWrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 6})
		present := f.putObjects(0, "a", 2)
		time.Sleep(maxLostWrites)
		f.waitForLogWrite()
		lost := f.putObjects(0, "lost", 1)
		lostBucket, err := f.Node(0).Control.CreateBucket(t.Context(), "lost", "root")
		requireNoError(t, err)
		lostExtents, err := f.Node(0).Control.AllocateExtents(t.Context(), cluster.AllocationRequest{WriterID: 1, Count: 16})
		requireNoError(t, err)
		lostEpoch := f.Node(0).Control.Map().Header.Epoch
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)

		client := f.NewRecoveryClient()
		defer client.Close()
		report, err := client.Recover(t.Context())
		requireNoError(t, err)
		unindexed, skippedCount, err := client.ListUnindexed(t.Context(), report.Index.Point)
		if err != nil || skippedCount > 0 || len(unindexed) != 1 || unindexed[0].Key != lost[0] {
			t.Fatalf("listed %+v with %d skipped extents and error %v, expected %v", unindexed, skippedCount, err, lost)
		}
		f.WaitUntilReady()
		f.requireKeys(0, present, lost)
		_, err = f.Node(0).Index.Delete(t.Context(), index.Key{BucketID: f.BucketID, Name: present[0]}, lostEpoch, index.Conditions{})
		if !errors.Is(err, index.ErrBelowEpochFloor) {
			t.Errorf("a mutation from before the recovery gave %v, expected %v", err, index.ErrBelowEpochFloor)
		}
		bucket, err := f.Node(0).Control.CreateBucket(t.Context(), "lost", "root")
		if err != nil || bucket.Id <= lostBucket.Id {
			t.Errorf("the new bucket is {%v} with error %v, expected an ID above %d", bucket, err, lostBucket.Id)
		}
		rows, err := f.Node(0).Control.ListExtents(t.Context(), cluster.ExtentQuery{GroupIDs: f.Node(0).Control.Map().ListGroupIDs(), Limit: 1000})
		requireNoError(t, err)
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
		f := newFixture(t, testcluster.Options{Seed: 6, Settings: map[string]string{
			"extent_max_age": "10s", "epoch_interval": "2s", "collection_interval": "1s", "repack_age": "1s",
		}})
		keys := f.putObjects(0, "a", 8)
		readExtentID := func() uint64 {
			row, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: keys[0]})
			requireNoError(t, err)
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
		deleted := f.deleteKeys(keys[:1])
		time.Sleep(maxLostWrites)
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)

		client := f.NewRecoveryClient()
		defer client.Close()
		report, err := client.Recover(t.Context())
		requireNoError(t, err)
		unindexed, _, err := client.ListUnindexed(t.Context(), report.Index.Point)
		if err != nil || len(unindexed) != 1 || unindexed[0].Key != deleted[0] {
			t.Fatalf("listed %d objects with error %v, expected only %v", len(unindexed), err, deleted)
		}
		if records := unindexed[0].Records; len(records) != 1 || unindexed[0].Bytes != uint64(records[0].Length) {
			t.Errorf("listed %d bytes in the records %v, expected one copy", unindexed[0].Bytes, records)
		}
	})
}

// waitForLogWrite returns just after the stores have written their logs, which they do at the same times.
func (f *fixture) waitForLogWrite() {
	time.Sleep(time.Until(time.Now().Truncate(backup.LogInterval).Add(backup.LogInterval + backup.LogInterval/4)))
}

func TestUndeleteCopiesBackFromQuarantinedExtents(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 7, Settings: map[string]string{
			"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "3s", "quarantine_period": "5m", "checkpoint_period": "20s",
		}})
		earlier := f.deleteKeys(f.putObjects(0, "p/earlier", 1))
		old := f.putObjects(0, "p/old", 3)
		other := f.putObjects(0, "q/other", 1)
		s3Client := f.NewS3Client(0)
		multipart := s3Client.Put("p/multipart", 1, 6<<20)
		requireNoError(t, multipart.Err)
		time.Sleep(25 * time.Second)
		request := recovery.UndeleteRequest{Bucket: testcluster.Bucket, Prefix: "p/", Since: time.Now(), ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch"}
		f.splitAt("p/old0001")
		deleted := f.deleteKeys(append(old, f.putObjects(0, "p/recent", 1)...))
		f.deleteKeys(append(other, "p/multipart"))
		f.WaitUntil(func() error {
			time.Sleep(10 * time.Second)
			status, err := callAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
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
		f.requireKeys(1, nil, deleted[1:])
		request.IsDryRun = false
		requireOutcomes(5, 1)
		f.requireKeys(1, deleted[1:], append(earlier, other...))
		for key, expected := range map[string]s3client.Response{"p/multipart": multipart, deleted[0]: replacement} {
			if actual := s3Client.Get(key); actual.Version != expected.Version {
				t.Errorf("GET %s gave %+v, expected %+v", key, actual, expected)
			}
		}
		request.Overwrites = true
		request.Prefix = deleted[0]
		requireOutcomes(1, 0)
		f.requireKeys(1, deleted, nil)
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
				f := newFixture(t, testcluster.Options{Seed: 8, IndexCells: int(cellID)})
				keys := f.putObjects(0, "a", 1)
				leaderIndex, status := f.findLeader(node.IndexStoreDirectory)
				requireNoError(t, f.findHost(leaderIndex, node.IndexStoreDirectory).SetCell(t.Context(), status.Descriptor, cellID))
				time.Sleep(2 * maxLostWrites)
				voters := f.listReplicaHolders(node.IndexStoreDirectory)
				f.Crash(voters...)
				oldDisks := map[int]testcluster.Disks{}
				for _, nodeIndex := range voters {
					oldDisks[nodeIndex] = testcluster.Disks{Index: f.Disks(nodeIndex).Index}
				}
				f.WipeIndexDisks(voters...)
				f.Start(voters...)
				_, err := f.recoverMetadata()
				requireNoError(t, err)
				f.deleteKeys(keys)

				for nodeIndex, disks := range oldDisks {
					f.ReplaceDisks(nodeIndex, disks)
				}
				f.Start(voters...)
				time.Sleep(maxLostWrites)
				if result := f.readObjects(voters[0], keys); result.IntactCount > 0 {
					t.Fatal("the old stores returned an object that was deleted after the recovery")
				}
			})
		})
	}
}

func TestLaggingLogIsAFindingAndBlocksNoCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 9})
		keys := f.putObjects(0, "a", 1)
		for _, isFull := range []bool{true, false} {
			time.Sleep(2 * maxLostWrites) // The drives release their preallocated space.
			f.setDrivesFull(isFull)
			f.deleteKeys(keys)
			time.Sleep(2 * maxLostWrites)
			status, err := callAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
			requireNoError(t, err)
			hasFinding := slices.ContainsFunc(status.Findings, func(finding adminapi.Finding) bool { return finding.ID == "RECOVERY_POINT_OLD" })
			if isOld := status.Recovery.PointAgeSeconds > maxLostWrites.Seconds(); hasFinding != isFull || isOld != isFull {
				t.Errorf("with full drives %v, the recovery is %+v and the findings are %+v", isFull, status.Recovery, status.Findings)
			}
		}
	})
}
