package object

import (
	"context"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/release"
)

// AttributeDeletions returns a context whose deletions record accessKeyID, if the cluster version allows that.
func (s *Store) AttributeDeletions(ctx context.Context, accessKeyID string) context.Context {
	if !s.config.Source.Map().Supports(release.DeletionAttribution) {
		return ctx
	}
	return index.WithAccessKey(ctx, accessKeyID)
}
