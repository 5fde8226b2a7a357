package rewrite

import (
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

const (
	// A listing takes about maxCandidateCount extents for each reason, in equal parts from the groups that have any. The
	// rewrites thus read from all drives at once.
	maxCandidateCount     = 4096
	minCandidatesPerGroup = 2
	listingPageSize       = 256
)

// rowFilter decides which extents can be rewritten in one View.
type rowFilter struct {
	view   View
	outage cluster.Outage
	// isAllocatable caches the results of PlanAllocation.
	isAllocatable map[outputKind]bool
	// outputs caches the results of chooseGeometry by the reason and the geometry of the input.
	outputs map[outputKind]chosenOutput
	// isReencodingDeferred holds back the re-encodings that only add a site.
	isReencodingDeferred bool
}

type chosenOutput struct {
	geometry    erasure.Geometry
	isPermitted bool
}

type outputKind struct {
	reason   clusterpb.RepackReason
	geometry erasure.Geometry
}

func newRowFilter(view View) *rowFilter {
	return &rowFilter{view: view, outage: view.Map.FindOutage(), isAllocatable: map[outputKind]bool{}, outputs: map[outputKind]chosenOutput{}}
}

func (f *rowFilter) canAllocate(kind outputKind) bool {
	isAllocatable, isKnown := f.isAllocatable[kind]
	if !isKnown {
		_, isAllocatable = PlanAllocation(f.view.Map, kind.reason, kind.geometry)
		f.isAllocatable[kind] = isAllocatable
	}
	return isAllocatable
}

func (f *rowFilter) chooseOutput(reason clusterpb.RepackReason, inputGeometry uint32) (erasure.Geometry, bool) {
	input := outputKind{reason, erasure.Geometry(inputGeometry)}
	output, isKnown := f.outputs[input]
	if !isKnown {
		output.geometry, output.isPermitted = chooseGeometry(f.view.Map, f.outage, reason, input.geometry)
		f.outputs[input] = output
	}
	return output.geometry, output.isPermitted
}

func (f *rowFilter) getOutputGeometry(row *clusterpb.Extent) erasure.Geometry {
	geometry, _ := f.chooseOutput(row.RepackReason, row.Geometry)
	return geometry
}

// admitsRow is false while the rewrite is paused. Unless it is urgent, an extent that lacks a shard is left to repair.
func (f *rowFilter) admitsRow(row *clusterpb.Extent) bool {
	geometry, isPermitted := f.chooseOutput(row.RepackReason, row.Geometry)
	// Without the absent site, a re-encoding can only correct parity or erase garbage. Those two are never deferred.
	if row.RepackReason == clusterpb.RepackReason_REENCODE && (geometry != 0 || f.isReencodingDeferred) {
		isPermitted = isPermitted && (row.HasWrongParity || row.GarbageBytes > 0 && f.view.Map.IsErasureDue(row, f.view.NowMs))
	}
	return isPermitted && (cluster.IsUrgent(row.RepackReason) || row.MissingSlots().IsEmpty()) && f.canAllocate(outputKind{row.RepackReason, geometry})
}

// admitsClass is true if admitsRow may be true for an extent of class.
func (f *rowFilter) admitsClass(class *clusterpb.ExtentClass) bool {
	if class.State != clusterpb.Extent_SEALED || class.Unrecoverable || class.RepackReason <= clusterpb.RepackReason_NONE {
		return false
	}
	geometry, isPermitted := f.chooseOutput(class.RepackReason, class.Geometry)
	return isPermitted && f.canAllocate(outputKind{class.RepackReason, geometry})
}

// findGroupReasons returns the reasons that the extents of a group may have.
func (f *rowFilter) findGroupReasons(groupID uint32) map[clusterpb.RepackReason]bool {
	reasons := map[clusterpb.RepackReason]bool{}
	if f.view.Summaries == nil {
		for reason := clusterpb.RepackReason_MERGE; reason <= clusterpb.RepackReason_ERASE; reason++ {
			reasons[reason] = true
		}
	}
	for _, class := range f.view.Summaries[groupID].GetClasses() {
		if f.admitsClass(class) {
			reasons[class.RepackReason] = true
		}
	}
	return reasons
}

// listCandidates returns due extents without a lease, by batch reason.
func (q *Queue) listCandidates(view View, filter *rowFilter) (map[clusterpb.RepackReason][]*clusterpb.Extent, error) {
	groupReasons, groupCounts := make([]map[clusterpb.RepackReason]bool, len(view.GroupIDs)), map[clusterpb.RepackReason]int{}
	for index, groupID := range view.GroupIDs {
		groupReasons[index] = filter.findGroupReasons(groupID)
		for reason := range groupReasons[index] {
			groupCounts[reason]++
		}
	}
	candidates := map[clusterpb.RepackReason][]*clusterpb.Extent{}
	for index, groupID := range view.GroupIDs {
		quotas := map[clusterpb.RepackReason]int{}
		for reason := range groupReasons[index] {
			quotas[reason] = max(maxCandidateCount/groupCounts[reason], minCandidatesPerGroup)
		}
		rows, err := q.listGroupCandidates(view, filter, groupID, quotas)
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			reason := getBatchReason(row.RepackReason)
			candidates[reason] = append(candidates[reason], row)
		}
	}
	return candidates, nil
}

// listGroupCandidates reads a group until it has used quotas, so that the backlog of one reason hides no other. Extents that
// have failed use no quota, so that they hide none either.
func (q *Queue) listGroupCandidates(view View, filter *rowFilter, groupID uint32, quotas map[clusterpb.RepackReason]int) (candidates []*clusterpb.Extent, _ error) {
	query := cluster.ExtentQuery{GroupIDs: []uint32{groupID}, Filter: cluster.RepackableExtents, Limit: listingPageSize}
	for len(quotas) > 0 {
		rows, err := view.ListExtents(query)
		for _, row := range rows {
			previous := q.getLease(row.Id)
			if quotas[row.RepackReason] == 0 || time.Now().Before(previous.expiryTime) || !filter.admitsRow(row) {
				continue
			}
			candidates = append(candidates, row)
			if previous.attemptCount > 0 {
				continue
			}
			if quotas[row.RepackReason]--; quotas[row.RepackReason] == 0 {
				delete(quotas, row.RepackReason)
			}
		}
		if len(rows) < query.Limit {
			return candidates, err
		}
		query.AfterID = rows[len(rows)-1].Id
	}
	return candidates, nil
}
