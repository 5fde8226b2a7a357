// Package overdue finds the extents that have needed a seal, repair, collection or a rewrite for longer than its bound.
// It reads only the extent table and the map, so it also notices a job that never runs or that reports false success.
// It performs no I/O.
//
// An age runs from the first scan that found the work needed and possible. It therefore starts over when an absent
// drive returns, and no step of the cluster time changes it. A restarted node adopts the oldest ages from the others.
package overdue

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
)

const (
	kindCount = int(controlpb.OverdueWork_REWRITE) + 1
	// maxSampleSize bounds the extents of one group that are tracked for one kind of work. A larger backlog is sampled
	// at random, so that no order of processing hides it.
	maxSampleSize = 64
)

// wait is the state of an extent that needs work. Its times are relative to the creation of the Tracker.
type wait struct {
	start, deadline time.Duration
	// epoch is set for collection, whose age starts over when an upload in progress renews the extent.
	epoch uint64
}

// groupResult is the result of the last scan of a group, by kind of work.
type groupResult [kindCount]struct {
	waits   map[uint64]wait        // By extent ID.
	overdue *controlpb.OverdueWork // Nil if there is none.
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

// ScanGroup replaces the result of group. rows are all of its extents, and it reorders them.
func (t *Tracker) ScanGroup(conditions *Conditions, group *clusterpb.Group, rows []*clusterpb.Extent) {
	rand.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	result := t.groups[group.Id]
	for kind := range result {
		result[kind].waits, result[kind].overdue = t.scanRows(conditions.describeGroup(group), controlpb.OverdueWork_Kind(kind), rows, result[kind].waits)
	}
	t.groups[group.Id] = result
}

func (t *Tracker) scanRows(
	g groupConditions, kind controlpb.OverdueWork_Kind, rows []*clusterpb.Extent, previous map[uint64]wait,
) (waits map[uint64]wait, overdue *controlpb.OverdueWork) {
	now := time.Since(t.startTime)
	freeCount := maxSampleSize - len(previous)
	for _, row := range rows {
		bound, isNeeded := g.findBound(kind, row)
		current, isKnown := previous[row.Id]
		if !isNeeded || !isKnown && freeCount == 0 {
			continue
		}
		if !isKnown {
			freeCount--
		}
		if !isKnown || kind == controlpb.OverdueWork_COLLECTION && current.epoch != row.Epoch {
			current = wait{start: now, epoch: row.Epoch}
		}
		// A bound that a change of the settings has shortened starts now.
		current.deadline = max(min(current.deadline, now+bound), current.start+bound)
		if waits == nil {
			waits = map[uint64]wait{}
		}
		waits[row.Id] = current
		if now > current.deadline {
			overdue = mergeWork(overdue, &controlpb.OverdueWork{Kind: kind, ExtentCount: 1, OldestExtentId: row.Id, OldestAgeMs: (now - current.start).Milliseconds()})
		}
	}
	return waits, overdue
}

// mergeWork returns the total of a and b, which may be nil, and modifies neither.
func mergeWork(a, b *controlpb.OverdueWork) *controlpb.OverdueWork {
	if a == nil || b != nil && b.OldestAgeMs > a.OldestAgeMs {
		a, b = b, a
	}
	if b == nil {
		return a
	}
	total := a.CloneVT()
	total.ExtentCount += b.ExtentCount
	return total
}

// ListOverdueWork returns the totals of the last scans of all groups, sorted by kind. They must not be modified.
func (t *Tracker) ListOverdueWork() []*controlpb.OverdueWork {
	totals := make([]*controlpb.OverdueWork, kindCount)
	for _, result := range t.groups {
		for kind := range result {
			totals[kind] = mergeWork(totals[kind], result[kind].overdue)
		}
	}
	return slices.DeleteFunc(totals, func(work *controlpb.OverdueWork) bool { return work == nil })
}
