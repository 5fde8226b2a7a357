package indexpb

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// NewBucketConfiguration returns the part of bucket that its ranges enforce.
func NewBucketConfiguration(bucket *clusterpb.Bucket) *BucketConfiguration {
	digest := sha256.Sum256(EncodeRow(&clusterpb.Bucket{LifecycleRules: bucket.LifecycleRules}))
	return &BucketConfiguration{Version: bucket.ConfigurationVersion, Versioning: bucket.Versioning, LifecycleRulesDigest: binary.BigEndian.Uint64(digest[:])}
}
