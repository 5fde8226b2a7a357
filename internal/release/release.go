// Package release describes what this binary understands: its versions, and its messages' fields.
//
// One sequence of numbers serves as protocol version and as cluster version. A release that adds a
// command, a field of one, an RPC method or a stored format does so in three steps:
//
//  1. It declares the next Version here.
//  2. SupportedVersions includes the previous release's newest version and the new one.
//  3. It writes or sends the addition only if cluster.Map.Supports that version, and accepts it always,
//     because another node may learn of the new cluster version first.
package release

import "fmt"

// Name is the name of this release.
const Name = "0.4.0"

// Version identifies a set of commands, methods and formats. It has one byte in the handshake.
type Version uint32

// Baseline is the first cluster version. Nothing in it needs a gate.
const Baseline Version = 3

// LocalParity adds the geometries with local parity, and groups of more than 63 slots.
const LocalParity Version = 4

// Versioning adds object versions, tags and lifecycle rules.
const Versioning = LocalParity

// Repacking adds repack reasons and settings, batched relocations and the repack I/O class.
const Repacking = LocalParity

// MetadataRecovery adds recovery extents, their methods and header fields, and the setting checkpoint_period.
const MetadataRecovery = LocalParity

// ErasurePeriod adds the setting erasure_period, erasure requests and reports, and the erasure times of extents and stores.
const ErasurePeriod = LocalParity

// UsageReports adds the usage of buckets, the hot prefixes of ranges, and the index status STORE_FULL.
const UsageReports = LocalParity

// QuorumReads adds the reads that any replica of a range serves, and their replication messages.
const QuorumReads = LocalParity

// ConditionalDeletion adds the start of the quarantine to the command that deletes an extent's row.
const ConditionalDeletion = LocalParity

// ProvisionalSeals adds the provisional seals of open extents, and the updates of their rows.
const ProvisionalSeals = LocalParity

// SecondaryShards adds the rebuilding of several shards of an extent from the same source reads.
const SecondaryShards = LocalParity

// Release040 is the cluster version of release 0.4.0. docs/formats/README.md lists its additions.
const Release040 Version = 5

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
