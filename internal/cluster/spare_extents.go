package cluster

import (
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// ComputeMaxSpareAge returns the age of Extent.ErasedBeforeMs at which a writer replaces a spare extent. It is short enough
// for a spare to expire like the written recovery extents.
func (m *Map) ComputeMaxSpareAge() time.Duration {
	settings := m.Settings()
	return min(time.Hour, Duration(settings.CheckpointPeriodMs), Duration(ComputeErasureCycleMs(settings)/2))
}

// IsSpareObsolete reports whether the spare extent of row is older than maxAge at nowMs, can take no appends, or would
// delay an erasure or the move of a slot.
func (m *Map) IsSpareObsolete(row *clusterpb.Extent, nowMs int64, maxAge time.Duration) bool {
	group := m.Groups[ExtentGroupID(row.Id)]
	if group == nil || group.Generation != row.GroupGeneration || !AcceptsExtents(group) {
		return true
	}
	return m.IsErasureDue(row, nowMs) || nowMs-row.ErasedBeforeMs > maxAge.Milliseconds()
}

// IsOpenForData reports whether the extents of class are open, and count as written. A spare takes appends only while
// its writer does not reach control, and is sealed as soon as it does.
func IsOpenForData(class *clusterpb.ExtentClass) bool {
	return class.State == clusterpb.Extent_OPEN && !class.IsSpare
}
