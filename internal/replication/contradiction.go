package replication

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/replication/election"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// A replica never discards a committed entry. Every later leader has such an entry, unless stores that
// were restored without a witness have elected it. Raft does not check that: it ignores appends below
// its commit index, and installs any later snapshot. The replica therefore compares whatever a leader
// reveals of its log with its own. If they differ it is contradicted: it is stopped, also after a restart,
// and keeps its rows and log until an operator has chosen one of the two histories.
//
// The last entries of a log may be committed without the replica's knowledge, and would be overwritten
// like any uncommitted suffix. So a replica protects its whole log when it learns that several voters
// have served after a rollback, until a leader has shown that it has the last entry.

// maskedRollbackCount is the number of rolled-back voters that the restart protocol tolerates undetected.
const maskedRollbackCount = 1

// HasContradictedReplica reports whether ReplicaStatus.IsContradicted is set for any replica.
func (h *Host) HasContradictedReplica() bool { return h.hasContradictedReplica.Load() }

func (r *replica) isContradicted() bool { return r.contradiction != "" }

func (r *replica) hasProtectedLog() bool { return r.protectedIndex > r.hardState.commit }

// getKeptIndex returns the last entry that the replica never discards.
func (r *replica) getKeptIndex() uint64 { return max(r.hardState.commit, r.protectedIndex) }

func (h *Host) protectLogs() {
	for _, r := range h.replicaTable.ordered {
		rolledBackCount := 0
		for _, member := range r.descriptor.Replicas {
			if p := h.peers[member.NodeId]; p != nil && p.storeID == member.StoreId && p.hasServedAfterRollback {
				rolledBackCount++
			}
		}
		if rolledBackCount > maskedRollbackCount && !r.hasProtectedLog() {
			r.protectedIndex = r.log.lastIndex()
		}
	}
}

// conflictsWith reports whether no log can hold both positions, because terms never decrease in a log.
func (p logPosition) conflictsWith(other logPosition) bool {
	return (p.index <= other.index && p.term > other.term) || (p.index >= other.index && p.term < other.term)
}

// findConflict returns an error unless a log with the entry at position can hold all the committed
// entries of r. A proposalID of 0 is unknown.
func (r *replica) findConflict(nodeID uint32, position logPosition, proposalID uint64) error {
	if position.term == 0 {
		return nil
	}
	keptIndex := r.getKeptIndex()
	kept := logPosition{keptIndex, r.log.findTerm(keptIndex)}
	ownTerm := r.log.findTerm(position.index)
	hasOtherTerm := position.index <= keptIndex && ownTerm != 0 && ownTerm != position.term
	// Restored voters can elect a second leader for a term. Its entries have other proposal IDs.
	ownProposalID := r.log.findProposalID(position.index)
	hasOtherProposal := ownTerm == position.term && ownProposalID != 0 && proposalID != 0 && ownProposalID != proposalID
	if position.conflictsWith(kept) || hasOtherTerm || hasOtherProposal {
		return fmt.Errorf("entry %d of term %d from node %d conflicts with the local log up to entry %d of term %d",
			position.index, position.term, nodeID, kept.index, kept.term)
	}
	return nil
}

// checkLeaderMessage reports whether an append or a heartbeat of the current or a later term is free of conflicts.
func (r *replica) checkLeaderMessage(message *pb.Message) bool {
	nodeID := r.findNodeID(message.FromReplicaId)
	conflict := r.findConflict(nodeID, logPosition{message.Index, message.LogTerm}, message.Nonce)
	for _, entry := range message.Entries {
		if conflict != nil || entry.Index > r.log.lastIndex() {
			break
		}
		conflict = r.findConflict(nodeID, logPosition{entry.Index, entry.Term}, identifyEntry(entry.Data))
	}
	if conflict != nil {
		r.handleLeaderConflict(conflict.Error())
		return false
	}
	if message.Commit >= r.hardState.commit {
		r.isCommitTermUnknown = false
	}
	return true
}

// handleLeaderConflict marks r as contradicted, unless the leader may be older than the commit. A deposed
// leader can lack an entry of an earlier term that its successor has committed. In that case r starts a new
// run, whose term poll makes it ignore a deposed leader. A current leader then repeats the conflict.
func (r *replica) handleLeaderConflict(reason string) {
	if !r.isCommitTermUnknown {
		r.markContradicted(reason)
		return
	}
	r.isCommitTermUnknown = false
	r.stop(stateSuspended, func() {
		r.election = election.NewMachine(r.id, newRandomID(), r.descriptor)
		r.resume()
	})
}

// checkSnapshotOffer reports whether the committed entries that offer names are free of conflicts, and marks r
// as contradicted otherwise.
func (r *replica) checkSnapshotOffer(nodeID uint32, offer *pb.SnapshotOffer) bool {
	positions := append(slices.Clip(offer.TermHistory.GetPositions()), offer.Applied)
	if conflict := r.log.compareTermHistory(positions, r.getKeptIndex()); conflict != nil {
		r.markContradicted(fmt.Sprintf("node %d: %v", nodeID, conflict))
		return false
	}
	for _, position := range positions {
		if conflict := r.findConflict(nodeID, decodePosition(position), 0); conflict != nil {
			r.markContradicted(conflict.Error())
			return false
		}
	}
	return true
}

// checkFollowerCommit reports whether the leader's log reaches the commit index of a response in its
// term. Otherwise it tells the follower, which may have truncated all the entries that it could compare.
// If the follower has committed other entries, its response confirms no read, but still causes the append that contradicts it.
func (r *replica) checkFollowerCommit(response *pb.Message) bool {
	if r.log.hasOtherHistory(response.Commit, response.Nonce) {
		response.Context = nil
	}
	if response.Commit <= r.log.lastIndex() {
		return true
	}
	r.send(response.FromReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_COMMIT_MISSING, Term: r.hardState.term, Index: r.log.lastIndex()})
	return false
}

func (r *replica) handleMissingCommit(message *pb.Message) {
	if message.Term != r.hardState.term {
		return // a response that waited for a log write carried the commit index of a later term
	}
	r.handleLeaderConflict(fmt.Sprintf("the log of node %d, which leads term %d, ends at entry %d, before the local commit index %d",
		r.findNodeID(message.FromReplicaId), message.Term, message.Index, r.hardState.commit))
}

// markContradicted stops the replica durably. reason is for the operator.
func (r *replica) markContradicted(reason string) {
	batch := newBatch(r.host.store.database, nil)
	batch.Set(makeStateKey(r.groupID, suffixContradiction), []byte(reason))
	failStoreOnError(r.host.store.commit(batch, pebble.Sync))
	r.stopAsContradicted(reason)
}

func (r *replica) stopAsContradicted(reason string) {
	r.contradiction = reason
	state := stateAbandoned
	if !r.isAbandoned() {
		state = stateContradicted
		r.getLogger().Error("a leader contradicts committed entries; the replica keeps its rows and stops", "reason", reason)
		r.host.hasContradictedReplica.Store(true)
	}
	r.stop(state, nil)
	r.publishStatus()
}
