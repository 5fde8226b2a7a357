package integrity

import (
	"bytes"

	"github.com/tristore/tristore/internal/replication/election"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// Comparison is one replica's part in a consistency check, which finds rows that differ although the logs agree.
//
//  1. The leader commits a request. Each replica that applies it hashes its descriptor and rows at that index.
//  2. The replicas report their digests, and repeat them when the leader reminds them.
//  3. The leader sends the digest of a majority to all replicas, also to those that are still hashing.
//  4. A replica that has both digests applies the result to every local replica in the compared span, because
//     children may have split off meanwhile. One that differs has diverged, and needs a snapshot.
type Comparison struct {
	CheckID, Index uint64
	Descriptor     *pb.Descriptor
	// Each digest is nil until it is known.
	digest, majorityDigest []byte
}

// IsRunning reports whether the replica is still hashing. It may be called on a nil comparison.
func (c *Comparison) IsRunning() bool { return c != nil && c.digest == nil }

// RecordDigest takes the digest of the local rows.
func (c *Comparison) RecordDigest(digest []byte) { c.digest = digest }

// RecordMajorityDigest takes the digest of step 3.
func (c *Comparison) RecordMajorityDigest(digest []byte) { c.majorityDigest = bytes.Clone(digest) }

// MakeReport returns the message of step 2.
func (c *Comparison) MakeReport() *pb.Message {
	return &pb.Message{Kind: pb.MessageKind_KIND_CHECKSUM_RESULT, Nonce: c.CheckID, Index: c.Index, Context: c.digest}
}

// Result is Undecided until both digests are known.
func (c *Comparison) Result() Result {
	switch {
	case c.digest == nil || c.majorityDigest == nil:
		return Undecided
	case bytes.Equal(c.digest, c.majorityDigest):
		return Agrees
	}
	return Differs
}

// FindMajorityDigest returns the digest that a quorum of descriptor has reported. digests is indexed by replica ID.
func FindMajorityDigest(descriptor *pb.Descriptor, digests map[uint64]string) (digest string, found bool) {
	for _, digest := range digests {
		if election.HasQuorum(descriptor, func(member *pb.Replica) bool { return digests[member.ReplicaId] == digest }) {
			return digest, true
		}
	}
	return "", false
}
