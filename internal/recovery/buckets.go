package recovery

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
)

// reconfigureBuckets makes the ranges of a recovered cluster enforce the versioning states and lifecycle rules
// that control reports. Each store has its own recovery point, so either may have lost the latest change.
func (c *Client) reconfigureBuckets(ctx context.Context) error {
	clusterMap, err := c.readMap(ctx)
	if err != nil {
		return err
	}
	store := object.NewStore(object.Config{Buckets: c.control, Index: c.index, WaitForTime: c.control.WaitForTime})
	for _, bucket := range clusterMap.Buckets {
		if bucket.ConfigurationVersion == 0 || bucket.State == clusterpb.Bucket_DELETED {
			continue
		}
		if err := store.ConfigureBucket(ctx, bucket.Id, func(*clusterpb.Bucket) {}); err != nil {
			return fmt.Errorf("apply the versioning state and lifecycle rules of bucket %q: %w", bucket.Name, err)
		}
	}
	return nil
}
