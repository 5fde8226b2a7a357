package indexserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/splitpolicy"
	"github.com/tristore/tristore/internal/rpc"
)

// A load of 1 is what one store should lead: Config.TargetRequestRate request messages per second,
// or writesPerRequest times as many writes. Messages dominate when there are so many gateways that
// each has little to batch.
const (
	defaultTargetRequestRate = 2500
	writesPerRequest         = 3.2
	// maxRangeLoad is a range's capacity in messages. A busy store then leads several ranges, and
	// can give some away.
	maxRangeLoad = 1.28
	// minRequestGap discounts a gateway that sends faster. Its batches grow when the store slows
	// down, and more leaders would only make them smaller.
	minRequestGap = 5 * time.Millisecond
	// A store that receives floodLoad for floodWindow is slow because of its requests, which would
	// follow a hand-off to the next store.
	floodLoad   = 1.5
	floodWindow = 200 * time.Millisecond
)

// rangeRates are per second. A request that several ranges share is divided between them.
type rangeRates struct{ offered, admitted, reads, requests float64 }

func (s *Server) computeLoad(r rangeRates) float64 {
	return max(r.offered/writesPerRequest, r.requests) / s.config.TargetRequestRate
}

// computeCapacity returns the writes per second that a range with these rates is planned for.
func (r rangeRates) computeCapacity(writeLimit uint32, targetRequestRate float64) float64 {
	capacity := float64(splitpolicy.DefaultCapacity)
	if writeLimit > 0 {
		capacity = min(capacity, float64(writeLimit))
	}
	if r.requests == 0 {
		return capacity
	}
	// Only writes are sampled, so reads and retries can lower the capacity only so far.
	const minWritesPerRequest = 0.5
	return min(capacity, maxRangeLoad*targetRequestRate*max(r.offered/r.requests, minWritesPerRequest))
}

// requestFilter applies minRequestGap.
type requestFilter struct {
	mutex     sync.Mutex
	lastTimes map[uint32]time.Time // By node.
	// windowCount requests were counted since windowStart.
	windowStart time.Time
	windowCount int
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
	if now.Sub(s.requests.windowStart) > floodWindow {
		s.requests.windowStart, s.requests.windowCount = now, 0
	}
	if isCounted {
		if s.requests.windowCount++; s.requests.windowCount == int(floodLoad*s.config.TargetRequestRate*floodWindow.Seconds())+1 {
			s.host.ExcuseSlowness()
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

// estimateLoad returns the load that offeredRate writes and their usual reads will be once no
// gateway holds back. The messages that a congested store receives understate it.
func (s *Server) estimateLoad(offeredRate float64) float64 {
	const requestsPerWrite = 1.5
	s.requests.mutex.Lock()
	maxRequestRate := float64(len(s.requests.lastTimes)) / minRequestGap.Seconds()
	s.requests.mutex.Unlock()
	return s.computeLoad(rangeRates{offered: offeredRate, requests: min(requestsPerWrite*offeredRate, maxRequestRate)})
}

// listLoads returns the last published loads of this store and of its live peers, by node.
func (s *Server) listLoads() map[uint32]*indexpb.StoreLoad {
	loads := map[uint32]*indexpb.StoreLoad{s.config.Transport.NodeID(): s.load.Load()}
	for _, peer := range s.host.ListPeers() {
		if load := new(indexpb.StoreLoad); peer.IsLive && load.UnmarshalVT(peer.Payload) == nil {
			load.DeclinesLeadership = peer.DeclinesLeadership || peer.HasJustReturned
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

// sumCellLoad returns the load of the ranges assigned to cell that its members lead, and that the
// other stores in loads still lead.
func sumCellLoad(loads map[uint32]*indexpb.StoreLoad, cell *clusterpb.Cell) (ledInside, ledOutside float64) {
	for nodeID, load := range loads {
		if slices.Contains(cell.NodeIds, nodeID) {
			ledInside += load.LedLoadByCell[cell.Id]
		} else {
			ledOutside += load.LedLoadByCell[cell.Id]
		}
	}
	return ledInside, ledOutside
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
	if cell := s.findOwnCell(); cell != nil {
		load.CellLoad, _ = sumCellLoad(s.listLoads(), cell)
	}
	return load, nil
}
