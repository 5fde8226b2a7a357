package adminapi

import "time"

// Severity is the health of the cluster, or the weight of a Finding.
type Severity string

// The severities.
const (
	SeverityOK Severity = "ok"
	// SeverityWarning means that redundancy or headroom is reduced.
	SeverityWarning Severity = "warning"
	// SeverityCritical means that requests fail, or would after one more failure.
	SeverityCritical Severity = "critical"
)

// Status is the state of the whole cluster. If Control.Reachable is false, it is derived from the
// answering node's cached map, and the figures about live nodes, drives, extents and capacity are unknown.
type Status struct {
	Time   time.Time `json:"time"`
	Health Severity  `json:"health"`
	// Converged means healthy, with no abandoned or two-site extent, no fence and no move.
	Converged  bool           `json:"converged"`
	Findings   []Finding      `json:"findings"`
	Version    VersionStatus  `json:"version"`
	Sites      []SiteStatus   `json:"sites"`
	Control    ControlStatus  `json:"control"`
	Index      IndexStatus    `json:"index"`
	Redundancy Redundancy     `json:"redundancy"`
	Capacity   Capacity       `json:"capacity"`
	Repair     Progress       `json:"repair"`
	Moves      Progress       `json:"moves"`
	Scrub      ScrubStatus    `json:"scrub"`
	Recovery   RecoveryStatus `json:"recovery"`
	Erasure    *ErasureStatus `json:"erasure,omitempty"`
	Jobs       []Job          `json:"jobs"`
}

// RecoveryStatus describes the copy of the index and of control on the data drives.
type RecoveryStatus struct {
	// Enabled is always true.
	Enabled bool `json:"enabled"`
	// PointAgeSeconds is the age of the oldest change that the last verified recovery point lacks.
	PointAgeSeconds float64 `json:"point_age_seconds"`
	// MasterKeyID is that of the master key under which new objects are encrypted, or empty.
	MasterKeyID string `json:"master_key_id"`
	// NextMasterKeyID is that of a key which all nodes hold, and which encrypts no object until the data drives have its cluster key.
	NextMasterKeyID string `json:"next_master_key_id,omitempty"`
	// LostMasterKeys are those that a recovery has given up.
	LostMasterKeys []LostMasterKey `json:"lost_master_keys,omitempty"`
}

// LostMasterKey is a master key under which objects may be encrypted, and which a recovery could not find.
type LostMasterKey struct {
	ID string `json:"id"`
	// HolderName is that of a node that has the key all the same, or empty.
	HolderName string `json:"holder,omitempty"`
	// Unused reports that the last scan for damaged objects found nothing under the key.
	Unused bool `json:"unused,omitempty"`
}

// VersionStatus is the progress of an upgrade.
type VersionStatus struct {
	ClusterVersion uint32 `json:"cluster_version"`
	// Held is the setting hold_cluster_version.
	Held bool `json:"held"`
	// NodeCounts counts the nodes that are not removed by their last reported release, or "unknown".
	NodeCounts map[string]int `json:"node_counts"`
}

// Finding is one problem. Its ID is stable across versions.
type Finding struct {
	ID       string   `json:"id"`
	Severity Severity `json:"severity"`
	Summary  string   `json:"summary"`
	// Affected lists the first of the AffectedCount components.
	Affected      []string `json:"affected"`
	AffectedCount int      `json:"affected_count"`
	Remedy        string   `json:"remedy"`
}

// SiteStatus counts the nodes and drives of a site that are not removed.
type SiteStatus struct {
	Name           string `json:"name"`
	Unavailable    bool   `json:"dark"`
	NodeCount      int    `json:"node_count"`
	NodesUp        int    `json:"nodes_up"`
	DriveCount     int    `json:"drive_count"`
	DrivesOnline   int    `json:"drives_online"`
	CapacityBytes  uint64 `json:"capacity_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	ShardBytes     uint64 `json:"shard_bytes"`
}

// ControlStatus describes the control group.
type ControlStatus struct {
	Reachable        bool     `json:"reachable"`
	Leader           string   `json:"leader"`
	Voters           []string `json:"voters"`
	VotersUp         int      `json:"voters_up"`
	MapVersion       uint64   `json:"map_version"`
	Epoch            uint64   `json:"epoch"`
	CollectableEpoch uint64   `json:"collectable_epoch"`
}

// IndexStatus describes the index.
type IndexStatus struct {
	Cells      []Cell `json:"cells"`
	RangeCount int    `json:"range_count"`
	// VotersUp is the lowest number of live voters of any range, of nine. A voter is live if its replica
	// is confirmed, verified and caught up. Keys without a serving leader have none.
	VotersUp        int     `json:"voters_up"`
	SizeBytes       uint64  `json:"size_bytes"` // of one replica's table files, which lack the most recent writes
	WritesPerSecond float64 `json:"writes_per_second"`
}

// Cell is an index cell.
type Cell struct {
	ID    uint32   `json:"id"`
	Nodes []string `json:"nodes"`
}

// Redundancy describes how many more shards the stored data can lose. An open extent counts as
// fully written on the drives that are online.
type Redundancy struct {
	Codes          []string `json:"codes"`
	FullMargins    []int    `json:"full_margins"` // Of a complete extent in each of Codes.
	GroupCount     int      `json:"group_count"`
	WritableGroups int      `json:"writable_groups"`
	FencingGroups  int      `json:"fencing_groups"`
	// MinimumMargin is the number of further drive losses that the weakest object survives. It is
	// negative if an object is unreadable.
	MinimumMargin int `json:"minimum_margin"`
	// MinimumSiteMargin is MinimumMargin after the further loss of the worst site. Both are lower bounds: a shard counts
	// as missing until repair has verified it, if its node was down at the seal.
	MinimumSiteMargin int `json:"minimum_site_margin"`
	// Histogram counts the sealed extents by margin, in ascending order.
	Histogram []MarginCount `json:"histogram"`
	// TwoSiteExtents were written during a site outage and await re-encoding.
	TwoSiteExtents uint64 `json:"two_site_extents"`
	// UnmeasuredTwoSiteExtents are those among them whose re-encoding waits for the seal of the other extents of their epoch.
	UnmeasuredTwoSiteExtents uint64 `json:"unmeasured_two_site_extents"`
	// AbandonedExtents are open extents that await a recovery seal, counted up to 10,000.
	AbandonedExtents uint32 `json:"abandoned_extents"`
}

// MarginCount is one bar of the redundancy histogram.
type MarginCount struct {
	Margin      int    `json:"margin"`
	ExtentCount uint64 `json:"extent_count"`
	DataBytes   uint64 `json:"data_bytes"`
}

// Capacity divides the drives' bytes. ShardBytes is the sum of the six fields that follow it.
type Capacity struct {
	TotalBytes     uint64 `json:"total_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	ShardBytes     uint64 `json:"shard_bytes"`
	// LiveBytes are the object bytes in sealed extents. Until the collector has measured an extent, they include its padding.
	LiveBytes uint64 `json:"live_bytes"`
	// PaddingBytes are the rest of the data shards: padding, headers, record directories and checksums.
	PaddingBytes     uint64 `json:"padding_bytes"`
	GarbageBytes     uint64 `json:"garbage_bytes"`
	ParityBytes      uint64 `json:"parity_bytes"`
	QuarantinedBytes uint64 `json:"quarantined_bytes"`
	// RecoveryBytes and RecoveryExtents hold checkpoints and change logs. No other figure counts those extents.
	RecoveryBytes   uint64 `json:"recovery_bytes"`
	RecoveryExtents uint64 `json:"recovery_extents"`
	// OpenBytes is the rest: open extents, preallocated space, and files that await deletion.
	OpenBytes uint64 `json:"open_bytes"`

	OpenExtents        uint64 `json:"open_extents"`
	SealedExtents      uint64 `json:"sealed_extents"`
	QuarantinedExtents uint64 `json:"quarantined_extents"`

	// The object bytes and the extents that await repacking, compaction or re-encoding, whether or not they are due.
	RepackBacklogBytes   uint64 `json:"repack_backlog_bytes"`
	RepackBacklogExtents uint64 `json:"repack_backlog_extents"`
	// RepackOverdue reports that one of them has missed the deadline of its rewrite.
	RepackOverdue bool `json:"repack_overdue"`

	// TwoSiteWriteBytes is what clients can still write without the absent site or, if there is none, without any one site.
	TwoSiteWriteBytes uint64 `json:"two_site_write_bytes"`
	// TwoSiteWriteDays is the time until then at the mean rate of the present outage. It is absent while that rate is unknown.
	TwoSiteWriteDays *float64 `json:"two_site_write_days,omitempty"`
}

// Progress describes repair, or the slot moves of drains and rebalancing. Bytes are shard bytes.
type Progress struct {
	BacklogBytes   uint64  `json:"backlog_bytes"`
	BacklogExtents uint64  `json:"backlog_extents"`
	GroupCount     int     `json:"group_count"`
	CompletedBytes uint64  `json:"completed_bytes"` // since the cluster was created
	BytesPerSecond float64 `json:"bytes_per_second"`
	// ETASeconds is absent while there is no backlog or no progress.
	ETASeconds float64 `json:"eta_seconds,omitempty"`
}

// ScrubStatus describes the scrubber.
type ScrubStatus struct {
	TotalBytes     uint64  `json:"total_bytes"`
	CompletedBytes uint64  `json:"completed_bytes"` // since the cluster was created
	BytesPerSecond float64 `json:"bytes_per_second"`
	// PassSeconds is the duration of a full pass at the current rate; absent while that is zero.
	PassSeconds   float64 `json:"pass_seconds,omitempty"`
	PeriodSeconds float64 `json:"period_seconds"`
	// OldestSeconds is the longest time for which an extent has been neither written nor scrubbed.
	OldestSeconds float64 `json:"oldest_seconds"`
	// RequestPending means that the pass that StartScrub asked for is incomplete.
	RequestPending bool `json:"request_pending"`
}

// Traffic is the S3 traffic of the gateways that answered. It covers at least the time since the
// previous request, or half a second if there was none for 30 s.
type Traffic struct {
	GatewayCount int                `json:"gateway_count"`
	Operations   []OperationTraffic `json:"operations"`
	// Uploads is the sum of PutObject, PostObject and UploadPart. It is absent without any.
	Uploads                *OperationTraffic `json:"uploads,omitempty"`
	ReceivedBytesPerSecond float64           `json:"received_bytes_per_second"`
	SentBytesPerSecond     float64           `json:"sent_bytes_per_second"`
}

// OperationTraffic is the traffic of one S3 operation. Latencies are within 5%, and omit responses with status 503.
type OperationTraffic struct {
	Name              string  `json:"name"`
	RequestsPerSecond float64 `json:"requests_per_second"`
	ErrorsPerSecond   float64 `json:"errors_per_second"`
	P50Seconds        float64 `json:"p50_seconds"`
	P99Seconds        float64 `json:"p99_seconds"`
}
