package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/test/harness"
)

// preload writes -preload-bytes, or until every group has a sealed extent, and then restores the default
// settings.
func (s *scenario) preload(ctx context.Context) error {
	const roundBytes = 32 << 20
	var isFinished atomic.Bool
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.closeFilledGroups(taskContext, &isFinished) })
	tasks.Go(func() (err error) {
		step := bench.Step{Concurrency: 64, Duration: 5 * time.Minute}
		if s.repackWidth > 0 { // Repacking replaces the layout, so the size of the stripes has no effect.
			step.Concurrency = saturatingConcurrency / 4
		}
		if s.preloadBytes > 0 {
			defer isFinished.Store(true)
			_, err = s.runClients(taskContext, preloadWorkload, step, s.preloadBytes)
			return err
		}
		for totalBytes := 0; err == nil && !isFinished.Load(); totalBytes += roundBytes {
			if totalBytes > maxFillBytes {
				return fmt.Errorf("%d bytes did not reach every group; lower -extent-bytes", totalBytes)
			}
			_, err = s.runClients(taskContext, preloadWorkload, step, roundBytes)
		}
		return err
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	if s.repackWidth > 0 {
		if err := s.repackPreload(ctx); err != nil {
			return err
		}
	}
	sizes, err := s.ListWrittenSizes()
	if err != nil {
		return err
	}
	s.preloadKeys = harness.ListSmallKeys(sizes)
	p, err := s.measureProgress(ctx, nil)
	if err != nil {
		return err
	}
	log.Printf("%d drives; %d of %d groups hold %d sealed extents, %d MB with parity", len(s.Control.Map().Drives), len(p.hasData), len(s.Control.Map().Groups), p.extentCount, p.storedBytes/1e6)
	return s.ChangeSettings(ctx, map[string]string{"extent_max_bytes": "1GiB", "extent_max_age": "10m", "epoch_interval": "30s", "collection_interval": "1m", "repack_age": "6h"})
}

func (s *scenario) repackPreload(ctx context.Context) error {
	time.Sleep(settleTime) // The last extents are sealed.
	return errors.Join(s.ChangeSettings(ctx, map[string]string{"repack_age": "1s"}), s.WaitUntilNoExtent(ctx, harness.MayAwaitRepacking))
}

// closeFilledGroups directs new extents to the empty groups, because writers otherwise keep a group for
// several extents. It reopens all groups when none is empty or isFinished is set, and sets isFinished.
func (s *scenario) closeFilledGroups(ctx context.Context, isFinished *atomic.Bool) error {
	defer isFinished.Store(true)
	for shouldReopen := false; !shouldReopen; time.Sleep(progressInterval / 2) {
		p, err := s.measureProgress(ctx, nil)
		if err != nil {
			return err
		}
		if err := s.Control.ChangeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
			shouldReopen = isFinished.Load() || len(p.hasData) == m.CountIngestGroups() && len(m.Groups) > 0
			update := &clusterpb.MapUpdate{}
			for groupID := range p.hasData {
				group := m.Groups[groupID].CloneVT()
				if shouldReopen && group.State == clusterpb.Group_CLOSED {
					group.State = clusterpb.Group_ACTIVE
				} else if !shouldReopen && group.State == clusterpb.Group_ACTIVE {
					group.State = clusterpb.Group_CLOSED
				} else {
					continue
				}
				update.Groups = append(update.Groups, group)
			}
			return update, nil
		}); err != nil {
			return err
		}
	}
	return nil
}
