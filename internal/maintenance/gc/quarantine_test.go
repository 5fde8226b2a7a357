package gc

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// The newest recovery point can refer to the extent for MaxRecoveryPointAge.
func TestQuarantinePeriodOfZeroLastsForMaxRecoveryPointAge(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		f.startQuarantine()
		f.drives.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.QuarantinePeriodMs = 0 })
		f.requireNoError(f.collectAfter(cluster.MaxRecoveryPointAge - time.Second))
		f.requireState(clusterpb.Extent_QUARANTINED)
		f.requireNoError(f.collectAfter(time.Second))
		if fileCount := f.countShardFiles(); fileCount != 0 {
			f.t.Errorf("%d shard files remain after %v, expected 0", fileCount, cluster.MaxRecoveryPointAge)
		}
	})
}
