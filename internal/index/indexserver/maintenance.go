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
	idleRangeTicks = 30
	sizeCheckTicks = 10
	// Balancing needs two ticks to see the effect of its last round.
	balanceTicks     = 2
	sizeBalanceTicks = 3 * balanceTicks
	presplitTicks    = 2
)

// measuredRange is an active range that this store has led for long enough to know its load.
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
	for tick, lastTime := rand.IntN(sizeBalanceTicks), time.Now(); ; tick++ {
		select {
		case <-ticker.C:
		case <-s.ctx.Done():
			return
		}
		now := time.Now()
		elapsed := max(now.Sub(lastTime), tickInterval)
		lastTime = now
		ranges, loadByCell := s.maintainRanges(tick, elapsed)
		s.publishLoad(loadByCell)
		s.checkSpace()
		s.handOffUnarchivableRanges()
		s.balanceLeaders(ranges)
		if tick%balanceTicks != 0 {
			continue
		}
		if includeSize := tick%sizeBalanceTicks == 0; !isBalancingCells.Swap(true) {
			s.startTask(func(ctx context.Context) {
				defer isBalancingCells.Store(false)
				if includeSize {
					s.measureSize()
				}
				if err := s.balanceCells(ctx, ranges, includeSize); err != nil {
					s.config.Logger.Debug("index cells were not balanced", "error", err)
				}
			})
		}
	}
}

// computeFullRangeLoad returns the load of a range at its capacity in writes. range_write_limit does not
// limit reads, so it applies only if hasWrites is set. Otherwise a low limit would make the few reads of
// background jobs move ranges forever.
func (s *Server) computeFullRangeLoad(hasWrites bool) float64 {
	var writeLimit uint32
	if hasWrites {
		writeLimit = s.config.Source.Map().Settings().RangeWriteLimit
	}
	return s.computeLoad(rangeRates{offered: rangeRates{}.computeCapacity(writeLimit, s.config.TargetRequestRate)})
}

// isRangeBusy reports whether a range with these rates is worth a leader transfer or a pre-split.
func (s *Server) isRangeBusy(rates rangeRates) bool {
	return s.computeLoad(rates) >= min(s.computeFullRangeLoad(rates.offered > 0), 1)/8
}

// maintainRanges also returns the load that this store led during the tick, by assigned cell.
func (s *Server) maintainRanges(tick int, elapsed time.Duration) (ranges []measuredRange, loadByCell map[uint32]float64) {
	loadByCell = make(map[uint32]float64)
	settings, obstructedCount := s.config.Source.Map().Settings(), 0
	for _, active := range s.listActiveRanges() {
		rates := active.measureRates(elapsed)
		status, found := s.host.Status(active.id)
		if found {
			active.cellID = status.Descriptor.CellId
		}
		if status.IsLeader || rates.requests > 0 {
			loadByCell[active.cellID] += s.computeLoad(rates)
		}
		if active.idleTickCount++; rates != (rangeRates{}) {
			active.idleTickCount = 0
		}
		// A follower keeps the range only to report its reads. It has no requests that count as load.
		hasOnlyFollowerReads := found && active.ledTickCount == 0 && rates == rangeRates{reads: rates.reads} && rates.reads > 0
		if !status.IsLeader && hasOnlyFollowerReads {
			continue
		}
		if !status.IsLeader || active.idleTickCount > idleRangeTicks {
			s.mutex.Lock()
			delete(s.activeRanges, active.id)
			s.mutex.Unlock()
			continue
		}
		if active.ledTickCount++; active.ledTickCount >= balanceTicks {
			ranges = append(ranges, measuredRange{status.Descriptor, rates})
		}
		if _, splitBlockedReason := active.describe(); splitBlockedReason != "" {
			obstructedCount++
		}

		active.busyTickCount++
		if !s.isRangeBusy(rates) || rates.offered < rates.reads/4 {
			active.busyTickCount = 0
		}
		if active.busyTickCount > 0 && active.busyTickCount%presplitTicks == 0 && !settings.DisablePresplit {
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
	return ranges, loadByCell
}

func (s *Server) publishLoad(loadByCell map[uint32]float64) {
	load := &indexpb.StoreLoad{LedLoadByCell: loadByCell, SpaceLow: s.host.IsSpaceLow(), CannotArchive: s.cannotArchive()}
	load.HasLogExtent = load.CannotArchive && s.config.Observer.HasLogExtent()
	s.load.Store(load)
	if payload, err := load.MarshalVT(); err == nil {
		s.host.SetLivenessPayload(payload)
	}
}
