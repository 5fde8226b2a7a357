package repair

import (
	"context"
	"crypto/subtle"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/maintenance/repair/repairpb"
	"github.com/tristore/tristore/internal/rpc"
)

// handlePartialSum reads a subset of the sources, all in this node's site, and combines them.
func (s *Service) handlePartialSum(ctx context.Context, request *repairpb.PartialSumRequest, _ rpc.Payload) (*repairpb.PartialSumResponse, rpc.Payload, error) {
	t, err := s.parseTarget(request.Target)
	if err != nil {
		return nil, rpc.Payload{}, err
	}
	if sumCount := 1 + request.SecondarySlots().Count(); request.BlockCount > windowBlocks || sumCount > 1+maxSecondarySlots {
		return nil, rpc.Payload{}, fmt.Errorf("%d partial sums of %d blocks, expected at most %d of %d", sumCount, request.BlockCount, 1+maxSecondarySlots, windowBlocks)
	}
	if err := s.partialSumLimit.acquire(ctx, t.Priority); err != nil {
		return nil, rpc.Payload{}, err
	}
	defer s.partialSumLimit.release()
	return t.computePartialSums(ctx, request)
}

// computePartialSums reads the request's subset of the sources, and returns their sum for each of its slots.
func (t *target) computePartialSums(ctx context.Context, request *repairpb.PartialSumRequest) (*repairpb.PartialSumResponse, rpc.Payload, error) {
	subset := request.SubsetSlots()
	failed, shards := subset, make([][]byte, t.geometry.Width())
	buffers, latenciesMs := t.readSources(ctx, subset, request.FirstBlock, request.BlockCount)
	for slot, blocks := range buffers {
		if blocks != nil {
			defer blocks.Release()
			failed, shards[slot] = failed.Without(slot), blocks.Bytes
		}
	}
	if !failed.IsEmpty() {
		response := &repairpb.PartialSumResponse{}
		response.SetFailedSlots(failed)
		return response, rpc.Payload{}, nil
	}
	slots := slices.AppendSeq([]int{t.slot}, request.SecondarySlots().All())
	sumBytes := int(request.BlockCount) * drive.BlockSize
	sums := buffer.Get(len(slots) * sumBytes)
	var err error
	for index := 0; index < len(slots) && err == nil; index++ {
		err = t.geometry.ComputePartialSum(sums.Bytes[index*sumBytes:][:sumBytes], slots[index], shards, request.SourceSlots(), subset)
	}
	return &repairpb.PartialSumResponse{ReadLatenciesMs: latenciesMs}, rpc.Payload{Buffer: sums, Bytes: sums.Bytes}, err
}

func countSites(slots erasure.SlotSet) (siteCount int) {
	for site := range erasure.SiteCount {
		siteCount += min(slots.InSite(site).Count(), 1)
	}
	return siteCount
}

// selectSources returns the rest of the triple of slot if it is among candidates: two reads, or one in a two-site code.
// Otherwise it returns k independent candidates, from the site of slot and as few other sites as possible, because each
// of those costs one inter-site transfer. Among those sites it follows sortSlots, which receives them in random order.
func selectSources(geometry erasure.Geometry, slot int, candidates erasure.SlotSet, sortSlots func([]int)) erasure.SlotSet {
	if geometry.CanDecodeLocally(slot, candidates) {
		return geometry.LocalSources(slot)
	}
	local := erasure.SlotSite(slot)
	first, second := (local+1)%erasure.SiteCount, (local+2)%erasure.SiteCount
	if rand.IntN(2) == 0 {
		first, second = second, first
	}
	for _, pool := range []erasure.SlotSet{candidates.InSite(local), candidates.OutsideSite(first), candidates.OutsideSite(second)} {
		if geometry.IsDecodable(pool) {
			candidates = pool
			break
		}
	}
	slots := slices.Collect(candidates.All())
	rand.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
	sortSlots(slots)
	return geometry.SelectSources(erasure.SlotSet{}, slices.Values(slots), 0)
}

// decodedWindow holds one window of the primary shard and then of each secondary one, unless sources have failed.
type decodedWindow struct {
	rpc.Payload
	// suspected are the slots of another site in which a read or a sum has failed. The whole site may be unreachable.
	failed, suspected erasure.SlotSet
}

// decodeWindows fills blocks from the triple or from partial sums, all windows at once. It avoids the slots
// that are marked missing if it can, and replaces the sources that fail.
func (r *rebuild) decodeWindows(ctx context.Context, firstBlock uint32, blocks []byte) (drive.BlockStates, error) {
	outputs := slices.Collect(slices.Chunk(blocks, windowBlocks*drive.BlockSize))
	for ctx.Err() == nil {
		if err := r.updateSources(); err != nil {
			return nil, err
		}
		r.selectSecondaries(firstBlock)
		decode := r.addPartialSums
		if r.sources == r.geometry.LocalSources(r.slot) {
			decode = r.readTriple
		}
		windows := make([]decodedWindow, len(outputs))
		var decoders sync.WaitGroup
		for index, output := range outputs {
			request := r.newPartialSumRequest(firstBlock+uint32(index)*windowBlocks, len(output))
			decoders.Go(func() { windows[index] = decode(ctx, request) })
		}
		decoders.Wait()
		if r.storeWindows(ctx, windows, outputs) {
			return r.decoded.addTrailers(firstBlock, blocks), nil
		}
	}
	return nil, ctx.Err()
}

func (r *rebuild) updateSources() error {
	candidates := r.findReachableSlots().Without(r.slot).Subtract(r.failedSources)
	for _, avoided := range []erasure.SlotSet{r.missing, r.suspectedSources, r.service.congestion.listCongestedSlots()} {
		if r.geometry.CanDecode(r.slot, candidates.Subtract(avoided)) {
			candidates = candidates.Subtract(avoided)
		}
	}
	if !r.geometry.CanDecode(r.slot, candidates) {
		return fmt.Errorf("%w: slots %v", erasure.ErrTooFewShards, candidates)
	}
	r.sources = selectSources(r.geometry, r.slot, candidates, func(slots []int) { r.service.latencies.sortSlots(slots, r.DriveIds) })
	return nil
}

// storeWindows releases windows. It copies them to outputs and to the secondary shards and returns true, unless a source has failed.
func (r *rebuild) storeWindows(ctx context.Context, windows []decodedWindow, outputs [][]byte) bool {
	var failed erasure.SlotSet
	for _, window := range windows {
		defer window.Release()
		failed = failed.Union(window.failed)
		r.suspectedSources = r.suspectedSources.Union(window.suspected)
	}
	if !failed.IsEmpty() {
		r.failedSources = r.failedSources.Union(failed)
		return false
	}
	secondarySlots := r.listSecondarySlots()
	for index, output := range outputs {
		copy(output, windows[index].Bytes)
		r.appendToSecondaries(ctx, secondarySlots, windows[index].Bytes[len(output):], len(output))
	}
	return true
}

// newPartialSumRequest returns the request for all of r.sources.
func (r *rebuild) newPartialSumRequest(firstBlock uint32, windowBytes int) *repairpb.PartialSumRequest {
	request := &repairpb.PartialSumRequest{Target: r.CloneVT(), FirstBlock: firstBlock, BlockCount: uint32(windowBytes / drive.BlockSize)}
	request.Target.Priority = r.computePriority()
	request.SetSecondarySlots(r.listSecondarySlots())
	request.SetSourceSlots(r.sources)
	request.SetSubsetSlots(r.sources)
	return request
}

// computePriority lowers the maintainer's margin by the slots that this node cannot reach. Control needs seconds to mark
// a site down, and the reads that are queued meanwhile must not wait behind the later ones of stronger extents.
func (r *rebuild) computePriority() int32 {
	reachable := r.findReachableSlots()
	if r.Priority == copyPriority || reachable == r.online {
		return r.Priority
	}
	return int32(r.geometry.Margin(reachable.Subtract(r.suspectedSources).Subtract(r.missing)))
}

// readTriple decodes on this node: each site has one source, so a sum there would save no transfer.
func (r *rebuild) readTriple(ctx context.Context, request *repairpb.PartialSumRequest) decodedWindow {
	response, sum, err := r.computePartialSums(ctx, request)
	if err != nil {
		return decodedWindow{Payload: sum, failed: r.sources}
	}
	r.countInterSiteBytes(r.sources.Subtract(response.FailedSlots()), int(request.BlockCount)*drive.BlockSize)
	window := decodedWindow{Payload: sum, failed: response.FailedSlots()}
	for slot := range window.failed.All() {
		window.suspected = window.suspected.Union(r.online.InSite(erasure.SlotSite(slot)))
	}
	return window
}

func (r *rebuild) addPartialSums(ctx context.Context, wholeRequest *repairpb.PartialSumRequest) (window decodedWindow) {
	windowBytes := int(wholeRequest.BlockCount) * drive.BlockSize
	ctx, cancel := context.WithTimeout(ctx, partialSumTimeout)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for site := range erasure.SiteCount {
		subset := r.sources.InSite(site)
		if subset.IsEmpty() {
			continue
		}
		// The node of a source combines each site, which spreads the received bytes over the whole group.
		slots := slices.Collect(subset.All())
		combinerSlot := slots[(r.ExtentId+uint64(wholeRequest.FirstBlock/windowBlocks))%uint64(len(slots))]
		requests.Go(func() {
			request := wholeRequest.CloneVT()
			request.SetSubsetSlots(subset)
			response, sum, err := partialSumMethod.CallWithPayload(ctx, r.service.config.Transport, r.NodeIds[combinerSlot], rpc.LaneRepair, request, rpc.Payload{})
			defer sum.Release()
			r.countInterSiteBytes(erasure.SlotSetOf(combinerSlot), len(sum.Bytes))
			for slot, latencyMs := range response.GetReadLatenciesMs() {
				if slices.Contains(slots, slot) {
					r.service.latencies.recordLatency(r.DriveIds[slot], time.Duration(latencyMs)*time.Millisecond)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch failedSources := response.FailedSlots().Intersect(subset); {
			case !failedSources.IsEmpty():
				window.failed = window.failed.Union(failedSources)
			case err != nil || len(sum.Bytes) != (1+len(r.secondaries))*windowBytes:
				window.failed = window.failed.With(combinerSlot)
				// If another site is unreachable, trying its other nodes would cost one connection timeout each.
				window.suspected = window.suspected.Union(r.online.InSite(site).OutsideSite(erasure.SlotSite(r.slot)))
			case window.Buffer == nil:
				window.Payload = rpc.Payload{Buffer: sum.Buffer.Retain(), Bytes: sum.Bytes}
			default:
				subtle.XORBytes(window.Bytes, window.Bytes, sum.Bytes)
			}
		})
	}
	requests.Wait()
	return window
}
