package rewrite

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// PlanAllocation returns the request for an output, and false while rewrites for that reason are paused.
// Packing waits for the widest code and for spare capacity. The other reasons take the widest code that is
// available, and compaction, which frees space, may use the reserve. geometry is a result of Outage.ChooseOutputGeometry,
// which must still apply.
func PlanAllocation(clusterMap *cluster.Map, reason clusterpb.RepackReason, geometry erasure.Geometry) (cluster.AllocationRequest, bool) {
	outage := clusterMap.FindOutage()
	if current, isPermitted := outage.ChooseOutputGeometry(geometry); !isPermitted || current != geometry {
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

// chooseOutputGeometry returns the result of outage.ChooseOutputGeometry for row, and false also if that output would
// gain nothing: without the absent site, a re-encoding can only correct parity or erase garbage.
func chooseOutputGeometry(clusterMap *cluster.Map, outage cluster.Outage, row *clusterpb.Extent, nowMs int64) (erasure.Geometry, bool) {
	geometry, isPermitted := outage.ChooseOutputGeometry(erasure.Geometry(row.Geometry))
	if geometry != 0 && row.RepackReason == clusterpb.RepackReason_REENCODE {
		return geometry, row.HasWrongParity || row.GarbageBytes > 0 && clusterMap.IsErasureDue(row, nowMs)
	}
	return geometry, isPermitted
}
