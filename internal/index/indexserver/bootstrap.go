package indexserver

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/replication"
)

const (
	firstRangeID          = 1
	bootstrapTimeout      = 5 * time.Second
	bootstrapPollInterval = 100 * time.Millisecond
)

// runBootstrap returns when the map says that the first range exists. From then on no store creates
// it, so a cell that lost every disk is unavailable and not empty.
func (s *Server) runBootstrap() {
	for {
		mapChanged := s.config.Source.MapChanged()
		clusterMap := s.config.Source.Map()
		if clusterMap.Header.IndexBootstrapped {
			return
		}
		var poll <-chan time.Time
		if len(clusterMap.Cells) > 0 {
			if err := s.advanceBootstrap(clusterMap); err != nil && s.ctx.Err() == nil {
				s.config.Logger.Info("the first index range is not ready", "error", err)
			}
			poll = time.After(bootstrapPollInterval)
		}
		select {
		case <-mapChanged:
		case <-poll:
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Server) advanceBootstrap(clusterMap *cluster.Map) error {
	ctx, cancel := context.WithTimeout(s.ctx, bootstrapTimeout)
	defer cancel()
	if status, found := s.host.Status(firstRangeID); found {
		if !status.IsLeader {
			return nil
		}
		return s.config.MarkBootstrapped(ctx)
	}
	cell := clusterMap.Cells[slices.Min(slices.Collect(maps.Keys(clusterMap.Cells)))]
	if len(cell.NodeIds) == 0 || cell.NodeIds[0] != s.config.Transport.NodeID() {
		return nil
	}
	// The cached map can predate the flag.
	current, err := s.config.Source.RefreshMap(ctx)
	if err != nil || current.Header.IndexBootstrapped {
		return err
	}
	return s.host.Bootstrap(ctx, replication.BootstrapSpec{GroupID: firstRangeID, CellID: cell.Id, Members: listMembers(current, current.Cells[cell.Id])})
}
