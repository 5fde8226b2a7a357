package rebuild

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/test/harness"
)

const (
	// smallExtentBytes reaches every group with few bytes.
	smallExtentBytes = 32 << 10
	roundBytes       = 32 << 20
	maxRoundCount    = 32
)

// preload writes -preload-bytes, or until every group has a sealed extent, and then restores the default
// settings.
func (s *scenario) preload(ctx context.Context) error {
	var err error
	switch {
	case s.preloadBytes == 0 && s.repackWidth > 0:
		err = s.fillWideGroups(ctx)
	case s.preloadBytes == 0:
		err = s.fillIngestGroups(ctx)
	case s.repackWidth > 0:
		err = s.writeAndRepack(ctx, s.preloadBytes)
	default:
		err = s.writeToIngestGroups(ctx, s.preloadBytes)
	}
	if err != nil {
		return err
	}
	sizes, err := s.ListWrittenSizes()
	if err != nil {
		return err
	}
	s.preloadKeys = harness.ListSmallKeys(sizes)
	if s.preloadBytes == 0 && s.repackWidth > 0 { // Repacking has emptied the ingest groups.
		if err := errors.Join(s.ChangeSettings(ctx, map[string]string{"extent_max_bytes": strconv.Itoa(smallExtentBytes)}), s.fillIngestGroups(ctx)); err != nil {
			return err
		}
	}
	p, err := s.measureProgress(ctx, nil)
	if err != nil {
		return err
	}
	log.Printf("%d drives; %d of %d groups hold %d sealed extents, %d MB with parity", len(s.Control.Map().Drives), len(p.hasData), len(s.Control.Map().Groups), p.extentCount, p.storedBytes/1e6)
	return s.ChangeSettings(ctx, map[string]string{"extent_max_bytes": "1GiB", "extent_max_age": "10m", "epoch_interval": "30s", "collection_interval": "1m", "quarantine_period": "1d"})
}

func (s *scenario) fillIngestGroups(ctx context.Context) error {
	return s.fillGroups(ctx, isIngestGroup, func(int) error { return s.writeObjects(ctx, roundBytes) })
}

func (s *scenario) fillWideGroups(ctx context.Context) error {
	return s.fillGroups(ctx, cluster.IsWideGroup, func(emptyCount int) error {
		return s.writeAndRepack(ctx, int64(emptyCount)*s.extentBytes*3/2+roundBytes)
	})
}

func isIngestGroup(group *clusterpb.Group) bool { return !cluster.IsWideGroup(group) }

// fillGroups calls writeRound until none of the selected groups is empty.
func (s *scenario) fillGroups(ctx context.Context, isSelected func(*clusterpb.Group) bool, writeRound func(emptyCount int) error) error {
	for range maxRoundCount {
		p, err := s.measureProgress(ctx, nil)
		if err != nil {
			return err
		}
		emptyCount := p.countEmptyGroups(s.Control.Map(), isSelected)
		if emptyCount == 0 {
			return nil
		}
		log.Printf("%d groups are empty", emptyCount)
		if err := s.directToEmptyGroups(ctx, isSelected, func() error { return writeRound(emptyCount) }); err != nil {
			return err
		}
	}
	return fmt.Errorf("%d rounds of writes did not reach every group; lower -extent-bytes", maxRoundCount)
}

func (s *scenario) writeObjects(ctx context.Context, byteCount int64) error {
	step := bench.Step{Concurrency: 64, Duration: 5 * time.Minute}
	if s.repackWidth > 0 || s.preloadBytes > 0 { // Only filling every group with few bytes needs small stripes.
		step.Concurrency = saturatingConcurrency / 4
	}
	_, err := s.runClients(ctx, preloadWorkload, step, byteCount)
	return err
}

func (s *scenario) writeAndRepack(ctx context.Context, byteCount int64) error {
	if err := s.writeToIngestGroups(ctx, byteCount); err != nil {
		return err
	}
	time.Sleep(settleTime)           // The last extents are sealed.
	defer time.Sleep(settleTime / 2) // The last merges end.
	return errors.Join(s.ChangeSettings(ctx, map[string]string{"repack_age": "1s"}), s.WaitUntilNoExtent(ctx, harness.MayAwaitRepacking),
		s.ChangeSettings(ctx, map[string]string{"repack_age": "6h"}))
}

func (s *scenario) writeToIngestGroups(ctx context.Context, byteCount int64) error {
	return s.directToEmptyGroups(ctx, isIngestGroup, func() error { return s.writeObjects(ctx, byteCount) })
}

// directToEmptyGroups closes each selected group that has data while write runs, because writers otherwise keep a
// group for several extents. It reopens them when none is empty, or write has returned.
func (s *scenario) directToEmptyGroups(ctx context.Context, isSelected func(*clusterpb.Group) bool, write func() error) error {
	var isFinished atomic.Bool
	var closer errgroup.Group
	closer.Go(func() error {
		for shouldReopen := false; !shouldReopen; time.Sleep(progressInterval) {
			p, err := s.measureProgress(ctx, nil)
			if err != nil {
				return err
			}
			shouldReopen = isFinished.Load() || p.countEmptyGroups(s.Control.Map(), isSelected) == 0
			if err := s.setClosedGroups(ctx, isSelected, func(groupID uint32) bool { return p.hasData[groupID] && !shouldReopen }); err != nil {
				return err
			}
		}
		return nil
	})
	err := write()
	isFinished.Store(true)
	return errors.Join(err, closer.Wait())
}

func (s *scenario) setClosedGroups(ctx context.Context, isSelected func(*clusterpb.Group) bool, shouldClose func(groupID uint32) bool) error {
	return s.Control.ChangeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		update := &clusterpb.MapUpdate{}
		for _, group := range m.Groups {
			changed := group.CloneVT()
			switch {
			case group.State == clusterpb.Group_ACTIVE && shouldClose(group.Id):
				changed.State = clusterpb.Group_CLOSED
			case group.State == clusterpb.Group_CLOSED && !shouldClose(group.Id):
				changed.State = clusterpb.Group_ACTIVE
			}
			if isSelected(group) && changed.State != group.State {
				update.Groups = append(update.Groups, changed)
			}
		}
		return update, nil
	})
}
