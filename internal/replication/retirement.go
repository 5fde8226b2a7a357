package replication

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// retirement is the state of a removed replica, which is stopped and keeps its rows until other replicas
// are proved to hold them. The notice of a removal is one replica's word, and the new voters may have
// been lost since.
//
// The group may have split and moved while the replica was away, so the proof is by key and not by group.
// The replica asks every store that it knows of for the owner of the first key without a proof. A store
// answers with the descriptor of its own replica or, failing that, of a tombstone, which names further
// stores to ask. Once a quorum of the newest descriptor's voters have answered with that descriptor and
// as verified replicas, its span is proved, and the next round begins at its end key. Any descriptor that
// is newer than the replica's own follows every entry that the replica has applied, unless the two histories
// conflict; see checkSuccessorHistory.
//
// A child of a split that the replica has missed may still have it as a member. The child's quorum can then
// depend on this store, which accepts the child's snapshot only after the retirement. One verified holder,
// which can send that snapshot, therefore proves the span of such a child. The same holds for a recovered group.
//
// None of this is stored. After a restart the replica is one that missed its removal, and is told again.
type retirement struct {
	// key is the first key without a proof.
	key []byte
	// successor is the newest reported descriptor that contains key, or nil.
	successor *Descriptor
	// holderStoreIDs have answered that they hold a verified replica of successor.
	holderStoreIDs []uint64
	// nodeIDs are asked in every round.
	nodeIDs []uint32
}

// retire stops the replica, which descriptor has removed. The tombstone keeps a delayed snapshot from
// creating it again, and keeps the group from being bootstrapped again.
func (r *replica) retire(descriptor *Descriptor) {
	r.getLogger().Info("replica was removed; keeping its rows until a quorum of its successors holds them",
		"generation", descriptor.Generation, "voter_node_ids", descriptor.VoterNodeIDs())
	r.stop(stateRetiring, nil)
	r.host.tombstones[r.groupID] = descriptor
	r.retirement = &retirement{key: r.startKey, successor: descriptor}
	r.retirement.addNodes(r.descriptor)
	r.retirement.addNodes(descriptor)
	r.nextRetryTick = 0
	r.wake()
	if notify := r.host.config.OnReplicaRemoved; notify != nil {
		notify(r.groupID)
	}
}

// addNodes makes the following rounds ask the voters of descriptor too.
func (t *retirement) addNodes(descriptor *Descriptor) {
	t.nodeIDs = appendVoterNodeIDs(t.nodeIDs, descriptor)
}

// appendVoterNodeIDs appends the nodes of the voters of descriptor that nodeIDs lacks.
func appendVoterNodeIDs(nodeIDs []uint32, descriptor *Descriptor) []uint32 {
	for _, nodeID := range descriptor.VoterNodeIDs() {
		if !slices.Contains(nodeIDs, nodeID) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

func (r *replica) pollSuccessors() { r.requestSuccessors(r.retirement.nodeIDs, r.retirement.key) }

func (r *replica) requestSuccessors(nodeIDs []uint32, key []byte) {
	for _, nodeID := range nodeIDs {
		r.host.sender.queueMessage(nodeID, &pb.Message{
			Kind: pb.MessageKind_KIND_SUCCESSOR_REQUEST, GroupId: r.groupID, FromReplicaId: r.id, Context: key,
			Index: r.hardState.Commit,
		})
	}
}

func (m *messageRouter) handleSuccessorRequest(nodeID uint32, request *pb.Message) {
	h := m.host
	status, found := h.Lookup(request.Context)
	descriptor := status.Descriptor
	if !found {
		for _, tombstone := range h.tombstones {
			if tombstone.ContainsKey(request.Context) && tombstone.Generation > descriptor.GetGeneration() {
				descriptor = tombstone
			}
		}
	}
	if descriptor == nil {
		return
	}
	isHolder := status.IsVerified && !status.IsContradicted
	response := &pb.Message{Kind: pb.MessageKind_KIND_SUCCESSOR_RESPONSE, GroupDescriptor: descriptor, Reject: !isHolder}
	if found && descriptor.GroupId == request.GroupId {
		r := h.replicaTable.byGroupID[request.GroupId]
		response.TermHistory = r.log.ExtendTermHistory(r.hardState.Commit)
		// Release 0.3.0 sends no commit index.
		if recent := response.TermHistory.GetPositions(); len(recent) > 0 && request.Index != 0 && request.Index <= recent[len(recent)/2].Index {
			history, err := r.log.PrependTermArchive(response.TermHistory)
			failStoreOnError(err)
			response.TermHistory = history
		}
		if isHolder && r.may(canRespond) && r.leaderID != 0 {
			response.History = r.log.EncodePosition(r.hardState.Commit)
		}
	}
	h.sender.reply(nodeID, request, response)
}

// checkSuccessorHistory reports whether the responder's log can hold the committed entries of r. If not,
// voters that were rolled back have replaced r while it was away, and r becomes contradicted instead.
func (c *historyChecker) checkSuccessorHistory(nodeID uint32, response *pb.Message) bool {
	r := c.replica
	descriptor := response.GroupDescriptor
	if descriptor.GroupId != r.groupID || r.isSupersededBy(descriptor) {
		return true
	}
	applied := &pb.LogPosition{Index: descriptor.EntryIndex, Term: descriptor.EntryTerm}
	if c.checkSnapshotOffer(nodeID, &pb.SnapshotOffer{Applied: applied, TermHistory: response.TermHistory}) {
		return true
	}
	r.retirement = nil
	delete(r.host.tombstones, r.groupID)
	return false
}

func (m *messageRouter) handleSuccessorResponse(nodeID uint32, response *pb.Message) {
	h := m.host
	r, descriptor := h.replicaTable.byGroupID[response.GroupId], response.GroupDescriptor
	if r != nil && r.lifecycle != stateRetiring {
		r.history.handleForkPollResponse(nodeID, response)
		return
	}
	if r == nil || descriptor.GetGeneration() <= r.descriptor.Generation || !descriptor.ContainsKey(r.retirement.key) {
		return
	}
	if !r.history.checkSuccessorHistory(nodeID, response) {
		return
	}
	t := r.retirement
	if descriptor.Generation > t.successor.GetGeneration() {
		t.successor = descriptor
		t.holderStoreIDs = nil
		t.addNodes(descriptor)
	}
	if response.Reject || descriptor.Generation != t.successor.Generation {
		return
	}
	if storeID := h.peerTable.findLiveStoreID(nodeID); !slices.Contains(t.holderStoreIDs, storeID) {
		t.holderStoreIDs = append(t.holderStoreIDs, storeID)
	}
	isHolder := func(member *pb.Replica) bool { return slices.Contains(t.holderStoreIDs, member.StoreId) }
	isMember := descriptor.FindReplica(r.id) != nil || r.isSupersededBy(descriptor) &&
		slices.ContainsFunc(descriptor.Replicas, func(member *pb.Replica) bool {
			return member.StoreId == h.store.ID() && member.Role == pb.Role_ROLE_VOTER
		})
	awaitsSnapshot := isMember && slices.ContainsFunc(descriptor.Replicas, isHolder)
	if !awaitsSnapshot && !election.HasQuorum(descriptor, isHolder) {
		return
	}
	if len(descriptor.EndKey) == 0 || !r.descriptor.ContainsKey(descriptor.EndKey) {
		r.stop(stateRetiring, r.deleteRows)
		return
	}
	r.retirement = &retirement{key: bytes.Clone(descriptor.EndKey), nodeIDs: t.nodeIDs}
	r.pollSuccessors()
}

// deleteRows ends a retirement.
func (r *replica) deleteRows() {
	h := r.host
	batch := h.store.NewBatch(nil)
	for _, span := range append(h.config.listDataSpans(r.descriptor), logstore.MakeGroupSpan(logstore.PrefixState, r.groupID), logstore.MakeGroupSpan(logstore.PrefixLog, r.groupID)) {
		batch.ClearSpan(span)
	}
	batch.SetMessage(logstore.MakeGroupPrefix(logstore.PrefixTombstone, r.groupID), h.tombstones[r.groupID])
	failStoreOnError(h.store.Commit(batch, pebble.NoSync))
	h.config.Observer.ObserveDeletion(r.groupID)
	h.replicaTable.remove(r)
	failStoreOnError(r.lifecycle.changeTo(stateDeleted))
	r.retirement = nil
	r.getLogger().Info("deleted the rows of a removed replica")
}
