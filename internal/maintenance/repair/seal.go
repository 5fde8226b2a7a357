package repair

import (
	"context"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/timing"
)

const (
	maxConcurrentSeals = 32
	sealTimeout        = 5 * time.Minute
)

// runSeals seals the open extents whose writer is dead or whose group generation is old. An extent that
// cannot be sealed yet is tried again after a few polls, and delays no other.
func (s *Service) runSeals(ctx context.Context) {
	var running sync.Map
	tokens := make(chan struct{}, maxConcurrentSeals)
	for timing.Sleep(ctx, pollInterval) {
		rows, err := s.listExtents(ctx, s.listGroupsToPoll(s.config.Source.Map()), cluster.AbandonedExtents)
		s.logFailure(ctx, "abandoned extents could not be listed", err)
		for _, row := range rows {
			if _, isRunning := running.LoadOrStore(row.Id, nil); isRunning {
				continue
			}
			tokens <- struct{}{}
			s.workers.Go(func(context.Context) {
				err := s.sealExtent(ctx, row.Id)
				<-tokens
				if err != nil {
					s.logFailure(ctx, "abandoned extent could not be sealed", err, "extent_id", row.Id)
					timing.Sleep(ctx, 2*pollInterval)
				}
				running.Delete(row.Id)
			})
		}
	}
}

func (s *Service) sealExtent(ctx context.Context, extentID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, sealTimeout)
	defer cancel()
	if _, err := s.config.Sealer.Seal(ctx, extentID); err != nil {
		return err
	}
	s.metrics.seals.Inc()
	return nil
}
