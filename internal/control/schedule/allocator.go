package schedule

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

const (
	// sampleSize is the number of groups compared for one extent.
	sampleSize = 64
	// A preferred group is abandoned once it holds this many full extents more than the mean group,
	// or its drives are this much fuller than the mean.
	preferredExtentExcess = 4
	preferredFillExcess   = 0.005
	// A drive has headroom for repacking while this fraction of it, or this many bytes, are available. Inputs
	// stay for the quarantine, so repacking must stop well before clients find the drive full.
	headroomFraction = 0.07
	headroomBytes    = 128 << 30

	// The weights of the terms of a group's cost. The load term has weight 1, and is 1 for a group
	// whose drives have the mean number of open extents.
	impairedSlotWeight = 2
	fillWeight         = 100 // the term is limited to -0.5 to 0.5, so that empty drives do not attract every writer
	sizeWeight         = 0.5
	repackFillWeight   = 10
	// The mean load of a group's nodes varies far less than that of its drives. The term is also limited to -0.5 to 0.5.
	nodeLoadWeight = 50
	// A slot on a node that gateways find slow counts far less than an impaired one, so that the load term still spreads
	// the writers, and it is no reason to abandon a preferred group (journal/stripe-interval.md).
	slowNodeWeight = 0.5
	// A node is slow if one in gatewaysPerSlowReport gateways reports it. Each writes to only some of the nodes.
	gatewaysPerSlowReport = 8
)

// minRecoveryExtentBytes keeps the writers of a cluster without space from allocating extents that stay empty.
const minRecoveryExtentBytes = 4 * drive.BlockSize

// nodeLoad is shared by the drives of a node, because they share its link and its processors.
type nodeLoad struct{ openExtentCount, driveCount int }

type driveLoad struct {
	node                   *nodeLoad
	openExtentCount        int
	fill                   float64
	slow                   bool
	spareBytes             float64 // Available beyond the headroom and the reservations.
	writableBytes          float64 // What the drive accepts from compaction, beyond the reservations.
	acceptsRecoveryExtents bool
}

func (l *driveLoad) addOpenExtents(count int) {
	l.openExtentCount += count
	l.node.openExtentCount += count
}

type writableGroup struct {
	id                             uint32
	drives                         []*driveLoad
	impairedSlots                  int // offline or slow, outside unavailable sites
	slowNodeSlots                  int
	isFull                         bool // only the reserve of one of its drives is free
	openExtentCount                int
	acceptsIngest, acceptsRepacked bool
	acceptsRecoveryExtents         bool // if they may use the reserve
	fill                           float64
	slotBytes                      float64 // divided by the group's relative size
	reservedBytes                  uint64  // of the open extents, less those that an inherited reservation has matched
}

// Allocator chooses the groups of new extents. It is valid for one map version, accounts for its
// own choices, and is not safe for concurrent use.
type Allocator struct {
	random *rand.Rand
	groups []*writableGroup
	byID   map[uint32]*writableGroup

	nowMs        int64
	reservations []reservation

	driveCount, openSlotCount int
	fewestImpairedSlots       int
	meanFill, meanSlotBytes   float64
	extentMaxBytes            float64
}

// NewAllocator returns the allocator for an observation.
func NewAllocator(o *Observation, random *rand.Rand) *Allocator {
	allocator := &Allocator{
		nowMs: o.NowMs, random: random, byID: map[uint32]*writableGroup{}, fewestImpairedSlots: erasure.MaxWidth,
		extentMaxBytes: float64(o.Map.Settings().ExtentMaxBytes),
	}
	loads := make(map[uint64]*driveLoad, len(o.Map.Drives))
	for _, node := range o.Nodes {
		for _, report := range node.Heartbeat.GetDrives() {
			available, capacity := float64(report.AvailableBytes), float64(max(1, report.CapacityBytes))
			compactionReserve := drive.ComputeDefaultReserve(int64(report.CapacityBytes), drive.ClassRepack)
			loads[report.Id] = &driveLoad{
				slow: report.Slow, fill: 1 - available/capacity,
				spareBytes:             available - min(headroomFraction*capacity, headroomBytes),
				writableBytes:          available - float64(compactionReserve),
				acceptsRecoveryExtents: available >= float64(drive.ComputeRecoveryExtentReserve(compactionReserve)+minRecoveryExtentBytes),
			}
		}
	}
	nodeLoads, slowNodes := map[uint32]*nodeLoad{}, findSlowNodes(o)
	unavailableSites, outage := o.Map.FindUnavailableSites(), o.Map.FindOutage()
	for _, group := range listByID(o.Map.Groups) {
		summary := o.Summaries[group.Id]
		candidate := &writableGroup{id: group.Id, slotBytes: float64(cluster.CountSlotBlocks(summary)*drive.BlockSize) * 100 / float64(getSizePercent(group))}
		online, openExtentCount := cluster.SelectSlots(group, o.Map.IsDriveOnline), countOpenExtents(summary)-countSpareExtents(summary)
		for slot, driveID := range group.DriveIds {
			if loads[driveID] == nil {
				loads[driveID] = &driveLoad{}
			}
			load := loads[driveID]
			if load.node == nil {
				nodeID := o.Map.Drives[driveID].GetNodeId()
				load.node = cmp.Or(nodeLoads[nodeID], &nodeLoad{})
				load.node.driveCount++
				nodeLoads[nodeID] = load.node
			}
			load.addOpenExtents(openExtentCount)
			allocator.openSlotCount += openExtentCount
			candidate.drives = append(candidate.drives, load)
			candidate.fill += load.fill / float64(len(group.DriveIds))
			if (load.slow || !online.Contains(slot)) && !unavailableSites[erasure.SlotSite(slot)] {
				candidate.impairedSlots++
			} else if slowNodes[o.Map.Drives[driveID].GetNodeId()] {
				candidate.slowNodeSlots++
			}
		}
		candidate.openExtentCount = openExtentCount
		candidate.reserveOpenOutputs(summary)
		candidate.isFull = !o.Map.FindFullSlots(group).IsEmpty()
		candidate.acceptsIngest = IsGroupWritable(o.Map, group)
		candidate.acceptsRepacked = outage.AcceptsRepackedExtents(group)
		exhausted := o.Map.FindFullSlots(group).Subtract(cluster.SelectSlots(group, func(driveID uint64) bool { return loads[driveID].acceptsRecoveryExtents }))
		candidate.acceptsRecoveryExtents = isWritableWithoutSites(o.Map, group, exhausted)
		if candidate.acceptsIngest || candidate.acceptsRepacked || candidate.acceptsRecoveryExtents {
			allocator.groups = append(allocator.groups, candidate)
		}
	}
	allocator.driveCount = len(loads)
	ingestCount := 0.0
	for _, group := range allocator.groups {
		allocator.byID[group.id] = group
		allocator.meanFill += group.fill / float64(len(allocator.groups))
		if group.acceptsIngest {
			ingestCount++
			allocator.meanSlotBytes += (group.slotBytes - allocator.meanSlotBytes) / ingestCount
		}
		if group.acceptsIngest && !group.isFull {
			allocator.fewestImpairedSlots = min(allocator.fewestImpairedSlots, group.impairedSlots)
		}
	}
	return allocator
}

// findSlowNodes returns the set of the nodes that enough gateways report as slow.
func findSlowNodes(o *Observation) map[uint32]bool {
	reportCounts, gatewayCount := map[uint32]int{}, 0
	for nodeID, node := range o.Map.Nodes {
		if heartbeat := o.getCurrentHeartbeat(nodeID); heartbeat != nil && node.Roles.GetGateway() {
			gatewayCount++
			for _, slowID := range heartbeat.SlowNodeIds {
				reportCounts[slowID]++
			}
		}
	}
	slowNodes := map[uint32]bool{}
	for nodeID, count := range reportCounts {
		slowNodes[nodeID] = count*gatewaysPerSlowReport >= gatewayCount
	}
	return slowNodes
}

// countOpenExtents counts the extents that have no seal, not even a provisional one.
func countOpenExtents(summary *clusterpb.GroupSummary) int {
	count := 0
	for _, class := range summary.GetClasses() {
		if class.State == clusterpb.Extent_OPEN && !class.HasProvisionalSeal {
			count += int(class.ExtentCount)
		}
	}
	return count
}

// countSpareExtents counts those of the open extents that cause no load.
func countSpareExtents(summary *clusterpb.GroupSummary) int {
	count := 0
	for _, class := range summary.GetClasses() {
		if class.IsSpare {
			count += int(class.ExtentCount)
		}
	}
	return count
}

// IsGroupWritable reports whether clients' extents can be allocated in group. They omit a site with a full drive.
func IsGroupWritable(m *cluster.Map, group *clusterpb.Group) bool {
	return isWritableWithoutSites(m, group, m.FindFullSlots(group))
}

// isWritableWithoutSites reports whether group can take an extent that omits the sites of the slots in full.
func isWritableWithoutSites(m *cluster.Map, group *clusterpb.Group, full erasure.SlotSet) bool {
	available := m.FindOnlineSlots(group)
	for slot := range full.All() {
		available = available.OutsideSite(erasure.SlotSite(slot))
	}
	return cluster.AcceptsExtents(group) && !cluster.IsWideGroup(group) && erasure.CanGroupAcknowledge(len(group.DriveIds), available)
}

// admits reports whether request may get an extent in the group.
func (g *writableGroup) admits(request *controlpb.Allocation) bool {
	if request.RepackWidth == 0 {
		return g.acceptsIngest || request.UseReserve && g.acceptsRecoveryExtents
	}
	// An output that fails halfway would fill the reserve until its quarantine ends.
	slotBytes := g.computeSlotBytes(float64(request.OutputBytes))
	lacksHeadroom := slices.ContainsFunc(g.drives, func(load *driveLoad) bool {
		return request.NeedsHeadroom && load.spareBytes < slotBytes || request.UseReserve && load.writableBytes < slotBytes
	})
	return g.acceptsRepacked && len(g.drives) == int(request.RepackWidth) && (!g.isFull || request.UseReserve) && !lacksHeadroom
}

// ChooseGroups returns one group per requested extent, or none if no group is writable. The groups
// are distinct as long as enough are writable.
func (a *Allocator) ChooseGroups(request *controlpb.Allocation) []uint32 {
	var chosen []uint32
	for len(chosen) < int(request.Count) {
		group := a.findPreferredGroup(request, chosen)
		if group == nil {
			group = a.findCheapestGroup(request, chosen)
		}
		if group == nil {
			break
		}
		for _, load := range group.drives {
			load.addOpenExtents(1)
		}
		a.openSlotCount += len(group.drives)
		group.openExtentCount++
		a.addReservation(reservation{group.id, request.OutputBytes, a.nowMs})
		chosen = append(chosen, group.id)
	}
	return chosen
}

func (a *Allocator) findPreferredGroup(request *controlpb.Allocation, chosen []uint32) *writableGroup {
	for _, groupID := range request.PreferredGroupIds {
		group := a.byID[groupID]
		if group == nil || group.isFull || !group.admits(request) || slices.Contains(chosen, groupID) || slices.Contains(request.AvoidedGroupIds, groupID) {
			continue
		}
		if group.impairedSlots == a.fewestImpairedSlots && group.fill <= a.meanFill+preferredFillExcess &&
			group.slotBytes <= a.meanSlotBytes+preferredExtentExcess*group.computeSlotBytes(a.extentMaxBytes) {
			return group
		}
	}
	return nil
}

// findCheapestGroup compares a random sample of the groups that are not full, avoided or chosen,
// and the others only if there is no such group. It returns nil if no group is allowed.
func (a *Allocator) findCheapestGroup(request *controlpb.Allocation, chosen []uint32) *writableGroup {
	const repeatedCost, fullCost, avoidedCost = 1e3, 1e6, 1e9
	var best *writableGroup
	var bestCost float64
	for index, sampledCount := 0, 0; index < len(a.groups) && sampledCount < sampleSize; index++ {
		other := index + a.random.IntN(len(a.groups)-index)
		a.groups[index], a.groups[other] = a.groups[other], a.groups[index]
		group := a.groups[index]
		cost := a.computeCost(group, request)
		switch {
		case !group.admits(request):
			continue
		case slices.Contains(request.AvoidedGroupIds, group.id):
			cost += avoidedCost
		case group.isFull:
			cost += fullCost
		case slices.Contains(chosen, group.id):
			cost += repeatedCost
		default:
			sampledCount++
		}
		if best == nil || cost < bestCost {
			best, bestCost = group, cost
		}
	}
	return best
}

func (a *Allocator) computeCost(group *writableGroup, request *controlpb.Allocation) float64 {
	if request.RepackWidth != 0 {
		// A repacked extent stays for years, so only the balance of space matters. The logarithm keeps this cost below
		// those of findCheapestGroup, and lets 1% of fill outweigh 10% of size.
		return math.Log1p(group.slotBytes+float64(group.openExtentCount)*group.computeSlotBytes(a.extentMaxBytes)) + repackFillWeight*group.fill + impairedSlotWeight*float64(group.impairedSlots)
	}
	openSlotCount := 0
	var nodeSlotCount float64 // As if the open extents of each node were spread evenly over its drives.
	for _, load := range group.drives {
		openSlotCount += load.openExtentCount
		nodeSlotCount += float64(load.node.openExtentCount) / float64(load.node.driveCount)
	}
	meanLoad := float64(a.openSlotCount) / float64(a.driveCount)
	load := (1 + float64(openSlotCount)/float64(len(group.drives))) / (1 + meanLoad)
	nodeExcess := (nodeSlotCount/float64(len(group.drives)) - meanLoad) / (1 + meanLoad)
	size := group.slotBytes / (1 + group.slotBytes + a.meanSlotBytes)
	fill := min(max(fillWeight*(group.fill-a.meanFill), -0.5), 0.5)
	return load + math.Tanh(2*nodeLoadWeight*nodeExcess)/2 + impairedSlotWeight*float64(group.impairedSlots) + slowNodeWeight*float64(group.slowNodeSlots) + fill + sizeWeight*size
}

// computeSlotBytes returns what an extent of objectBytes adds to each slot.
func (g *writableGroup) computeSlotBytes(objectBytes float64) float64 {
	return objectBytes / float64(erasure.DefaultGeometry(len(g.drives)).DataShards())
}
