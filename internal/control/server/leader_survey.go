package server

import (
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/timing"
)

const repairSurveyInterval = time.Second

// runRepairSurveys finds the maintainers that have repair work. The others learn from their heartbeats
// that they need not poll, which would cost the leader two linearizable reads per node.
func (l *leader) runRepairSurveys(ctx context.Context) {
	for {
		if busy, err := l.findBusyMaintainers(ctx); err == nil {
			l.busyMaintainers.Store(&busy)
		} else {
			l.busyMaintainers.Store(nil)
		}
		if !timing.Sleep(ctx, repairSurveyInterval) {
			return
		}
	}
}

func (l *leader) findBusyMaintainers(ctx context.Context) (map[uint32]bool, error) {
	busy := map[uint32]bool{}
	isDegraded := func(class *clusterpb.ExtentClass) bool {
		return cluster.IsRebuiltByRepair(class) && !class.MissingSlots().IsEmpty()
	}
	return busy, l.readExtents(ctx, func(lister state.Lister) error {
		m, summaries := l.machine.Load().Snapshot()
		for groupID, summary := range summaries {
			if slices.ContainsFunc(summary.GetClasses(), isDegraded) {
				busy[m.GroupMaintainer(m.Groups[groupID])] = true
			}
		}
		return lister.VisitAbandonedExtents(func(row *clusterpb.Extent) {
			busy[m.GroupMaintainer(m.Groups[cluster.ExtentGroupID(row.Id)])] = true
		})
	})
}
