package indexpb

import "github.com/tristore/tristore/internal/cluster/clusterpb"

// NewBucketConfiguration returns the part of bucket that its ranges enforce.
func NewBucketConfiguration(bucket *clusterpb.Bucket) *BucketConfiguration {
	return &BucketConfiguration{Version: bucket.ConfigurationVersion, Versioning: bucket.Versioning, HasLifecycleRules: len(bucket.LifecycleRules) > 0}
}
