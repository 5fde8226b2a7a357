package backup

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/timing"
)

// hasUnarchivedChanges reports whether the log may have neither an applied change nor a gap in its place.
func (g *group) hasUnarchivedChanges() bool { return len(g.pending) > 0 || g.lacksChanges() }

func (t *tracker) markSurvivors(groupIDs []uint64, isSurvivor bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, groupID := range groupIDs {
		if g := t.groups[groupID]; g != nil {
			g.isSurvivor = isSurvivor
		}
	}
}

// ArchiveSurvivors returns once the log has the buffered changes of the local replicas of groupIDs. Those groups have
// lost their quorum, so no leader will write them, and the next incarnation replaces their buffers.
func (s *Service) ArchiveSurvivors(ctx context.Context, groupIDs []uint64) error {
	s.markSurvivors(groupIDs, true)
	defer s.markSurvivors(groupIDs, false)
	for {
		pendingIDs := s.selectGroups(func(g *group) bool { return g.isSurvivor && g.hasUnarchivedChanges() })
		if len(pendingIDs) == 0 {
			return nil
		}
		if !timing.Sleep(ctx, LogInterval/4) {
			return fmt.Errorf("%d groups have changes that are not in the change log: %w", len(pendingIDs), ctx.Err())
		}
	}
}
