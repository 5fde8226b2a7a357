package replication

import "fmt"

// abandonmentReason is stored like a contradiction, so an abandoned replica stays stopped after a restart.
const abandonmentReason = "an operator has accepted a loss of data"

// AbandonReplicas permanently stops the replicas that matches selects. Their rows can then be the base of a new incarnation,
// also if they were contradicted or rolled back. A store that was rolled back stops all its replicas, and is kept.
func (h *Host) AbandonReplicas(matches func(*Descriptor) bool) error {
	_, err := callOnLoop(h, func() (struct{}, error) {
		for _, r := range h.replicaTable.ordered {
			switch isSelected := matches(r.descriptor) || h.witness.evidence.IsRolledBack(); {
			case !isSelected || r.state == stateRetiring:
			case r.state == stateSuspended:
				return struct{}{}, fmt.Errorf("the replica of group %d is installing a snapshot; repeat the command", r.groupID)
			default:
				r.history.markContradicted(abandonmentReason)
			}
		}
		h.witness.evidence.ForgetRollback()
		return struct{}{}, nil
	})
	return err
}

// IsAbandoned reports whether AbandonReplicas has stopped the replica of groupID.
func (h *Host) IsAbandoned(groupID uint64) bool {
	isAbandoned, err := callOnLoop(h, func() (bool, error) {
		r := h.replicaTable.byGroupID[groupID]
		return r != nil && r.isAbandoned, nil
	})
	return err == nil && isAbandoned
}

// replaceStoppedReplicas deletes the abandoned and the retiring replicas that overlap successor, and keeps their rows
// like any other replacement. A retiring replica would otherwise wait for a proof from the group that was lost.
func (h *Host) replaceStoppedReplicas(successor *Descriptor) error {
	deletions, err := callOnLoop(h, func() (deletions []chan struct{}, err error) {
		for _, r := range h.replicaTable.ordered {
			isStopped := r.state == stateRetiring || r.state == stateContradicted && r.isAbandoned
			if !isStopped || !r.descriptor.Overlaps(successor) || !r.isSupersededBy(successor) {
				continue
			}
			deleted := make(chan struct{})
			deletions = append(deletions, deleted)
			if r.state != stateRetiring {
				r.retire(r.descriptor)
			}
			r.retirement = &retirement{incarnation: GetIncarnation(successor.Generation)}
			r.freeze(stateRetiring, func() {
				r.deleteRows()
				close(deleted)
			})
		}
		return deletions, nil
	})
	for _, deleted := range deletions {
		select {
		case <-deleted:
		case <-h.ctx.Done():
			return ErrClosed
		}
	}
	return err
}

// DeleteReplacedRows deletes the rows that the incarnations up to releasedIncarnation have replaced.
func (h *Host) DeleteReplacedRows(releasedIncarnation uint64) error {
	return h.store.Use(func() error { return h.store.DeleteReplacedRows(releasedIncarnation) })
}
