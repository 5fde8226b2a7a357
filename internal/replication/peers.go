package replication

import (
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/replication/liveness"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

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
	if statuses := h.peerTable.peerStatuses.Load(); statuses != nil {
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

// peerTable tracks the identity and the liveness of the other stores.
type peerTable struct {
	host         *Host
	peerStatuses atomic.Pointer[[]PeerStatus]
	peers        map[uint32]*peer
}

func (t *peerTable) findOrAddPeer(nodeID uint32) *peer {
	h := t.host
	p := t.peers[nodeID]
	if p == nil {
		p = &peer{Peer: liveness.NewPeer(nodeID, h.config.Transport), nodeID: nodeID}
		p.outbox.Sender = h.identity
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
	h := t.host
	if nodeID != h.nodeID {
		t.findOrAddPeer(nodeID).Subscribe(h.tickCount)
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
	h := t.host
	if nodeID == h.nodeID {
		return h.store.ID()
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
		p.peerEvidence = peerEvidence{witnessedTick: h.tickCount}
		h.sender.queueLivenessHeartbeat(p)
		for _, r := range h.replicaTable.ordered {
			r.handlePeerReturn(nodeID)
		}
	}
	return p
}

func (t *peerTable) markPeerDead(p *peer) {
	h := t.host
	p.MarkDead()
	h.receiver.abandonSnapshots(p.nodeID)
	h.snapshots.abandonDelegations(p.nodeID)
	for _, r := range h.replicaTable.ordered {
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
			h.asyncWitnesses.counters.deletePeerCounter(nodeID)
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
	h := t.host
	p := t.peers[nodeID]
	return nodeID != h.nodeID && (p == nil || p.IsSilent(h.tickCount))
}
