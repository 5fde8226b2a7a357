package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/replication/liveness"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

// maxEnvelopeBytes starts a new envelope, well below the transport's frame limit.
const maxEnvelopeBytes = 4 << 20

// PeerStatus is the state of a store that shares a group with this one.
type PeerStatus struct {
	NodeID uint32
	IsLive bool
	// IsSilent is set for a dead peer, and for a live one that is suspected.
	IsSilent bool
	// DeclinesLeadership is set while the peer is shutting down or slow; transfers to it are ignored.
	DeclinesLeadership bool
	// HasJustReturned is set for ten seconds after a peer that was dead is heard from again.
	HasJustReturned bool
	// Payload is the peer's latest SetLivenessPayload value.
	Payload []byte
}

// ListPeers returns the peers' states, which are at most 200 ms old and must not be modified.
func (h *Host) ListPeers() []PeerStatus {
	if statuses := h.peerStatuses.Load(); statuses != nil {
		return *statuses
	}
	return nil
}

// SetLivenessPayload sets the small value that liveness heartbeats carry, five times a second.
func (h *Host) SetLivenessPayload(payload []byte) { h.livenessPayload.Store(&payload) }

// peer is another node's store.
type peer struct {
	liveness.Peer
	nodeID  uint32
	storeID uint64
	runID   uint64
	payload []byte
	peerEvidence
	declinesLeadership bool
	lastSequence       uint64

	outbox      pb.Envelope
	outboxBytes int
	// hasOutput is set if the outbox has more than deferred messages.
	hasOutput    bool
	lastSendTime time.Time
	// awaitsAcknowledgment is set if the peer has sent entries since the last envelope to it.
	awaitsAcknowledgment bool
}

func (h *Host) findOrAddPeer(nodeID uint32) *peer {
	p := h.peers[nodeID]
	if p == nil {
		p = &peer{Peer: liveness.NewPeer(nodeID, h.config.Transport), nodeID: nodeID}
		p.outbox.Sender = h.identity
		h.peers[nodeID] = p
	}
	return p
}

func (h *Host) listLivenessPeers() []*liveness.Peer {
	peers := make([]*liveness.Peer, 0, len(h.peers))
	for _, p := range h.peers {
		peers = append(peers, &p.Peer)
	}
	return peers
}

func (h *Host) subscribeToPeer(nodeID uint32) {
	if nodeID != h.nodeID {
		h.findOrAddPeer(nodeID).Subscribe(h.tickCount)
	}
}

func (r *replica) subscribeToMembers() {
	for _, member := range r.descriptor.Replicas {
		r.host.subscribeToPeer(member.NodeId)
		if p := r.host.peers[member.NodeId]; p != nil {
			p.SetSite(member.Site)
		}
	}
}

// findLiveStoreID returns the identity of the store on nodeID, or 0 if it is not live.
func (h *Host) findLiveStoreID(nodeID uint32) uint64 {
	if nodeID == h.nodeID {
		return h.store.id
	}
	if p := h.peers[nodeID]; p != nil && p.IsLive() {
		return p.storeID
	}
	return 0
}

func (h *Host) isMemberLive(member *pb.Replica) bool {
	return h.findLiveStoreID(member.NodeId) == member.StoreId
}

// observePeer records a sign of life. It returns nil if the sender speaks another protocol or
// belongs to another cluster.
func (h *Host) observePeer(nodeID uint32, sender *pb.Sender) *peer {
	if h.checkSender(sender) != nil || nodeID == h.nodeID {
		return nil
	}
	p := h.findOrAddPeer(nodeID)
	p.RecordEnvelope(h.tickCount)
	if p.IsLive() && p.runID != sender.RunId {
		h.markPeerDead(p)
	}
	if !p.IsLive() {
		p.MarkLive(h.tickCount)
		p.storeID = sender.StoreId
		p.runID = sender.RunId
		p.declinesLeadership = false
		p.peerEvidence = peerEvidence{witnessedTick: h.tickCount}
		h.queueLivenessHeartbeat(p)
		for _, r := range h.replicaTable.ordered {
			r.handlePeerReturn(nodeID)
		}
	}
	return p
}

func (h *Host) markPeerDead(p *peer) {
	p.MarkDead()
	h.abandonSnapshots(p.nodeID)
	for _, r := range h.replicaTable.ordered {
		r.handlePeerLoss(p.nodeID)
	}
}

func (h *Host) expirePeers() {
	var expiredPeers []*peer
	for nodeID, p := range h.peers {
		switch {
		case p.HasExpired(h.tickCount):
			// All are marked before any replica reacts, so that it ranks only live candidates.
			p.MarkDead()
			expiredPeers = append(expiredPeers, p)
		case p.IsObsolete(h.tickCount) && !p.hasOutput:
			delete(h.peers, nodeID)
		}
	}
	for _, p := range expiredPeers {
		if p.HasMutualSubscription(h.tickCount) {
			h.config.Logger.Warn("peer store is silent", "peer_node_id", p.nodeID)
		}
		h.markPeerDead(p)
	}
}

// isPeerSilent reports whether nodeID has missed enough heartbeats, or a ping, to be suspected.
func (h *Host) isPeerSilent(nodeID uint32) bool {
	p := h.peers[nodeID]
	return nodeID != h.nodeID && (p == nil || p.IsSilent(h.tickCount))
}

func (h *Host) sendLivenessHeartbeats() {
	statuses := make([]PeerStatus, 0, len(h.peers))
	for _, p := range h.peers {
		if p.HasAnySubscription(h.tickCount) {
			h.queueLivenessHeartbeat(p)
			statuses = append(statuses, PeerStatus{
				NodeID: p.nodeID, IsLive: p.IsLive(), IsSilent: p.IsSilent(h.tickCount),
				DeclinesLeadership: p.declinesLeadership, HasJustReturned: p.HasJustReturned(h.tickCount), Payload: p.payload,
			})
		}
	}
	slices.SortFunc(statuses, func(a, b PeerStatus) int { return cmp.Compare(a.NodeID, b.NodeID) })
	h.peerStatuses.Store(&statuses)
}

func (h *Host) queueLivenessHeartbeat(p *peer) {
	p.outbox.Liveness = &pb.Liveness{IsSubscribed: p.HasLocalSubscription(h.tickCount), DeclinesLeadership: h.declinesLeadership()}
	p.outbox.Liveness.Evidence = h.makeEvidenceMessage(p)
	if payload := h.livenessPayload.Load(); payload != nil {
		p.outbox.Liveness.Payload = *payload
	}
	h.markOutput(p)
}

func (h *Host) handleEnvelope(nodeID uint32, envelope *pb.Envelope) {
	p := h.observePeer(nodeID, envelope.Sender)
	if p == nil {
		return
	}
	if h.isFromResumedProcess(p, envelope) {
		h.refuseEnvelope(p, envelope)
		return
	}
	h.slowness.RecordEnvelope(time.Since(h.startTime))
	if envelope.IsPing {
		h.markUrgentOutput(p)
	}
	if heartbeat := envelope.Liveness; heartbeat != nil {
		p.declinesLeadership = heartbeat.DeclinesLeadership
		p.payload = heartbeat.Payload
		p.ReadLatencyFields(heartbeat, time.Since(h.startTime), &h.slowness)
		h.handleEvidence(p, heartbeat.Evidence)
		if heartbeat.IsSubscribed {
			p.RecordRemoteSubscription(h.tickCount)
		}
	}
	h.observeSyncCount(p, envelope.SyncCount)
	if slices.ContainsFunc(envelope.Messages, func(message *pb.Message) bool { return len(message.Entries) > 0 }) {
		p.awaitsAcknowledgment = true
	}
	ignoresRaft := h.ignoresRaftMessages(nodeID)
	for _, message := range envelope.Messages {
		if !ignoresRaft || message.Kind != pb.MessageKind_KIND_RAFT {
			h.routeMessage(nodeID, message)
		}
	}
	if envelope.Sequence != p.lastSequence+1 {
		// A leader repeats what a member needs, but nobody repeats the news that a quiescent replica
		// was removed or that its leader has stepped down.
		for _, r := range h.replicaTable.ordered {
			if r.leaderNodeID == nodeID {
				r.suspectLeader()
			}
		}
	}
	p.lastSequence = envelope.Sequence
}

func (h *Host) queueMessage(nodeID uint32, message *pb.Message) {
	if nodeID == h.nodeID {
		return // addressed to a replica of an earlier store of this node
	}
	p := h.findOrAddPeer(nodeID)
	h.markOutput(p)
	h.addToOutbox(p, message)
}

// addToOutbox leaves message for the next envelope, without causing one.
func (h *Host) addToOutbox(p *peer, message *pb.Message) {
	p.outbox.Messages = append(p.outbox.Messages, message)
	p.outboxBytes += estimateMessageSize(message)
	if p.outboxBytes >= maxEnvelopeBytes {
		h.sendEnvelope(p)
	}
}

func estimateMessageSize(message *pb.Message) int {
	size := entryOverheadBytes
	for _, entry := range message.Entries {
		size += entryOverheadBytes + len(entry.Data)
	}
	return size
}

func (h *Host) markOutput(p *peer) {
	if !p.hasOutput {
		p.hasOutput = true
		h.peersWithOutput = append(h.peersWithOutput, p)
	}
}

// markUrgentOutput sends p an envelope without waiting for the store's next round.
func (h *Host) markUrgentOutput(p *peer) {
	h.markOutput(p)
	h.hasUrgentOutput = true
}

func (h *Host) sendEnvelopes() {
	for _, p := range h.peersWithOutput {
		p.hasOutput = false
		h.sendEnvelope(p)
	}
	h.peersWithOutput = h.peersWithOutput[:0]
}

func (h *Host) sendEnvelope(p *peer) {
	if p.outbox.Liveness != nil {
		p.WriteLatencyFields(p.outbox.Liveness, time.Since(h.startTime), &h.slowness)
	}
	p.lastSendTime = time.Now()
	p.awaitsAcknowledgment = false
	p.outbox.Sequence++
	p.outbox.SyncCount = h.discloseSyncCount(p)
	// An envelope that cannot be sent is lost like one that the network drops.
	if h.logStallTicks < diskStallTicks && h.Err() == nil &&
		h.methods.envelope.Send(h.config.Transport, p.nodeID, rpc.LaneRaft, &p.outbox, rpc.Payload{}) == nil {
		h.metrics.sentEnvelopes.Inc()
		h.metrics.sentMessages.Add(float64(len(p.outbox.Messages)))
	}
	clear(p.outbox.Messages)
	p.outbox.IsPing = false
	p.outbox.Messages, p.outbox.Liveness, p.outboxBytes = p.outbox.Messages[:0], nil, 0
}
