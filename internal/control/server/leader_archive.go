package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/rpc"
)

// archiveTimeout bounds the delay of a change of access rights while no placement group accepts writes.
const archiveTimeout = 2 * time.Second

// maxSmallBucketBytes is the size up to which the row of a bucket is committed without admission.
const maxSmallBucketBytes = 16 << 10

// admitBucketChange admits large rows of buckets one at a time, and only while the buffer of the change log has no
// backlog, because an overflow leaves a gap in the log. The caller calls release once the change is applied or has failed.
func (l *leader) admitBucketChange(ctx context.Context, change *clusterpb.MapUpdate) (release func(), err error) {
	isLarge := func(bucket *clusterpb.Bucket) bool { return bucket.SizeVT() > maxSmallBucketBytes }
	if l.config.Observer == nil || !slices.ContainsFunc(change.GetBuckets(), isLarge) {
		return func() {}, nil
	}
	select {
	case l.largeChangeToken <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	release = func() { <-l.largeChangeToken }
	if err := l.config.Observer.WaitForBufferSpace(ctx); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// archiveAccessChange writes a committed change to the recovery extents if it can withdraw rights, so that a metadata
// recovery does not undo it. The change has taken effect also if that fails.
func (l *leader) archiveAccessChange(ctx context.Context, change *clusterpb.MapUpdate) {
	isRemoved := func(node *clusterpb.Node) bool { return node.State == clusterpb.Node_REMOVED }
	if len(change.GetAccessKeys()) == 0 && !slices.ContainsFunc(change.GetNodes(), isRemoved) {
		return
	}
	if _, err := l.confirmArchive(ctx, nil); err != nil {
		l.logger.Warn("a change of access rights is not in the recovery extents yet", "error", err)
	}
}

// confirmArchive returns nil once a metadata recovery would keep every committed change, and otherwise
// control.ErrNotArchived after archiveTimeout.
func (l *leader) confirmArchive(ctx context.Context, _ *controlpb.StatusRequest) (*rpc.Empty, error) {
	if l.config.FlushGroupLog == nil {
		return &rpc.Empty{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	err := l.config.FlushGroupLog(ctx, l.host, control.GroupID)
	if errors.Is(err, context.DeadlineExceeded) {
		err = control.ErrNotArchived
	}
	return &rpc.Empty{}, err
}
