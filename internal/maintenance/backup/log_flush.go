package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

const flushPollInterval = 10 * time.Millisecond

// flushLog returns once the log has every change of the leader's view, or shows a gap for it. It precedes each
// checkpoint: a recovery from a checkpoint that is newer than the log would keep deletions that undelete cannot find.
func (s *Service) flushLog(ctx context.Context, view *replication.View) error {
	descriptor, appliedIndex, err := view.ReadPosition()
	if err != nil {
		return err
	}
	if isLogged, err := s.isLogged(descriptor, appliedIndex); isLogged || err != nil {
		return err
	}
	select {
	case s.flushRequests <- struct{}{}:
	default: // The requested write has yet to begin.
	}
	ctx, cancel := context.WithTimeout(ctx, cluster.MaxRecoveryPointAge)
	defer cancel()
	for timing.Sleep(ctx, flushPollInterval) {
		if isLogged, err := s.isLogged(descriptor, appliedIndex); isLogged || err != nil {
			return err
		}
	}
	return fmt.Errorf("the changes up to entry %d are not in the change log: %w", appliedIndex, ctx.Err())
}

// isLogged reports whether the log has the changes of the keys of descriptor up to the applied entry at index, or shows
// a gap for them. It returns a NotLeaderError if that depends on another leader.
func (t *tracker) isLogged(descriptor *replication.Descriptor, index uint64) (bool, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position := makePosition(descriptor, index)
	switch g := t.groups[descriptor.GroupId]; {
	case g == nil:
	case g.hasGap() && !g.span.EqualVT(GetKeySpan(descriptor)): // Its links omit the keys that it has split off.
	case !position.IsAfter(g.linked), g.countBatchesUpTo(position) == 0 && !g.lacksChanges() && !g.hasUnlinkedGap():
		return true, nil
	case g.isLeader:
		return false, nil
	}
	return false, &replication.NotLeaderError{GroupID: descriptor.GroupId}
}

// FlushGroupLog returns once the log has every committed change of a group that host leads, and a checkpoint has
// closed any gap, at which a recovery of control would stop.
func (s *Service) FlushGroupLog(ctx context.Context, host *replication.Host, groupID uint64) error {
	view, err := host.Read(ctx, groupID)
	if err != nil {
		return err
	}
	err = s.flushLog(ctx, view)
	view.Close()
	for err == nil && s.hasOpenGap(groupID) {
		timing.Sleep(ctx, flushPollInterval)
		err = ctx.Err()
	}
	return err
}

// hasOpenGap reports whether the log of a group may lack changes that follow its checkpoint.
func (t *tracker) hasOpenGap(groupID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	g := t.groups[groupID]
	return g == nil || g.hasGap()
}
