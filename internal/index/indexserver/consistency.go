package indexserver

import (
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/replication"
)

// runConsistencyChecks compares the replicas of every range that this store leads, once per audit period.
func (s *Server) runConsistencyChecks() {
	s.host.RunConsistencyChecks(s.ctx, replication.ConsistencySchedule{
		GetPeriod: func() time.Duration { return cluster.Duration(s.config.Source.Map().Settings().AuditPeriodMs) },
		Now:       s.config.Now,
		OnOutcome: func(outcome string) { s.metrics.consistencyChecks.WithLabelValues(outcome).Inc() },
	})
}
