package release

import "fmt"

// Name is the name of this release.
const Name = "0.6.0"

// Version identifies a set of commands, methods and formats. It has one byte in the handshake.
type Version uint32

// The cluster versions of the releases. A gate names an addition, which is an alias of one of them.
const (
	Release020 Version = 3
	Release030 Version = 4
	Release040 Version = 5
	Release050 Version = 6
	Release060 Version = 7
)

// TimeRecords adds control's record of the cluster time, and the time epoch that a reset starts.
const TimeRecords = Release050

// Baseline is the oldest version at which this binary runs. Nothing in it needs a gate, except in the state machine
// of control, which replays the logs of earlier releases.
const Baseline = Release040

// CommandChecksums adds the checksums that the commands of the index and of control carry from their senders.
const CommandChecksums = Release050

// ChainedLog adds the change digest to manifests. A recovery from such a checkpoint follows the digests of the log.
const ChainedLog = Release050

// SpareLogExtents adds the spare extents in which the change log continues while control is unavailable.
const SpareLogExtents = Release050

// ReclaimedSlots adds the flag of a drive whose rebuilds need the space of its former slots.
const ReclaimedSlots = Release050

// DriveOpenings adds the field of a drive that changes whenever its node opens it.
const DriveOpenings = Release060

// IndexStoreHistories adds the record of a node's replaced index stores, and a store's record that it has started empty.
const IndexStoreHistories = Release060

// SalvagedShards adds the record that a slot or a copy lacks only lost stripes, and the scrubs and damage hints of
// quarantined extents with such a stripe.
const SalvagedShards = Release050

// SystemBucket adds the objects of cluster.SystemBucketID, the jobs that store their state there, and the method admin.ReportJobs.
const SystemBucket = Release050

// Destinations adds the access key rows that describe a destination.
const Destinations = Release050

// BucketReplication adds the replication configuration of buckets.
const BucketReplication = Release050

// ExplicitOrigins adds the digests, times and revisions in the origins of replicated copies, the reserved names at a target,
// and the stored header of a restored version.
const ExplicitOrigins = Release060

// Inventories adds the inventory configurations of buckets.
const Inventories = Release050

// ReadCancellation adds the method drive.CancelRead.
const ReadCancellation = Release050

// CrossChecks adds the method index.CrossCheck, and the digests of the index's results.
const CrossChecks = Release050

// FollowerCommits adds the method index.SubscribeToResults, its update frames, and the acknowledgments that followers exchange for it. It needs
// the reads of every leader to wait for the entries that its followers can commit.
const FollowerCommits = Release050

// FinalTimes adds the mutations whose time is final at their commit, ADVANCE_TIME, and the times at which
// a version was restored or became noncurrent.
const FinalTimes = Release050

// ExtentTombstones adds the files that record the deletion of an extent to which the recovery point may refer.
const ExtentTombstones = Release050

// EarlyTombstones adds the method drive.CreateTombstone.
const EarlyTombstones = Release060

// RecordedOutputs adds the outputs of a repacked extent to its row and to its tombstones.
const RecordedOutputs = Release060

// SurveyedLogs adds the flag of a deletion state without which a quarantine waits for the leaders of the index to show a current log.
const SurveyedLogs = Release060

// LateLogRecords adds the method drive.RecordLateLog, and its files.
const LateLogRecords = Release060

// SharedWaits adds the method control.ListWaits.
const SharedWaits = Release060

// QuarantineHolds adds the holds of running undelete commands to the header.
const QuarantineHolds = Release060

// FreedQuarantines lets an extent without an intact slot be quarantined while deletions are suspended.
const FreedQuarantines = Release060

// AdoptedProtection exempts the versioning and the object lock that a recovery adopts from the limit of all buckets.
const AdoptedProtection = Release060

// OwnerReserves lets an owner with few buckets exceed the limits on the number and the bytes of all buckets.
const OwnerReserves = Release060

// OwnBucketRows adds the flags of a split and of a checksum request that drop the group-local rows of other ranges' buckets.
const OwnBucketRows = Release060

// ControlErasure adds the erasure reports of control's stores, the early drop of deleted buckets, and stored results without details.
const ControlErasure = Release060

// LoggedTimeEpochs adds the time epoch and the time of the write to change sets and manifests.
const LoggedTimeEpochs = Release060

// DownEpochs adds the epoch since which a node is down, and the epochs of the open extents in control's status.
const DownEpochs = Release050

// StopRequests adds the time until which a maintenance request waits to stop a node.
const StopRequests = Release050

// RelayedReports lets a node ask another one for the reports of a store that it cannot reach.
const RelayedReports = Release050

// BulkRevocation adds the command that revokes access keys by their creation time.
const BulkRevocation = Release050

// KeyRights adds administrators' keys without S3 access, and the rights to delete versions, to lock, and to bypass governance.
const KeyRights = Release050

// RecoveryPhases makes control reject a change of the header that is no transition of a metadata recovery.
const RecoveryPhases = Release050

// SealedPayloads adds the payloads outside TLS's records. The protocol versions of a connection's two ends select them.
const SealedPayloads = Release050

// SlowNodeReports adds the storage nodes that a gateway finds slow to its heartbeats.
const SlowNodeReports = Release050

// ExtraMirroredParity adds the two-site geometry with local parity that can skip two slots of each site.
const ExtraMirroredParity = Release050

// Encryption adds the master key, the key ring and its archive, wrapped secrets, and the envelopes of rows.
const Encryption = Release050

// LostKeyScans adds the envelopes in a scan of versions, and the header's list of the lost master keys that no object needs.
const LostKeyScans = Release060

// BackgroundOrder adds the I/O class of moves, the margins and minimum rates in the requests of rebuilds, rebuild_deadline,
// relayed triples, and the methods repair.FetchSum and drive.ProbeLink.
const BackgroundOrder = Release050

// SpanLookups adds the spans of index lookups and of range listings, and listings without idle followers.
const SpanLookups = Release050

// RangeJobs adds the completed passes that ranges store, the method index.Audit, and the request for an audit in the header.
const RangeJobs = Release050

// ObjectLock adds the locks of versions, the lock configuration of buckets, and the method control.ReadTime.
const ObjectLock = Release050

// RestoredRetention adds the time from which a restored version gets the default retention of its bucket.
const RestoredRetention = Release060

// RewriteLeases adds the method control.LeaseRewrite. Without it, a node rewrites the groups that it maintains.
const RewriteLeases = Release050

// OverdueWork adds the overdue work in control's status.
const OverdueWork = Release050

// NameTables adds unnamed records, the extents with their names, and the fields of an extent's row for both.
const NameTables = Release050

// MeasuredTime adds the time by which retentions end to the clock history and to the time record.
const MeasuredTime = Release050

// SkippedShards adds the acknowledged prefixes of the slots that a writer has skipped.
const SkippedShards = Release050

// Policies adds the policies of buckets and access keys, the public access block, roles, sessions and allow_anonymous_reads.
const Policies = Release050

// Feeds adds the outboxes of ranges with their commands and reads, the feeds and notification rules of buckets, and feed_retention.
const Feeds = Release050

// NodeWitnesses adds the methods witness.Register and witness.Resumption, the witnesses that a store's state names,
// and permanent_witnesses.
const NodeWitnesses = Release050

// AsyncWitnesses adds the sync counters in the responses of the index and of control, their publication by the method
// witness.ExchangeCounters, and what a store's state records of both.
const AsyncWitnesses = Release060

// CopyOrigins adds the origin of a snapshot's rows to a replica's state, to snapshot offers and to the answers of cross-checks.
const CopyOrigins = Release060

// VoterReverts adds the record of the absent cell members whose replacements can still be reverted.
const VoterReverts = Release050

// DelegatedSnapshots adds the method by which a leader lets a follower send a snapshot.
const DelegatedSnapshots = Release050

// Range holds the versions from Oldest to Newest, inclusive.
type Range struct{ Oldest, Newest Version }

// SupportedVersions returns the versions at which this binary can run.
func SupportedVersions() Range { return Range{Oldest: Baseline, Newest: Release060} }

// Contains reports whether version is in r.
func (r Range) Contains(version Version) bool { return r.Oldest <= version && version <= r.Newest }

// Overlaps reports whether r and other have a version in common.
func (r Range) Overlaps(other Range) bool {
	return r.Oldest <= other.Newest && other.Oldest <= r.Newest
}

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint(r.Newest)
	}
	return fmt.Sprintf("%d to %d", r.Oldest, r.Newest)
}
