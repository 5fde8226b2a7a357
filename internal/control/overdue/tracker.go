// Package overdue finds the extents that have needed background work for longer than its bound. It reads only the
// extent table and the map, so it also notices a job that never runs or that reports false success. It performs no I/O.
//
// A row records since when it is unscrubbed and unerased. Every other age runs from the first scan that found the
// work needed and possible, so it starts over when an absent drive returns, and with a new control leader.
package overdue

import (
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// need identifies work that an extent awaits.
type need struct {
	extentID uint64
	// epoch is set for collection, whose age starts over when an upload in progress renews the extent.
	epoch uint32
	work  cluster.Work
}

// groupResult is the result of the last scan of a group.
type groupResult struct {
	// firstSeenMs holds monotonic times since the creation of the Tracker.
	firstSeenMs map[need]int64
	overdue     totals
}

// totals holds the overdue work by kind, and nil for a kind without any.
type totals [cluster.WorkCount]*controlpb.OverdueWork

func (t *totals) addWork(added *controlpb.OverdueWork) {
	total := t[added.Work]
	extentCount := total.GetExtentCount() + added.ExtentCount
	if total == nil || added.OldestAgeMs > total.OldestAgeMs {
		total = added.CloneVT()
	}
	total.ExtentCount = extentCount
	t[added.Work] = total
}

// Tracker accumulates the scans of groups. It is not safe for concurrent use.
type Tracker struct {
	startTime time.Time
	groups    map[uint32]groupResult
}

// NewTracker returns a Tracker that has scanned no group.
func NewTracker() *Tracker {
	return &Tracker{startTime: time.Now(), groups: map[uint32]groupResult{}}
}

// ScanGroup replaces the result of group. rows are all of its extents.
func (t *Tracker) ScanGroup(conditions *Conditions, group *clusterpb.Group, rows []*clusterpb.Extent) {
	g := conditions.describeGroup(group)
	elapsedMs := time.Since(t.startTime).Milliseconds()
	previous := t.groups[group.Id]
	result := groupResult{firstSeenMs: map[need]int64{}}
	observeAge := func(work cluster.Work, row *clusterpb.Extent) int64 {
		key := need{extentID: row.Id, work: work}
		if work == cluster.CollectionWork {
			key.epoch = uint32(row.Epoch)
		}
		firstSeenMs, isKnown := previous.firstSeenMs[key]
		if !isKnown {
			firstSeenMs = elapsedMs
		}
		result.firstSeenMs[key] = firstSeenMs
		return elapsedMs - firstSeenMs
	}
	for _, row := range rows {
		for work := range cluster.WorkCount {
			sinceMs, isNeeded := g.findNeed(work, row)
			if !isNeeded {
				continue
			}
			ageMs := g.nowMs - sinceMs
			if cluster.DiscardFutureTime(sinceMs, g.nowMs) == 0 {
				ageMs = observeAge(work, row)
			}
			boundMs := g.getBoundMs(work, row)
			if ageMs > boundMs && g.nowMs-g.clusterMap.FindBoundStartMs(work, g.nowMs) > boundMs {
				result.overdue.addWork(&controlpb.OverdueWork{Work: uint32(work), ExtentCount: 1, OldestExtentId: row.Id, OldestAgeMs: ageMs, BoundMs: boundMs})
			}
		}
	}
	t.groups[group.Id] = result
}

// ListOverdueWork returns the totals of the last scans of all groups, sorted by work.
func (t *Tracker) ListOverdueWork() []*controlpb.OverdueWork {
	var all totals
	for _, result := range t.groups {
		for _, work := range result.overdue {
			if work != nil {
				all.addWork(work)
			}
		}
	}
	return slices.DeleteFunc(all[:], func(work *controlpb.OverdueWork) bool { return work == nil })
}
