package nodewitness

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// roundInterval separates the probes of the witnesses while the store needs or has any.
	roundInterval = 500 * time.Millisecond
	idleInterval  = time.Hour
	// A node that does not answer within probeTimeout is not chosen.
	probeTimeout = 400 * time.Millisecond
)

// Demand is what the state of a store's groups asks of its registers.
type Demand int32

const (
	// KeepRegisters changes nothing. New registers would vouch for whatever a store that is not confirmed has lost.
	KeepRegisters Demand = iota
	// UseRegisters creates registers, and replaces them when witnesses fail, restart or return.
	UseRegisters
	// DeleteRegisters takes the witnesses off the commit path.
	DeleteRegisters
)

// SetDemand does not block.
func (c *Client) SetDemand(demand Demand) {
	if c.demand.Swap(int32(demand)) != int32(demand) {
		timing.Notify(c.wakeup)
	}
}

// membership is the state of Client.Run.
type membership struct {
	*Client
	goroutines sync.WaitGroup
	// startedSets have running writers.
	startedSets []*registerSet
}

// Run reads and maintains the witnesses until ctx ends.
func (c *Client) Run(ctx context.Context) {
	m := &membership{Client: c}
	defer m.goroutines.Wait()
	for _, set := range c.initialSets {
		m.startWriters(ctx, set)
	}
	m.goroutines.Go(func() { c.readStopWitnesses(ctx) })
	for ctx.Err() == nil {
		m.wakeAllRegisters()
		c.removeObsoleteStopRecord(ctx)
		demand := Demand(c.demand.Load())
		switch demand {
		case UseRegisters:
			m.replaceRegisters(ctx)
		case DeleteRegisters:
			m.deleteRegisters(ctx)
		case KeepRegisters:
		}
		m.stopUnusedWriters(ctx)
		interval := roundInterval
		if demand != UseRegisters && len(m.startedSets) == 0 {
			interval = idleInterval
		}
		timing.WaitForWakeup(ctx, interval, c.wakeup)
	}
}

func (m *membership) startWriters(ctx context.Context, set *registerSet) {
	ctx, set.stopWriters = context.WithCancel(ctx)
	m.startedSets = append(m.startedSets, set)
	for _, r := range set.registers {
		m.goroutines.Go(func() { m.runWriter(ctx, r) })
	}
}

// stopUnusedWriters also frees the registers, as far as their witnesses answer.
func (m *membership) stopUnusedWriters(ctx context.Context) {
	sets := m.listSets()
	m.startedSets = slices.DeleteFunc(m.startedSets, func(set *registerSet) bool {
		if slices.Contains(sets, set) {
			return false
		}
		set.stopWriters()
		m.freeRegisters(ctx, set.description)
		return true
	})
}

func (m *membership) freeRegisters(ctx context.Context, set *pb.WitnessSet) {
	for _, r := range set.Registers {
		m.goroutines.Go(func() { m.callWitness(ctx, r.NodeId, &pb.RegisterRequest{RegisterId: r.RegisterId, Deletes: true}) })
	}
}

// callWitness returns nil if the node does not answer within probeTimeout.
func (m *membership) callWitness(ctx context.Context, nodeID uint32, request *pb.RegisterRequest) *pb.RegisterState {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response, err := registerMethod.Call(ctx, m.config.Transport, nodeID, rpc.LaneRaft, request)
	if err != nil {
		return nil
	}
	return response
}

func (m *membership) listSets() []*registerSet {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.sets)
}

// wakeAllRegisters compares them after a restart, and later finds those that their witnesses have lost.
func (m *membership) wakeAllRegisters() {
	for _, set := range m.listSets() {
		for _, r := range set.registers {
			timing.Notify(r.wakeup)
		}
	}
}

// listNodes returns no nodes unless they include this one.
func (c *Client) listNodes() (nodes []*clusterpb.Node, self *clusterpb.Node) {
	if c.config.ListNodes != nil {
		nodes = c.config.ListNodes()
	}
	index := slices.IndexFunc(nodes, func(node *clusterpb.Node) bool { return node.Id == c.config.Transport.NodeID() })
	if index < 0 {
		return nil, nil
	}
	return nodes, nodes[index]
}

// planFromProbes returns the best set of the nodes that answer, or nil.
func (m *membership) planFromProbes(ctx context.Context) *pb.WitnessSet {
	nodes, self := m.listNodes()
	return PlanRegisters(nodes, self, func(candidates []*clusterpb.Node) []*clusterpb.Node { return m.probeCandidates(ctx, candidates) })
}

// probeCandidates returns those that answer, or none if ctx has ended.
func (m *membership) probeCandidates(ctx context.Context, candidates []*clusterpb.Node) []*clusterpb.Node {
	var probes sync.WaitGroup
	silentNodeIDs := make([]uint32, len(candidates))
	for index, node := range candidates {
		probes.Go(func() {
			if m.callWitness(ctx, node.Id, &pb.RegisterRequest{}) == nil {
				silentNodeIDs[index] = node.Id
			}
		})
	}
	probes.Wait()
	if ctx.Err() != nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.silentNodeIDs = slices.DeleteFunc(silentNodeIDs, func(nodeID uint32) bool { return nodeID == 0 })
	return slices.DeleteFunc(candidates, func(node *clusterpb.Node) bool { return slices.Contains(m.silentNodeIDs, node.Id) })
}

// isInUse reports whether the store's only set has the nodes of planned, and none of them has lost its register.
func (m *membership) isInUse(planned *pb.WitnessSet) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.sets) == 1 && len(m.sets[0].registers) == len(planned.Registers) && !slices.ContainsFunc(m.sets[0].registers, func(r *register) bool {
		return r.isDeleted || !slices.ContainsFunc(planned.Registers, func(other *pb.WitnessRegister) bool { return other.NodeId == r.NodeId })
	})
}

// replaceRegisters passes through a state with the old and the new set, like a joint configuration. The old set records
// that state before any copy of the store lacks it, and so proves no copy that does not know the new one.
func (m *membership) replaceRegisters(ctx context.Context) {
	planned := m.planFromProbes(ctx)
	if planned == nil || m.isInUse(planned) {
		return
	}
	var calls sync.WaitGroup
	for _, r := range planned.Registers {
		calls.Go(func() {
			r.RegisterId = m.callWitness(ctx, r.NodeId, &pb.RegisterRequest{Creates: true}).GetRegisterId()
		})
	}
	calls.Wait()
	isIncomplete := slices.ContainsFunc(planned.Registers, func(r *pb.WitnessRegister) bool { return r.RegisterId == 0 })
	if isIncomplete || Demand(m.demand.Load()) != UseRegisters {
		m.freeRegisters(ctx, planned)
		return
	}
	set := newRegisterSet(planned)
	m.startWriters(ctx, set)
	m.mutex.Lock()
	oldSets := slices.Clone(m.sets)
	m.sets = append(m.sets, set)
	m.mutex.Unlock()
	store := m.config.Store
	if store.SyncState(ctx) == nil && m.waitForQuorums(ctx, store.GetCounter().SyncCount, m.changeProgress, nil) == nil {
		m.removeSets(ctx, oldSets)
	}
}

// deleteRegisters removes a set only when it can prove no copy of the store.
func (m *membership) deleteRegisters(ctx context.Context) {
	sets := m.listSets()
	m.mutex.Lock()
	for _, set := range sets {
		for _, r := range set.registers {
			r.needsDeletion = true
		}
	}
	m.mutex.Unlock()
	if m.waitForQuorums(ctx, deletedCount, m.changeProgress, nil) == nil {
		m.removeSets(ctx, sets)
	}
}

// removeSets keeps writing to sets until the state without them is durable.
func (m *membership) removeSets(ctx context.Context, sets []*registerSet) {
	m.mutex.Lock()
	for _, set := range sets {
		set.isReplaced = true
	}
	m.mutex.Unlock()
	if len(sets) == 0 || m.config.Store.SyncState(ctx) != nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sets = slices.DeleteFunc(m.sets, func(set *registerSet) bool { return set.isReplaced })
	m.reportProgress()
}
