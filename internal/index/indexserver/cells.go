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
	loadImbalance = 0.7
	sizeImbalance = 0.9
)

// cellLoad is the load of one store of a cell, all of whose stores hold the same ranges.
type cellLoad struct {
	cellID uint32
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
// Leaders decide independently, so each takes its share of the difference at random, and none
// starts a move while the loads are changing because of an earlier one.
func (s *Server) balanceCells(ctx context.Context, ranges []measuredRange, capacity float64) error {
	clusterMap := s.config.Source.Map()
	var ownCell *clusterpb.Cell
	var otherCells []*clusterpb.Cell
	for _, cell := range clusterMap.Cells {
		if slices.Contains(cell.NodeIds, s.config.Transport.NodeID()) {
			ownCell = cell
		} else if len(cell.NodeIds) > 0 && !slices.ContainsFunc(cell.NodeIds, func(id uint32) bool { return clusterMap.Nodes[id].GetDown() }) {
			otherCells = append(otherCells, cell)
		}
	}
	if ownCell == nil || len(otherCells) == 0 {
		return nil
	}
	replicas := s.host.ListReplicas()
	if slices.ContainsFunc(replicas, func(status replication.ReplicaStatus) bool { return !isSettledIn(status.Descriptor, ownCell) }) {
		return nil
	}
	targets := s.sampleCells(ctx, otherCells)
	if len(targets) == 0 {
		return nil
	}
	if movedCount, err := s.moveByLoad(ctx, ranges, targets, capacity); movedCount > 0 || err != nil {
		return err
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
			loads = append(loads, cellLoad{cells[i].Id, load})
		}
	}
	return loads
}

func (s *Server) moveByLoad(ctx context.Context, ranges []measuredRange, targets []cellLoad, capacity float64) (movedCount int, err error) {
	ownRate := s.load.Load().AppliedWritesPerSecond
	if ownRate < capacity {
		return 0, nil
	}
	for _, candidate := range ranges {
		target, rate := targets[rand.IntN(len(targets))], candidate.rates.admitted
		difference := ownRate - target.AppliedWritesPerSecond
		if rate < capacity/64 || target.AppliedWritesPerSecond > loadImbalance*ownRate || difference < 1.9*rate {
			continue
		}
		// In expectation, this cell keeps as much load as each target receives.
		if rand.Float64() < difference/ownRate*float64(len(targets))/float64(len(targets)+1) {
			if err := s.move(ctx, candidate.descriptor, target.cellID); err != nil {
				return movedCount, err
			}
			movedCount++
		}
	}
	return movedCount, nil
}

// moveBySize moves at most one range that takes no writes, so that it does not undo moveByLoad.
func (s *Server) moveBySize(ctx context.Context, replicas []replication.ReplicaStatus, ranges []measuredRange, targets []cellLoad) error {
	const maxCandidateCount = 16
	ownSize, target := s.load.Load().SizeBytes, targets[rand.IntN(len(targets))]
	if float64(target.SizeBytes) > sizeImbalance*float64(ownSize) {
		return nil
	}
	const busyRate = 100
	replicas = slices.DeleteFunc(replicas, func(status replication.ReplicaStatus) bool {
		return !status.IsLeader || slices.ContainsFunc(ranges, func(r measuredRange) bool {
			return r.descriptor.GroupId == status.Descriptor.GroupId && r.rates.admitted > busyRate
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
			return s.move(ctx, replicas[i].Descriptor, target.cellID)
		}
		break
	}
	return nil
}
