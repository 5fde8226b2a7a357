package drive

import (
	"context"
	"maps"
	"time"

	"github.com/tristore/tristore/internal/rpc"
)

// deletedExtentRetention exceeds the timeout of every task that writes shards.
const deletedExtentRetention = time.Hour

// DeleteFinally is Delete for an extent whose row is deleted. The drive then refuses the delayed writes of a rebuild,
// which would create the file again after the sweep that proved its erasure.
func (c *Client) DeleteFinally(ctx context.Context, shard Shard) error {
	request := newShardRequest(ClassClient, shard, 0, 0)
	request.IsExtentDeleted = true
	_, err := trimMethod.Call(ctx, c.transport, shard.NodeID, rpc.LaneData, request)
	return annotateError(shard, err)
}

// recordExtentDeletion refuses the later writes to extentID. The deletion of its file queues behind the earlier ones.
func (d *drive) recordExtentDeletion(extentID uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.deletionTimes[extentID] = time.Now()
}

func (d *drive) expireExtentDeletions() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	cutoff := time.Now().Add(-deletedExtentRetention)
	maps.DeleteFunc(d.deletionTimes, func(_ uint64, deletionTime time.Time) bool { return deletionTime.Before(cutoff) })
}
