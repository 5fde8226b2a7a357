package indexserver

import (
	"context"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/replication"
)

// startPresplit gives a busy range a counterpart in tomorrow's date prefix, with the same cell and
// leader, so that tomorrow's load starts as well spread as today's. It is repeated, and idempotent.
func (s *Server) startPresplit(active *activeRange, descriptor *replication.Descriptor) {
	lastKey, cell := active.getLastKey(), s.findOwnCell()
	if len(lastKey) < indexkey.BucketIDSize || cell == nil || !isSettledIn(descriptor, cell, s.config.Source.Map().FindOutage()) {
		return
	}
	keys := s.presplitter.ChooseKeys(rangestate.GetSpan(descriptor), lastKey)
	if len(keys) == 0 || active.isPresplitting.Swap(true) {
		return
	}
	s.startTask(func(ctx context.Context) {
		defer active.isPresplitting.Store(false)
		for _, key := range keys {
			if err := s.client.Presplit(ctx, key, cell.Id); err != nil {
				s.config.Logger.Debug("pre-split failed", "key", indexkey.Format(key), "error", err)
			}
		}
	})
}

// followPredecessor takes one step toward the cell and leader of today's counterpart of the range,
// unless the range has load of its own, by which it is balanced. The cell must be one that balancing would accept.
func (s *Server) followPredecessor(ctx context.Context, descriptor *replication.Descriptor, cellID, leaderID uint32) error {
	if rates, _ := s.findActiveRange(descriptor).describe(); s.isRangeBusy(rates) {
		return nil
	}
	if load := s.listLoads()[leaderID]; descriptor.CellId == cellID && load != nil && !load.DeclinesLeadership {
		s.host.TransferLeadership(descriptor.GroupId, leaderID)
	}
	clusterMap := s.config.Source.Map()
	cell := clusterMap.Cells[cellID]
	if descriptor.CellId == cellID || !isCellUp(clusterMap.FindOutage(), cell) || len(s.sampleCells(ctx, []*clusterpb.Cell{cell})) == 0 {
		return nil
	}
	return s.move(ctx, descriptor, cellID)
}
