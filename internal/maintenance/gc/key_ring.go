package gc

import (
	"context"

	"github.com/tristore/tristore/internal/maintenance/backup"
)

func (c *collector) checkArchivedKeys(ctx context.Context, extentID uint64) error {
	return backup.CheckArchivedKeys(ctx, c.Source.Map(), c.config.Drives, c.Table, extentID)
}
