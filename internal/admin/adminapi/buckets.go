package adminapi

// BucketList holds every bucket, ordered by name.
type BucketList struct {
	Buckets []Bucket `json:"buckets"`
}

// Bucket is the usage of one bucket. Bytes are those that clients sent, without parity.
type Bucket struct {
	Name              string `json:"name"`
	Owner             string `json:"owner"`
	ObjectCount       uint64 `json:"object_count"`
	ObjectBytes       uint64 `json:"object_bytes"`
	NoncurrentCount   uint64 `json:"noncurrent_count"`
	NoncurrentBytes   uint64 `json:"noncurrent_bytes"`
	DeleteMarkerCount uint64 `json:"delete_marker_count"`
	// PartBytes belong to incomplete multipart uploads.
	PartBytes uint64 `json:"part_bytes"`
	// Complete is false while a range of the bucket has not been measured. The figures then omit that range.
	Complete bool `json:"complete"`
	// AgeSeconds is the age of the oldest measurement of a range that has changed since.
	AgeSeconds float64 `json:"age_seconds"`
}
