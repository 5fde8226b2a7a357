package undelete

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// requireUndeleteGap requires that an undelete restores nothing, and reports a gap around deletionTime.
func requireUndeleteGap(f *fixture.Fixture, deletionTime time.Time) {
	f.T.Helper()
	outcomes, gaps, err := f.UndeleteSince(deletionTime.Add(-time.Second))
	if len(outcomes) > 0 || err != nil {
		f.T.Fatalf("undelete gave the outcomes %+v and error %v, expected neither", outcomes, err)
	}
	requireGapAround(f, gaps, deletionTime)
}

func TestUndeleteReportsAGapWhileTheLogIsStalled(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys, deletionTime := f.DeleteWithStalledLog()
		requireUndeleteGap(f, deletionTime)
		f.FailReads()
		f.RequireCompleteUndelete(deletionTime.Add(-time.Second), keys)
	})
}

// A recovery from such a checkpoint would keep a deletion that undelete cannot find.
func TestNoCheckpointIsNewerThanAStalledLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys, deletionTime := f.DeleteWithStalledLog()
		fixture.RequireNoError(t, backup.RequestCheckpoints(t.Context(), f.Node(0).Control))
		time.Sleep(3 * time.Minute)
		f.WipeIndexDisks(f.ListNodes()...)
		f.FailReads()
		f.Start(f.ListNodes()...)
		report, err := f.RecoverMetadata()
		if err != nil || report.Index.Point.After(deletionTime) {
			t.Fatalf("recovered %+v with error %v, expected a point before the deletion at %v", report.Index, err, deletionTime)
		}
		f.WaitUntilReady()
		f.RequireKeys(0, keys, nil)
		f.RequireCompleteUndelete(deletionTime.Add(-time.Second), f.DeleteKeys(keys))
	})
}

// The loss follows a checkpoint within one interval of the log, while a client deletes objects.
func TestUndeleteRestoresEveryDeletionOfTheLastCheckpoint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, SiteRTT: 20 * time.Millisecond})
		keys := f.PutObjects(0, "photo", 150)
		time.Sleep(fixture.MaxLostWrites)
		since := time.Now()
		fixture.RequireNoError(t, backup.RequestCheckpoints(t.Context(), f.Node(0).Control))
		for index := 0; !f.HasCheckpoint(backup.IndexStore, since); index++ {
			f.DeleteKeys(keys[index : index+1])
			time.Sleep(50 * time.Millisecond)
		}
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		if _, gaps, err := f.UndeleteSince(since.Add(-time.Second)); len(gaps) > 0 || err != nil {
			t.Errorf("undelete gave the gaps %q and error %v, expected neither", gaps, err)
		}
		f.RequireKeys(0, keys, nil)
	})
}

// An idle range writes a link once a minute, so all its links can expire. The test deletes them instead.
func TestUndeleteReportsNoGapAfterTheRecoveryOfAnIdleRange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		time.Sleep(2 * fixture.MaxLostWrites)
		since := time.Now()
		f.Crash(f.ListNodes()...)
		f.TruncateIndexLog(f.ListNodes()...)
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		f.RequireCompleteUndelete(since, nil)
	})
}
