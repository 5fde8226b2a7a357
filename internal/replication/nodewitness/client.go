package nodewitness

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// hedgeDelay after a sync, the registers in other sites are written too.
	hedgeDelay    = 5 * time.Millisecond
	retryInterval = 100 * time.Millisecond
	callTimeout   = 2 * time.Second
	// blockedDelay is the wait for a write quorum after which the store logs and reports it.
	blockedDelay = 3 * time.Second
	// deletedCount is a count that only a deleted register has recorded.
	deletedCount = math.MaxUint64
)

// Store is the store for which a Client runs. Its methods are called concurrently.
type Store interface {
	// GetCounter returns the durable counter of the present run.
	GetCounter() *pb.SyncCounter
	// HasEarlierCounter reports whether the store has counter from an earlier run.
	HasEarlierCounter(counter *pb.SyncCounter) bool
	// ReportLostCounter takes a counter that nodeID holds and the store lacks.
	ReportLostCounter(counter *pb.SyncCounter, nodeID uint32)
	// SyncState returns once a state that Client.FillState has filled since the call is durable, or when ctx ends.
	SyncState(ctx context.Context) error
}

// Config configures a Client.
type Config struct {
	Transport *rpc.Transport
	Store     Store
	// ListNodes returns the nodes of the cluster, this one included, or none while they may not be used as witnesses.
	// Only voters have the index or the control role.
	ListNodes func() []*clusterpb.Node
	Logger    *slog.Logger
}

// Client keeps the witnesses of one run of a store. Its methods are safe for concurrent use.
type Client struct {
	config Config
	// wakeup starts the next round of Run, and progress wakes the waits for a quorum. There are two such waits at most.
	wakeup                       chan struct{}
	syncProgress, changeProgress chan struct{}
	demand                       atomic.Int32

	mutex sync.Mutex
	// initialSets are those with which the run has started.
	initialSets []*registerSet
	// sets must all record a sync before its acknowledgment.
	sets []*registerSet
	stop stopState
	// hasRecordedSync is set once RecordSync has returned for a sync of this run.
	hasRecordedSync bool
	// blockingNodeIDs are the witnesses for which RecordSync has waited for more than blockedDelay.
	blockingNodeIDs []uint32
	// silentNodeIDs have not answered the last round of probes.
	silentNodeIDs []uint32
}

type registerSet struct {
	description *pb.WitnessSet
	registers   []*register
	// isReplaced is set once the store's next state omits the set.
	isReplaced bool
	// stopWriters ends the goroutines of the registers. It is nil until Run starts them.
	stopWriters context.CancelFunc
}

type register struct {
	*pb.WitnessRegister
	registerView
	wakeup chan struct{}
}

func newRegisterSet(description *pb.WitnessSet) *registerSet {
	set := &registerSet{description: description}
	for _, r := range description.Registers {
		set.registers = append(set.registers, &register{WitnessRegister: r, wakeup: make(chan struct{}, 1)})
	}
	return set
}

func (s *registerSet) countRegisters(matches func(*register) bool) (registerCount int) {
	for _, r := range s.registers {
		if matches(r) {
			registerCount++
		}
	}
	return registerCount
}

func (s *registerSet) isRecorded(syncCount uint64) bool {
	return s.countRegisters(func(r *register) bool { return r.isRecorded(syncCount) }) >= int(s.description.WriteQuorum)
}

func (s *registerSet) hasAgreed() bool {
	return s.countRegisters((*register).hasAgreed) >= computeReadQuorum(s.description)
}

// NewClient continues from the store's durable state.
func NewClient(config Config, state *pb.EvidenceState) *Client {
	c := &Client{
		config: config, wakeup: make(chan struct{}, 1), syncProgress: make(chan struct{}, 1), changeProgress: make(chan struct{}, 1),
		stop: stopState{record: state.StopRecord},
	}
	for _, description := range state.WitnessSets {
		c.sets = append(c.sets, newRegisterSet(description))
	}
	c.initialSets = slices.Clone(c.sets)
	return c
}

// FillState sets the fields of state that belong to the client.
func (c *Client) FillState(state *pb.EvidenceState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state.WitnessSets, state.StopRecord = nil, c.stop.record
	for _, set := range c.sets {
		if !set.isReplaced {
			state.WitnessSets = append(state.WitnessSets, set.description)
		}
	}
}

// ListSets returns the sets that must record each sync. They must not be modified.
func (c *Client) ListSets() (sets []*pb.WitnessSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, set := range c.sets {
		sets = append(sets, set.description)
	}
	return sets
}

// HasLostNoSync reports whether the registers show that the store has every sync that it has ever acknowledged.
func (c *Client) HasLostNoSync() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.initialSets) > 0 && !slices.ContainsFunc(c.initialSets, func(set *registerSet) bool { return !set.hasAgreed() })
}

// NeedsFirstSync reports whether the store must pass a sync to RecordSync before it acknowledges anything in this run.
// Its last run may have synced entries that no witness knows.
func (c *Client) NeedsFirstSync() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.hasRecordedSync && (len(c.sets) > 0 || c.stop.record != nil)
}

// RecordSync returns when the store may acknowledge its last sync, or with the error of ctx. Calls must be serial.
func (c *Client) RecordSync(ctx context.Context) error {
	c.mutex.Lock()
	hasStopRecord, hasSets := c.stop.record != nil, len(c.sets) > 0
	c.hasRecordedSync = c.hasRecordedSync || !hasStopRecord && !hasSets
	c.mutex.Unlock()
	if !hasStopRecord && !hasSets {
		return nil
	}
	if hasStopRecord {
		c.recordResumption(ctx)
	}
	err := c.waitForQuorums(ctx, c.config.Store.GetCounter().SyncCount, c.syncProgress, c.reportBlockingNodes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasRecordedSync, c.blockingNodeIDs = err == nil, nil
	return err
}

// waitForQuorums returns once every set has recorded syncCount. After blockedDelay it calls onBlocked, if set.
func (c *Client) waitForQuorums(ctx context.Context, syncCount uint64, progress <-chan struct{}, onBlocked func(nodeIDs []uint32)) error {
	startTime := time.Now()
	for timeout, isHedged := hedgeDelay, false; ; timeout, isHedged = retryInterval, true {
		nodeIDs := c.startWrites(syncCount, isHedged)
		if onBlocked != nil && time.Since(startTime) > blockedDelay {
			onBlocked(nodeIDs)
		}
		for deadline := time.Now().Add(timeout); ctx.Err() == nil && time.Now().Before(deadline); {
			if c.isRecorded(syncCount) {
				return nil
			}
			timing.WaitForWakeup(ctx, time.Until(deadline), progress)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}

func (c *Client) isRecorded(syncCount uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(c.sets, func(set *registerSet) bool { return !set.isRecorded(syncCount) })
}

// startWrites wakes the registers that lack syncCount in the sets that lack it, and returns their nodes. Unless isHedged
// is set, it omits those in other sites if the local ones are a write quorum.
func (c *Client) startWrites(syncCount uint64, isHedged bool) (nodeIDs []uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, set := range c.sets {
		if set.isRecorded(syncCount) {
			continue
		}
		needsRemote := isHedged || set.countRegisters(func(r *register) bool { return r.IsLocal }) < int(set.description.WriteQuorum)
		for _, r := range set.registers {
			if !r.isRecorded(syncCount) && (r.IsLocal || needsRemote) {
				timing.Notify(r.wakeup)
				nodeIDs = append(nodeIDs, r.NodeId)
			}
		}
	}
	return nodeIDs
}

// runWriter sends the store's counter to r after each wakeup. With one call at a time, a slow witness gets fewer.
func (c *Client) runWriter(ctx context.Context, r *register) {
	for {
		select {
		case <-r.wakeup:
			c.writeRegister(ctx, r)
		case <-ctx.Done():
			return
		}
	}
}

func (c *Client) writeRegister(ctx context.Context, r *register) {
	store := c.config.Store
	counter := store.GetCounter()
	c.mutex.Lock()
	request := r.makeRequest(r.RegisterId, counter)
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := registerMethod.Call(ctx, c.config.Transport, r.NodeId, rpc.LaneRaft, request)
	if err != nil {
		return
	}
	c.mutex.Lock()
	lost := r.handleResponse(response, counter, store.HasEarlierCounter)
	isRecorded := r.isRecorded(counter.SyncCount)
	c.mutex.Unlock()
	if lost != nil {
		store.ReportLostCounter(lost, r.NodeId)
	}
	if !isRecorded {
		timing.Notify(r.wakeup)
	}
	c.reportProgress()
}

func (c *Client) reportProgress() {
	timing.Notify(c.syncProgress)
	timing.Notify(c.changeProgress)
}

func (c *Client) reportBlockingNodes(nodeIDs []uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.blockingNodeIDs) == 0 && len(nodeIDs) > 0 {
		c.config.Logger.Error("too few witnesses answer; the store acknowledges nothing until they do", "witness_node_ids", nodeIDs)
	}
	c.blockingNodeIDs = nodeIDs
}

// ListBlockingNodes returns the silent witnesses for which the store has been waiting for some seconds.
func (c *Client) ListBlockingNodes() []uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.blockingNodeIDs
}

// Release ends all waits for the present witnesses, which can then prove an older copy of the store wrongly.
func (c *Client) Release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, set := range c.sets {
		set.isReplaced = true
	}
	c.sets, c.blockingNodeIDs, c.stop.record = nil, nil, nil
	c.reportProgress()
}
