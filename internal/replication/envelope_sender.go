package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

// maxEnvelopeBytes starts a new envelope. Only a complete one shows that its sender is live.
const maxEnvelopeBytes = maxAppendBytes

// envelopeSender collects the messages for each peer, and sends them as one envelope.
type envelopeSender struct {
	host *Host
	// peersWithOutput have a nonempty outbox.
	peersWithOutput []*peer
	// hasUrgentOutput is set if the output must not wait for the next round.
	hasUrgentOutput bool
}

func (s *envelopeSender) queueMessage(nodeID uint32, message *pb.Message) {
	h := s.host
	if nodeID == h.nodeID {
		return // addressed to a replica of an earlier store of this node
	}
	p := h.peerTable.findOrAddPeer(nodeID)
	s.markOutput(p)
	s.addToOutbox(p, message)
}

func (s *envelopeSender) reply(nodeID uint32, request, response *pb.Message) {
	response.GroupId, response.FromReplicaId, response.ToReplicaId = request.GroupId, request.ToReplicaId, request.FromReplicaId
	s.queueMessage(nodeID, response)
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
	h.peerTable.peerStatuses.Store(&statuses)
}

func (s *envelopeSender) queueLivenessHeartbeat(p *peer) {
	h := s.host
	p.outbox.Liveness = &pb.Liveness{IsSubscribed: p.HasLocalSubscription(h.tickCount), DeclinesLeadership: h.declinesLeadership()}
	p.outbox.Liveness.Evidence = h.witness.makeEvidenceMessage(p)
	if payload := h.livenessPayload.Load(); payload != nil {
		p.outbox.Liveness.Payload = *payload
	}
	s.markOutput(p)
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
	p.outbox.SendTimeNanoseconds = int64(p.lastSendTime.Sub(h.startTime))
	p.awaitsAcknowledgment = false
	p.outbox.Sequence++
	p.outbox.SyncCount = h.resumption.discloseSyncCount(p)
	// An envelope that cannot be sent is lost like one that the network drops.
	if h.logWriter.logStallTicks < diskStallTicks && !h.space.isSuspended && h.Err() == nil &&
		h.methods.envelope.Send(h.config.Transport, p.nodeID, rpc.LaneRaft, &p.outbox, rpc.Payload{}) == nil {
		h.metrics.sentEnvelopes.Inc()
		h.metrics.sentMessages.Add(float64(len(p.outbox.Messages)))
	}
	clear(p.outbox.Messages)
	p.outbox.IsPing = false
	p.outbox.Messages, p.outbox.Liveness, p.outboxBytes = p.outbox.Messages[:0], nil, 0
}

func (s *envelopeSender) hasSentRecently(nodeID uint32) bool {
	p := s.host.peerTable.peers[nodeID]
	return p != nil && time.Since(p.lastSendTime) < secondaryInterval
}
