package server

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

const (
	confirmationInterval = time.Second
	// maxConfirmationAge is short enough that nodes find the next leader before it marks them down.
	maxConfirmationAge = 3 * time.Second
)

// renewConfirmation has a quorum confirm the leadership at intervals, until ctx ends.
func (l *leader) renewConfirmation(ctx context.Context) {
	for timing.Sleep(ctx, confirmationInterval) {
		_ = l.confirmLeadership(ctx) // A failure leaves confirmationTime unchanged.
	}
}

// getConfirmedLeader returns the local leader if a quorum has confirmed it within maxConfirmationAge, and otherwise
// nil. A replica whose event loop is blocked does not step down, and its heartbeats would keep nodes on an old map.
func (s *Server) getConfirmedLeader() *leader {
	l := s.leader.Load()
	if l != nil && time.Since(*l.confirmationTime.Load()) > maxConfirmationAge {
		l.liveness.restartSilence() // It may still lead, and must not count the heartbeats that it refuses as missing.
		return nil
	}
	return l
}
