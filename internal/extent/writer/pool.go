package writer

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/peerhealth"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// spareExtentCount lets both streams change extent twice while control is unavailable.
	spareExtentCount = 4
	// replacementEpochCount is how many epochs an old spare waits for its replacement.
	replacementEpochCount = 2
	// A Writer uses two groups, which need few connections. Small stripes, which have most of the bytes, stay in the
	// primary one. The alternative has one spare, for bulk stripes or a failover. The open extents by which control
	// balances the nodes are thus proportional to the load. Control moves the Writer to other groups as these fill.
	primaryGroup, alternativeGroup, preferredGroupCount = 0, 1, 2

	allocationRetryInterval = 250 * time.Millisecond
	// groupSearchInterval limits how often the whole map is searched for a healthier group. While a spare is
	// writable, the interval also grows with the cluster, because each new group costs connections.
	groupSearchInterval        = 500 * time.Millisecond
	groupSearchIntervalPerNode = 10 * time.Millisecond
	// demandPeriod is how long the pool stays active after a stream asked for an extent.
	demandPeriod = 2 * time.Second
	// maxWarmUpsPerCheck spreads the padding for a site that has returned over siteReturnDelay.
	maxWarmUpsPerCheck = 2
)

// allocation is an extent that control assigned to this Writer.
type allocation struct {
	row            *clusterpb.Extent
	driveIDs       []uint64 // The group's drives in the generation of row.
	allocationTime time.Time
}

func (a allocation) groupID() uint32 { return cluster.ExtentGroupID(a.row.Id) }

// isObsolete reports that drives or index ranges will reject the extent's writes or commits.
func (a allocation) isObsolete(clusterMap *cluster.Map) bool {
	return clusterMap.Groups[a.groupID()].GetGeneration() != a.row.GroupGeneration || a.row.Epoch <= clusterMap.Header.CollectableEpoch
}

// isReplacementOverdue reports that a spare has outlived refreshAge by replacementEpochCount epochs. It would hold back
// collection in the whole cluster, whatever prevents its replacement. Epochs do not advance while control is down.
func (a allocation) isReplacementOverdue(clusterMap *cluster.Map, refreshAge time.Duration) bool {
	refreshEpochCount := uint64(refreshAge.Milliseconds() / max(clusterMap.Settings().EpochIntervalMs, 1))
	return clusterMap.Header.Epoch > a.row.Epoch+refreshEpochCount+replacementEpochCount
}

// extentPool keeps allocated, unwritten extents, so that no write waits for control.
type extentPool struct {
	config    Config
	onChange  func()           // Called without the mutex when take may give another answer.
	onDiscard func(allocation) // Seals an extent that will not be used.
	wakeup    chan struct{}

	mutex           sync.Mutex
	spares          []allocation // Oldest first.
	allocatingEpoch uint64       // The map's epoch when the allocation in progress began, or zero.
	demandTime      time.Time
	offeredPenalty  int  // Of the best spare at the last wakeup for a stream.
	isFull          bool // The last search found no group with space.
	transition      siteTransition

	preferredGroups [preferredGroupCount][]uint32 // Written only by run.

	// Used only by run.
	nextGroupIndex  int // In preferredGroups.
	searchTime      time.Time
	searchedPenalty int // Of the best spare at searchTime.
}

// findBestLocked returns the index of the spare with the lowest penalty, which is the oldest among equals.
func (p *extentPool) findBestLocked(clusterMap *cluster.Map) (index int, geometry erasure.Geometry, penalty int) {
	penalty = extent.UnwritablePenalty
	for candidate, spare := range p.spares {
		if penalty == 0 || spare.isObsolete(clusterMap) {
			continue
		}
		if candidateGeometry, candidatePenalty := p.config.selectGeometry(clusterMap, spare.driveIDs); candidatePenalty < penalty {
			index, geometry, penalty = candidate, candidateGeometry, candidatePenalty
		}
	}
	return index, geometry, penalty
}

// offerLocked is findBestLocked for a stream that needs a penalty below limit. Without such a spare,
// the pool looks for one in the background.
func (p *extentPool) offerLocked(clusterMap *cluster.Map, limit int) (index int, geometry erasure.Geometry, ok bool) {
	index, geometry, penalty := p.findBestLocked(clusterMap)
	if penalty >= limit || penalty > 0 {
		if time.Since(p.demandTime) >= allocationRetryInterval || penalty == extent.UnwritablePenalty && p.offeredPenalty < penalty {
			p.offeredPenalty = penalty
			p.demandTime = time.Now()
			timing.Notify(p.wakeup)
		}
	}
	return index, geometry, penalty < limit
}

// hasSpare reports whether a spare has a penalty below limit.
func (p *extentPool) hasSpare(clusterMap *cluster.Map, limit int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, _, ok := p.offerLocked(clusterMap, limit)
	return ok
}

func (p *extentPool) isAlternative(spare allocation) bool {
	return slices.Contains(p.preferredGroups[alternativeGroup], spare.groupID())
}

// findBestGeometry returns that of the best spare, or zero.
func (p *extentPool) findBestGeometry(clusterMap *cluster.Map) erasure.Geometry {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, geometry, _ := p.findBestLocked(clusterMap)
	return geometry
}

// take removes the best spare with a penalty below limit. Among equals, it prefers those of the stream's own group.
func (p *extentPool) take(clusterMap *cluster.Map, isBulk bool, limit int) (allocation, erasure.Geometry, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index, geometry, ok := p.offerLocked(clusterMap, limit)
	if !ok {
		return allocation{}, 0, false
	}
	_, bestPenalty := p.config.selectGeometry(clusterMap, p.spares[index].driveIDs)
	for candidate, spare := range slices.Backward(p.spares) {
		if p.isAlternative(spare) != isBulk || spare.isObsolete(clusterMap) {
			continue
		}
		if candidateGeometry, penalty := p.config.selectGeometry(clusterMap, spare.driveIDs); penalty <= bestPenalty && penalty < limit {
			index, geometry = candidate, candidateGeometry
		}
	}
	taken := p.spares[index]
	p.spares = slices.Delete(p.spares, index, index+1)
	timing.Notify(p.wakeup)
	return taken, geometry, true
}

// discard removes the spares that match.
func (p *extentPool) discard(matches func(allocation) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.spares = slices.DeleteFunc(p.spares, func(spare allocation) bool {
		if !matches(spare) {
			return false
		}
		p.onDiscard(spare)
		timing.Notify(p.wakeup)
		return true
	})
}

func (p *extentPool) isOutOfSpace() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isFull
}

// limitEpoch returns the lowest of epoch and the epochs of the extents that the pool may hand out.
func (p *extentPool) limitEpoch(epoch uint64) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, spare := range p.spares {
		epoch = min(epoch, spare.row.Epoch)
	}
	if p.allocatingEpoch != 0 {
		epoch = min(epoch, p.allocatingEpoch)
	}
	return epoch
}

// run keeps the pool filled with recent extents in healthy groups until ctx ends.
func (p *extentPool) run(ctx context.Context) {
	for ctx.Err() == nil {
		mapChanged := p.config.Source.MapChanged()
		clusterMap := p.config.Source.Map()
		request, delay := p.planAllocation(clusterMap)
		if request != nil {
			if err := p.allocate(ctx, clusterMap, *request); err != nil {
				p.config.Logger.Debug("extent allocation failed", "error", err)
				timing.Sleep(ctx, allocationRetryInterval)
			}
			continue
		}
		timer := time.NewTimer(delay)
		select {
		case <-timer.C:
		case <-mapChanged:
		case <-p.wakeup:
		case <-ctx.Done():
		}
		timer.Stop()
	}
}

// planAllocation discards useless spares, and returns the next request or the time until one may be due.
func (p *extentPool) planAllocation(clusterMap *cluster.Map) (*cluster.AllocationRequest, time.Duration) {
	// A spare is replaced at half of the maximum age, because its epoch holds the collector back.
	refreshAge := cluster.Duration(clusterMap.Settings().ExtentMaxAgeMs) / 2
	delay := max(refreshAge/2, allocationRetryInterval)

	p.mutex.Lock()
	hasDemand := time.Since(p.demandTime) < demandPeriod
	var useful []allocation
	bestPenalty := extent.UnwritablePenalty
	for _, spare := range p.spares {
		if !spare.isObsolete(clusterMap) && time.Since(spare.allocationTime) < refreshAge {
			useful = append(useful, spare)
			_, penalty := p.config.selectGeometry(clusterMap, spare.driveIDs)
			bestPenalty = min(bestPenalty, penalty)
		}
	}
	p.transition.observeSpares(clusterMap, &p.config, useful)
	p.mutex.Unlock()

	// Old spares stay until their replacements exist, so that writes continue while control is down.
	isFilled := len(useful) >= spareExtentCount
	useful = useful[max(0, len(useful)-spareExtentCount):]
	isOld := func(spare allocation) bool {
		return !slices.ContainsFunc(useful, func(other allocation) bool { return other.row == spare.row })
	}
	p.discard(func(spare allocation) bool {
		return isOld(spare) && (isFilled || spare.isObsolete(clusterMap) || spare.isReplacementOverdue(clusterMap, refreshAge))
	})
	searchInterval := groupSearchInterval
	if bestPenalty < extent.UnwritablePenalty {
		searchInterval = max(searchInterval, time.Duration(len(clusterMap.Nodes))*groupSearchIntervalPerNode)
	} else if p.searchedPenalty < extent.UnwritablePenalty { // Records wait for this search, which may find every group full.
		searchInterval = 0
	}
	if isFilled && (p.isAcceptablePenalty(clusterMap, bestPenalty) || !hasDemand || time.Since(p.searchTime) < searchInterval) {
		return nil, delay
	}
	p.searchedPenalty = bestPenalty
	p.nextGroupIndex = primaryGroup
	if len(useful) >= spareExtentCount-1 && !slices.ContainsFunc(useful, p.isAlternative) {
		p.nextGroupIndex = alternativeGroup
	}
	request, penalty := p.chooseGroups(clusterMap)
	p.setFull(penalty == extent.NoSpacePenalty)
	if penalty == extent.NoSpacePenalty {
		p.discard(isOld) // No replacement exists before the collector, which their epochs hold back, frees space.
	}
	if penalty >= extent.UnwritablePenalty || isFilled && penalty >= bestPenalty {
		return nil, delay
	}
	return &request, 0
}

// chooseGroups returns a request for the next preferred group if that is healthy, and otherwise for the
// healthiest groups of the map, together with their penalty.
func (p *extentPool) chooseGroups(clusterMap *cluster.Map) (cluster.AllocationRequest, int) {
	request := cluster.AllocationRequest{WriterID: p.config.WriterID, Count: 1}
	rateGroup := func(group *clusterpb.Group) int {
		if group == nil || !cluster.AcceptsExtents(group) || cluster.IsWideGroup(group) {
			return extent.UnwritablePenalty
		}
		_, penalty := p.config.selectGeometry(clusterMap, group.DriveIds)
		return penalty
	}
	preferred := p.preferredGroups[p.nextGroupIndex]
	if len(preferred) > 0 {
		if penalty := rateGroup(clusterMap.Groups[preferred[0]]); p.isAcceptablePenalty(clusterMap, penalty) {
			request.PreferredGroups = preferred
			return request, penalty
		}
	}

	p.searchTime = time.Now()
	penalties := make(map[uint32]int, len(clusterMap.Groups))
	isAnyFull := false
	for id, group := range clusterMap.Groups {
		penalties[id] = rateGroup(group)
		isAnyFull = isAnyFull || penalties[id] == extent.NoSpacePenalty
	}
	bestPenalty := extent.FindAcceptablePenalty(slices.Collect(maps.Values(penalties)))
	if bestPenalty == extent.UnwritablePenalty && isAnyFull && !p.hasGroupWithSpace(clusterMap) {
		return request, extent.NoSpacePenalty
	}
	for id, penalty := range penalties {
		if penalty > bestPenalty {
			request.AvoidedGroups = append(request.AvoidedGroups, id)
		}
	}
	if len(preferred) > 0 && bestPenalty > 0 && clusterMap.Groups[preferred[0]] != nil && penalties[preferred[0]] <= bestPenalty {
		request.PreferredGroups = preferred
	} else if len(penalties)-len(request.AvoidedGroups) > preferredGroupCount {
		request.AvoidedGroups = append(request.AvoidedGroups, slices.Concat(p.preferredGroups[:]...)...)
	}
	return request, bestPenalty
}

// hasGroupWithSpace reports whether some group would be writable if its online drives answered. Records wait for such a
// fault to end, as they do in a cluster without full drives.
func (p *extentPool) hasGroupWithSpace(clusterMap *cluster.Map) bool {
	for _, group := range clusterMap.Groups {
		if !cluster.AcceptsExtents(group) || cluster.IsWideGroup(group) {
			continue
		}
		isFull := func(driveID uint64) bool {
			return clusterMap.IsDriveOnline(driveID) && clusterMap.Drives[driveID].GetFull()
		}
		health := peerhealth.Assessment{
			Unavailable: erasure.AllSlots(len(group.DriveIds)).Subtract(clusterMap.FindOnlineSlots(group)),
			Full:        p.config.assessGroup(clusterMap, group.DriveIds).Full.Union(cluster.SelectSlots(group, isFull)),
		}
		if _, penalty := extent.SelectGeometry(clusterMap, len(group.DriveIds), health); penalty < extent.UnwritablePenalty {
			return true
		}
	}
	return false
}

func (p *extentPool) setFull(isFull bool) {
	p.mutex.Lock()
	p.isFull = isFull
	p.mutex.Unlock()
	if isFull {
		p.onChange()
	}
}

func (p *extentPool) allocate(ctx context.Context, clusterMap *cluster.Map, request cluster.AllocationRequest) error {
	p.mutex.Lock()
	p.allocatingEpoch = clusterMap.Header.Epoch
	p.mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, extent.ControlTimeout)
	defer cancel()
	rows, err := p.config.Table.AllocateExtents(ctx, request)

	clusterMap = p.config.Source.Map()
	p.mutex.Lock()
	p.allocatingEpoch = 0
	for _, row := range rows {
		// If the group has changed since the allocation, these are the wrong drives, but the spare is obsolete.
		spare := allocation{row, clusterMap.Groups[cluster.ExtentGroupID(row.Id)].GetDriveIds(), time.Now()}
		p.spares = append(p.spares, spare)
		p.preferredGroups[p.nextGroupIndex] = []uint32{spare.groupID()}
		p.connectToDrives(clusterMap, spare)
		if spare.isObsolete(clusterMap) {
			err = errors.New("allocated extent is already obsolete")
		}
	}
	p.mutex.Unlock()
	p.onChange()
	return err
}

// warmUpSite opens the connections to the spares' drives, and warms up a few more of those in site.
func (p *extentPool) warmUpSite(clusterMap *cluster.Map, site int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	warmUpCount := 0
	for _, spare := range p.spares {
		p.connectToDrives(clusterMap, spare)
		for slot := range erasure.AllSlots(len(spare.driveIDs)).InSite(site).All() {
			if warmUpCount < maxWarmUpsPerCheck && p.config.Drives.WarmUp(clusterMap.Drives[spare.driveIDs[slot]].GetNodeId()) {
				warmUpCount++
			}
		}
	}
}

func (p *extentPool) connectToDrives(clusterMap *cluster.Map, spare allocation) {
	for _, driveID := range spare.driveIDs {
		p.config.Drives.Connect(clusterMap.Drives[driveID].GetNodeId())
	}
}
