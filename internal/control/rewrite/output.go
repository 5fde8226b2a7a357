package rewrite

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// PlanAllocation returns the request for an output, and false while rewrites for that reason are paused.
// Packing waits for the widest code and for spare capacity. The other reasons take the widest code that is
// available, and compaction, which frees space, may use the reserve. geometry is a result of chooseGeometry,
// which must still apply.
func PlanAllocation(clusterMap *cluster.Map, reason clusterpb.RepackReason, geometry erasure.Geometry) (cluster.AllocationRequest, bool) {
	outage := clusterMap.FindOutage()
	if current, isPermitted := chooseGeometry(clusterMap, outage, reason, geometry); !isPermitted || current != geometry {
		return cluster.AllocationRequest{}, false
	}
	// An erasure may free almost nothing, and a rewrite without a site adds no protection.
	needsHeadroom := !cluster.IsUrgent(reason) || reason == clusterpb.RepackReason_ERASE || reason == clusterpb.RepackReason_REENCODE && geometry != 0
	request := cluster.AllocationRequest{UseReserve: reason == clusterpb.RepackReason_COMPACT, NeedsHeadroom: needsHeadroom, Geometry: geometry}
	targetWidth := clusterMap.FindRepackWidth()
	for _, group := range clusterMap.Groups {
		width := len(group.DriveIds)
		isAllowed := width == targetWidth || width < targetWidth && cluster.IsUrgent(reason)
		if geometry != 0 {
			isAllowed = width == geometry.Width()
		}
		if isAllowed && width > request.RepackWidth && outage.AcceptsRepackedExtents(group) && (request.UseReserve || clusterMap.FindFullSlots(group).IsEmpty()) {
			request.RepackWidth = width
		}
	}
	return request, request.RepackWidth > 0 && !clusterMap.AreDeletionsSuspended()
}

// chooseGeometry is outage.ChooseOutputGeometry, except that a compaction adds no shard to a site with a full drive. It
// may use the reserve, and the deletion of an input that omits the site would return nothing there.
func chooseGeometry(clusterMap *cluster.Map, outage cluster.Outage, reason clusterpb.RepackReason, input erasure.Geometry) (erasure.Geometry, bool) {
	output, isPermitted := outage.ChooseOutputGeometry(input)
	if site, hasTwoSites := input.ExcludedSite(); hasTwoSites && isPermitted && reason == clusterpb.RepackReason_COMPACT {
		for _, entity := range clusterMap.Drives {
			if entity.Full && clusterMap.IsDriveOnline(entity.Id) && int(clusterMap.Nodes[entity.NodeId].GetSite()) == site {
				return input, true
			}
		}
	}
	return output, isPermitted
}
