package growth

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

const (
	maxDeviation = 0.1
	sizeScale    = 0.1
	pollInterval = 200 * time.Millisecond
	// Moves have ended once none was in progress for quietTime.
	quietTime   = 5 * time.Second
	moveTimeout = 5 * time.Minute
)

type scenario struct {
	options
	*harness.Cluster
}

func (s *scenario) run(ctx context.Context, grown *config.Cluster) error {
	if err := s.fillDrives(ctx); err != nil {
		return err
	}
	if err := s.measureMoves(ctx, "before the growth", func() error { return nil }); err != nil {
		return err
	}
	growthErr := s.measureMoves(ctx, "growth", func() error { return s.addNodes(grown) })
	drainErr := s.measureMoves(ctx, "drain", func() error { return s.drainLastNodes(ctx) })
	return errors.Join(growthErr, drainErr, s.CheckReadBack(ctx, s.Describe().Nodes))
}

func (s *scenario) fillDrives(ctx context.Context) error {
	const bytesPerObjectByte = 3 // With padding, and with a margin for the last round.
	for {
		usage, err := s.measureDrives(ctx)
		if err != nil || usage.fill >= s.fill {
			return err
		}
		maxBytes := int64(max(s.fill-usage.fill, 0.02) * usage.capacityBytes / bytesPerObjectByte)
		step := bench.Step{Concurrency: 256, Duration: moveTimeout}
		if _, err := s.RunLoad(ctx, harness.Load{Nodes: s.Describe().Nodes, Workload: "put", SizeScale: 4 * sizeScale, Step: step, MaxBytes: maxBytes}); err != nil {
			return err
		}
	}
}

func (s *scenario) addNodes(grown *config.Cluster) (err error) {
	if err := harness.WriteConfig(s.DataDirectory, grown); err != nil {
		return err
	}
	initialCount := len(s.Config.Nodes)
	if s.Config, err = config.Load(s.Describe().ConfigPath); err != nil {
		return err
	}
	_, err = s.Config.InitializeSecurity()
	for _, member := range s.Config.Nodes[initialCount:] {
		err = errors.Join(err, s.StartNode(member.Name))
	}
	return err
}

// drainLastNodes drains a node in every site. Each site stores the same bytes, so a smaller one is fuller
// whatever the rebalancer does.
func (s *scenario) drainLastNodes(ctx context.Context) error {
	return s.Control.ChangeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		change := &clusterpb.MapUpdate{}
		for _, member := range s.Config.Nodes[len(s.Config.Nodes)-cluster.SiteCount:] {
			drained := m.Nodes[member.ID()].CloneVT()
			drained.State = clusterpb.Node_DRAINING
			change.Nodes = append(change.Nodes, drained)
		}
		return change, nil
	})
}

// measureMoves calls start, runs the main job until the moves end, and checks the drives.
func (s *scenario) measureMoves(ctx context.Context, period string, start func() error) error {
	before, err := s.measureDrives(ctx)
	if err != nil {
		return err
	}
	if err := start(); err != nil {
		return err
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	var load errgroup.Group
	load.Go(func() error {
		step := bench.Step{Rate: s.putRate, Duration: moveTimeout}
		measured, err := s.RunLoad(loadContext, harness.Load{Nodes: s.Describe().Nodes, Workload: "main", SizeScale: sizeScale, Step: step})
		if measured != nil {
			harness.LogLatencies(period, measured, 0, moveTimeout)
			return nil
		}
		return err
	})
	duration, moveErr := s.followMoves(ctx)
	stopLoad()
	if err := errors.Join(moveErr, load.Wait()); err != nil {
		return err
	}
	after, err := s.waitForCleanDrives(ctx)
	if err != nil {
		return err
	}
	log.Printf("%s: %.0f MB copied in %.1f s; %d drives in %d groups are %.1f%% full, from %+.1f%% to %+.1f%% of that", period,
		(after.copiedBytes-before.copiedBytes)/1e6, duration.Seconds(), after.driveCount, len(s.Control.Map().Groups), 100*after.fill, 100*after.lowest, 100*after.highest)
	if deviation := math.Max(-after.lowest, after.highest); deviation > maxDeviation {
		return fmt.Errorf("%s: a drive is %.1f%% from the mean fill, expected at most %.0f%%", period, 100*deviation, 100*maxDeviation)
	}
	return nil
}

// followMoves returns the time until the last move ended. It fails if an extent that was complete at
// the start lacks a shard at any poll.
func (s *scenario) followMoves(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	isComplete := map[uint64]bool{}
	err := cluster.VisitExtents(ctx, s.Control, cluster.ExtentQuery{GroupIDs: s.Control.Map().ListGroupIDs()}, func(row *clusterpb.Extent) error {
		isComplete[row.Id] = row.State == clusterpb.Extent_SEALED && row.MissingSlots().IsEmpty()
		return nil
	})
	startTime, moveTime := time.Now(), time.Now()
	for err == nil && time.Since(moveTime) < quietTime {
		timing.Sleep(ctx, pollInterval)
		m := s.Control.Map()
		if slices.ContainsFunc(m.ListGroupIDs(), func(groupID uint32) bool { return !cluster.AcceptsExtents(m.Groups[groupID]) }) {
			moveTime = time.Now()
		}
		err = cluster.VisitExtents(ctx, s.Control, cluster.ExtentQuery{GroupIDs: m.ListGroupIDs(), Filter: cluster.DegradedExtents}, func(row *clusterpb.Extent) error {
			if isComplete[row.Id] {
				return fmt.Errorf("extent %x was complete, and now lacks slots %v", row.Id, row.MissingSlots())
			}
			return nil
		})
	}
	return moveTime.Sub(startTime), err
}
