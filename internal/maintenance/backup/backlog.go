package backup

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// backlogDivisor leaves three quarters of the buffer for the changes that are admitted and not yet applied.
	backlogDivisor = 4
	// maxBacklogDuration is the time after which a backlog counts as a stalled log. Nothing waits for a stalled log,
	// because a full cluster needs deletions to make it writable again.
	maxBacklogDuration = cluster.MaxRecoveryPointAge
)

// BufferCapacity implements replication.ChangeObserver.
func (t *tracker) BufferCapacity() int { return t.maxBufferedBytes }

// WaitForBufferSpace implements replication.ChangeObserver.
func (s *Service) WaitForBufferSpace(ctx context.Context) error {
	for s.hasRecentBacklog() {
		timing.Notify(s.flushRequests)
		if !timing.Sleep(ctx, flushPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// hasRecentBacklog reports whether the buffer holds a backlog that began within maxBacklogDuration.
func (t *tracker) hasRecentBacklog() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.hasBacklogLocked() {
		return false
	}
	if t.backlogStartTime.IsZero() {
		t.backlogStartTime = time.Now()
	}
	return time.Since(t.backlogStartTime) < maxBacklogDuration
}

func (t *tracker) hasBacklogLocked() bool { return t.bufferedBytes > t.maxBufferedBytes/backlogDivisor }
