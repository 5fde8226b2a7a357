package cluster

import (
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

const (
	// minQuarantinesPerErasurePeriod leaves one quarantine period for rewriting, besides the quarantine of an
	// extent and that of a file that its deletion missed.
	minQuarantinesPerErasurePeriod = 3
	// erasureRoundCount rounds of collection measure an extent, rewrite it, quarantine it and delete it.
	erasureRoundCount = 4
	// minErasurePeriod covers the fixed delays before a checkpoint replaces a recovery extent, and the checkpoints of
	// 200 ranges on one store with 70 ms between sites.
	minErasurePeriod = time.Minute
	// collectionEpochCount epochs pass between the seal of an extent and its first measurement.
	collectionEpochCount = 3
)

// ErasureRequestDelay separates an erasure request from its start. It exceeds the difference between the
// cluster times of two nodes, so every node dates the deletions that preceded the request before its start.
const ErasureRequestDelay = 2 * time.Second

// HasErasurePeriod reports whether control has set erasure_period, which the data of releases before 0.3.0 lacks at first.
func (m *Map) HasErasurePeriod() bool {
	return m.Settings().GetErasurePeriodMs() > 0
}

// computeErasureDelayMs returns how long the files of an extent can remain after its erasure is due. The quarantine
// of an extent lasts at least MaxRecoveryPointAge.
func computeErasureDelayMs(settings *clusterpb.Settings) int64 {
	return erasureRoundCount*settings.CollectionIntervalMs + max(2*settings.QuarantinePeriodMs, MaxRecoveryPointAge.Milliseconds())
}

// ComputeMinErasurePeriodMs returns the shortest erasure_period that covers the delays which the other settings
// impose. It includes no time for the rewrites themselves.
func ComputeMinErasurePeriodMs(settings *clusterpb.Settings) int64 {
	delayMs := settings.ExtentMaxAgeMs + collectionEpochCount*settings.EpochIntervalMs + computeErasureDelayMs(settings)
	return max(delayMs, minQuarantinesPerErasurePeriod*settings.QuarantinePeriodMs, minErasurePeriod.Milliseconds())
}

// ComputeErasureCycleMs returns the time after which an extent or a store is examined again. The rest of
// erasure_period holds the delay of the collection, and an eighth of what that leaves for the work and for outages.
//
// A period below minErasurePeriod, which release 0.3.0 has accepted, cannot spare that eighth: with a shorter cycle,
// recovery extents expire later. See journal/erasure-period.md.
func ComputeErasureCycleMs(settings *clusterpb.Settings) int64 {
	availableMs := settings.ErasurePeriodMs - computeErasureDelayMs(settings)
	if settings.ErasurePeriodMs < minErasurePeriod.Milliseconds() {
		return min((settings.ErasurePeriodMs-2*settings.QuarantinePeriodMs)/8*7, availableMs)
	}
	return availableMs / 8 * 7
}

// ComputeErasureCutoff returns the cluster time before which all deletions are due for erasure at nowMs. It is
// zero without an erasure period.
func (m *Map) ComputeErasureCutoff(nowMs int64) int64 {
	if !m.HasErasurePeriod() {
		return 0
	}
	cutoffMs := nowMs - ComputeErasureCycleMs(m.Settings()) + m.computeFeedDelayMs()
	if m.Header.ErasureRequestedMs > nowMs {
		return cutoffMs
	}
	return max(cutoffMs, m.Header.ErasureRequestedMs)
}

// DiscardFutureTime returns storedMs, or zero if it is so far after nowMs that a wrong clock must have written it.
func DiscardFutureTime(storedMs, nowMs int64) int64 {
	if storedMs > nowMs+time.Minute.Milliseconds() {
		return 0
	}
	return storedMs
}

// IsErasureDue reports whether the extent of row may hold a record whose deletion is due for erasure at nowMs.
func (m *Map) IsErasureDue(row *clusterpb.Extent, nowMs int64) bool {
	erasedBeforeMs := row.ErasedBeforeMs
	if erasedBeforeMs == 0 && m.Header.ErasureRequestedMs == 0 {
		erasedBeforeMs = row.SealedMs // It is close enough to the allocation for the period, but not for a request.
	}
	return DiscardFutureTime(erasedBeforeMs, nowMs) < m.ComputeErasureCutoff(nowMs)
}
