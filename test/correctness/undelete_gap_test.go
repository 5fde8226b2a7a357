package correctness

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/testcluster"
)

// deleteWithStalledLog deletes an object after stallIndexLog.
func (f *fixture) deleteWithStalledLog() (keys []string, deletionTime time.Time) {
	keys = f.putObjects(0, "photo", 1)
	time.Sleep(maxLostWrites)
	f.stallIndexLog()
	deletionTime = time.Now()
	return f.deleteKeys(keys), deletionTime
}

// requireUndeleteGap requires that an undelete restores nothing, and reports a gap around deletionTime.
func (f *fixture) requireUndeleteGap(deletionTime time.Time) {
	f.t.Helper()
	outcomes, gaps, err := f.undeleteSince(deletionTime.Add(-time.Second))
	if len(outcomes) > 0 || err != nil {
		f.t.Fatalf("undelete gave the outcomes %+v and error %v, expected neither", outcomes, err)
	}
	f.requireGapAround(gaps, deletionTime)
}

// hasCheckpoint reports whether the catalog has a checkpoint of store that started after since.
func (f *fixture) hasCheckpoint(store string, since time.Time) bool {
	isNewer := func(manifest *backuppb.Manifest) bool {
		return manifest.Store == store && manifest.StartMs > since.UnixMilli()
	}
	for _, row := range f.listExtents(func(row *clusterpb.Extent) bool { return cluster.GetExtentKind(row.Id) == cluster.CatalogExtent }) {
		manifests, _ := backup.ReadManifests(f.t.Context(), drive.NewClient(f.Node(0).Transport), extent.LocateShards(f.Node(0).Control.Map(), row.Id))
		if slices.ContainsFunc(manifests, isNewer) {
			return true
		}
	}
	return false
}

func TestUndeleteReportsAGapWhileTheLogIsStalled(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys, deletionTime := f.deleteWithStalledLog()
		f.requireUndeleteGap(deletionTime)
		f.failReads()
		f.requireCompleteUndelete(deletionTime.Add(-time.Second), keys)
	})
}

// A recovery from such a checkpoint would keep a deletion that undelete cannot find.
func TestNoCheckpointIsNewerThanAStalledLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys, deletionTime := f.deleteWithStalledLog()
		requireNoError(t, backup.RequestCheckpoints(t.Context(), f.Node(0).Control))
		time.Sleep(3 * time.Minute)
		f.WipeIndexDisks(f.ListNodes()...)
		f.failReads()
		f.Start(f.ListNodes()...)
		report, err := f.recoverMetadata()
		if err != nil || report.Index.Point.After(deletionTime) {
			t.Fatalf("recovered %+v with error %v, expected a point before the deletion at %v", report.Index, err, deletionTime)
		}
		f.WaitUntilReady()
		f.requireKeys(0, keys, nil)
		f.requireCompleteUndelete(deletionTime.Add(-time.Second), f.deleteKeys(keys))
	})
}

// The loss follows a checkpoint within one interval of the log, while a client deletes objects.
func TestUndeleteRestoresEveryDeletionOfTheLastCheckpoint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, SiteRTT: 20 * time.Millisecond})
		keys := f.putObjects(0, "photo", 150)
		time.Sleep(maxLostWrites)
		since := time.Now()
		requireNoError(t, backup.RequestCheckpoints(t.Context(), f.Node(0).Control))
		for index := 0; !f.hasCheckpoint(backup.IndexStore, since); index++ {
			f.deleteKeys(keys[index : index+1])
			time.Sleep(50 * time.Millisecond)
		}
		f.loseAndRecoverMetadata(f.ListNodes()...)
		if _, gaps, err := f.undeleteSince(since.Add(-time.Second)); len(gaps) > 0 || err != nil {
			t.Errorf("undelete gave the gaps %q and error %v, expected neither", gaps, err)
		}
		f.requireKeys(0, keys, nil)
	})
}

// An idle range writes a link once a minute, so all its links can expire. The test deletes them instead.
func TestUndeleteReportsNoGapAfterTheRecoveryOfAnIdleRange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		time.Sleep(2 * maxLostWrites)
		since := time.Now()
		f.Crash(f.ListNodes()...)
		f.truncateIndexLog(f.ListNodes()...)
		f.loseAndRecoverMetadata(f.ListNodes()...)
		f.requireCompleteUndelete(since, nil)
	})
}
