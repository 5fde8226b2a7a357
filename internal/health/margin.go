package health

import (
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// device identifies the block device of a drive with a nonzero DeviceId.
type device struct {
	site    uint32
	machine string
	id      uint64
}

func findDevice(m *cluster.Map, drive *clusterpb.Drive) device {
	node := m.Nodes[drive.NodeId]
	return device{node.GetSite(), node.GetMachine(), drive.DeviceId}
}

// GroupLayout is the state of a placement group's slots.
type GroupLayout struct {
	width int
	// Online has the slots whose drives are online.
	Online erasure.SlotSet
	// FormerOnline has the slots with a former drive that is online. It may hold their missing shards.
	FormerOnline erasure.SlotSet
	// sharedDevices has the slots of each device that holds more than one.
	sharedDevices []erasure.SlotSet
}

// NewGroupLayout describes group, which is part of m.
func NewGroupLayout(m *cluster.Map, group *clusterpb.Group) GroupLayout {
	layout := GroupLayout{width: len(group.DriveIds), Online: m.FindOnlineSlots(group), FormerOnline: selectFormerSlots(group, m.IsDriveOnline)}
	slotsByDevice := map[device]erasure.SlotSet{}
	for slot, driveID := range group.DriveIds {
		if drive := m.Drives[driveID]; drive.GetDeviceId() != 0 {
			slotsByDevice[findDevice(m, drive)] = slotsByDevice[findDevice(m, drive)].With(slot)
		}
	}
	for _, slots := range slotsByDevice {
		if slots.Count() > 1 {
			layout.sharedDevices = append(layout.sharedDevices, slots)
		}
	}
	return layout
}

// selectFormerSlots returns the slots of group with a former drive that satisfies isSelected.
func selectFormerSlots(group *clusterpb.Group, isSelected func(driveID uint64) bool) erasure.SlotSet {
	var slots erasure.SlotSet
	for _, former := range group.FormerDrives {
		if isSelected(former.DriveId) {
			slots = slots.With(int(former.Slot))
		}
	}
	return slots
}

// ComputeMargin returns how many more devices can fail, in the worst order, before a stripe with
// shards in the available slots is unreadable. It is negative if the stripe is unreadable already.
func (l GroupLayout) ComputeMargin(geometry erasure.Geometry, available erasure.SlotSet) int {
	return l.countToleratedFailures(geometry.Margin(available), available.Intersect(geometry.Slots()))
}

// countToleratedFailures converts a margin in shards to one in devices.
func (l GroupLayout) countToleratedFailures(shardMargin int, available erasure.SlotSet) int {
	if shardMargin <= 0 {
		return shardMargin
	}
	var shardCounts []int
	for _, slots := range l.sharedDevices {
		if shardCount := slots.Intersect(available).Count(); shardCount > 1 {
			shardCounts = append(shardCounts, shardCount)
		}
	}
	slices.Sort(shardCounts)
	failureCount := 0
	for _, shardCount := range slices.Backward(shardCounts) {
		if shardCount > shardMargin {
			return failureCount
		}
		shardMargin -= shardCount
		failureCount++
	}
	return failureCount + shardMargin
}

// ComputeExtentMargin is ComputeMargin for the online drives of an extent that lacks the missing slots.
// Former drives are not known to hold a shard, so they raise a margin to zero at most.
func (l GroupLayout) ComputeExtentMargin(geometry erasure.Geometry, missing erasure.SlotSet) int {
	current := l.Online.Subtract(missing)
	return max(l.ComputeMargin(geometry, current), min(geometry.Margin(current.Union(l.FormerOnline.Intersect(missing))), 0))
}

// computeGroupMargin returns the lowest margin of the group's recoverable extents and of a new stripe.
// An open extent counts as fully written in the slots that were not replaced. summary may be nil.
func (l GroupLayout) computeGroupMargin(summary *clusterpb.GroupSummary) int {
	defaultGeometry := erasure.DefaultGeometry(l.width)
	margin := max(l.ComputeMargin(defaultGeometry, l.Online), 0) // only a stored extent can be unreadable
	for _, class := range summary.GetClasses() {
		missing := class.MissingSlots()
		if cluster.IsSealedData(class) && !class.Unrecoverable {
			margin = min(margin, l.ComputeExtentMargin(erasure.Geometry(class.Geometry), missing))
		} else if cluster.IsOpenForData(class) {
			margin = min(margin, l.ComputeExtentMargin(defaultGeometry, missing))
		}
	}
	return margin
}

func (l GroupLayout) withoutSite(site int) GroupLayout {
	l.Online = l.Online.OutsideSite(site)
	l.FormerOnline = l.FormerOnline.OutsideSite(site)
	return l
}

// computeProvedMargin returns the margin that the extents of class are known to have in the available
// slots. Former drives do not count. Control knows neither the geometry of an open extent nor the slots
// that its writer skipped, so the worst stripe that the durability rule admits without the unwritten slots stands for it.
func (l GroupLayout) computeProvedMargin(class *clusterpb.ExtentClass, available, unwritten erasure.SlotSet) int {
	available = available.Subtract(class.MissingSlots())
	if cluster.IsSealedData(class) {
		return l.ComputeMargin(erasure.Geometry(class.Geometry), available)
	}
	margin := erasure.MaxWidth
	if cluster.IsOpenForData(class) {
		for _, geometry := range erasure.GroupGeometries(l.width) {
			// A missing slot may have had another drive.
			if geometry.IsDurable(geometry.Slots().Subtract(unwritten.Subtract(class.MissingSlots()))) {
				margin = min(margin, l.countToleratedFailures(computeWorstStripeMargin(geometry, available), available.Intersect(geometry.Slots())))
			}
		}
	}
	return margin
}

// computeWorstStripeMargin returns the lowest shard margin, in the available slots, of any durable stripe.
func computeWorstStripeMargin(geometry erasure.Geometry, available erasure.SlotSet) int {
	margin := boundStripeMargin(geometry, available)
	for site := 0; geometry.HasLocalParity() && site < cluster.SiteCount; site++ {
		margin = max(margin, boundStripeMargin(geometry, available.OutsideSite(site)))
	}
	return margin
}

// boundStripeMargin assumes that every skipped slot lowers the margin. That is exact if no triple of
// local parity is complete, and otherwise gives a lower bound.
func boundStripeMargin(geometry erasure.Geometry, available erasure.SlotSet) int {
	available = available.Intersect(geometry.Slots())
	fullMargin := geometry.Margin(available)
	// Durability depends only on the number of shards in each site, and the worst stripe skips only
	// available slots, so it suffices to try each number of skipped slots in each site.
	var search func(site int, synced erasure.SlotSet) int
	search = func(site int, synced erasure.SlotSet) int {
		if site == cluster.SiteCount {
			return fullMargin - available.Subtract(synced).Count()
		}
		margin := erasure.MaxWidth
		skippable := synced.Intersect(available).InSite(site)
		for skippedCount := range skippable.Count() + 1 {
			remaining := synced.Subtract(skippable.Lowest(skippedCount))
			if !geometry.IsDurable(remaining) {
				break
			}
			margin = min(margin, search(site+1, remaining))
		}
		return margin
	}
	return search(0, geometry.Slots())
}
