package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/replication/integrity"
	"github.com/tristore/tristore/internal/replication/liveness"
	"github.com/tristore/tristore/internal/replication/logstore"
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

// envelopeSender collects the messages for each peer, and sends them as one envelope.
type envelopeSender struct {
	host *Host
	// peersWithOutput have a nonempty outbox.
	peersWithOutput []*peer
	// hasUrgentOutput is set if the output must not wait for the next round.
	hasUrgentOutput bool
}

// peerTable tracks the identity and the liveness of the other stores.
type peerTable struct {
	host  *Host
	peers map[uint32]*peer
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
	nodeID             uint32
	storeID            uint64
	runID              uint64
	payload            []byte
	report             integrity.PeerReport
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

func (t *peerTable) findOrAddPeer(nodeID uint32) *peer {
	p := t.peers[nodeID]
	if p == nil {
		p = &peer{Peer: liveness.NewPeer(nodeID, t.host.config.Transport), nodeID: nodeID}
		p.outbox.Sender = t.host.identity
		t.peers[nodeID] = p
	}
	return p
}

func (t *peerTable) listLivenessPeers() []*liveness.Peer {
	peers := make([]*liveness.Peer, 0, len(t.peers))
	for _, p := range t.peers {
		peers = append(peers, &p.Peer)
	}
	return peers
}

func (t *peerTable) subscribeToPeer(nodeID uint32) {
	if nodeID != t.host.nodeID {
		t.findOrAddPeer(nodeID).Subscribe(t.host.tickCount)
	}
}

func (r *replica) subscribeToMembers() {
	for _, member := range r.descriptor.Replicas {
		r.host.peerTable.subscribeToPeer(member.NodeId)
		if p := r.host.peerTable.peers[member.NodeId]; p != nil {
			p.SetSite(member.Site)
		}
	}
}

// findLiveStoreID returns the identity of the store on nodeID, or 0 if it is not live.
func (t *peerTable) findLiveStoreID(nodeID uint32) uint64 {
	if nodeID == t.host.nodeID {
		return t.host.store.ID()
	}
	if p := t.peers[nodeID]; p != nil && p.IsLive() {
		return p.storeID
	}
	return 0
}

func (t *peerTable) isMemberLive(member *pb.Replica) bool {
	return t.findLiveStoreID(member.NodeId) == member.StoreId
}

// observePeer records a sign of life. It returns nil if the sender speaks another protocol or
// belongs to another cluster.
func (t *peerTable) observePeer(nodeID uint32, sender *pb.Sender) *peer {
	h := t.host
	if h.config.checkSender(sender) != nil || nodeID == h.nodeID {
		return nil
	}
	p := t.findOrAddPeer(nodeID)
	p.RecordEnvelope(h.tickCount)
	if p.IsLive() && p.runID != sender.RunId {
		t.markPeerDead(p)
	}
	if !p.IsLive() {
		p.MarkLive(h.tickCount)
		p.storeID = sender.StoreId
		p.runID = sender.RunId
		p.declinesLeadership = false
		p.report = integrity.PeerReport{WitnessedTick: h.tickCount}
		h.sender.queueLivenessHeartbeat(p)
		for _, r := range h.replicaTable.ordered {
			r.handlePeerReturn(nodeID)
		}
	}
	return p
}

func (t *peerTable) markPeerDead(p *peer) {
	p.MarkDead()
	t.host.receiver.abandonSnapshots(p.nodeID)
	for _, r := range t.host.replicaTable.ordered {
		r.handlePeerLoss(p.nodeID)
	}
}

func (t *peerTable) expirePeers() {
	h := t.host
	var expiredPeers []*peer
	for nodeID, p := range t.peers {
		switch {
		case p.HasExpired(h.tickCount):
			// All are marked before any replica reacts, so that it ranks only live candidates.
			p.MarkDead()
			expiredPeers = append(expiredPeers, p)
		case p.IsObsolete(h.tickCount) && !p.hasOutput:
			delete(t.peers, nodeID)
		}
	}
	for _, p := range expiredPeers {
		if p.HasMutualSubscription(h.tickCount) {
			h.config.Logger.Warn("peer store is silent", "peer_node_id", p.nodeID)
		}
		t.markPeerDead(p)
	}
}

// isPeerSilent reports whether nodeID has missed enough heartbeats, or a ping, to be suspected.
func (t *peerTable) isPeerSilent(nodeID uint32) bool {
	p := t.peers[nodeID]
	return nodeID != t.host.nodeID && (p == nil || p.IsSilent(t.host.tickCount))
}

func (s *envelopeSender) sendLivenessHeartbeats() {
	h := s.host
	statuses := make([]PeerStatus, 0, len(h.peerTable.peers))
	for _, p := range h.peerTable.peers {
		if p.HasAnySubscription(h.tickCount) {
			s.queueLivenessHeartbeat(p)
			statuses = append(statuses, PeerStatus{
				NodeID: p.nodeID, IsLive: p.IsLive(), IsSilent: p.IsSilent(h.tickCount),
				DeclinesLeadership: p.declinesLeadership, HasJustReturned: p.HasJustReturned(h.tickCount), Payload: p.payload,
			})
		}
	}
	slices.SortFunc(statuses, func(a, b PeerStatus) int { return cmp.Compare(a.NodeID, b.NodeID) })
	h.peerStatuses.Store(&statuses)
}

func (s *envelopeSender) queueLivenessHeartbeat(p *peer) {
	h := s.host
	p.outbox.Liveness = &pb.Liveness{IsSubscribed: p.HasLocalSubscription(h.tickCount), DeclinesLeadership: h.declinesLeadership()}
	p.outbox.Liveness.Evidence = h.witness.evidence.MakeMessage(h.witness.FindPeer(p.nodeID), h.witness.syncCount.Load())
	if payload := h.livenessPayload.Load(); payload != nil {
		p.outbox.Liveness.Payload = *payload
	}
	s.markOutput(p)
}

func (m *messageRouter) handleEnvelope(nodeID uint32, envelope *pb.Envelope) {
	h := m.host
	p := h.peerTable.observePeer(nodeID, envelope.Sender)
	if p == nil {
		return
	}
	p.RecordDelay(time.Duration(envelope.SendTimeNanoseconds), time.Since(h.startTime), &h.slowness)
	if envelope.IsPing {
		h.sender.markUrgentOutput(p)
	}
	if heartbeat := envelope.Liveness; heartbeat != nil {
		p.declinesLeadership = heartbeat.DeclinesLeadership
		p.payload = heartbeat.Payload
		p.ReadLatencyFields(heartbeat, time.Since(h.startTime))
		h.witness.handleEvidence(p, heartbeat.Evidence)
		if heartbeat.IsSubscribed {
			p.RecordRemoteSubscription(h.tickCount)
		}
	}
	h.witness.evidence.ObserveSyncCount(integrity.Peer{StoreID: p.storeID, RunID: p.runID}, envelope.SyncCount)
	if slices.ContainsFunc(envelope.Messages, func(message *pb.Message) bool { return len(message.Entries) > 0 }) {
		p.awaitsAcknowledgment = true
	}
	for _, message := range envelope.Messages {
		m.routeMessage(nodeID, message)
	}
	if envelope.Sequence != p.lastSequence+1 {
		// A leader repeats what a member needs, but nobody repeats the news that a quiescent replica
		// was removed or that its leader has stepped down.
		for _, r := range h.replicaTable.ordered {
			if r.leaderNodeID == nodeID {
				r.campaigner.suspectLeader()
			}
		}
	}
	p.lastSequence = envelope.Sequence
}

func (s *envelopeSender) queueMessage(nodeID uint32, message *pb.Message) {
	if nodeID == s.host.nodeID {
		return // addressed to a replica of an earlier store of this node
	}
	p := s.host.peerTable.findOrAddPeer(nodeID)
	s.markOutput(p)
	s.addToOutbox(p, message)
}

// addToOutbox leaves message for the next envelope, without causing one.
func (s *envelopeSender) addToOutbox(p *peer, message *pb.Message) {
	p.outbox.Messages = append(p.outbox.Messages, message)
	p.outboxBytes += estimateMessageSize(message)
	if p.outboxBytes >= maxEnvelopeBytes {
		s.sendEnvelope(p)
	}
}

func estimateMessageSize(message *pb.Message) int {
	size := logstore.EntryOverheadBytes
	for _, entry := range message.Entries {
		size += logstore.EntryOverheadBytes + len(entry.Data)
	}
	return size
}

func (s *envelopeSender) markOutput(p *peer) {
	if !p.hasOutput {
		p.hasOutput = true
		s.peersWithOutput = append(s.peersWithOutput, p)
	}
}

// markUrgentOutput sends p an envelope without waiting for the store's next round.
func (s *envelopeSender) markUrgentOutput(p *peer) {
	s.markOutput(p)
	s.hasUrgentOutput = true
}

func (s *envelopeSender) sendEnvelopes() {
	for _, p := range s.peersWithOutput {
		p.hasOutput = false
		s.sendEnvelope(p)
	}
	s.peersWithOutput = s.peersWithOutput[:0]
}

func (s *envelopeSender) sendEnvelope(p *peer) {
	h := s.host
	if p.outbox.Liveness != nil {
		p.WriteLatencyFields(p.outbox.Liveness, time.Since(h.startTime), &h.slowness)
	}
	p.lastSendTime = time.Now()
	p.awaitsAcknowledgment = false
	p.outbox.Sequence++
	p.outbox.SendTimeNanoseconds = int64(p.lastSendTime.Sub(h.startTime))
	p.outbox.SyncCount = h.witness.syncCount.Load()
	// An envelope that cannot be sent is lost like one that the network drops.
	if h.logWriter.logStallTicks < diskStallTicks && h.Err() == nil &&
		h.methods.envelope.Send(h.config.Transport, p.nodeID, rpc.LaneRaft, &p.outbox, rpc.Payload{}) == nil {
		h.metrics.sentEnvelopes.Inc()
		h.metrics.sentMessages.Add(float64(len(p.outbox.Messages)))
	}
	clear(p.outbox.Messages)
	p.outbox.IsPing = false
	p.outbox.Messages, p.outbox.Liveness, p.outboxBytes = p.outbox.Messages[:0], nil, 0
}
