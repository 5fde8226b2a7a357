// Package release describes what this binary understands: its versions, and its messages' fields.
//
// One sequence of numbers serves as protocol version and as cluster version. A release that adds a
// command, a field of one, an RPC method or a stored format does so in three steps:
//
//  1. It declares the next Version here.
//  2. SupportedVersions returns the previous release's newest version and the new one.
//  3. It writes or sends the addition only if cluster.Map.Supports that version, and accepts it always,
//     because another node may learn of the new cluster version first.
package release

import "fmt"

// Name is the name of this release.
const Name = "0.4.0"

// Version identifies a set of commands, methods and formats. It has one byte in the handshake.
type Version uint32

// Baseline is the cluster version of release 0.3.0. Nothing in it needs a gate. A stopped cluster of an
// earlier release starts at this version.
const Baseline Version = 4

// Release040 is the cluster version of release 0.4.0. Each of its additions has an alias below.
const Release040 Version = 5

// MasterKey adds the master key to the map, and the rows of recovery points that are encrypted under it.
const MasterKey = Release040

// Encryption adds the key ring, its copies on the data drives, the envelopes of rows, and the encrypted secrets of access keys.
const Encryption = Release040

// ExtraMirroredParity adds the two-site geometry with local parity that can skip two slots of each site.
const ExtraMirroredParity = Release040

// NameTables adds the unnamed records of repacked extents, their name tables, and the list of those in an extent's row.
const NameTables = Release040

// RecordedErasure adds the time of the last complete erasure to the map.
const RecordedErasure = Release040

// DeletionAttribution adds the requester's access key to deletions, and the row that carries it into the change log.
const DeletionAttribution = Release040

// ProvisionalScrubs adds the results of scrubs to the updates of provisionally sealed extents.
const ProvisionalScrubs = Release040

// WorkBounds adds the times at which the settings shortened the bounds of background work to the map's header.
const WorkBounds = Release040

// DurableChanges adds the stored buffer of unarchived changes, its transfer in snapshots, the times and invalidations
// of the change log, and the markers and digests of checkpoints.
const DurableChanges = Release040

// LifecycleRoundTrip adds the parts of a lifecycle configuration that have no effect, but are returned as they were sent.
const LifecycleRoundTrip = Release040

// SplitKeys adds the first split key to the history of splits.
const SplitKeys = Release040

// PartitionedNodes adds the flag with which a node yields the background work of its placement groups.
const PartitionedNodes = Release040

// Incarnations adds abandoned replicas, and the commands that reconcile buckets after a metadata recovery.
const Incarnations = Release040

// ObjectLock adds retentions, legal holds, their bucket configuration, and the rights of access keys to versions and locks.
const ObjectLock = Release040

// BackgroundOrder adds the I/O classes of moves and of urgent rewrites.
const BackgroundOrder = Release040

// BulkRevocation adds the command that revokes access keys by their creation time.
const BulkRevocation = Release040

// SharedCheckpointMessages adds the messages of recovery extents that hold the rows or manifests of several checkpoints.
const SharedCheckpointMessages = Release040

// Range holds the versions from Oldest to Newest, inclusive.
type Range struct{ Oldest, Newest Version }

// SupportedVersions returns the versions at which this binary can run.
func SupportedVersions() Range { return Range{Oldest: Baseline, Newest: Release040} }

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
