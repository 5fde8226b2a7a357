package backup

import (
	"time"

	"github.com/tristore/tristore/internal/cluster"
)

// Lag is the longest time for which a change on one store has been outside a verified recovery point.
type Lag struct {
	// Leaders covers the groups that the store leads.
	Leaders time.Duration
	// Replicas covers all its replicas. It matters only while a group has no leader, because a follower that is cut
	// off does not learn what its leader has written.
	Replicas time.Duration
}

// MeasureLag returns Lag.Leaders.
func (s *Service) MeasureLag() time.Duration { return s.MeasureLags().Leaders }

// MeasureLags returns zero while the store is closed.
func (s *Service) MeasureLags() (lag Lag) {
	host := s.runningHost.Load()
	if host == nil {
		return Lag{}
	}
	for groupID, groupLag := range s.measureGroupLags() {
		lag.Replicas = max(lag.Replicas, groupLag)
		// The leaders of the tracker are as old as the last write of the log.
		if status, _ := host.Status(groupID); status.IsLeader {
			lag.Leaders = max(lag.Leaders, groupLag)
		}
	}
	return lag
}

// measureGroupLags returns the lags that are not zero, by group ID. Cluster times survive a restart and a change of
// the leader, and monotonic times survive a wrong clock.
func (t *tracker) measureGroupLags() map[uint64]time.Duration {
	now := t.readClusterTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lags := map[uint64]time.Duration{}
	for groupID, g := range t.groups {
		addAge := func(monotonicTime time.Time, clusterMs int64) {
			if !monotonicTime.IsZero() {
				lags[groupID] = max(lags[groupID], time.Since(monotonicTime))
			}
			if clusterMs != 0 {
				lags[groupID] = max(lags[groupID], now.Sub(time.UnixMilli(clusterMs)))
			}
		}
		// A gap begins at the checkpoint at the earliest.
		addGap := func(startMs int64) {
			addAge(g.gapTime, max(startMs, cluster.DiscardFutureTime(g.coverage.CheckpointMs, now.UnixMilli())))
		}
		if len(g.pending) > 0 {
			addAge(g.pending[0].observedTime, g.pending[0].TimeMs)
		}
		if g.lacksChanges() {
			addGap(g.evictedMs)
		}
		if g.hasGap() {
			addGap(g.coverage.GapMs)
		}
	}
	return lags
}

// FindUnarchivedSinceMs returns the cluster time from which the log may have neither the changes of a group nor a gap
// for them. It returns zero if there are no such changes, and 1 if their time is unknown.
func (t *tracker) FindUnarchivedSinceMs(groupID uint64) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch g := t.groups[groupID]; {
	case g == nil:
		return 0
	case g.lacksChanges() || g.hasUnlinkedGap():
		return 1
	case len(g.pending) > 0:
		return max(1, cluster.DiscardFutureTime(g.pending[0].TimeMs, t.readClusterTime().UnixMilli()))
	default:
		return 0
	}
}
