package cluster

import (
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// Seal is the shape of an extent to which no stripe can be added.
type Seal struct {
	ExtentID     uint64
	Geometry     uint32
	BlockCount   uint32
	MissingSlots erasure.SlotSet
	// SkippedShards describes those of MissingSlots of which the writer knows an acknowledged prefix.
	SkippedShards []*clusterpb.SkippedShard
	// IsProvisional leaves the extent open, because absent drives may hold further stripes. Repair and moves
	// maintain the first BlockCount blocks meanwhile. Nothing is trimmed or collected.
	IsProvisional bool
	// MayBeLost marks a final seal beyond which acknowledged stripes may have been lost with their drives or their headers. The row
	// becomes unrecoverable, so that the index is searched or checkpoints replace it.
	MayBeLost bool
}

// ApplyTo records the seal in row at the cluster time nowMs, and reports whether row has changed. The first final
// seal stands, and a provisional one replaces only a shorter one. Untrusted slots become missing again, and the
// copy of a move is void, because repair has written only the blocks of an earlier provisional seal.
func (s Seal) ApplyTo(row *clusterpb.Extent, nowMs int64) bool {
	if row.State != clusterpb.Extent_OPEN || s.IsProvisional && row.HasProvisionalSeal && s.BlockCount <= row.BlockCount {
		return false
	}
	untrusted := row.UntrustedSlots()
	row.SkippedShards = slices.DeleteFunc(slices.Clone(s.SkippedShards), func(shard *clusterpb.SkippedShard) bool {
		return untrusted.Contains(int(shard.Slot)) || row.HasProvisionalSeal || shard.BlockCount >= s.BlockCount
	})
	row.SetMissingSlots(s.MissingSlots.Union(untrusted))
	row.SalvagedShards = nil
	row.CopiedMoveId = 0
	row.IsCopySalvaged = false
	row.ReservedBytes = 0
	row.IsSpare = false
	row.BlockCount = s.BlockCount
	row.Geometry = 0
	if s.BlockCount > 0 {
		row.Geometry = s.Geometry
	}
	row.HasProvisionalSeal = s.IsProvisional
	if !s.IsProvisional {
		row.State = clusterpb.Extent_SEALED
		row.SealedMs = nowMs
		row.Unrecoverable = row.Unrecoverable || s.MayBeLost
		untrusted = erasure.SlotSet{}
	}
	row.UntrustedSlotsLow, row.UntrustedSlotsHigh = untrusted.Encode()
	return true
}

// NeedsSealForRepair reports whether an open extent has damage that repair cannot reach. A provisional seal suffices for repair.
func NeedsSealForRepair(row *clusterpb.Extent) bool {
	return !row.HasProvisionalSeal && !row.MissingSlots().IsEmpty()
}

// HasProvisionalSeals reports whether the seal of an extent of a group waits for drives. summary may be nil.
func HasProvisionalSeals(summary *clusterpb.GroupSummary) bool {
	return slices.ContainsFunc(summary.GetClasses(), (*clusterpb.ExtentClass).GetHasProvisionalSeal)
}
