package repair

import (
	"context"

	"github.com/tristore/tristore/internal/cluster"
)

// isMoveCancelled reports whether clusterMap shows the end of the move that a group had at generation.
func isMoveCancelled(clusterMap *cluster.Map, groupID uint32, generation uint64) bool {
	group := clusterMap.Groups[groupID]
	return group != nil && group.Generation >= generation && (group.Move == nil || group.Move.Id > generation)
}

// cancelWithMove calls cancel when the move that a group had at generation ends, and returns when ctx does. The
// destination of a copy watches the map itself, because a caller's cancellation does not reach a handler.
func (s *Service) cancelWithMove(ctx context.Context, cancel context.CancelFunc, groupID uint32, generation uint64) {
	for ctx.Err() == nil {
		changed := s.config.Source.MapChanged()
		if isMoveCancelled(s.config.Source.Map(), groupID, generation) {
			cancel()
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
