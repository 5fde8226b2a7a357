package replication

import (
	"context"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/nodewitness"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	// With bareQuorumVoterCount absent voters, a clean stop writes a stop record. With fewer, the voters that
	// remain are more than a site and a machine without any one of them.
	bareQuorumVoterCount = 4
)

// nodeWitnesses connects the store to its witnesses on other nodes. See package nodewitness.
type nodeWitnesses struct {
	*nodewitness.Client
	host *Host
	// absentPeerCount is as of the last tick. It and the following field belong to the event loop.
	absentPeerCount  int
	hasConfirmedSelf bool
}

func (n *nodeWitnesses) startRun() {
	h := n.host
	config := nodewitness.Config{Transport: h.config.Transport, Store: n, ListNodes: h.config.ListWitnessNodes, Logger: h.config.Logger}
	n.Client = nodewitness.NewClient(config, h.witness.evidence.state)
}

// GetCounter implements nodewitness.Store.
func (n *nodeWitnesses) GetCounter() *pb.SyncCounter { return n.host.witness.makeSyncCounter() }

// HasEarlierCounter implements nodewitness.Store.
func (n *nodeWitnesses) HasEarlierCounter(counter *pb.SyncCounter) bool {
	own := n.host.witness.evidence.earlierRuns[counter.RunNumber]
	return own.GetRunId() == counter.RunId && counter.SyncCount <= own.GetSyncCount()
}

// ReportLostCounter implements nodewitness.Store.
func (n *nodeWitnesses) ReportLostCounter(counter *pb.SyncCounter, nodeID uint32) {
	h := n.host
	h.inbox.postTask(func() {
		if counter.RunId == h.identity.RunId {
			failStoreOnError(makeResumptionError(nodeID, counter))
		}
		h.witness.compareCounter(counter, fmt.Sprintf("node %d", nodeID))
	})
}

// SyncState implements nodewitness.Store.
func (n *nodeWitnesses) SyncState(ctx context.Context) error {
	h := n.host
	written := make(chan struct{})
	h.inbox.postTask(func() {
		h.witness.submitEvidence(h.witness.cloneState())
		h.logWriter.logWrites = append(h.logWriter.logWrites, logWrite{written: written})
	})
	select {
	case <-written:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// countVoters returns the higher number of matching voters in the two halves of r's configuration.
func (r *replica) countVoters(matches func(*pb.Replica) bool) int {
	var incomingCount, outgoingCount int
	for _, member := range r.descriptor.Replicas {
		if !matches(member) {
			continue
		}
		if election.IsIncomingVoter(member) {
			incomingCount++
		}
		if election.IsOutgoingVoter(member) {
			outgoingCount++
		}
	}
	return max(incomingCount, outgoingCount)
}

func (r *replica) isInOutage() bool {
	return r.may(canRespond) && r.countVoters(func(member *pb.Replica) bool { return !r.isMemberWitnessing(member) }) >= nodewitness.OutageVoterCount
}

// isUnconfirmedVoter reports whether r may have forgotten a vote or an entry that its group has counted.
func (r *replica) isUnconfirmedVoter() bool {
	return r.may(canRespond) && !r.election.IsConfirmed() && r.descriptor.FindReplica(r.id).GetRole() != pb.Role_ROLE_LEARNER
}

// updateDemand visits the replicas once a second, and when a peer fails or returns.
func (n *nodeWitnesses) updateDemand() {
	h := n.host
	absentPeerCount := 0
	for _, p := range h.peerTable.peers {
		if !h.witness.isPeerWitnessing(p) {
			absentPeerCount++
		}
	}
	isConfirmed := h.witness.evidence.isFullyConfirmed
	if !isConfirmed && len(h.replicaTable.ordered) > 0 {
		n.SetDemand(nodewitness.KeepRegisters)
		n.absentPeerCount = -1
		return
	}
	if absentPeerCount == n.absentPeerCount && h.tickCount%evidenceIntervalTicks != 0 {
		return
	}
	n.absentPeerCount = absentPeerCount
	keepsWitnesses := h.config.KeepsWitnesses != nil && h.config.KeepsWitnesses()
	switch replicas := h.replicaTable.ordered; {
	case len(replicas) == 0 || !keepsWitnesses && !slices.ContainsFunc(replicas, (*replica).isInOutage):
		n.SetDemand(nodewitness.DeleteRegisters)
	case slices.ContainsFunc(replicas, (*replica).hasWitnessedQuorum) && !slices.ContainsFunc(replicas, (*replica).isUnconfirmedVoter):
		n.SetDemand(nodewitness.UseRegisters)
	default:
		n.SetDemand(nodewitness.KeepRegisters)
	}
}

// confirmIfIntact confirms the replicas of a store that has lost no acknowledged sync. It first waits for a quorum of
// voters, without which it could not serve anyway: they remember the runs from before the store had registers.
func (n *nodeWitnesses) confirmIfIntact() {
	h := n.host
	if n.hasConfirmedSelf || !h.witness.canBeProved() || !n.HasLostNoSync() || !slices.ContainsFunc(h.replicaTable.ordered, (*replica).hasAgreeingQuorum) {
		return
	}
	n.hasConfirmedSelf = true
	h.witness.evidence.isProved.Store(true)
	h.config.Logger.Info("witnesses show that the store has lost no acknowledged write", "confirmed_replica_count", h.confirmReplicas())
}

func (r *replica) hasAgreeingQuorum() bool {
	return election.HasQuorum(r.descriptor, func(member *pb.Replica) bool {
		return member.ReplicaId == r.id || r.host.witness.evidence.comparisons[member.StoreId] == counterAgrees
	})
}

// failIfReplaceable lets a spare replace a store that waits for its witnesses. A store that a group needs keeps running,
// because witnesses that return from a crash could not confirm it after a restart.
func (n *nodeWitnesses) failIfReplaceable() {
	h := n.host
	if nodeIDs := n.ListBlockingNodes(); len(nodeIDs) > 0 && !slices.ContainsFunc(h.replicaTable.ordered, (*replica).isRequiredByGroup) {
		failStoreOnError(fmt.Errorf("the witnesses on the nodes with the IDs %v have not answered for %v", nodeIDs, hungStoreTimeout))
	}
}

// writeStopRecord runs after the event loop and the log writer have ended.
func (n *nodeWitnesses) writeStopRecord() error {
	h := n.host
	e := &h.witness.evidence
	hasHadBareQuorum := func(r *replica) bool {
		return r.countVoters(func(member *pb.Replica) bool { return slices.Contains(e.state.AbsentNodeIds, member.NodeId) }) >= bareQuorumVoterCount
	}
	needsRecord := e.isCurrent() && slices.ContainsFunc(h.replicaTable.ordered, hasHadBareQuorum)
	if h.Err() != nil || !needsRecord {
		return nil
	}
	n.PrepareStop()
	return h.witness.commitState()
}

// ReleaseWitnesses ends the store's waits for witnesses on other nodes, on an operator's word. Those witnesses can
// afterwards prove a copy of the store from before this call.
func (h *Host) ReleaseWitnesses() error {
	_, err := callOnLoop(h, func() (struct{}, error) {
		h.nodeWitnesses.Release()
		h.witness.evidence.needsSync = true
		return struct{}{}, nil
	})
	return err
}
