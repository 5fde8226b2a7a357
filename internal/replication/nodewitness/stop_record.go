package nodewitness

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

type stopState struct {
	// record is nil once its witnesses have recorded the resumption.
	record  *pb.StopRecord
	isFinal bool
	// isRecordObsolete is set from then until Run writes a state without the record.
	isRecordObsolete bool
}

// PrepareStop adds a stop record to the state, which must be the last write of the run. It keeps a record after which the
// store has not resumed, and adds none in a cluster with too few storage machines.
//
// Nor does it add one to a store that still serves while too few of the witnesses answer, because a mere restart would then
// stop its groups. If the whole cluster stops, the voters that follow have no quorum, and their records prove this store too.
func (c *Client) PrepareStop() {
	nodes, self := c.listNodes()
	witnesses := chooseStopWitnesses(nodes, uint64(self.GetId()))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	answering := slices.DeleteFunc(slices.Clone(witnesses), func(witness *pb.StopWitness) bool {
		isDraining := func(node *clusterpb.Node) bool {
			return node.Id == witness.NodeId && node != self && node.State == clusterpb.Node_DRAINING
		}
		return slices.Contains(c.silentNodeIDs, witness.NodeId) || slices.ContainsFunc(nodes, isDraining) // A draining node is not probed.
	})
	blocksRestart := Demand(c.demand.Load()) == UseRegisters && !isResumptionQuorum(answering)
	if c.stop.record == nil && witnesses != nil && !blocksRestart {
		c.stop.record = &pb.StopRecord{RunNumber: c.config.Store.GetCounter().RunNumber, Witnesses: witnesses}
	}
}

// IsStopFinal reports whether the run has started from a stop record after which no run has acknowledged anything.
// That is wrong only if more than a site and a machine have lost writes.
func (c *Client) IsStopFinal() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stop.isFinal
}

func (c *Client) getStopRecord() *pb.StopRecord {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stop.record
}

// exchangeResumptions sends runNumber to the witnesses of record, and yields each with its answer, once. It repeats the
// failed calls until the caller has enough, ctx ends or the store has no stop record any more. It also calls onRetry,
// which may be nil, with the witnesses that have not answered.
func (c *Client) exchangeResumptions(ctx context.Context, record *pb.StopRecord, runNumber uint64, onRetry func(nodeIDs []uint32)) iter.Seq2[*pb.StopWitness, uint64] {
	type answer struct {
		witness   *pb.StopWitness
		runNumber uint64
	}
	return func(yield func(*pb.StopWitness, uint64) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan answer, len(record.Witnesses))
		request := &pb.Resumption{StoreId: c.config.Store.GetCounter().StoreId, RunNumber: runNumber}
		var silentNodeIDs []uint32
		for _, witness := range record.Witnesses {
			silentNodeIDs = append(silentNodeIDs, witness.NodeId)
			calls.Go(func() {
				if response := c.callUntilAnswer(ctx, witness.NodeId, request); response != nil {
					answers <- answer{witness, response.RunNumber}
				}
			})
		}
		ticker := time.NewTicker(roundInterval)
		defer ticker.Stop()
		for c.getStopRecord() == record {
			select {
			case received := <-answers:
				silentNodeIDs = slices.DeleteFunc(silentNodeIDs, func(nodeID uint32) bool { return nodeID == received.witness.NodeId })
				if !yield(received.witness, received.runNumber) {
					return
				}
			case <-ticker.C:
				if onRetry != nil {
					onRetry(slices.Clone(silentNodeIDs))
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

// callUntilAnswer returns nil only when ctx has ended.
func (c *Client) callUntilAnswer(ctx context.Context, nodeID uint32, request *pb.Resumption) *pb.Resumption {
	for {
		callContext, cancel := context.WithTimeout(ctx, blockedDelay+callTimeout)
		response, err := resumptionMethod.Call(callContext, c.config.Transport, nodeID, rpc.LaneMetadata, request)
		cancel()
		if err == nil {
			return response
		}
		if !timing.Sleep(ctx, roundInterval) {
			return nil
		}
	}
}

// readStopWitnesses ends at the first witness of a resumption. That shows no restore, because a run can crash after it
// has recorded its resumption, and before its state has lost the stop record.
func (c *Client) readStopWitnesses(ctx context.Context) {
	record := c.getStopRecord()
	if record == nil {
		return
	}
	agreeingCount := 0
	for _, runNumber := range c.exchangeResumptions(ctx, record, 0, nil) {
		if runNumber >= record.RunNumber {
			return
		}
		if agreeingCount++; isStopQuorum(record, agreeingCount) {
			c.mutex.Lock()
			c.stop.isFinal = true
			c.mutex.Unlock()
			return
		}
	}
}

// removeObsoleteStopRecord spares the next run the wait for the same witnesses.
func (c *Client) removeObsoleteStopRecord(ctx context.Context) {
	c.mutex.Lock()
	isObsolete := c.stop.isRecordObsolete
	c.stop.isRecordObsolete = false
	c.mutex.Unlock()
	if isObsolete {
		_ = c.config.Store.SyncState(ctx) // It fails only when the run ends.
	}
}

// recordResumption returns when the store has no stop record any more, or when ctx ends.
func (c *Client) recordResumption(ctx context.Context) {
	record, startTime := c.getStopRecord(), time.Now()
	if record == nil {
		return
	}
	reportIfBlocked := func(nodeIDs []uint32) {
		if time.Since(startTime) > blockedDelay {
			c.reportBlockingNodes(nodeIDs)
		}
	}
	var witnesses []*pb.StopWitness
	for witness := range c.exchangeResumptions(ctx, record, record.RunNumber, reportIfBlocked) {
		if witnesses = append(witnesses, witness); isResumptionQuorum(witnesses) {
			c.mutex.Lock()
			c.stop.record, c.stop.isRecordObsolete = nil, true
			c.mutex.Unlock()
			timing.Notify(c.wakeup)
			return
		}
	}
}
