package undelete

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestUndeleteRestoresDeletionsJustBeforeARangeMove(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, IndexCells: 2})
		keys := f.PutObjects(0, "photo", 3)
		time.Sleep(2 * fixture.MaxLostWrites)
		since := time.Now()
		f.WaitForLogWrite()
		f.DeleteKeys(keys)
		leaderIndex, status := f.FindLeader(node.IndexStoreDirectory)
		fixture.RequireNoError(t, f.FindHost(leaderIndex, node.IndexStoreDirectory).SetCell(t.Context(), status.Descriptor, 2))
		time.Sleep(2 * fixture.MaxLostWrites)
		outcomes, gaps, err := f.UndeleteSince(since)
		if result := f.ReadObjects(0, keys); result.IntactCount != len(keys) {
			t.Errorf("undelete gave %d outcomes, gaps %v and error %v; reading %d keys gave %+v", len(outcomes), gaps, err, len(keys), result)
		}
	})
}

func TestUndeleteRestoresOrReportsDeletionsJustBeforeARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys := f.PutObjects(0, "photo", 10)
		time.Sleep(2 * fixture.MaxLostWrites)
		since := time.Now()
		f.WaitForLogWrite()
		f.DeleteKeys(keys)
		time.Sleep(300 * time.Millisecond)
		f.Kill(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.WaitUntilReady()
		time.Sleep(2 * fixture.MaxLostWrites)
		outcomes, gaps, err := f.UndeleteSince(since)
		if result := f.ReadObjects(0, keys); result.IntactCount != len(keys) || len(gaps) > 0 || err != nil {
			t.Errorf("undelete gave %d outcomes, gaps %v and error %v; reading %d keys gave %+v", len(outcomes), gaps, err, len(keys), result)
		}
	})
}

// The range of "lost" has no change after the restart, and another range has.
func TestRecoveryReportsTheGapOfARangeWithoutLaterChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.SplitAt("m")
		time.Sleep(fixture.MaxLostWrites)
		f.WaitForLogWrite()
		keys := f.PutObjects(0, "lost", 5)
		time.Sleep(300 * time.Millisecond)
		f.Kill(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.FailReads(cluster.CheckpointExtent) // It stands for a checkpoint that is not finished.
		f.WaitUntilReady()
		time.Sleep(3 * time.Minute)
		f.PutObjects(0, "z", 1)
		time.Sleep(fixture.MaxLostWrites)
		f.Crash(f.ListNodes()...)
		f.FailReads()
		report := f.LoseAndRecoverMetadata(f.ListNodes()...)
		if result := f.ReadObjects(0, keys); result.IntactCount != len(keys) || len(report.Index.Gaps) > 0 {
			t.Errorf("reading objects from 3 minutes before the loss gave %+v, and the report is %+v; expected every object and no gap", result, report.Index)
		}
	})
}

// One replica lacks rows and leads during a checkpoint. The consistency check repairs it before the metadata is lost.
func TestCheckpointOfADivergedLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture.DeletionFixture{Fixture: fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})}
		f.Keys = f.PutObjects(0, "photo", 5)
		time.Sleep(fixture.MaxLostWrites)
		f.RemoveLeaderObjectRows()
		fixture.RequireNoError(t, backup.RequestCheckpoints(t.Context(), f.Node(0).Control)) // It stands for checkpoint_period.
		time.Sleep(2 * fixture.MaxLostWrites)
		f.CheckConsistency(node.IndexStoreDirectory)
		time.Sleep(time.Minute)
		f.RequireKeys(0, f.Keys, nil)
		t.Logf("findings before the loss: %v", f.ListFindingIDs())
		report := f.LoseAndRecoverMetadata(f.ListNodes()...)
		if result := f.ReadObjects(0, f.Keys); result.IntactCount != len(f.Keys) {
			t.Errorf("reading %d objects gave %+v; the report is %+v", len(f.Keys), result, report.Index)
		}
	})
}

// requireGapAround requires one gap, whose interval contains lossTime.
func requireGapAround(f *fixture.Fixture, gaps []string, lossTime time.Time) {
	f.T.Helper()
	_, interval, _ := strings.Cut(strings.Join(gaps, ""), ", between ")
	start, end, _ := strings.Cut(interval, " and ")
	if expected := lossTime.UTC().Format(time.RFC3339); len(gaps) != 1 || start > expected || end < expected || len(end) != len(expected) {
		f.T.Errorf("the gaps are %q, expected one that contains %s", gaps, expected)
	}
}

func TestOverflowOfTheChangeBufferHoldsTheRecoveryPoint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.SplitAt("m")
		keys := f.PutObjects(0, "a", 2)
		time.Sleep(3 * fixture.MaxLostWrites) // The drives release their preallocated space.
		f.SetDrivesFull(true)
		f.FailReads(cluster.CheckpointExtent)
		lossTime := time.Now()
		for number := range 250 { // The buffer holds 4 MiB.
			row := &indexpb.Object{ContentType: fmt.Sprintf("%20000d", number)}
			_, err := f.Node(0).Index.Put(t.Context(), index.Key{BucketID: f.BucketID, Name: "large"}, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
			fixture.RequireNoError(t, err)
		}
		f.SetDrivesFull(false)
		time.Sleep(2 * fixture.MaxLostWrites)
		keys = append(keys, f.PutObjects(0, "z", 2)...)
		time.Sleep(fixture.MaxLostWrites)
		status, err := fixture.CallAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
		if expected := (time.Since(lossTime) - backup.LogInterval).Seconds(); err != nil || status.Recovery.PointAgeSeconds < expected {
			t.Errorf("the recovery status is %+v with error %v, expected an age of at least %.0f s", status.Recovery, err, expected)
		}
		f.Crash(f.ListNodes()...)
		f.FailReads()
		report := f.LoseAndRecoverMetadata(f.ListNodes()...)
		requireGapAround(f, report.Index.Gaps, lossTime)
		if age := lossTime.Sub(report.Index.Point); age < 0 || age > backup.IdleLinkInterval {
			t.Errorf("the recovery point is %v, expected one shortly before %v", report.Index.Point, lossTime)
		}
		f.RequireKeys(0, keys, nil)
	})
}

// If the leader lacked only the deleted rows, the replicas are equal afterwards.
// Nothing but the change log compares them, and no checkpoint follows.
func TestChangeLogHasTheDeletionsThatADivergedLeaderMissed(t *testing.T) {
	t.Parallel()
	for name, otherCount := range map[string]int{"lasting divergence": 2, "overwritten divergence": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := &fixture.DeletionFixture{Fixture: fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})}
				deleted := f.PutObjects(0, "deleted", 2)
				kept := f.PutObjects(0, "earlier", otherCount)
				time.Sleep(2 * fixture.MaxLostWrites)
				f.DeleteKeysThatTheLeaderLacks(deleted)
				kept = append(kept, f.PutObjects(0, "later", 2)...)
				writeTime := time.Now()
				time.Sleep(fixture.MaxLostWrites)
				report := f.LoseAndRecoverMetadata(f.ListNodes()...)
				if len(report.Index.Gaps) > 0 || report.Index.Point.Before(writeTime.Add(-time.Second)) {
					t.Errorf("recovered %+v after writes at %v, expected a point at that time and no gap", report.Index, writeTime)
				}
				f.RequireKeys(0, kept, deleted)
			})
		})
	}
}

// No other change follows the deletions, so the leader has nothing to write.
func TestUndeleteFindsTheDeletionsThatADivergedLeaderMissed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture.DeletionFixture{Fixture: fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})}
		keys := f.PutObjects(0, "deleted", 2)
		time.Sleep(2 * fixture.MaxLostWrites)
		since := time.Now().Add(-time.Second)
		f.DeleteKeysThatTheLeaderLacks(keys)
		time.Sleep(fixture.MaxLostWrites)
		outcomes, gaps, err := f.UndeleteSince(since)
		if result := f.ReadObjects(0, keys); result.IntactCount != len(keys) || len(gaps) > 0 || err != nil {
			t.Errorf("undelete gave %d outcomes, gaps %v and error %v; reading %d keys gave %+v", len(outcomes), gaps, err, len(keys), result)
		}
	})
}

// No scheduled consistency check precedes the loss.
func TestCheckpointOfADivergedLeaderDoesNotCount(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture.DeletionFixture{Fixture: fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})}
		keys := f.PutObjects(0, "photo", 5)
		time.Sleep(fixture.MaxLostWrites)
		f.RemoveLeaderObjectRows()
		fixture.RequireNoError(t, backup.RequestCheckpoints(t.Context(), f.Node(0).Control))
		time.Sleep(2 * fixture.MaxLostWrites)
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		f.RequireKeys(0, keys, nil)
	})
}
