package indexserver

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/cluster"
)

const (
	maxConsistencyPollInterval = time.Minute
	consistencyCheckTimeout    = 10 * time.Minute
)

// runConsistencyChecks compares the replicas of every range that this store leads, one range at a
// time and once per audit period. A range's ID fixes its phase in the period, so no state is kept.
func (s *Server) runConsistencyChecks() {
	for lastPoll := s.config.Now(); ; {
		period := cluster.Duration(s.config.Source.Map().Settings().AuditPeriodMs)
		timer := time.NewTimer(min(max(period/4, tickInterval), maxConsistencyPollInterval))
		select {
		case <-timer.C:
		case <-s.ctx.Done():
			timer.Stop()
			return
		}
		now := s.config.Now()
		for _, status := range s.host.ListReplicas() {
			if rangeID := status.Descriptor.GroupId; status.IsLeader && period > 0 && hasPhasePassed(rangeID, period, lastPoll, now) {
				s.checkConsistency(rangeID)
			}
		}
		lastPoll = now
	}
}

func hasPhasePassed(rangeID uint64, period time.Duration, from, to time.Time) bool {
	phase := int64(rangeID % uint64(period))
	return (from.UnixNano()-phase)/int64(period) < (to.UnixNano()-phase)/int64(period)
}

func (s *Server) checkConsistency(rangeID uint64) {
	ctx, cancel := context.WithTimeout(s.ctx, consistencyCheckTimeout)
	defer cancel()
	outcome := "consistent"
	switch report, err := s.host.CheckConsistency(ctx, rangeID); {
	case s.ctx.Err() != nil:
		return
	case err != nil:
		outcome = "failed"
		s.config.Logger.Warn("replicas of an index range could not be compared", "range", rangeID, "error", err)
	case len(report.DivergedNodeIDs) > 0:
		outcome = "diverged"
		s.config.Logger.Error("replicas of an index range differ from the majority, and are being replaced", "range", rangeID, "nodes", report.DivergedNodeIDs)
	}
	s.metrics.consistencyChecks.WithLabelValues(outcome).Inc()
}
