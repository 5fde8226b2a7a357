package cluster

import "github.com/tristore/tristore/internal/cluster/clusterpb"

// CopyWithoutDocuments returns the fields of bucket that have a small, fixed size. A deleted bucket keeps only those.
func CopyWithoutDocuments(bucket *clusterpb.Bucket) *clusterpb.Bucket {
	return &clusterpb.Bucket{
		ModifiedVersion: bucket.ModifiedVersion, Id: bucket.Id, Name: bucket.Name, FormerName: bucket.FormerName, Owner: bucket.Owner,
		CreatedMs: bucket.CreatedMs, State: bucket.State, Versioning: bucket.Versioning, ObjectLock: bucket.ObjectLock, Feed: bucket.Feed,
		ConfigurationVersion: bucket.ConfigurationVersion, AppliedConfigurationVersion: bucket.AppliedConfigurationVersion,
		TransitionMinimumSize: bucket.TransitionMinimumSize,
	}
}
