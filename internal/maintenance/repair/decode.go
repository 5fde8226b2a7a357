package repair

import (
	"context"
	"crypto/subtle"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/maintenance/repair/repairpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// The rebuilds of a node together decode about nodeWindowCount windows at once, and each at most maxConcurrentWindows.
	nodeWindowCount      = 16
	maxConcurrentWindows = 4
	// minRelayedBlocks is the length from which a shard is relayed. A relay costs two more round trips.
	minRelayedBlocks = windowBlocks
)

// decodedWindow holds one window of the primary shard and then of each secondary one, unless sources have failed.
type decodedWindow struct {
	rpc.Payload
	// suspected are the slots of another site in which a read or a sum has failed. The whole site may be unreachable, and
	// trying its other nodes would cost one connection timeout each.
	failed, suspected erasure.SlotSet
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

// updateSources avoids the slots that are missing, suspected, stalled or behind a congested link if it can.
func (r *rebuild) updateSources() error {
	candidates := r.findReachableSlots().Without(r.slot).Subtract(r.failedSources)
	for _, avoided := range []erasure.SlotSet{r.missing, r.suspectedSources, r.service.latencies.findStalledSlots(r.DriveIds), r.findCongestedSlots()} {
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

// findCongestedSlots returns the slots of the only other site whose path is congested. If both are, this node's own link may be
// the cause, and partial sums would multiply the traffic of such links.
func (r *rebuild) findCongestedSlots() (congested erasure.SlotSet) {
	for site := range erasure.SiteCount {
		if r.drives.Scheduler().IsSiteCongested(site) {
			congested = congested.Union(r.online.InSite(site))
		}
	}
	if countSites(congested.OutsideSite(erasure.SlotSite(r.slot))) != 1 || countSites(congested) != 1 {
		return erasure.SlotSet{}
	}
	return congested
}

// countConcurrentWindows divides the node's windows among its rebuilds, because those of the weakest and of the last extents are few.
// It keeps one fetch within half a time slice at the last one's rate, so that a slow rebuild still yields and reports its progress.
func (r *rebuild) countConcurrentWindows() int {
	if r.fetchTime.IsZero() || !r.canStoreSums() && r.sources != r.geometry.LocalSources(r.slot) {
		return 1
	}
	rebuildCount := max(maxRebuilds-r.service.rebuildLimit.countFree(), 1)
	timelyCount := int(time.Duration(r.fetchedWindowCount) * timeSlice / 2 / max(time.Since(r.fetchTime), time.Millisecond))
	return max(min(nodeWindowCount/rebuildCount/(1+len(r.secondaries)), timelyCount, 2*r.fetchedWindowCount, maxConcurrentWindows), 1)
}

func (r *rebuild) canStoreSums() bool {
	return r.service.config.Source.Map().Supports(release.BackgroundOrder)
}

// decodeWindows fills blocks from the triple or from partial sums, all windows at once, and replaces the sources that fail.
func (r *rebuild) decodeWindows(ctx context.Context, firstBlock uint32, blocks []byte) (drive.BlockStates, error) {
	outputs := slices.Collect(slices.Chunk(blocks, windowBlocks*drive.BlockSize))
	r.fetchTime, r.fetchedWindowCount = time.Now(), len(outputs)
	for ctx.Err() == nil {
		if err := r.updateSources(); err != nil {
			return nil, err
		}
		r.selectSecondaries(firstBlock)
		isTriple := r.sources == r.geometry.LocalSources(r.slot)
		isRelayed := isTriple && r.sources.Count() > 1 && !r.hasRelayFailed && r.blockCount-r.firstBlock >= minRelayedBlocks && r.canStoreSums()
		windows := make([]decodedWindow, len(outputs))
		var decoders sync.WaitGroup
		for index, output := range outputs {
			request := r.newPartialSumRequest(firstBlock+uint32(index)*windowBlocks, len(output))
			decoders.Go(func() {
				switch {
				case isRelayed:
					windows[index] = r.requestSum(ctx, request)
				case isTriple:
					windows[index] = r.readTriple(ctx, request)
				default:
					windows[index] = r.addPartialSums(ctx, request)
				}
			})
		}
		decoders.Wait()
		failed, suspected := r.storeWindows(ctx, windows, outputs)
		switch {
		case failed.IsEmpty():
			return r.decoded.addTrailers(firstBlock, blocks), nil
		case isRelayed: // Both sources may still reach this node.
			r.hasRelayFailed = true
		default:
			r.failedSources, r.suspectedSources = r.failedSources.Union(failed), r.suspectedSources.Union(suspected)
		}
	}
	return nil, ctx.Err()
}

// storeWindows releases windows. Unless a source has failed, it copies them to outputs and to the secondary shards.
func (r *rebuild) storeWindows(ctx context.Context, windows []decodedWindow, outputs [][]byte) (failed, suspected erasure.SlotSet) {
	for _, window := range windows {
		defer window.Release()
		failed, suspected = failed.Union(window.failed), suspected.Union(window.suspected)
	}
	if failed.IsEmpty() {
		secondarySlots := r.listSecondarySlots()
		for index, output := range outputs {
			copy(output, windows[index].Bytes)
			r.appendToSecondaries(ctx, secondarySlots, windows[index].Bytes[len(output):], len(output))
		}
	}
	return failed, suspected
}

// newPartialSumRequest returns the request for all of r.sources.
func (r *rebuild) newPartialSumRequest(firstBlock uint32, windowBytes int) *repairpb.PartialSumRequest {
	request := &repairpb.PartialSumRequest{
		Target: r.CloneVT(), FirstBlock: firstBlock, BlockCount: uint32(windowBytes / drive.BlockSize), StoresSum: r.canStoreSums(),
	}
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
	if r.Priority >= quarantinedPriority || reachable == r.online {
		return r.Priority
	}
	return int32(r.geometry.Margin(reachable.Subtract(r.suspectedSources).Subtract(r.missing)))
}

// findRemoteSites returns the online slots of the other sites that have one of slots.
func (r *rebuild) findRemoteSites(slots erasure.SlotSet) (remote erasure.SlotSet) {
	for slot := range slots.OutsideSite(erasure.SlotSite(r.slot)).All() {
		remote = remote.Union(r.online.InSite(erasure.SlotSite(slot)))
	}
	return remote
}

// readTriple reads the sources from this node.
func (r *rebuild) readTriple(ctx context.Context, request *repairpb.PartialSumRequest) decodedWindow {
	response, sum, err := r.computePartialSums(ctx, request)
	if err != nil {
		return decodedWindow{Payload: sum, failed: r.sources}
	}
	r.recordLatencies(r.sources, response)
	return decodedWindow{Payload: sum, failed: response.FailedSlots(), suspected: r.findRemoteSites(response.FailedSlots())}
}

// recordLatencies divides those of successful reads among the concurrent windows, which wait for each other at a drive.
func (r *rebuild) recordLatencies(slots erasure.SlotSet, response *repairpb.PartialSumResponse) {
	for slot, latencyMs := range response.GetReadLatenciesMs() {
		latency := time.Duration(latencyMs) * time.Millisecond
		if !response.FailedSlots().Contains(slot) {
			latency /= time.Duration(r.fetchedWindowCount)
		}
		if slots.Contains(slot) {
			r.service.latencies.recordLatency(r.DriveIds[slot], latency)
		}
	}
}

// addPartialSums requests one sum from each site that has sources.
func (r *rebuild) addPartialSums(ctx context.Context, wholeRequest *repairpb.PartialSumRequest) (total decodedWindow) {
	var sums [erasure.SiteCount]decodedWindow
	var requests sync.WaitGroup
	for site := range sums {
		if subset := r.sources.InSite(site); !subset.IsEmpty() {
			request := wholeRequest.CloneVT()
			request.SetSubsetSlots(subset)
			requests.Go(func() { sums[site] = r.requestSum(ctx, request) })
		}
	}
	requests.Wait()
	for _, sum := range sums {
		total.failed, total.suspected = total.failed.Union(sum.failed), total.suspected.Union(sum.suspected)
		if total.Buffer == nil {
			total.Payload = sum.Payload
		} else {
			subtle.XORBytes(total.Bytes, total.Bytes, sum.Bytes)
			sum.Release()
		}
	}
	return total
}

// requestSum has the node of one source combine the request's subset. The windows take turns, which spreads
// the received bytes over those nodes, and a relay's over both directions between their sites.
func (r *rebuild) requestSum(ctx context.Context, request *repairpb.PartialSumRequest) decodedWindow {
	subset := request.SubsetSlots()
	slots := slices.Collect(subset.All())
	combinerSlot := slots[(r.ExtentId+uint64(request.FirstBlock/windowBlocks))%uint64(len(slots))]
	byteCount := (1 + request.SecondarySlots().Count()) * int(request.BlockCount) * drive.BlockSize
	response, sum, err := r.callCombiner(ctx, combinerSlot, request)
	r.recordLatencies(subset, response)
	if err == nil && response.SumId != 0 {
		if sum, err = r.fetchSum(ctx, combinerSlot, response.SumId, byteCount); err == nil && len(sum.Bytes) == 0 { // It has expired.
			request.StoresSum = false
			response, sum, err = r.callCombiner(ctx, combinerSlot, request)
		}
	}
	r.countInterSiteBytes(erasure.SlotSetOf(combinerSlot), len(sum.Bytes))
	if err == nil && len(sum.Bytes) == byteCount {
		return decodedWindow{Payload: sum}
	}
	sum.Release()
	if failed := response.FailedSlots().Intersect(subset); !failed.IsEmpty() {
		return decodedWindow{failed: failed}
	}
	return decodedWindow{failed: erasure.SlotSetOf(combinerSlot), suspected: r.findRemoteSites(erasure.SlotSetOf(combinerSlot))}
}

func (r *rebuild) callCombiner(ctx context.Context, combinerSlot int, request *repairpb.PartialSumRequest) (*repairpb.PartialSumResponse, rpc.Payload, error) {
	// The reads of each admitted sum take this long at their minimum rate.
	const maxLinkWait = maxPartialSums * windowBlocks * drive.BlockSize / minRebuildBytesPerSecond * time.Second
	ctx, cancel := context.WithTimeout(ctx, 3*callTimeout+maxLinkWait)
	defer cancel()
	return partialSumMethod.CallWithPayload(ctx, r.service.config.Transport, r.NodeIds[combinerSlot], rpc.LaneRepair, request, rpc.Payload{})
}

func (r *rebuild) fetchSum(ctx context.Context, combinerSlot int, sumID uint64, byteCount int) (rpc.Payload, error) {
	combiner := r.locateShard(combinerSlot)
	grant, err := r.drives.AcquireLink(ctx, time.Now(), r.class, rpc.Receive, combiner, byteCount)
	if err != nil {
		return rpc.Payload{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, sum, err := fetchSumMethod.CallWithPayload(ctx, r.service.config.Transport, combiner.NodeID, rpc.LaneRepair, &repairpb.FetchSumRequest{SumId: sumID}, rpc.Payload{})
	if len(sum.Bytes) == 0 {
		grant.Discard()
	}
	grant.Release(0, err)
	return sum, err
}
