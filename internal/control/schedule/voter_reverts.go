package schedule

import (
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/release"
)

// The ranges of a cell change their voters one by one, and the former member deletes each replica that it has lost.
// Until the spare has half of the replicas, a member that returns therefore needs fewer copies than the spare does.
// See journal/voter-return-delay.md.

// minRevertInterval lets a spare finish its copy although the former member keeps failing and returning.
const minRevertInterval = 24 * time.Hour

// revertReplacements gives the positions in cell back to the former members that are among spares, and forgets the
// replacements that are half done. It returns the spares that remain.
func (o *Observation) revertReplacements(cell *clusterpb.Cell, spares []placement.Node) []placement.Node {
	cell.Reverts = slices.DeleteFunc(cell.Reverts, func(revert *clusterpb.Revert) bool {
		return o.NowMs-revert.TimeMs >= minRevertInterval.Milliseconds()
	})
	var cellReplicaCount uint32
	for _, nodeID := range cell.NodeIds {
		cellReplicaCount = max(cellReplicaCount, o.getIndexSpace(nodeID).GetIndexReplicaCount())
	}
	cell.Replacements = slices.DeleteFunc(cell.Replacements, func(replacement *clusterpb.Replacement) bool {
		position, space := slices.Index(cell.NodeIds, replacement.NodeId), o.getIndexSpace(replacement.NodeId)
		switch {
		case position < 0:
			return true
		case space == nil || cellReplicaCount == 0:
			return false // A new leader of control has no heartbeats yet.
		case 2*space.IndexReplicaCount >= cellReplicaCount:
			return true
		}
		formerIndex := slices.IndexFunc(spares, func(spare placement.Node) bool { return spare.ID == replacement.FormerNodeId })
		if formerIndex < 0 || o.getIndexSpace(replacement.FormerNodeId).GetIndexReplicaCount() <= space.IndexReplicaCount {
			return false
		}
		cell.NodeIds[position] = replacement.FormerNodeId
		cell.Reverts = append(cell.Reverts, &clusterpb.Revert{NodeId: replacement.FormerNodeId, TimeMs: o.NowMs})
		spares = slices.Delete(spares, formerIndex, formerIndex+1)
		return true
	})
	return spares
}

// recordReplacements notes the spares in cell that have taken the positions of absent members of previousNodeIDs.
// If such a member was itself a spare with few replicas, the record keeps the member before it.
func (o *Observation) recordReplacements(cell *clusterpb.Cell, previousNodeIDs []uint32) {
	for position, nodeID := range cell.NodeIds {
		previous := o.Map.Nodes[previousNodeIDs[position]]
		if previous.Id == nodeID {
			continue
		}
		index := slices.IndexFunc(cell.Replacements, func(replacement *clusterpb.Replacement) bool { return replacement.NodeId == previous.Id })
		switch {
		case index >= 0:
			cell.Replacements[index].NodeId = nodeID
		case slices.ContainsFunc(cell.Reverts, func(revert *clusterpb.Revert) bool { return revert.NodeId == previous.Id }):
			// This replacement is final.
		case previous.Down && previous.State == clusterpb.Node_ACTIVE && o.Map.Supports(release.VoterReverts):
			cell.Replacements = append(cell.Replacements, &clusterpb.Replacement{NodeId: nodeID, FormerNodeId: previous.Id})
		}
	}
}
