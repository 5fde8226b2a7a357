package overdue

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// maxSharedWaits bounds the waits of one group and kind in a controlpb.WaitList.
const maxSharedWaits = 4

// ListOldestWaits returns those of each group and kind of work.
func (t *Tracker) ListOldestWaits() *controlpb.WaitList {
	list, now := &controlpb.WaitList{}, time.Since(t.startTime)
	for _, result := range t.groups {
		for kind := range result {
			waits := result[kind].waits
			extentIDs := slices.SortedFunc(maps.Keys(waits), func(a, b uint64) int { return cmp.Compare(waits[a].start, waits[b].start) })
			for _, extentID := range extentIDs[:min(len(extentIDs), maxSharedWaits)] {
				current := waits[extentID]
				list.Waits = append(list.Waits, &controlpb.Wait{
					Kind: controlpb.OverdueWork_Kind(kind), ExtentId: extentID, Epoch: current.epoch,
					AgeMs: (now - current.start).Milliseconds(), RemainingMs: (current.deadline - now).Milliseconds(),
				})
			}
		}
	}
	return list
}

// AdoptWaits continues the waits of another Tracker. Each counts only if the next scan of its group finds the work still needed.
func (t *Tracker) AdoptWaits(list *controlpb.WaitList) {
	now := time.Since(t.startTime)
	for _, other := range list.GetWaits() {
		if other.Kind < 0 || int(other.Kind) >= kindCount {
			continue
		}
		groupID := cluster.ExtentGroupID(other.ExtentId)
		result := t.groups[groupID]
		if result[other.Kind].waits == nil {
			result[other.Kind].waits = map[uint64]wait{}
			t.groups[groupID] = result
		}
		waits := result[other.Kind].waits
		adopted := wait{start: now - cluster.Duration(other.AgeMs), deadline: now + cluster.Duration(other.RemainingMs), epoch: other.Epoch}
		if current, isKnown := waits[other.ExtentId]; isKnown && adopted.start < current.start || !isKnown && len(waits) < maxSampleSize {
			waits[other.ExtentId] = adopted
		}
	}
}
