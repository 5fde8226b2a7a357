package maintenance

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
)

// FileQuarantine holds, for shard files that no quarantined extent covers, the cluster time since
// which every sweep has found them unneeded. The files stay where they are, so removing an entry
// undoes its quarantine. A drive.QuarantineFile keeps it across restarts.
type FileQuarantine map[drive.Shard]time.Time

// Add begins the quarantine of shard, unless it has begun.
func (q FileQuarantine) Add(shard drive.Shard, now time.Time) {
	if !q.HasBegun(shard, now) {
		q[shard] = now
	}
}

// HasBegun reports whether shard is in quarantine. A start after now was written by a wrong clock, and does not count.
func (q FileQuarantine) HasBegun(shard drive.Shard, now time.Time) bool {
	start, hasStart := q[shard]
	return hasStart && !start.After(now)
}

// HasEnded reports whether shard has been in quarantine for period.
func (q FileQuarantine) HasEnded(shard drive.Shard, now time.Time, period time.Duration, history *clusterpb.ClockHistory) bool {
	start, hasBegun := q[shard]
	return hasBegun && history.HasElapsed(start, now, period)
}

// RestoreExtent undoes the quarantine of an extent to which the index refers. Repair and
// the collector then treat it as any sealed extent.
func (r *Runner) RestoreExtent(ctx context.Context, row *clusterpb.Extent) error {
	r.Logger.Error("the index refers to a quarantined extent; restoring it", "extent_id", row.Id)
	return UndoQuarantine(ctx, r.Table, row)
}

// UndoQuarantine makes a quarantined extent sealed and due for measurement.
func UndoQuarantine(ctx context.Context, table cluster.ExtentTable, row *clusterpb.Extent) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	_, err := cluster.ModifyExtent(ctx, table, row, func(current *clusterpb.Extent) bool {
		if current.State != clusterpb.Extent_QUARANTINED {
			return false
		}
		current.State = clusterpb.Extent_SEALED
		current.QuarantinedMs = 0
		current.MeasuredMs = 0
		current.GarbageBytes = 0
		return true
	})
	return err
}
