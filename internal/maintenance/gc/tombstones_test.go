package gc

import (
	"context"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/maintenance"
)

// fullTable reports that the cluster is out of space, and hears no lag.
type fullTable struct{ cluster.ExtentTable }

func (t fullTable) ReadDeletionState(ctx context.Context, groupID uint32, extentIDs []uint64) (cluster.DeletionState, error) {
	state, err := t.ExtentTable.ReadDeletionState(ctx, groupID, extentIDs)
	state.IsOutOfSpace = true
	return state, err
}

func (f *fixture) listTombstones() (tombstones []maintenance.Tombstone) {
	for _, shard := range extent.LocateShards(f.Source.Map(), f.row.Id) {
		_, listed, err := f.drives.Client.ListGroupFiles(f.t.Context(), shard.Address, cluster.ExtentGroupID(shard.ExtentID))
		f.requireNoError(err)
		for _, tombstone := range listed {
			tombstones = append(tombstones, maintenance.Tombstone{Address: shard.Address, Tombstone: tombstone})
		}
	}
	return tombstones
}

// runWithoutLogEvidence runs test with each survey that does not show the log to have passed the start of a quarantine.
func runWithoutLogEvidence(t *testing.T, test func(f *fixture)) {
	for name, survey := range map[string]maintenance.LogSurveyor{
		"the log is late":       func(context.Context) (time.Duration, bool) { return time.Hour, true },
		"a range has no leader": func(context.Context) (time.Duration, bool) { return 0, false },
	} {
		t.Run(name, func(t *testing.T) {
			runWithExtent(t, func(f *fixture) {
				f.surveyLog = survey
				test(f)
			})
		})
	}
}

func TestQuarantineWaitsForEvidenceOfTheLog(t *testing.T) {
	runWithoutLogEvidence(t, func(f *fixture) {
		f.requireNoError(f.collectAfter(f.startQuarantine()))
		f.requireState(clusterpb.Extent_QUARANTINED)
		f.surveyLog = surveyCurrentLog
		f.requireNoError(f.collectAfter(time.Second))
		if fileCount, tombstoneCount := f.countShardFiles(), len(f.listTombstones()); fileCount+tombstoneCount > 0 {
			f.t.Errorf("%d shard files and %d tombstones exist, expected none", fileCount, tombstoneCount)
		}
	})
}

func TestFullClusterKeepsTombstonesWithoutEvidenceOfTheLog(t *testing.T) {
	runWithoutLogEvidence(t, func(f *fixture) {
		f.Table = fullTable{f.Table}
		f.requireNoError(f.collectAfter(f.startQuarantine()))
		sweepTwice := func(expectedCount int) {
			var expired maintenance.ExpiredTombstones
			for range 2 {
				time.Sleep(time.Minute)
				var err error
				expired, err = expired.Sweep(f.t.Context(), f.Table, f.config.LogProgress, f.drives.Client, f.listTombstones())
				f.requireNoError(err)
			}
			if fileCount, tombstoneCount := f.countShardFiles(), len(f.listTombstones()); fileCount > 0 || tombstoneCount != expectedCount {
				f.t.Errorf("%d shard files and %d tombstones exist, expected 0 and %d", fileCount, tombstoneCount, expectedCount)
			}
		}
		sweepTwice(len(f.drives.Nodes))
		f.surveyLog = surveyCurrentLog
		sweepTwice(0)
	})
}
