package cluster

import (
	"cmp"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/release"
)

// FindVerifiedMs returns the time since which damage to an extent may be undetected: the start of its last complete
// scrub, or else its final seal, or else its allocation. It is zero if unknown.
func FindVerifiedMs(row *clusterpb.Extent) int64 {
	return cmp.Or(row.ScrubbedMs, row.SealedMs, row.ErasedBeforeMs)
}

// IsScrubbable reports whether the scrubber verifies the extent of row.
func (m *Map) IsScrubbable(row *clusterpb.Extent) bool {
	switch version := m.StoredVersion(); {
	case version >= release.SalvagedShards:
		return IsRebuiltByRepair(row)
	case version >= release.Release040:
		return IsSealedData(row) || IsRebuiltByRepair(row) && !row.Unrecoverable
	default:
		return IsSealedData(row) && !row.HasProvisionalSeal
	}
}

// ComputeScrubDueAgeMs returns the age at which an extent is due. The rest of scrub_period is for waiting and for the reads.
func (m *Map) ComputeScrubDueAgeMs() int64 { return m.Settings().ScrubPeriodMs / 8 * 7 }

// IsScrubDue reports whether scrub_period or an operator's request calls for a scrub of row at nowMs. A time more
// than one period ahead was written by a wrong clock, and is due too.
func (m *Map) IsScrubDue(row *clusterpb.Extent, nowMs int64) bool {
	verifiedMs := FindVerifiedMs(row)
	periodMs := m.Settings().ScrubPeriodMs
	return m.IsScrubbable(row) && (verifiedMs <= max(nowMs-m.ComputeScrubDueAgeMs(), m.Header.ScrubRequestedMs) || verifiedMs > nowMs+periodMs)
}
