package replication

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// abandonmentReason is stored like a contradiction, so an abandoned replica stays stopped after a restart.
const abandonmentReason = "an operator has accepted a loss of data"

// isAbandoned remains true when an abandoned replica retires.
func (r *replica) isAbandoned() bool { return r.history.contradiction == abandonmentReason }

func (r *replica) isAbandonedOrRetiring() bool {
	return r.lifecycle == stateAbandoned || r.lifecycle == stateRetiring
}

// isStoreAbandoned reports whether the store has an abandoned replica, and all its others are abandoned or retiring.
func (w *witness) isStoreAbandoned() bool {
	h := w.host
	isInUse := func(r *replica) bool { return !r.isAbandonedOrRetiring() }
	return slices.ContainsFunc(h.replicaTable.ordered, (*replica).isAbandoned) && !slices.ContainsFunc(h.replicaTable.ordered, isInUse)
}

// AbandonReplicas permanently stops the replicas that matches selects. Their rows can then be the base of a new
// incarnation, also if they were contradicted or rolled back.
func (h *Host) AbandonReplicas(matches func(*Descriptor) bool) error {
	_, err := callOnLoop(h, func() (struct{}, error) {
		if err := h.witness.recordAbandonment(); err != nil {
			return struct{}{}, err
		}
		var remaining []*replica
		for _, r := range h.replicaTable.ordered {
			switch {
			case r.isAbandonedOrRetiring():
			case !matches(r.descriptor):
				remaining = append(remaining, r)
			case r.lifecycle == stateSuspended:
				return struct{}{}, fmt.Errorf("the replica of group %d is being replaced; repeat the command", r.groupID)
			default:
				r.history.markContradicted(abandonmentReason)
			}
		}
		h.hasContradictedReplica.Store(slices.ContainsFunc(remaining, (*replica).isContradicted))
		if len(remaining) == 0 {
			h.witness.evidence.forgetRollback()
		}
		if h.witness.isStoreAbandoned() {
			h.nodeWitnesses.Release() // The operator has accepted whatever the store has lost.
			return struct{}{}, h.witness.attestEvidence()
		}
		return struct{}{}, nil
	})
	return err
}

// recordAbandonment separates the rollbacks that an operator has accepted from later ones. It precedes the marks of
// the replicas, so that every copy with a mark has the record.
func (w *witness) recordAbandonment() error {
	h := w.host
	e := &w.evidence
	e.state.AbandonmentRunId = h.identity.RunId
	e.state.IsRolledBackAfterAbandonment = false
	e.state.HasLateRollback = false
	h.asyncWitnesses.isOutdated.Store(false)
	e.needsSync = true // A queued write can hold the previous state.
	return w.commitState()
}

// isLossAccepted reports whether counter precedes the store's last abandonment. A run that follows another abandonment
// can be earlier or later. The incarnations order the two, once the store has only groups that continue.
func (w *witness) isLossAccepted(counter *pb.SyncCounter) bool {
	table := &w.host.replicaTable
	runID := w.evidence.state.AbandonmentRunId
	if runID == 0 || counter.RunId == runID || counter.AbandonmentRunId == runID {
		return false
	}
	return counter.Incarnation <= table.maxIncarnation.Load() || len(table.ordered) == 0 || slices.ContainsFunc(table.ordered, (*replica).isAbandoned)
}

// ApplyAbandonedLog starts to apply the rest of an abandoned replica's log, as its election would have, and reports
// whether that is done. The log must be the most up-to-date one of the group. It omits the host commands, and ends
// at a split, which no running replica has applied.
func (h *Host) ApplyAbandonedLog(groupID uint64) (isDone bool, err error) {
	return callOnLoop(h, func() (bool, error) {
		r := h.replicaTable.byGroupID[groupID]
		switch {
		case r == nil || r.lifecycle != stateAbandoned || r.isDiverged:
			return false, fmt.Errorf("the store has no usable abandoned replica of group %d", groupID)
		case r.applier.isApplying || r.pendingWriteCount > 0 || len(r.applier.committedEntries) > 0:
			return false, nil
		case r.applied.Index == r.log.LastIndex():
			return true, nil
		}
		entries, err := raftStorage{r}.Entries(r.applied.Index+1, r.log.LastIndex()+1, math.MaxUint64)
		if err != nil {
			return false, err
		}
		for _, entry := range entries {
			if !logstore.HasApplicationCommands(entry) {
				command, _, err := logstore.DecodeHostCommand(entry)
				failStoreOnError(err)
				if command.GetSplit() != nil {
					break
				}
				entry = &raftpb.Entry{Index: entry.Index, Term: entry.Term}
			}
			r.applier.committedEntries = append(r.applier.committedEntries, entry)
		}
		r.markDirty()
		return len(r.applier.committedEntries) == 0, nil
	})
}

// deleteStoppedReplicas deletes the abandoned and the retiring replicas that successor supersedes. A retiring one
// would otherwise wait for a proof from the group that was lost.
func (h *Host) deleteStoppedReplicas(successor *Descriptor) error {
	const pollInterval = 10 * time.Millisecond
	for {
		isPending, err := callOnLoop(h, func() (isPending bool, err error) {
			for _, r := range h.replicaTable.ordered {
				if !r.isAbandonedOrRetiring() || !r.descriptor.Overlaps(successor) || !r.isSupersededBy(successor) {
					continue
				}
				r.retireIfSuperseded(successor)
				r.stop(stateRetiring, r.deleteRows)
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
