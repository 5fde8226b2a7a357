package indexserver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	getLoadTimeout = time.Second
	// sampledCellCount other cells are compared with this one in each round.
	sampledCellCount = 3
	// Sizes are estimated in whole table blocks. Smaller differences than this would move ranges back and forth.
	minSizeDifference = 256 << 10
)

// cellLoad is the report of one store of a cell, all of whose stores hold the same ranges.
type cellLoad struct {
	cell *clusterpb.Cell
	*indexpb.StoreLoad
}

func (s *Server) move(ctx context.Context, descriptor *replication.Descriptor, cellID uint32) error {
	if descriptor.CellId == cellID {
		return nil
	}
	if err := s.host.SetCell(ctx, descriptor, cellID); err != nil {
		return fmt.Errorf("move range %d to cell %d: %w", descriptor.GroupId, cellID, err)
	}
	s.metrics.moves.Inc()
	s.config.Logger.Info("index range is moving", "range", descriptor.GroupId, "from_cell", descriptor.CellId, "to_cell", cellID)
	return nil
}

// isCellUp reports whether ranges may move to cell. In an outage, a range that moves keeps its voters in the absent
// site, so it has three in each site (I11) and as many live ones as before. Its leader swaps them when the site returns.
func isCellUp(outage cluster.Outage, cell *clusterpb.Cell) bool {
	return len(cell.GetNodeIds()) > 0 && outage.AreNodesUp(cell.NodeIds)
}

// balanceCells starts moves of ranges that this store leads to cells with less load or size.
func (s *Server) balanceCells(ctx context.Context, ranges []measuredRange, includeSize bool) error {
	clusterMap, ownCell := s.config.Source.Map(), s.findOwnCell()
	if ownCell == nil || len(clusterMap.Cells) < 2 {
		return nil
	}
	ownLoad := sumCellLoad(s.listLoads(), ownCell)
	hasWrites := slices.ContainsFunc(ranges, func(r measuredRange) bool { return r.rates.offered > 0 })
	// A cell is busy at the load of one full range, or when it needs more than the fewest leaders.
	isBusy := len(ranges) > 0 && ownLoad >= min(s.computeFullRangeLoad(hasWrites), minLeaderCount)
	if !isBusy && !includeSize {
		return nil
	}
	outage := clusterMap.FindOutage()
	var otherCells []*clusterpb.Cell
	for _, cell := range clusterMap.Cells {
		if cell.Id != ownCell.Id && isCellUp(outage, cell) {
			otherCells = append(otherCells, cell)
		}
	}
	targets := s.sampleCells(ctx, otherCells)
	if len(targets) == 0 {
		return nil
	}
	if isBusy {
		s.moveByLoad(ranges, ownCell, ownLoad, targets, outage)
	}
	if !includeSize {
		return nil
	}
	// Sizes lag behind moves, so none starts while another is in progress.
	replicas := s.host.ListReplicas()
	if slices.ContainsFunc(replicas, func(status replication.ReplicaStatus) bool { return !isSettledIn(status.Descriptor, ownCell, outage) }) {
		return nil
	}
	return s.moveBySize(replicas, ranges, targets)
}

// isSettledIn reports whether the range has completed its move to cell, as far as outage allows.
func isSettledIn(descriptor *replication.Descriptor, cell *clusterpb.Cell, outage cluster.Outage) bool {
	for _, replica := range descriptor.Replicas {
		if !slices.Contains(cell.NodeIds, replica.NodeId) && !outage.ContainsSite(replica.Site) {
			return false
		}
	}
	return descriptor.CellId == cell.Id
}

// sampleCells returns the loads of a few cells that can take more ranges.
func (s *Server) sampleCells(ctx context.Context, cells []*clusterpb.Cell) []cellLoad {
	ctx, cancel := context.WithTimeout(ctx, getLoadTimeout)
	defer cancel()
	var loads []cellLoad
	nodes := s.config.Source.Map().Nodes
	for _, i := range rand.Perm(len(cells))[:min(len(cells), sampledCellCount)] {
		liveIDs := slices.DeleteFunc(slices.Clone(cells[i].NodeIds), func(nodeID uint32) bool { return nodes[nodeID].GetDown() })
		if len(liveIDs) == 0 {
			continue
		}
		nodeID := liveIDs[rand.IntN(len(liveIDs))]
		if load, err := indexpb.GetLoadMethod.Call(ctx, s.config.Transport, nodeID, rpc.LaneMetadata, &rpc.Empty{}); err == nil && !load.SpaceLow {
			loads = append(loads, cellLoad{cells[i], load})
		}
	}
	return loads
}

// startMove does not wait. If the move fails, a later round chooses another.
func (s *Server) startMove(descriptor *replication.Descriptor, cellID uint32) {
	s.startTask(func(ctx context.Context) {
		if err := s.move(ctx, descriptor, cellID); err != nil {
			s.config.Logger.Debug("index range did not move", "error", err)
		}
	})
}

// moveByLoad counts a range for the cell that it is assigned to, so it need not wait for earlier
// moves to finish. Loads are noisy, and a range that changes its leader is counted twice or not at all
// for a tick, so it acts on a cumulative sum: the smaller the imbalance, the more rounds it must last.
func (s *Server) moveByLoad(ranges []measuredRange, ownCell *clusterpb.Cell, ownLoad float64, targets []cellLoad, outage cluster.Outage) {
	const minLoadShare, minImbalanceSum = 1.0 / 256, 0.4
	plan := newMovePlan(ownLoad, targets, func(target cellLoad) float64 { return target.CellLoad })
	if s.cellImbalanceSum = max(0, s.cellImbalanceSum+minTargetShare-plan.findLowestAmount()/ownLoad); s.cellImbalanceSum < minImbalanceSum {
		return
	}
	s.cellImbalanceSum = 0
	plan.quota *= s.load.Load().LedLoadByCell[ownCell.Id] / ownLoad
	for _, i := range rand.Perm(len(ranges)) {
		if load := s.computeLoad(ranges[i].rates); isSettledIn(ranges[i].descriptor, ownCell, outage) && load >= minLoadShare*ownLoad {
			if cellID := plan.chooseCell(load); cellID != 0 {
				s.startMove(ranges[i].descriptor, cellID)
			}
		}
	}
}

// moveBySize moves about range_max_bytes at most. It moves no busy range, which would undo moveByLoad.
func (s *Server) moveBySize(replicas []replication.ReplicaStatus, ranges []measuredRange, targets []cellLoad) error {
	const maxCandidateCount = 64
	maxBytes, replicaCount := float64(s.config.Source.Map().Settings().RangeMaxBytes), len(replicas)
	plan := newMovePlan(float64(s.size.byteCount.Load()), targets, func(target cellLoad) float64 { return float64(target.SizeBytes) })
	if lowest := plan.findLowestAmount(); lowest >= min(minTargetShare*plan.ownAmount, plan.ownAmount-max(maxBytes, minSizeDifference)) {
		return nil
	}
	replicas = slices.DeleteFunc(replicas, func(status replication.ReplicaStatus) bool {
		return !status.IsLeader || slices.ContainsFunc(ranges, func(r measuredRange) bool {
			return r.descriptor.GroupId == status.Descriptor.GroupId && s.isRangeBusy(r.rates)
		})
	})
	plan.quota = min(plan.quota*float64(len(replicas))/float64(replicaCount), maxBytes)
	for _, i := range rand.Perm(len(replicas))[:min(len(replicas), maxCandidateCount)] {
		size, err := s.host.EstimateDiskUsage(replicas[i].Descriptor)
		if err != nil {
			return err
		}
		if cellID := plan.chooseCell(float64(size)); cellID != 0 {
			s.startMove(replicas[i].Descriptor, cellID)
		}
	}
	return nil
}
