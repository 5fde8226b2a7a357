package schedule

import (
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/placement"
)

const (
	// fullVoterTimeout keeps a short lack of space, such as one during a compaction, from moving a whole store.
	fullVoterTimeout = time.Minute
	// The only absent voter of a set is awaited for returnDelayFactor times voter_replacement_delay, but for no more than
	// maxReturnDelay on that account. A reboot then copies no store (journal/voter-return-delay.md).
	returnDelayFactor = 15
	maxReturnDelay    = 5 * time.Minute
	// A voter whose stores lack a quarter of the largest of its set, and minRefillBytes, is still receiving them.
	minRefillBytes = 1 << 30
)

// DescribeNode converts a node of the map for the placement package, with a DriveCount of zero.
func DescribeNode(node *clusterpb.Node) placement.Node {
	return placement.Node{
		ID: node.Id, Name: node.Name, Site: int(node.Site), Rack: node.Rack, Machine: node.Machine,
		Gateway: node.Roles.GetGateway(), Index: node.Roles.GetIndex(), Control: node.Roles.GetControl(),
	}
}

// hasStoreFunc reports whether a node has the role of a voter set, and no report that its store failed.
type hasStoreFunc func(node *clusterpb.Node) bool

// PlanControlVoters returns the desired voters of the control group.
func PlanControlVoters(o *Observation) []uint32 {
	hasStore := func(node *clusterpb.Node) bool {
		return node.Roles.GetControl() && o.Nodes[node.Id].Heartbeat.GetControlFailure() == ""
	}
	spares := o.listSpares(hasStore, o.Map.Header.ControlNodes)
	voters, _ := o.replaceVoters(o.Map.Header.ControlNodes, spares, hasStore)
	return voters
}

// PlanCells replaces lost and draining members of index cells, takes back those that return early, and forms new cells from surplus spares.
func PlanCells(o *Observation) []*clusterpb.Cell {
	hasStore := func(node *clusterpb.Node) bool {
		return node.Roles.GetIndex() && o.Nodes[node.Id].Heartbeat.GetIndexFailure() == ""
	}
	cells := listByID(o.Map.Cells)
	var assigned []uint32
	for _, cell := range cells {
		assigned = append(assigned, cell.NodeIds...)
	}
	spares := o.listSpares(hasStore, assigned)
	changed := make([]*clusterpb.Cell, len(cells))
	for index, cell := range cells { // No other cell may take a former member first.
		changed[index] = cell.CloneVT()
		spares = o.revertReplacements(changed[index], spares)
	}
	for _, next := range changed {
		previousNodeIDs := next.NodeIds
		next.NodeIds, spares = o.replaceVoters(previousNodeIDs, spares, hasStore)
		o.recordReplacements(next, previousNodeIDs)
	}
	changed = slices.DeleteFunc(changed, func(next *clusterpb.Cell) bool { return next.EqualVT(o.Map.Cells[next.Id]) })
	for index, members := range placement.FormCells(spares, len(cells)) {
		changed = append(changed, &clusterpb.Cell{Id: uint32(len(cells) + index + 1), NodeIds: placement.CollectIDs(members)})
	}
	return changed
}

// listSpares returns the live, active nodes that have a working store with space, and are not assigned.
func (o *Observation) listSpares(hasStore hasStoreFunc, assigned []uint32) []placement.Node {
	isAssigned := make(map[uint32]bool, len(assigned))
	for _, nodeID := range assigned {
		isAssigned[nodeID] = true
	}
	var spares []placement.Node
	for _, node := range o.Map.Nodes {
		if node.State == clusterpb.Node_ACTIVE && !isAssigned[node.Id] && hasStore(node) &&
			o.getCurrentHeartbeat(node.Id) != nil && !o.isInMaintenance(node) && o.getIndexSpace(node.Id).GetLowDurationMs() == 0 {
			spares = append(spares, DescribeNode(node))
		}
	}
	return spares
}

// replaceVoters returns voterIDs with a spare in the position of each voter that must leave, as far
// as its site has spares, and the spares that remain.
func (o *Observation) replaceVoters(voterIDs []uint32, spares []placement.Node, hasStore hasStoreFunc) ([]uint32, []placement.Node) {
	delay := o.chooseReplacementDelay(voterIDs, hasStore)
	voters := make([]placement.Node, len(voterIDs))
	for index, voterID := range voterIDs {
		voters[index] = DescribeNode(o.Map.Nodes[voterID])
	}
	for index, voterID := range voterIDs {
		node := o.Map.Nodes[voterID]
		candidates := spares
		if node.State == clusterpb.Node_ACTIVE && hasStore(node) && !o.isAbsent(node, delay) {
			candidates = o.selectSparesForFullVoter(voterID, spares)
		}
		if len(candidates) == 0 {
			continue
		}
		others := slices.Delete(slices.Clone(voters), index, index+1)
		if spare, err := placement.ChooseVoter(int(node.Site), others, candidates); err == nil {
			voters[index] = spare
			spares = slices.DeleteFunc(spares, func(other placement.Node) bool { return other.ID == spare.ID })
		}
	}
	return placement.CollectIDs(voters), spares
}

// chooseReplacementDelay returns the absence after which a spare replaces one of voterIDs. With eight working voters,
// a quorum survives the loss of any site, so the ninth may take longer to return. With seven, it does not.
func (o *Observation) chooseReplacementDelay(voterIDs []uint32, hasStore hasStoreFunc) time.Duration {
	delay := cluster.Duration(o.Map.Settings().VoterReplacementDelayMs)
	var largestBytes uint64
	for _, voterID := range voterIDs {
		largestBytes = max(largestBytes, o.getIndexSpace(voterID).GetStoreBytes())
	}
	impairedCount := 0
	for _, voterID := range voterIDs {
		node, space := o.Map.Nodes[voterID], o.getIndexSpace(voterID)
		isRefilling := largestBytes-space.GetStoreBytes() > max(largestBytes/4, minRefillBytes)
		if !cluster.IsInService(node) || !hasStore(node) || o.isInMaintenance(node) || isRefilling || space.GetLowDurationMs() > 0 {
			impairedCount++
		}
	}
	if impairedCount > 1 {
		return delay
	}
	return max(delay, min(returnDelayFactor*delay, maxReturnDelay))
}

func (o *Observation) getIndexSpace(nodeID uint32) *controlpb.IndexSpace {
	return o.getCurrentHeartbeat(nodeID).GetIndexSpace()
}

// selectSparesForFullVoter returns none unless the index drive of voterID has been full for fullVoterTimeout. A follower
// stores whatever its leaders admit, so it would exhaust its reserve. A spare needs a quarter more space than the voter's
// stores occupy, so that two drives that are both too small do not replace each other in turn.
func (o *Observation) selectSparesForFullVoter(voterID uint32, spares []placement.Node) []placement.Node {
	space := o.getIndexSpace(voterID)
	if space.GetLowDurationMs() < fullVoterTimeout.Milliseconds() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(spares), func(spare placement.Node) bool {
		return o.getIndexSpace(spare.ID).GetAvailableBytes() <= space.StoreBytes+space.StoreBytes/4
	})
}
