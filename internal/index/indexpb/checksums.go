package indexpb

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/tristore/tristore/internal/rpc"
)

// ComputeMutationChecksum returns the element of WriterBatch.Checksums for mutation.
func (b *WriterBatch) ComputeMutationChecksum(mutation *Mutation) uint64 {
	return ComputeEncodedMutationChecksum(b.WriterId, b.Watermark, encodeMessage(mutation))
}

// ComputeEncodedMutationChecksum is WriterBatch.ComputeMutationChecksum for an encoded mutation.
func ComputeEncodedMutationChecksum(writerID, watermark uint64, encoded []byte) uint64 {
	return hashWords(writerID, watermark, xxhash.Sum64(encoded))
}

func hashWords(first, second, third uint64) uint64 {
	var words [24]byte
	binary.BigEndian.PutUint64(words[0:], first)
	binary.BigEndian.PutUint64(words[8:], second)
	binary.BigEndian.PutUint64(words[16:], third)
	return xxhash.Sum64(words[:])
}

func encodeMessage(message rpc.Message) []byte {
	encoded := make([]byte, message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(encoded); err != nil {
		panic(fmt.Sprintf("encode index message %T: %v", message, err))
	}
	return encoded
}

// NeedsDigest reports whether a result with status s can come from the rows, and is therefore void without its digest.
func (s Status) NeedsDigest() bool {
	switch s {
	case Status_WRONG_OWNER, Status_OVERLOADED, Status_UNKNOWN, Status_INVALID, Status_STORE_FULL:
		return false
	default:
		return true
	}
}

// Encode returns the form in which one store passes r to another.
func (r *Read) Encode() []byte { return encodeMessage(r) }

// ComputeReadDigest returns the Digest of r as the result of encodedRead.
func (r *Result) ComputeReadDigest(encodedRead []byte) uint64 {
	return r.computeDigest(xxhash.Sum64(encodedRead))
}

// ComputeMutationDigest returns the Digest of r as the result of a mutation. The command's checksum covers the rest of the request.
func (r *Result) ComputeMutationDigest(writerID uint64, mutation *Mutation) uint64 {
	return r.computeDigest(hashWords(writerID, mutation.Sequence, uint64(mutation.Kind)))
}

// IsRangeChange reports whether the leader executes mutations of kind k, which are never part of a command.
func (k Mutation_Kind) IsRangeChange() bool { return k == Mutation_SPLIT || k == Mutation_MOVE }

// computeDigest returns a nonzero hash of requestHash and of the fields of r that are equal on all replicas. It modifies r temporarily.
func (r *Result) computeDigest(requestHash uint64) uint64 {
	row, released, digest, route := r.Row, r.Released, r.Digest, r.Details.GetRoute()
	r.Row, r.Released, r.Digest = nil, nil, 0
	if route != nil {
		r.Details.Route = nil
	}
	otherFields := encodeMessage(r)
	r.Row, r.Released, r.Digest = row, released, digest
	if route != nil {
		r.Details.Route = route
	}
	return max(hashWords(requestHash, xxhash.Sum64(row), xxhash.Sum64(otherFields)), 1)
}
