package replication

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/logstore"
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

func (r *replica) isContradicted() bool { return r.history.contradiction != "" }

func (r *replica) hasProtectedLog() bool { return r.history.protectedIndex > r.hardState.Commit }

// historyChecker compares a replica's log with those of its peers, and stops the replica if they conflict.
type historyChecker struct {
	replica *replica
	// contradiction, if not empty, is why the replica is permanently stopped. See contradiction.go.
	contradiction string
	// The entries up to protectedIndex are kept as if they were known to be committed.
	protectedIndex uint64
	// isCommitTermUnknown is set while only a snapshot or a descriptor, and no leader, has reported the commit index.
	isCommitTermUnknown bool
	forkPoll            forkPoll
	// historyPoll is nil once the history is verified.
	historyPoll *historyPoll
}

// getKeptIndex returns the last entry that the replica never discards.
func (c *historyChecker) getKeptIndex() uint64 {
	return max(c.replica.hardState.Commit, c.protectedIndex)
}

func (w *witness) protectLogs() {
	h := w.host
	for _, r := range h.replicaTable.ordered {
		rolledBackCount := 0
		for _, member := range r.descriptor.Replicas {
			if p := h.peerTable.peers[member.NodeId]; p != nil && p.storeID == member.StoreId && p.hasServedAfterRollback {
				rolledBackCount++
			}
		}
		if rolledBackCount > maskedRollbackCount && !r.hasProtectedLog() {
			r.history.protectedIndex = r.log.LastIndex()
		}
	}
}

// findConflict returns an error unless a log with the entry at position can hold all the committed
// entries of r. A proposalID of 0 is unknown.
func (c *historyChecker) findConflict(nodeID uint32, position logstore.Position, proposalID uint64) error {
	r := c.replica
	if position.Term == 0 {
		return nil
	}
	keptIndex := c.getKeptIndex()
	kept := logstore.Position{Index: keptIndex, Term: r.log.FindTerm(keptIndex)}
	ownTerm := r.log.FindTerm(position.Index)
	hasOtherTerm := position.Index <= keptIndex && ownTerm != 0 && ownTerm != position.Term
	// Restored voters can elect a second leader for a term. Its entries have other proposal IDs.
	ownProposalID := r.log.FindProposalID(position.Index)
	hasOtherProposal := ownTerm == position.Term && ownProposalID != 0 && proposalID != 0 && ownProposalID != proposalID
	if position.ConflictsWith(kept) || hasOtherTerm || hasOtherProposal {
		return fmt.Errorf("entry %d of term %d from node %d conflicts with the local log up to entry %d of term %d",
			position.Index, position.Term, nodeID, kept.Index, kept.Term)
	}
	return nil
}

// checkLeaderMessage reports whether an append or a heartbeat of the current or a later term is free of conflicts.
func (c *historyChecker) checkLeaderMessage(message *pb.Message) bool {
	r := c.replica
	nodeID := r.findNodeID(message.FromReplicaId)
	conflict := c.findConflict(nodeID, logstore.Position{Index: message.Index, Term: message.LogTerm}, message.Nonce)
	for _, entry := range message.Entries {
		if conflict != nil || entry.Index > r.log.LastIndex() {
			break
		}
		conflict = c.findConflict(nodeID, logstore.Position{Index: entry.Index, Term: entry.Term}, logstore.IdentifyEntry(entry.Data))
	}
	if conflict != nil {
		c.handleLeaderConflict(conflict.Error())
		return false
	}
	if message.Commit >= r.hardState.Commit {
		c.isCommitTermUnknown = false
	}
	return true
}

// handleLeaderConflict marks r as contradicted, unless the leader may be older than the commit. A deposed
// leader can lack an entry of an earlier term that its successor has committed. In that case r starts a new
// run, whose term poll makes it ignore a deposed leader. A current leader then repeats the conflict.
func (c *historyChecker) handleLeaderConflict(reason string) {
	r := c.replica
	if !c.isCommitTermUnknown {
		c.markContradicted(reason)
		return
	}
	c.isCommitTermUnknown = false
	r.stop(stateSuspended, func() {
		r.election = election.NewMachine(r.id, newRandomID(), r.descriptor)
		r.resume()
	})
}

// checkSnapshotOffer reports whether the committed entries that offer names are free of conflicts, and marks r
// as contradicted otherwise.
func (c *historyChecker) checkSnapshotOffer(nodeID uint32, offer *pb.SnapshotOffer) bool {
	positions := append(slices.Clip(offer.TermHistory.GetPositions()), offer.Applied)
	if conflict := c.replica.log.CompareTermHistory(positions, c.getKeptIndex()); conflict != nil {
		c.markContradicted(fmt.Sprintf("node %d: %v", nodeID, conflict))
		return false
	}
	for _, position := range positions {
		if conflict := c.findConflict(nodeID, logstore.DecodePosition(position), 0); conflict != nil {
			c.markContradicted(conflict.Error())
			return false
		}
	}
	return true
}

// checkFollowerCommit reports whether the leader's log reaches the commit index of a response in its
// term. Otherwise it tells the follower, which may have truncated all the entries that it could compare.
// If the follower has committed other entries, its response confirms no read, but still causes the append that contradicts it.
func (c *historyChecker) checkFollowerCommit(response *pb.Message) bool {
	r := c.replica
	if r.log.HasOtherHistory(response.Commit, response.Nonce) {
		response.Context = nil
	}
	if response.Commit <= r.log.LastIndex() {
		return true
	}
	r.send(response.FromReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_COMMIT_MISSING, Term: r.hardState.Term, Index: r.log.LastIndex()})
	return false
}

func (c *historyChecker) handleMissingCommit(message *pb.Message) {
	r := c.replica
	if message.Term != r.hardState.Term {
		return // a response that waited for a log write carried the commit index of a later term
	}
	c.handleLeaderConflict(fmt.Sprintf("the log of node %d, which leads term %d, ends at entry %d, before the local commit index %d",
		r.findNodeID(message.FromReplicaId), message.Term, message.Index, r.hardState.Commit))
}

// markContradicted stops the replica durably. reason is for the operator.
func (c *historyChecker) markContradicted(reason string) {
	r := c.replica
	batch := r.host.store.NewBatch(nil)
	batch.Set(logstore.MakeStateKey(r.groupID, logstore.SuffixContradiction), []byte(reason))
	failStoreOnError(r.host.store.Commit(batch, pebble.Sync))
	c.stopAsContradicted(reason)
}

func (c *historyChecker) stopAsContradicted(reason string) {
	r := c.replica
	c.contradiction = reason
	state := stateAbandoned
	if !r.isAbandoned() {
		state = stateContradicted
		r.getLogger().Error("a leader contradicts committed entries; the replica keeps its rows and stops", "reason", reason)
		r.host.hasContradictedReplica.Store(true)
	}
	r.stop(state, nil)
	r.publishStatus()
}

// describeAcknowledgedEntry puts into a heartbeat an entry that its recipient has acknowledged.
func (c *historyChecker) describeAcknowledgedEntry(heartbeat *pb.Message, index uint64) {
	r := c.replica
	heartbeat.ReplicatedIndex = r.replicatedIndex
	if heartbeat.LogTerm = r.log.FindTerm(index); heartbeat.LogTerm == 0 {
		heartbeat.Commit = 0 // the recipient cannot verify it, and needs a snapshot anyway
	} else {
		heartbeat.Index = index
		heartbeat.Nonce = r.log.FindProposalID(index)
	}
}

// detectRegressedLog keeps Raft from trusting a heartbeat's commit index if the log has lost what
// it acknowledged. Raft would panic on a short log, and would commit the wrong entries on a log that
// was rolled back to a suffix of an older term.
func (c *historyChecker) detectRegressedLog(heartbeat *pb.Message) {
	r := c.replica
	if heartbeat.Index > r.hardState.Commit && !r.log.Contains(logstore.Position{Index: heartbeat.Index, Term: heartbeat.LogTerm}) {
		heartbeat.Commit = 0
		r.send(heartbeat.FromReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_LOG_REGRESSED, Term: heartbeat.Term})
	}
}

// handleRegressedLog ends the term. Raft never resends an entry that a follower has acknowledged,
// but the next leader starts without that knowledge and refills the log.
func (c *historyChecker) handleRegressedLog(message *pb.Message) {
	r := c.replica
	if r.leader == nil || message.Term != r.hardState.Term {
		return
	}
	if follower := r.leader.getFollower(message.FromReplicaId); !follower.isRegressed {
		follower.isRegressed, r.leader.needsNewTerm = true, true
		r.host.metrics.regressedLogs.Inc()
		r.getLogger().Warn("follower has lost acknowledged log entries", "peer_node_id", r.findNodeID(message.FromReplicaId))
		r.wake()
	}
}
