package cluster

// SystemBucketID is the ID of the bucket of package systembucket. It is above every ID that control assigns, and in no map.
const SystemBucketID uint64 = 1 << 63

// SystemBucketName stands for that bucket in reports. It is not a valid name of an S3 bucket.
const SystemBucketName = ".system"

// GetBucketName returns the name of a bucket for a report, or "" if the map lacks it.
func (m *Map) GetBucketName(bucketID uint64) string {
	if bucketID == SystemBucketID {
		return SystemBucketName
	}
	return m.Buckets[bucketID].GetName()
}
