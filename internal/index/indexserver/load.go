package indexserver

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/splitpolicy"
	"github.com/tristore/tristore/internal/rpc"
)

// A load of 1 is what one store should lead: Config.TargetRequestRate request messages per second,
// or writesPerRequest times as many writes, or readsPerRequest times as many reads. Messages dominate
// when there are so many gateways that each has little to batch.
const (
	defaultTargetRequestRate = 2500
	writesPerRequest         = 3.2
	readsPerRequest          = 25
	// maxRangeLoad is a range's capacity in messages. A busy store then leads several ranges, and
	// can give some away.
	maxRangeLoad = 1.28
	// minRequestGap discounts a gateway that sends faster. Its batches grow when the store slows
	// down, and more leaders would only make them smaller.
	minRequestGap = 5 * time.Millisecond
	// A store that receives overloadThreshold for overloadWindow is slow because of its requests, which would
	// follow a hand-off to the next store. It also sends no follower results, which only save time.
	overloadThreshold = 1.5
	overloadWindow    = 200 * time.Millisecond
)

// rangeRates are per second. A request that several ranges share is divided between them.
type rangeRates struct{ offered, admitted, reads, requests float64 }

func (s *Server) computeLoad(r rangeRates) float64 {
	return max(r.offered/writesPerRequest, r.reads/readsPerRequest, r.requests) / s.config.TargetRequestRate
}

// computeCapacity returns the writes per second that a range with these rates is planned for.
func (r rangeRates) computeCapacity(writeLimit uint32, targetRequestRate float64) float64 {
	capacity := float64(splitpolicy.DefaultCapacity)
	if writeLimit > 0 {
		capacity = min(capacity, float64(writeLimit))
	}
	return r.limitByRequests(capacity, r.offered, targetRequestRate)
}

// computeReadCapacity is computeCapacity for reads.
func (r rangeRates) computeReadCapacity(targetRequestRate float64) float64 {
	return r.limitByRequests(maxRangeLoad*targetRequestRate*readsPerRequest, r.reads, targetRequestRate)
}

// limitByRequests lowers the capacity for a kind of operation, which now has operationRate, to the
// rate at which the range's request messages would reach maxRangeLoad.
func (r rangeRates) limitByRequests(capacity, operationRate, targetRequestRate float64) float64 {
	if r.requests == 0 {
		return capacity
	}
	// The keys of a kind that causes few of the messages would not divide them.
	const minOperationsPerRequest = 0.5
	return min(capacity, maxRangeLoad*targetRequestRate*max(operationRate/r.requests, minOperationsPerRequest))
}

// requestFilter applies minRequestGap.
type requestFilter struct {
	mutex     sync.Mutex
	lastTimes map[uint32]time.Time // By node.
	// windowCount requests were counted since windowStart.
	windowStart time.Time
	windowCount int
	// overloadEndTime is nil until a window has exceeded overloadThreshold.
	overloadEndTime atomic.Pointer[time.Time]
}

func (f *requestFilter) isOverloaded() bool {
	endTime := f.overloadEndTime.Load()
	return endTime != nil && time.Now().Before(*endTime)
}

// countRequest divides one request message between the ranges that serve it.
func (s *Server) countRequest(ctx context.Context, shares []*rangeShare) {
	if len(shares) == 0 {
		return
	}
	peerID, now := rpc.PeerFromContext(ctx), time.Now()
	s.requests.mutex.Lock()
	isCounted := now.Sub(s.requests.lastTimes[peerID]) >= minRequestGap
	if isCounted {
		s.requests.lastTimes[peerID] = now
	}
	if now.Sub(s.requests.windowStart) > overloadWindow {
		s.requests.windowStart, s.requests.windowCount = now, 0
	}
	if isCounted {
		if s.requests.windowCount++; s.requests.windowCount == int(overloadThreshold*s.config.TargetRequestRate*overloadWindow.Seconds())+1 {
			s.host.SuppressLeaderTransfer()
			s.requests.overloadEndTime.Store(new(now.Add(2 * overloadWindow)))
		}
	}
	s.requests.mutex.Unlock()
	if !isCounted {
		return
	}
	for _, share := range shares {
		s.findActiveRange(share.descriptor).addRequests(1 / float64(len(shares)))
	}
}

// estimateRequestRate returns the messages per second that the writes of rates and their usual reads,
// or its reads, cause once no gateway holds back. A congested store receives fewer.
func (s *Server) estimateRequestRate(rates rangeRates) float64 {
	const requestsPerWrite = 1.5
	s.requests.mutex.Lock()
	defer s.requests.mutex.Unlock()
	return min(max(requestsPerWrite*rates.offered, rates.reads), float64(len(s.requests.lastTimes))/minRequestGap.Seconds())
}

// estimateLoad returns the load for which a split chooses leaders. While an overload builds a queue in
// front of the store, operations arrive at as little as half of the rate at which they are offered.
func (s *Server) estimateLoad(rates rangeRates) float64 {
	if rates.requests = s.estimateRequestRate(rates); rates.requests > overloadThreshold*s.config.TargetRequestRate {
		rates.requests = s.estimateRequestRate(rangeRates{offered: 2 * rates.offered, reads: 2 * rates.reads})
	}
	return s.computeLoad(rates)
}

// countRangesForRequests returns the number of ranges that the messages of rates need. If all stores
// will lead some, each gets the same number: one range more would overload it.
func (s *Server) countRangesForRequests(rates rangeRates, storeCount int) int {
	rangeCount := int(math.Ceil(s.estimateRequestRate(rates) / (splitpolicy.TargetUtilization * maxRangeLoad * s.config.TargetRequestRate)))
	if rangeCount <= storeCount {
		return rangeCount
	}
	return (rangeCount + storeCount - 1) / storeCount * storeCount
}

// listLoads returns the last published loads of this store and of its live peers, by node.
func (s *Server) listLoads() map[uint32]*indexpb.StoreLoad {
	loads := map[uint32]*indexpb.StoreLoad{s.config.Transport.NodeID(): s.load.Load()}
	for _, peer := range s.host.ListPeers() {
		if load := new(indexpb.StoreLoad); peer.IsLive && load.UnmarshalVT(peer.Payload) == nil {
			load.DeclinesLeadership = peer.DeclinesLeadership || peer.HasJustReturned || rankArchiving(load) < rankArchiving(s.load.Load())
			loads[peer.NodeID] = load
		}
	}
	return loads
}

func sumLedLoad(load *indexpb.StoreLoad) (sum float64) {
	for _, cellLoad := range load.LedLoadByCell {
		sum += cellLoad
	}
	return sum
}

// sumCellLoad returns the load of the ranges that are assigned to cell, including those that another
// cell still leads: that cell's leaders are peers from the start of a move.
func sumCellLoad(loads map[uint32]*indexpb.StoreLoad, cell *clusterpb.Cell) (sum float64) {
	for _, load := range loads {
		sum += load.LedLoadByCell[cell.Id]
	}
	return sum
}

// findOwnCell returns nil on a spare store.
func (s *Server) findOwnCell() *clusterpb.Cell {
	for _, cell := range s.config.Source.Map().Cells {
		if slices.Contains(cell.NodeIds, s.config.Transport.NodeID()) {
			return cell
		}
	}
	return nil
}

func (s *Server) handleGetLoad(context.Context, *rpc.Empty) (*indexpb.StoreLoad, error) {
	load := s.load.Load().CloneVT()
	load.SizeBytes = s.size.byteCount.Load()
	if cell := s.findOwnCell(); cell != nil {
		load.CellLoad = sumCellLoad(s.listLoads(), cell)
	}
	return load, nil
}
