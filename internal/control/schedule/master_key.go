package schedule

import (
	"slices"

	"github.com/tristore/tristore/internal/release"
)

// PlanMasterKey returns the ID of the master key to activate, or zero: the newest successor of the active key
// that every node of ListKeyHolders has reported to this leader. A node that is down therefore delays a rotation.
func PlanMasterKey(o *Observation) uint64 {
	if !o.Map.Supports(release.Encryption) {
		return 0
	}
	var candidateIDs []uint64
	for index, node := range o.Map.ListKeyHolders() {
		successorIDs := o.Map.SelectSuccessorKeys(o.Nodes[node.Id].Heartbeat.GetKeys().GetMasterKeyIds())
		if index == 0 {
			candidateIDs = slices.Clone(successorIDs)
		}
		candidateIDs = slices.DeleteFunc(candidateIDs, func(id uint64) bool { return !slices.Contains(successorIDs, id) })
	}
	if len(candidateIDs) == 0 {
		return 0
	}
	return candidateIDs[0]
}
