package indexserver

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

const (
	tickInterval = time.Second
	// The other intervals are in ticks.
	idleRangeTicks     = 30
	sizeCheckTicks     = 10
	leaderBalanceTicks = 3
	cellBalanceTicks   = 5
	// A range is pre-split after this many ticks above busyShare of its capacity.
	presplitTicks = 2
	busyShare     = 1.0 / 8
)

// measuredRange is an active range that this store leads.
type measuredRange struct {
	descriptor *replication.Descriptor
	rates      rangeRates
}

// runMaintenance measures load, and starts the splits and moves that no request triggers.
func (s *Server) runMaintenance() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var isBalancingCells atomic.Bool
	// The random phase keeps the stores of a cell from acting on the same stale loads.
	for tick, lastTime := rand.IntN(leaderBalanceTicks*cellBalanceTicks), time.Now(); ; tick++ {
		select {
		case <-ticker.C:
		case <-s.ctx.Done():
			return
		}
		now := time.Now()
		elapsed := max(now.Sub(lastTime), tickInterval)
		lastTime = now
		capacity := getCapacity(s.config.Source.Map().Settings().RangeWriteLimit)
		ranges := s.maintainRanges(tick, elapsed, capacity)
		s.publishLoad(ranges, elapsed, tick%cellBalanceTicks == 0)
		if tick%leaderBalanceTicks == 0 {
			s.balanceLeaders(ranges, busyShare*capacity)
		}
		if tick%cellBalanceTicks == 0 && !isBalancingCells.Swap(true) {
			s.startTask(func(ctx context.Context) {
				defer isBalancingCells.Store(false)
				if err := s.balanceCells(ctx, ranges, capacity); err != nil {
					s.config.Logger.Debug("index cells were not balanced", "error", err)
				}
			})
		}
	}
}

func (s *Server) maintainRanges(tick int, elapsed time.Duration, capacity float64) []measuredRange {
	var ranges []measuredRange
	settings, obstructedCount := s.config.Source.Map().Settings(), 0
	for _, active := range s.listActiveRanges() {
		rates := active.measureRates(elapsed)
		status, _ := s.host.Status(active.id)
		if active.idleTickCount++; rates != (rangeRates{}) {
			active.idleTickCount = 0
		}
		if !status.IsLeader || active.idleTickCount > idleRangeTicks {
			s.mutex.Lock()
			delete(s.activeRanges, active.id)
			s.mutex.Unlock()
			continue
		}
		ranges = append(ranges, measuredRange{status.Descriptor, rates})
		if _, obstacle := active.describe(); obstacle != "" {
			obstructedCount++
		}

		if active.busyTickCount++; rates.offered < busyShare*capacity {
			active.busyTickCount = 0
		}
		if active.busyTickCount >= presplitTicks && !settings.DisablePresplit {
			s.startPresplit(active, status.Descriptor)
		}
		if maxBytes, written := settings.RangeMaxBytes, active.writtenBytes.Load(); maxBytes > 0 && written > 0 && (written > maxBytes/8 || tick%sizeCheckTicks == 0) {
			active.writtenBytes.Store(0)
			s.startTask(func(ctx context.Context) {
				s.noteSplitError(active, s.splitBySize(ctx, active, status.Descriptor, maxBytes))
			})
		}
	}
	s.metrics.obstructedRanges.Set(float64(obstructedCount))
	return ranges
}

func (s *Server) publishLoad(ranges []measuredRange, elapsed time.Duration, measureSize bool) {
	load := &indexpb.StoreLoad{
		AppliedWritesPerSecond: float64(s.appliedCount.Swap(0)) / elapsed.Seconds(),
		SizeBytes:              s.load.Load().SizeBytes,
		SpaceLow:               s.host.IsSpaceLow(),
	}
	for _, measured := range ranges {
		load.LedWritesPerSecond += measured.rates.admitted
	}
	if measureSize {
		if size, err := s.host.EstimateDiskUsage(&replication.Descriptor{}); err == nil {
			load.SizeBytes = size
			s.metrics.sizeBytes.Set(float64(size))
		}
	}
	s.load.Store(load)
	if payload, err := load.MarshalVT(); err == nil {
		s.host.SetLivenessPayload(payload)
	}
}
