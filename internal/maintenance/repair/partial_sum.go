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
	slots := slices.AppendSeq([]int{t.slot}, request.SecondarySlots().All())
	if request.BlockCount > windowBlocks || len(slots) > 1+maxSecondarySlots {
		return nil, rpc.Payload{}, fmt.Errorf("%d partial sums of %d blocks, expected at most %d of %d", len(slots), request.BlockCount, 1+maxSecondarySlots, windowBlocks)
	}
	if err := s.partialSumLimit.acquire(ctx, t.Priority); err != nil {
		return nil, rpc.Payload{}, err
	}
	defer s.partialSumLimit.release()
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
		response := &repairpb.PartialSumResponse{ReadLatenciesMs: latenciesMs}
		response.SetFailedSlots(failed)
		return response, rpc.Payload{}, nil
	}
	sumBytes := int(request.BlockCount) * drive.BlockSize
	sums := buffer.Get(len(slots) * sumBytes)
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

// selectSources returns k independent candidates, from the site of slot and as few other sites as possible,
// because each of those costs one inter-site transfer. Among those sites it follows sortSlots, which receives
// them in random order. It returns the rest of the triple if that needs no more transfers,
// or is the single mirror of a two-site code.
func selectSources(geometry erasure.Geometry, slot int, candidates erasure.SlotSet, sortSlots func([]int)) erasure.SlotSet {
	if mirror := geometry.LocalSources(slot); mirror.Count() == 1 && geometry.CanDecodeLocally(slot, candidates) {
		return mirror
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
	transferCount := countSites(candidates.OutsideSite(local))
	if geometry.CanDecodeLocally(slot, candidates) && geometry.LocalSources(slot).Count() <= transferCount {
		return geometry.LocalSources(slot)
	}
	slots := slices.Collect(candidates.All())
	rand.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
	sortSlots(slots)
	return geometry.SelectSources(erasure.SlotSet{}, slices.Values(slots), 0)
}

// decodeWindow fills blocks from partial sums. It avoids the slots that are missing or stalled if it can,
// and replaces the sources that fail.
func (r *rebuild) decodeWindow(ctx context.Context, firstBlock uint32, blocks []byte) (drive.BlockStates, error) {
	for ctx.Err() == nil {
		candidates := r.findReachableSlots().Without(r.slot).Subtract(r.failedSources)
		for _, avoided := range []erasure.SlotSet{r.missing, r.suspectedSources, r.service.latencies.findStalledSlots(r.DriveIds)} {
			if r.geometry.CanDecode(r.slot, candidates.Subtract(avoided)) {
				candidates = candidates.Subtract(avoided)
			}
		}
		if !r.geometry.CanDecode(r.slot, candidates) {
			return nil, fmt.Errorf("%w: slots %v", erasure.ErrTooFewShards, candidates)
		}
		r.sources = selectSources(r.geometry, r.slot, candidates, func(slots []int) { r.service.latencies.sortSlots(slots, r.DriveIds) })
		r.selectSecondaries(firstBlock)
		windows, failed := r.addPartialSums(ctx, firstBlock, len(blocks))
		if failed.IsEmpty() {
			copy(blocks, windows.Bytes)
			r.appendToSecondaries(ctx, windows.Bytes[len(blocks):], len(blocks))
			windows.Release()
			return r.decoded.addTrailers(firstBlock, blocks), nil
		}
		windows.Release()
		r.failedSources = r.failedSources.Union(failed)
	}
	return nil, ctx.Err()
}

// addPartialSums returns windowBytes of the primary shard and then of each secondary one, unless sources have failed.
func (r *rebuild) addPartialSums(ctx context.Context, firstBlock uint32, windowBytes int) (windows rpc.Payload, failed erasure.SlotSet) {
	const maxLinkWait = time.Minute // Of the source reads at the node that computes a sum.
	ctx, cancel := context.WithTimeout(ctx, 3*callTimeout+maxLinkWait)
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
		combinerSlot := slots[r.ExtentId%uint64(len(slots))]
		requests.Go(func() {
			request := &repairpb.PartialSumRequest{Target: r.Target, FirstBlock: firstBlock, BlockCount: uint32(windowBytes / drive.BlockSize)}
			request.SetSecondarySlots(r.listSecondarySlots())
			request.SetSourceSlots(r.sources)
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
				failed = failed.Union(failedSources)
			case err != nil || len(sum.Bytes) != (1+len(r.secondaries))*windowBytes:
				failed = failed.With(combinerSlot)
				// If another site is unreachable, trying its other nodes would cost one connection timeout each.
				r.suspectedSources = r.suspectedSources.Union(r.online.InSite(site).OutsideSite(erasure.SlotSite(r.slot)))
			case windows.Buffer == nil:
				windows = rpc.Payload{Buffer: sum.Buffer.Retain(), Bytes: sum.Bytes}
			default:
				subtle.XORBytes(windows.Bytes, windows.Bytes, sum.Bytes)
			}
		})
	}
	requests.Wait()
	return windows, failed
}
