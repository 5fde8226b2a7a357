package replication

import (
	"fmt"
	"slices"
	"time"
)

// abandonmentReason is stored like a contradiction, so an abandoned replica stays stopped after a restart.
const abandonmentReason = "an operator has accepted a loss of data"

func (r *replica) isAbandoned() bool { return r.contradiction == abandonmentReason }

// AbandonReplicas permanently stops the replicas that matches selects. Their rows can then be the base of a new
// incarnation, also if they were contradicted or rolled back.
func (h *Host) AbandonReplicas(matches func(*Descriptor) bool) error {
	_, err := callOnLoop(h, func() (struct{}, error) {
		var remaining []*replica
		for _, r := range h.replicaTable.ordered {
			switch {
			case r.retirement != nil || r.isAbandoned():
			case !matches(r.descriptor):
				remaining = append(remaining, r)
			case r.isFrozen && !r.isContradicted():
				return struct{}{}, fmt.Errorf("the replica of group %d is being replaced; repeat the command", r.groupID)
			default:
				r.markContradicted(abandonmentReason)
			}
		}
		h.hasContradictedReplica.Store(slices.ContainsFunc(remaining, (*replica).isContradicted))
		if len(remaining) == 0 {
			h.evidence.forgetRollback()
		}
		return struct{}{}, nil
	})
	return err
}

// deleteStoppedReplicas deletes the abandoned and the retiring replicas that successor supersedes. A retiring one
// would otherwise wait for a proof from the group that was lost.
func (h *Host) deleteStoppedReplicas(successor *Descriptor) error {
	const pollInterval = 10 * time.Millisecond
	for {
		isPending, err := callOnLoop(h, func() (isPending bool, err error) {
			for _, r := range h.replicaTable.ordered {
				if r.retirement == nil && !r.isAbandoned() || !r.descriptor.Overlaps(successor) || !r.isSupersededBy(successor) {
					continue
				}
				r.retireIfSuperseded(successor)
				r.freeze(r.deleteRows)
				isPending = true
			}
			return isPending, nil
		})
		if err != nil || !isPending {
			return err
		}
		time.Sleep(pollInterval)
	}
}
