package cluster

import (
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// Outage describes the one site without which the cluster runs, if there is one. Work that needs all members
// of a cell or a group needs only those outside that site (journal/working-without-a-site.md).
type Outage struct {
	clusterMap *Map
	absentSite int // Negative without an outage.
}

// FindOutage returns the site that is unavailable, or whose nodes have all been removed. If that applies to
// several sites, no member is exempt.
func (m *Map) FindOutage() Outage {
	var hasNode, hasMember [SiteCount]bool
	for _, node := range m.Nodes {
		hasNode[node.Site] = true
		hasMember[node.Site] = hasMember[node.Site] || node.State != clusterpb.Node_REMOVED
	}
	var absentSites []int
	for site, isUnavailable := range m.FindUnavailableSites() {
		if isUnavailable || hasNode[site] && !hasMember[site] {
			absentSites = append(absentSites, site)
		}
	}
	if len(absentSites) != 1 {
		return Outage{m, -1}
	}
	return Outage{m, absentSites[0]}
}

// GetSite returns the absent site, and false if there is none.
func (o Outage) GetSite() (site int, isActive bool) { return o.absentSite, o.absentSite >= 0 }

// ContainsSite reports whether site is the absent one.
func (o Outage) ContainsSite(site uint32) bool { return int(site) == o.absentSite }

// RemoveAbsentSlots returns slots without those of the absent site.
func (o Outage) RemoveAbsentSlots(slots erasure.SlotSet) erasure.SlotSet {
	if o.absentSite < 0 {
		return slots
	}
	return slots.OutsideSite(o.absentSite)
}

// AreNodesUp reports whether every one of nodeIDs outside the absent site is up.
func (o Outage) AreNodesUp(nodeIDs []uint32) bool {
	return !slices.ContainsFunc(nodeIDs, func(nodeID uint32) bool {
		node := o.clusterMap.Nodes[nodeID]
		return node.GetDown() && !o.ContainsSite(node.Site)
	})
}

// AreDrivesOnline is AreNodesUp for the drives of group.
func (o Outage) AreDrivesOnline(group *clusterpb.Group) bool {
	return o.RemoveAbsentSlots(erasure.AllSlots(len(group.DriveIds))).Subtract(o.clusterMap.FindOnlineSlots(group)).IsEmpty()
}

// ChooseOutputGeometry is the only rule for whether extents with the geometry input may be rewritten. The output must
// survive every loss that the input survives. Without the absent site, only an extent that already lacks that site has
// such an output: a complete one in its own code. A zero output stands for the three-site code of the output's group.
func (o Outage) ChooseOutputGeometry(input erasure.Geometry) (output erasure.Geometry, isPermitted bool) {
	if o.absentSite < 0 {
		return 0, true
	}
	if site, isExcluded := input.ExcludedSite(); isExcluded && site == o.absentSite {
		return input, true
	}
	return 0, false
}

// AcceptsRepackedExtents reports whether group can store an extent on every slot outside the absent site, and rebuilds none of them.
func (o Outage) AcceptsRepackedExtents(group *clusterpb.Group) bool {
	return AcceptsExtents(group) && o.RemoveAbsentSlots(group.RebuildingSlots()).IsEmpty() && o.AreDrivesOnline(group)
}
