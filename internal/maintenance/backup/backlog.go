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

// hasRecentBacklog reports whether the buffer holds a backlog that began, or that the log has replaced, within maxBacklogDuration.
func (t *tracker) hasRecentBacklog() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.hasBacklogLocked() {
		return false
	}
	isExpired := func() bool { return time.Since(t.backlogStartTime) >= maxBacklogDuration }
	if t.backlogStartTime.IsZero() || isExpired() && t.hasReplacedBacklogLocked() {
		t.backlogStartTime = time.Now()
	}
	return !isExpired()
}

// hasReplacedBacklogLocked reports whether the log has taken batches since the last call, and the batches that are older than
// maxBacklogDuration form no backlog. Progress alone proves nothing, because it may be that of other groups and stores.
func (t *tracker) hasReplacedBacklogLocked() bool {
	if !t.hasArchivedBatches {
		return false
	}
	t.hasArchivedBatches = false
	oldBytes, cutoff := 0, time.Now().Add(-maxBacklogDuration)
	for _, g := range t.groups {
		for _, batch := range g.pending {
			if batch.observedTime.After(cutoff) {
				break
			}
			oldBytes += batch.countBytes()
		}
	}
	return oldBytes <= t.maxBufferedBytes/backlogDivisor
}

func (t *tracker) hasBacklogLocked() bool { return t.bufferedBytes > t.maxBufferedBytes/backlogDivisor }
