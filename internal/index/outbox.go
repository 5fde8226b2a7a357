package index

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/rpc"
)

// OutboxWatchTimeout is how long a store waits for a new hint.
const OutboxWatchTimeout = 2 * time.Second

// WatchOutboxes returns hints of the pending outboxes in the ranges that one store leads.
func (c *Client) WatchOutboxes(ctx context.Context, nodeID uint32, request *indexpb.WatchOutboxesRequest) (*indexpb.PendingOutboxList, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*OutboxWatchTimeout)
	defer cancel()
	return indexpb.WatchOutboxesMethod.Call(ctx, c.config.Transport, nodeID, rpc.LaneMetadata, request)
}

// VisitPendingOutboxes reads every range of a bucket, and calls visit with its pending outbox or nil.
// Like the other calls of this file, it fails with ErrStaleConfiguration if a range has another feed.
func (c *Client) VisitPendingOutboxes(ctx context.Context, bucketID, feedID uint64, visit func(*indexpb.PendingOutbox)) error {
	query := &indexpb.OutboxQuery{FeedId: feedID}
	return c.visitRanges(ctx, indexkey.BucketSpan(bucketID), func(key []byte) *operation {
		return newReadOperation(&indexpb.Read{Kind: indexpb.Read_PENDING_OUTBOX, Key: key, OutboxQuery: query})
	}, func(op *operation) *operation {
		visit(op.result.Details.GetPendingOutbox())
		return nil
	})
}

// ReadOutbox returns rows of anchor in order.
func (c *Client) ReadOutbox(ctx context.Context, anchor []byte, query *indexpb.OutboxQuery) (*indexpb.OutboxPage, error) {
	result, err := c.read(ctx, &indexpb.Read{Kind: indexpb.Read_OUTBOX_ROWS, Key: anchor, OutboxQuery: query})
	return result.GetDetails().GetOutboxPage(), err
}

// TrimOutbox tells the range of anchor that the feed has stored the position of trim, which is its own or an ancestor's.
func (c *Client) TrimOutbox(ctx context.Context, anchor []byte, trim *indexpb.OutboxTrim) error {
	for {
		result, err := c.executeCommand(ctx, &indexpb.Mutation{Kind: indexpb.Mutation_TRIM_OUTBOX, Key: anchor, Arguments: &indexpb.Arguments{OutboxTrim: trim}})
		if err != nil || !result.Details.GetHasOutboxRows() {
			return err
		}
	}
}
