package notification

import (
	"context"
	"errors"
	"time"

	"github.com/tristore/tristore/internal/feed"
)

// Batch is a message, and the position of the feed after it.
type Batch struct {
	Message
	Next      feed.Cursor
	Watermark time.Time
	events    []feed.Event // Also those that the rules have not selected.
}

// ReadBatch is feed.Service.Read for a consumer that cannot handle an error of its cursor. It returns a gap instead, with
// the oldest cursor. It takes the formatter after the read, so that the latest rules apply.
func ReadBatch(ctx context.Context, feeds *feed.Service, bucketID uint64, cursor feed.Cursor, limit int, wait time.Duration, getFormatter func() *Formatter) (Batch, error) {
	page, err := feeds.Read(ctx, bucketID, cursor, limit, wait)
	reason := ReasonCursorExpired
	switch {
	case err == nil:
		return Batch{getFormatter().FormatEvents(page.Events), page.Next, page.Watermark, page.Events}, nil
	case errors.Is(err, feed.ErrReset):
		reason = ReasonFeedReset
	case !errors.Is(err, feed.ErrCursorExpired):
		return Batch{}, err
	}
	oldest, err := feeds.GetOldestCursor(ctx, bucketID)
	return Batch{Message: getFormatter().FormatGap(reason), Next: oldest}, err
}
