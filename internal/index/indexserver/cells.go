package indexserver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	getLoadTimeout = time.Second
	// sampledCellCount other cells are compared with this one in each round.
	sampledCellCount = 3
	// A cell gives ranges to one that has less than this share of its load, or of its size.
	loadImbalance = 0.8
	sizeImbalance = 0.9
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

// balanceCells starts moves of ranges that this store leads to cells with less load or size.
// Leaders decide independently, so each takes its share of the difference at random.
func (s *Server) balanceCells(ctx context.Context, ranges []measuredRange, includeSize bool) error {
	clusterMap, ownCell := s.config.Source.Map(), s.findOwnCell()
	if ownCell == nil || len(clusterMap.Cells) < 2 {
		return nil
	}
	loads := s.listLoads()
	ledInside, ledOutside := sumCellLoad(loads, ownCell)
	// A cell is busy at the load of one full range, or when it needs more than the fewest leaders.
	isBusy := len(ranges) > 0 && ledInside+ledOutside >= min(s.computeFullRangeLoad(), minLeaderCount)
	if !isBusy && !includeSize {
		return nil
	}
	var otherCells []*clusterpb.Cell
	for _, cell := range clusterMap.Cells {
		if cell.Id != ownCell.Id && len(cell.NodeIds) > 0 && !slices.ContainsFunc(cell.NodeIds, func(id uint32) bool { return clusterMap.Nodes[id].GetDown() }) {
			otherCells = append(otherCells, cell)
		}
	}
	targets := s.sampleCells(ctx, otherCells)
	if len(targets) == 0 {
		return nil
	}
	if isBusy {
		s.moveByLoad(ranges, ownCell, ledInside+ledOutside, targets, loads)
	}
	if !includeSize {
		return nil
	}
	// Sizes lag behind moves, so none starts while another is in progress.
	replicas := s.host.ListReplicas()
	if slices.ContainsFunc(replicas, func(status replication.ReplicaStatus) bool { return !isSettledIn(status.Descriptor, ownCell) }) {
		return nil
	}
	return s.moveBySize(ctx, replicas, ranges, targets)
}

func isSettledIn(descriptor *replication.Descriptor, cell *clusterpb.Cell) bool {
	for _, replica := range descriptor.Replicas {
		if !slices.Contains(cell.NodeIds, replica.NodeId) {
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
	for _, i := range rand.Perm(len(cells))[:min(len(cells), sampledCellCount)] {
		nodeID := cells[i].NodeIds[rand.IntN(len(cells[i].NodeIds))]
		if load, err := indexpb.GetLoadMethod.Call(ctx, s.config.Transport, nodeID, rpc.LaneMetadata, &rpc.Empty{}); err == nil && !load.SpaceLow {
			loads = append(loads, cellLoad{cells[i], load})
		}
	}
	return loads
}

// moveByLoad counts a range for the cell that it is assigned to, so it need not wait for earlier
// moves to finish.
func (s *Server) moveByLoad(ranges []measuredRange, ownCell *clusterpb.Cell, ownLoad float64, targets []cellLoad, loads map[uint32]*indexpb.StoreLoad) {
	const minLoadShare = 1.0 / 256
	for _, candidate := range ranges {
		target, load := targets[rand.IntN(len(targets))], s.computeLoad(candidate.rates)
		_, incomingLoad := sumCellLoad(loads, target.cell)
		targetLoad := target.CellLoad + incomingLoad
		if !isSettledIn(candidate.descriptor, ownCell) || load < minLoadShare*ownLoad || targetLoad > loadImbalance*ownLoad || ownLoad-targetLoad < 1.9*load {
			continue
		}
		// In expectation, this cell keeps as much load as each target then has.
		if rand.Float64() >= (1-targetLoad/ownLoad)*float64(len(targets))/float64(len(targets)+1) {
			continue
		}
		s.startTask(func(ctx context.Context) {
			if err := s.move(ctx, candidate.descriptor, target.cell.Id); err != nil {
				s.config.Logger.Debug("index range did not move", "error", err)
			}
		})
	}
}

// moveBySize moves at most one range that is not busy, so that it does not undo moveByLoad.
func (s *Server) moveBySize(ctx context.Context, replicas []replication.ReplicaStatus, ranges []measuredRange, targets []cellLoad) error {
	const maxCandidateCount = 16
	ownSize, target := s.load.Load().SizeBytes, targets[rand.IntN(len(targets))]
	if float64(target.SizeBytes) > sizeImbalance*float64(ownSize) {
		return nil
	}
	busyLoad := s.computeBusyLoad()
	replicas = slices.DeleteFunc(replicas, func(status replication.ReplicaStatus) bool {
		return !status.IsLeader || slices.ContainsFunc(ranges, func(r measuredRange) bool {
			return r.descriptor.GroupId == status.Descriptor.GroupId && s.computeLoad(r.rates) >= busyLoad
		})
	})
	maxBytes := s.config.Source.Map().Settings().RangeMaxBytes
	for _, i := range rand.Perm(len(replicas))[:min(len(replicas), maxCandidateCount)] {
		size, err := s.host.EstimateDiskUsage(replicas[i].Descriptor)
		if err != nil {
			return err
		}
		if size == 0 || size < maxBytes/64 {
			continue
		}
		// The cell's leaders together move about half of the difference at most.
		moveCount := (ownSize - target.SizeBytes) / 2 / max(size, maxBytes/2)
		if rand.Uint64N(uint64(len(replicas[i].Descriptor.Replicas))) < moveCount {
			return s.move(ctx, replicas[i].Descriptor, target.cell.Id)
		}
		break
	}
	return nil
}
