// Package scrub finds damaged shards of sealed extents and marks their slots missing, which queues
// their repair. It never changes the bytes inside a seal.
//
// Each storage node scrubs the groups that it maintains, in two ways. The inventory compares file
// lengths with the extent table, about once a minute and when a drive returns. The verification reads
// every block within each scrub period, at the drives and at the rate that they enforce for scrubbing.
//
// Invariants:
//  1. A drive that does not answer is never reported as damaged.
//  2. An extent's scrubbed time and its damaged slots are stored by one update, so an interrupted
//     verification is repeated, on this node or on the group's next maintainer.
//  3. A false report costs repair one verification of that shard file, so two maintainers are harmless.
package scrub

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/worker"
)

const (
	// maxRoundInterval is the time between rounds, unless the scrub period is short.
	maxRoundInterval = time.Minute
	minRoundInterval = time.Second
	// The rounds in a short scrub period. One of verification is half of the time that follows the wait of a due extent.
	inventoryRoundsPerPeriod    = 4
	verificationRoundsPerPeriod = 32
	// callTimeout bounds a call to control, and a drive's listing.
	callTimeout = 30 * time.Second
)

// Config holds the dependencies of a Scrubber.
type Config struct {
	NodeID     uint32
	Source     cluster.Source
	Table      cluster.ExtentTable
	Drives     *drive.Client
	Reader     *reader.Reader // It uses the background class.
	Now        func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Scrubber scrubs the groups that its node maintains.
type Scrubber struct {
	config  Config
	metrics metrics
	workers *worker.Group
	// partialScrubs has a partialScrub by extent ID.
	partialScrubs sync.Map
}

// Start starts a Scrubber.
func Start(config Config) *Scrubber {
	s := &Scrubber{config: config, metrics: newMetrics(config.Registerer), workers: worker.NewGroup()}
	s.workers.Go(s.runInventories)
	s.workers.Go(s.runVerifications)
	return s
}

// Close stops the Scrubber and waits for its goroutines.
func (s *Scrubber) Close() {
	s.workers.Close()
}

func computeRoundInterval(clusterMap *cluster.Map, roundsPerPeriod int64) time.Duration {
	return max(min(cluster.Duration(clusterMap.Settings().ScrubPeriodMs/roundsPerPeriod), maxRoundInterval), minRoundInterval)
}

// waitForRound waits for one round interval, or until a map change satisfies isDue.
// It returns false once ctx has ended.
func (s *Scrubber) waitForRound(ctx context.Context, roundsPerPeriod int64, isDue func(*cluster.Map) bool) bool {
	return worker.WaitForInterval(ctx, s.config.Source.MapChanged, func() time.Duration {
		clusterMap := s.config.Source.Map()
		if isDue(clusterMap) {
			return 0
		}
		return computeRoundInterval(clusterMap, roundsPerPeriod)
	})
}

func (s *Scrubber) logFailure(ctx context.Context, task string, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, cluster.ErrExtentNotFound) && !errors.Is(err, extent.ErrExtentDeleted) {
		s.metrics.failures.Inc()
		s.config.Logger.Warn("scrub task failed and will be repeated", "task", task, "error", err)
	}
}
