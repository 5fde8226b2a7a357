package adminapi

import "time"

// RangeList holds every index range, in key order.
type RangeList struct {
	Ranges []Range `json:"ranges"`
}

// The values of Range.State.
const (
	RangeServing = "serving"
	// RangeLeaderless means that replicas exist, and that none of them serves.
	RangeLeaderless = "leaderless"
	// RangeLost stands for keys of which no reachable store has a replica. Only Start and End are known.
	RangeLost = "lost"
)

// Range describes one index range.
type Range struct {
	State      string   `json:"state"`
	ID         string   `json:"id"`
	Generation uint64   `json:"generation"`
	Start      Boundary `json:"start"`
	// End is absent for the last range.
	End                     *Boundary `json:"end,omitempty"`
	Cell                    uint32    `json:"cell"`
	Leader                  string    `json:"leader"` // empty if unknown
	Replicas                []string  `json:"replicas"`
	SizeBytes               uint64    `json:"size_bytes"`
	OfferedWritesPerSecond  float64   `json:"offered_writes_per_second"`
	AdmittedWritesPerSecond float64   `json:"admitted_writes_per_second"`
	ReadsPerSecond          float64   `json:"reads_per_second"`
	// SplitBlockedReason is why a range that needs a split has not split.
	SplitBlockedReason string `json:"split_obstacle,omitempty"`
	// Splits has those of the range and its ancestors that no earlier range of the list has.
	Splits []Split `json:"splits"`
	// HotPrefixes divide the range's load between them.
	HotPrefixes []HotPrefix `json:"hot_prefixes,omitempty"`
}

// HotPrefix is a part of a range's load whose keys share a prefix. It is estimated from a sample of keys.
type HotPrefix struct {
	Prefix          Boundary `json:"prefix"`
	WritesPerSecond float64  `json:"writes_per_second"`
	ReadsPerSecond  float64  `json:"reads_per_second"`
}

// Boundary is a position in the index, which is ordered by bucket ID and then by key.
type Boundary struct {
	BucketID uint64 `json:"bucket_id"`
	Bucket   string `json:"bucket"` // empty if no bucket has the ID
	Key      string `json:"key"`
}

// Split is one split of a range or of an ancestor. Parent and ParentGeneration identify it.
type Split struct {
	Time time.Time `json:"time"`
	// Reason is "manual", "load", "size" or "presplit".
	Reason                 string  `json:"reason"`
	Parent                 string  `json:"parent"`
	ParentGeneration       uint64  `json:"parent_generation"`
	RangeCount             uint32  `json:"range_count"`
	OfferedWritesPerSecond float64 `json:"offered_writes_per_second"`
}

// SplitRequest makes each key the first key of a range.
type SplitRequest struct {
	Bucket string   `json:"bucket"`
	Keys   []string `json:"keys"`
}

// ObjectRequest names an object. With Verify, every shard block of it is read and checked.
type ObjectRequest struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	Verify bool   `json:"verify"`
}

// ObjectLocation describes where an object is stored.
type ObjectLocation struct {
	Size     uint64         `json:"size"`
	Modified time.Time      `json:"modified"`
	Range    Range          `json:"range"`
	Extents  []ObjectExtent `json:"extents"`
	// Problems lists what a verification found. Each damaged shard has been queued for repair.
	Problems []string `json:"problems"`
	// Readable is set by a verification that read every byte and matched its checksums.
	Readable bool `json:"readable"`
}

// ObjectExtent describes the records of an object in one extent.
type ObjectExtent struct {
	ID          string  `json:"id"`
	Group       uint32  `json:"group"`
	State       string  `json:"state"`
	Code        string  `json:"code"`
	RecordCount int     `json:"record_count"`
	Bytes       uint64  `json:"bytes"`
	Margin      int     `json:"margin"`
	Shards      []Shard `json:"shards"`
}

// Shard describes one shard file.
type Shard struct {
	Slot int    `json:"slot"`
	Site string `json:"site"`
	Node string `json:"node"`
	Path string `json:"path"`
	// State is "present", "missing" or "offline"; after a verification, "valid", "absent", "corrupt"
	// or "offline".
	State string `json:"state"`
}

// DamageReport lists the objects that cannot be read now.
type DamageReport struct {
	ExtentCount int           `json:"extent_count"`
	Objects     []ObjectFault `json:"objects"`
	Truncated   bool          `json:"truncated"`
}

// ObjectFault is a problem of one object.
type ObjectFault struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// VersionID is empty for a current object without a version ID, and for an upload.
	VersionID string `json:"version_id,omitempty"`
	// UploadID is set if a part of that incomplete multipart upload is affected.
	UploadID string `json:"upload_id,omitempty"`
	Extent   string `json:"extent"`
	Reason   string `json:"reason"`
}

// AuditReport is the result of comparing the whole index with the extent table.
type AuditReport struct {
	KeyCount        uint64        `json:"key_count"`
	ReferencedBytes uint64        `json:"referenced_bytes"`
	DanglingCount   uint64        `json:"dangling_count"`
	Dangling        []ObjectFault `json:"dangling"`
	// SuspectExtentCount counts the extents that have a row but may be undecodable. ListDamaged returns their keys.
	SuspectExtentCount int `json:"suspect_extent_count"`
	// Undecryptable lists the versions and uploads whose master key is lost.
	Undecryptable            []ObjectFault `json:"undecryptable,omitempty"`
	IsUndecryptableTruncated bool          `json:"undecryptable_truncated,omitempty"`
}

// UploadUsage counts incomplete multipart uploads.
type UploadUsage struct {
	UploadCount int    `json:"upload_count"`
	Bytes       uint64 `json:"bytes"`
	// Truncated means that the figures cover only the first UploadCount uploads.
	Truncated bool `json:"truncated"`
}
