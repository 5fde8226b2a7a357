package state

import (
	"cmp"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// getMutableSummary returns the unpublished summary of the group of extentID.
func (m *Machine) getMutableSummary(extentID uint64) *clusterpb.GroupSummary {
	groupID := cluster.ExtentGroupID(extentID)
	if m.dirtySummaries[groupID] == nil {
		// Only publishState, which is never concurrent with this call, writes m.summaries.
		m.dirtySummaries[groupID] = cmp.Or(m.summaries[groupID].CloneVT(), &clusterpb.GroupSummary{GroupId: groupID})
	}
	m.unwrittenSummaries[groupID] = m.dirtySummaries[groupID]
	return m.dirtySummaries[groupID]
}

// addToSummary adds row to its class if sign is 1, and subtracts it if sign is -1.
func (m *Machine) addToSummary(row *clusterpb.Extent, sign int64) {
	summary := m.getMutableSummary(row.Id)
	class := &clusterpb.ExtentClass{
		State: row.State, Geometry: row.Geometry,
		CopiedMoveId: row.CopiedMoveId, Unrecoverable: row.Unrecoverable, IsRecovery: cluster.IsRecoveryExtent(row.Id),
		RepackReason: row.RepackReason, HasProvisionalSeal: row.HasProvisionalSeal, IsSpare: row.IsSpare, LacksNames: row.LacksNames,
	}
	class.SetMissingSlots(row.MissingSlots())
	class.SetSalvagedSlots(row.SalvagedSlots())
	index, found := slices.BinarySearchFunc(summary.Classes, class, compareClasses)
	if found {
		class = summary.Classes[index]
	} else {
		summary.Classes = slices.Insert(summary.Classes, index, class)
	}
	factor := uint64(sign) // The products wrap around to a subtraction.
	class.ExtentCount += factor
	class.BlockCount += factor * uint64(row.BlockCount)
	class.RecordBytes += factor * row.RecordBytes
	class.GarbageBytes += factor * row.GarbageBytes
	class.ReservedBytes += factor * row.ReservedBytes
	if class.ExtentCount == 0 {
		summary.Classes = slices.Delete(summary.Classes, index, index+1)
	}
}

func compareClasses(a, b *clusterpb.ExtentClass) int {
	order := cmp.Or(cmp.Compare(a.State, b.State), cmp.Compare(a.Geometry, b.Geometry),
		a.MissingSlots().Compare(b.MissingSlots()), cmp.Compare(a.CopiedMoveId, b.CopiedMoveId), cmp.Compare(a.RepackReason, b.RepackReason))
	return cmp.Or(order, compareBooleans(a.Unrecoverable, b.Unrecoverable), compareBooleans(a.IsRecovery, b.IsRecovery),
		compareBooleans(a.HasProvisionalSeal, b.HasProvisionalSeal), a.SalvagedSlots().Compare(b.SalvagedSlots()), compareBooleans(a.IsSpare, b.IsSpare),
		compareBooleans(a.LacksNames, b.LacksNames))
}

func compareBooleans(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

// recordProgress counts the background work that an update of a row reports.
func (m *Machine) recordProgress(previous, next *clusterpb.Extent) {
	summary, blockCount := m.getMutableSummary(next.Id), uint64(next.BlockCount)
	summary.RepairedBlocks += blockCount * uint64(previous.MissingSlots().Subtract(next.MissingSlots()).Count())
	if next.CopiedMoveId != previous.CopiedMoveId {
		summary.CopiedBlocks += blockCount
	}
	if next.ScrubbedMs != previous.ScrubbedMs && blockCount > 0 {
		summary.ScrubbedBlocks += blockCount * uint64(erasure.Geometry(next.Geometry).Slots().Count())
	}
}
