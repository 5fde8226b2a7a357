package replication

import (
	"fmt"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// HasContradictedReplica reports whether ReplicaStatus.IsContradicted is set for any replica.
func (h *Host) HasContradictedReplica() bool { return h.hasContradictedReplica.Load() }

// checkLeaderMessage reports whether an append or a heartbeat of the current or a later term is free of conflicts.
func (c *historyChecker) checkLeaderMessage(message *pb.Message) bool {
	conflict := c.conflicts.CheckLeaderMessage(c.replica.findNodeID(message.FromReplicaId), message, c.getIntegrityState())
	if conflict != nil {
		c.handleLeaderConflict(conflict.Error())
	}
	return conflict == nil
}

func (c *historyChecker) handleLeaderConflict(reason string) {
	r := c.replica
	isContradicted := c.conflicts.RecordLeaderConflict()
	if isContradicted {
		c.markContradicted(reason)
		return
	}
	r.freeze(stateSuspended, func() {
		r.election = election.NewMachine(r.id, newRandomID(), r.descriptor)
		r.unfreeze()
	})
}

// checkSnapshotOffer reports whether the committed entries that offer names are free of conflicts, and marks r
// as contradicted otherwise.
func (c *historyChecker) checkSnapshotOffer(nodeID uint32, offer *pb.SnapshotOffer) bool {
	conflict := c.conflicts.CheckSnapshotOffer(nodeID, offer, c.getIntegrityState())
	if conflict != nil {
		c.markContradicted(conflict.Error())
	}
	return conflict == nil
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

// markContradicted freezes the replica durably. reason is for the operator.
func (c *historyChecker) markContradicted(reason string) {
	r := c.replica
	batch := r.host.store.NewBatch(nil)
	batch.Set(logstore.MakeStateKey(r.groupID, logstore.SuffixContradiction), []byte(reason))
	failStoreOnError(r.host.store.Commit(batch, logstore.Sync))
	c.freezeAsContradicted(reason)
}

func (c *historyChecker) freezeAsContradicted(reason string) {
	r := c.replica
	r.isAbandoned = reason == abandonmentReason
	if !r.isAbandoned {
		r.getLogger().Error("a leader contradicts committed entries; the replica keeps its rows and stops", "reason", reason)
	}
	r.host.hasContradictedReplica.Store(true)
	r.freeze(stateContradicted, nil)
	r.publishStatus()
}
