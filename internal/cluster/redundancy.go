package cluster

import (
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

// SelectSlots returns the slots of group whose drives satisfy isSelected.
func SelectSlots(group *clusterpb.Group, isSelected func(driveID uint64) bool) erasure.SlotSet {
	var slots erasure.SlotSet
	for slot, driveID := range group.GetDriveIds() {
		if isSelected(driveID) {
			slots = slots.With(slot)
		}
	}
	return slots
}

// FindOnlineSlots returns the slots of group whose drives are online.
func (m *Map) FindOnlineSlots(group *clusterpb.Group) erasure.SlotSet {
	return SelectSlots(group, m.IsDriveOnline)
}

// FindRemovedSlots returns the slots of group whose drives were removed.
func (m *Map) FindRemovedSlots(group *clusterpb.Group) erasure.SlotSet {
	return SelectSlots(group, func(driveID uint64) bool { return m.Drives[driveID].GetState() == clusterpb.Drive_REMOVED })
}

// IsFencedApartFromRemoved reports whether every drive of group is fenced or removed. A stale writer could then reach only
// removed drives, whose contents are lost whether or not their slots are replaced.
func (m *Map) IsFencedApartFromRemoved(group *clusterpb.Group, fenced erasure.SlotSet) bool {
	return fenced.Union(m.FindRemovedSlots(group)).Count() == len(group.DriveIds)
}

// NeedsMapFence reports whether the online drives of group are too few for a fence that allows for a rollback, so that
// the maps of their nodes must hold it too.
func (m *Map) NeedsMapFence(group *clusterpb.Group) bool {
	return !erasure.IsGroupFenced(len(group.DriveIds), m.FindOnlineSlots(group))
}

// ListWriteGeometries returns the geometries that the cluster version allows for a new extent in a group
// of width slots, in order of preference. The first uses all sites.
func (m *Map) ListWriteGeometries(width int) []erasure.Geometry {
	if m.Supports(release.ExtraMirroredParity) {
		return erasure.GroupGeometries(width)
	}
	return slices.DeleteFunc(erasure.GroupGeometries(width), erasure.Geometry.HasExtraMirroredParity)
}

// FindUnavailableSites reports, for each site, whether more than half of its nodes are down.
func (m *Map) FindUnavailableSites() [SiteCount]bool {
	var downExcess [SiteCount]int
	for _, node := range m.Nodes {
		switch {
		case node.State == clusterpb.Node_REMOVED:
		case node.Down:
			downExcess[node.Site]++
		default:
			downExcess[node.Site]--
		}
	}
	var unavailable [SiteCount]bool
	for site, excess := range downExcess {
		unavailable[site] = excess > 0
	}
	return unavailable
}

// HasUrgentRebuild reports whether any group rebuilds a slot while a site is unavailable. It covers the cluster,
// because the rebuild of one drive reads from the drives of many groups. A rebuild into the absent site waits for it,
// and does not count.
func (m *Map) HasUrgentRebuild() bool {
	if m.FindUnavailableSites() == [SiteCount]bool{} {
		return false
	}
	outage := m.FindOutage()
	for _, group := range m.Groups {
		if !outage.RemoveAbsentSlots(group.RebuildingSlots()).IsEmpty() {
			return true
		}
	}
	return false
}

// extentOrClass is an Extent or an ExtentClass.
type extentOrClass[Count uint32 | uint64] interface {
	GetState() clusterpb.Extent_State
	GetHasProvisionalSeal() bool
	GetBlockCount() Count
}

// IsSealedData reports whether an extent, or the extents of a class, count toward the margin: they have a final or a
// provisional seal, and are neither empty nor quarantined.
func IsSealedData[Count uint32 | uint64, Extents extentOrClass[Count]](extents Extents) bool {
	return (extents.GetState() == clusterpb.Extent_SEALED || extents.GetHasProvisionalSeal()) && extents.GetBlockCount() > 0
}

// IsRebuiltByRepair reports whether rebuilds and moves maintain the decodable stripes of an extent, or of the extents of a class.
// Undelete and the older recovery points need the quarantined ones.
func IsRebuiltByRepair[Count uint32 | uint64](extents extentOrClass[Count]) bool {
	return IsSealedData(extents) || extents.GetState() == clusterpb.Extent_QUARANTINED && extents.GetBlockCount() > 0
}

// ComputeClassMargin returns how many more shards the extents of class can lose when only the
// available slots are readable. The class must satisfy IsSealedData.
func ComputeClassMargin(class *clusterpb.ExtentClass, available erasure.SlotSet) int {
	return erasure.Geometry(class.Geometry).Margin(available.Subtract(class.MissingSlots()))
}

// ComputeGroupMargin returns the lowest margin of the group's recoverable sealed extents and of a
// fully written three-site stripe, which stands for its open extents. summary may be nil.
func ComputeGroupMargin(group *clusterpb.Group, summary *clusterpb.GroupSummary, available erasure.SlotSet) int {
	margin := erasure.DefaultGeometry(len(group.DriveIds)).Margin(available)
	for _, class := range summary.GetClasses() {
		if IsSealedData(class) && !class.Unrecoverable {
			margin = min(margin, ComputeClassMargin(class, available))
		}
	}
	return margin
}

// CountShardBlocks returns the number of blocks that the extents of class have in a slot of site.
func CountShardBlocks(class *clusterpb.ExtentClass, site int) uint64 {
	if excluded, hasTwoSites := erasure.Geometry(class.Geometry).ExcludedSite(); hasTwoSites && excluded == site {
		return 0
	}
	return class.BlockCount
}

// CountSiteSlotBlocks returns the number of blocks that one slot of the group holds in site. summary may be nil.
func CountSiteSlotBlocks(summary *clusterpb.GroupSummary, site int) (blockCount uint64) {
	for _, class := range summary.GetClasses() {
		blockCount += CountShardBlocks(class, site)
	}
	return blockCount
}

// CountSlotBlocks returns the number of blocks in one shard of each of the group's extents. A slot holds fewer if an extent
// omits its site. summary may be nil.
func CountSlotBlocks(summary *clusterpb.GroupSummary) uint64 {
	var blockCount uint64
	for _, class := range summary.GetClasses() {
		blockCount += class.BlockCount
	}
	return blockCount
}

// CountMissingBlocks returns the number of shard blocks that repair has to rebuild in a group.
func CountMissingBlocks(summary *clusterpb.GroupSummary) uint64 {
	var blockCount uint64
	for _, class := range summary.GetClasses() {
		if IsRebuiltByRepair(class) {
			blockCount += class.BlockCount * uint64(class.UnrepairedSlots().Count())
		}
	}
	return blockCount
}

// DescribeStoredSlots returns the geometry of the extents of class, and the slots in which they are
// believed to be complete. Open extents count as fully written in the three-site geometry. Empty, spare and
// quarantined extents have no slots.
func DescribeStoredSlots(group *clusterpb.Group, class *clusterpb.ExtentClass) (erasure.Geometry, erasure.SlotSet) {
	geometry := erasure.DefaultGeometry(len(group.DriveIds))
	if IsSealedData(class) {
		geometry = erasure.Geometry(class.Geometry)
	} else if !IsOpenForData(class) {
		return geometry, erasure.SlotSet{}
	}
	return geometry, geometry.Slots().Subtract(class.MissingSlots())
}

// FindPossibleHolders returns the slots whose current drives may hold shards of class. A provisional seal
// lists the slots for which it waits as missing, although they may hold the only shards.
func FindPossibleHolders(group *clusterpb.Group, class *clusterpb.ExtentClass) erasure.SlotSet {
	geometry, stored := DescribeStoredSlots(group, class)
	if class.HasProvisionalSeal {
		return geometry.Slots()
	}
	return stored
}

// NeedsReencoding reports whether only a rewrite of its records gives a sealed extent's objects the
// full margin: it was written without a site, or with wrong parity.
func NeedsReencoding(row *clusterpb.Extent) bool {
	_, lacksSite := erasure.Geometry(row.Geometry).ExcludedSite()
	return lacksSite || row.HasWrongParity
}
