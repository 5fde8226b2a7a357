package indexpb

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// NewBucketConfiguration returns the part of bucket that its ranges enforce.
func NewBucketConfiguration(bucket *clusterpb.Bucket) *BucketConfiguration {
	digest := sha256.Sum256(EncodeRow(&clusterpb.Bucket{LifecycleRules: bucket.LifecycleRules}))
	return &BucketConfiguration{
		Version: bucket.ConfigurationVersion, Versioning: bucket.Versioning, ObjectLock: bucket.ObjectLock, Feed: bucket.Feed,
		LifecycleRulesDigest: binary.BigEndian.Uint64(digest[:]),
	}
}

// KeepProtection gives c the irreversible settings of previous, which may be nil. Only a recovered control can
// lack them, and the bucket's keys may have histories and locks.
func (c *BucketConfiguration) KeepProtection(previous *BucketConfiguration) {
	c.Versioning = cmp.Or(c.Versioning, previous.GetVersioning())
	c.ObjectLock = cmp.Or(c.ObjectLock, previous.GetObjectLock())
	if c.ObjectLock != nil {
		c.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
	}
}
