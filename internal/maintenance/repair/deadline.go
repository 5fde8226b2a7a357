package repair

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
)

const (
	// minRebuildBytesPerSecond is the rate of a node's rebuilds on a saturated link if their deadline needs less.
	minRebuildBytesPerSecond = 512 << 10
	// minZeroMarginBytesPerSecond is that rate for a stripe that the next loss makes unreadable.
	minZeroMarginBytesPerSecond = 4 << 20
	// criticalSpeedup divides the deadline of a stripe that is close to unreadable.
	criticalSpeedup = 16
	// slotRateLifetime is how long a slot counts toward the rate of its node after a request for it.
	slotRateLifetime = time.Minute
)

// slotID identifies a slot of a group.
type slotID struct {
	groupID uint32
	slot    int
}

// slotBacklogs holds the largest number of bytes that each slot has lacked since it was last complete. A rate from the
// remaining bytes would fall with them, and never reach the end.
type slotBacklogs map[slotID]uint64

// updateBacklogs returns the backlogs after a poll that has listed rows.
func (b slotBacklogs) updateBacklogs(rows map[uint64]*clusterpb.Extent) slotBacklogs {
	updated := slotBacklogs{}
	for _, row := range rows {
		for slot := range row.UnrepairedSlots().All() {
			updated[slotID{cluster.ExtentGroupID(row.Id), slot}] += uint64(row.BlockCount) * drive.BlockSize
		}
	}
	for id, byteCount := range updated {
		updated[id] = max(byteCount, b[id])
	}
	return updated
}

// computeMinRate returns the bytes per second at which the slot of t is complete within rebuild_deadline.
func (b slotBacklogs) computeMinRate(t *task, settings *clusterpb.Settings) uint64 {
	deadline := cluster.Duration(cmp.Or(settings.RebuildDeadlineMs, cluster.DefaultRebuildDeadlineMs))
	if t.class == drive.ClassRepairCritical {
		deadline /= criticalSpeedup
	}
	return uint64(float64(b[slotID{t.group.Id, t.slot}]) / deadline.Seconds())
}

// slotRates holds the minimum rates of the slots that this node rebuilds.
type slotRates struct {
	mutex sync.Mutex
	rates map[slotID]slotRate
}

type slotRate struct {
	bytesPerSecond uint64
	requestTime    time.Time
}

// recordRate stores the rate of one slot, and returns that of the node.
func (r *slotRates) recordRate(id slotID, bytesPerSecond uint64) (total uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.rates == nil {
		r.rates = map[slotID]slotRate{}
	}
	maps.DeleteFunc(r.rates, func(_ slotID, rate slotRate) bool { return time.Since(rate.requestTime) > slotRateLifetime })
	r.rates[id] = slotRate{bytesPerSecond, time.Now()}
	for _, rate := range r.rates {
		total += rate.bytesPerSecond
	}
	return total
}
