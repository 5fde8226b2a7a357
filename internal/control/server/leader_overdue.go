package server

import (
	"context"
	"math"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control/overdue"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/timing"
)

// Once per overdueScanInterval, the leader reads whole groups until it has overdueScanRows rows. A pass
// over the 4 million extents of 4 PB therefore takes 400 s.
const (
	overdueScanInterval = 5 * time.Second
	overdueScanRows     = 50_000
)

// runOverdueScans cycles through the extent table, and publishes the work that is overdue.
func (l *leader) runOverdueScans(ctx context.Context) {
	tracker := overdue.NewTracker()
	var remainingGroupIDs []uint32
	scanGroups := func(lister state.Lister) error {
		if len(remainingGroupIDs) == 0 {
			remainingGroupIDs = lister.Map.ListGroupIDs()
		}
		_, summaries := l.machine.Load().Snapshot()
		conditions := overdue.NewConditions(lister.Map, summaries, lister.NowMs)
		for rowCount := 0; rowCount < overdueScanRows && len(remainingGroupIDs) > 0; {
			rows, err := lister.ListExtents(cluster.ExtentQuery{GroupIDs: remainingGroupIDs[:1], Limit: math.MaxInt})
			if err != nil {
				return err
			}
			tracker.ScanGroup(conditions, lister.Map.Groups[remainingGroupIDs[0]], rows)
			remainingGroupIDs = remainingGroupIDs[1:]
			rowCount += len(rows)
		}
		return nil
	}
	for timing.Sleep(ctx, overdueScanInterval) {
		if l.timeSource.ReadNs() == 0 { // Health reports the unknown cluster time.
			continue
		}
		if err := l.readExtents(ctx, scanGroups); err != nil && ctx.Err() == nil {
			l.logger.Warn("the scan for overdue work failed and will be repeated", "error", err)
		}
		l.overdueWork.Store(new(tracker.ListOverdueWork()))
	}
}
