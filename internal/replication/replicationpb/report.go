package replicationpb

import (
	"crypto/sha256"
	"encoding/binary"
	"sort"

	"github.com/tristore/tristore/internal/keyspan"
)

// ComputeBoundaryDigest returns the hash of the start key minus the hash of the end key. The digests of
// adjacent spans add up to the digest of their union. Spans therefore cover the key space without a gap
// or an overlap if their sum is the digest of the unbounded span, except with a probability of 2^-64.
func (s *GroupSpan) ComputeBoundaryDigest() uint64 {
	if len(s.EndKey) == 0 {
		return hashKey(s.StartKey)
	}
	return hashKey(s.StartKey) - hashKey(s.EndKey)
}

func hashKey(key []byte) uint64 {
	digest := sha256.Sum256(key)
	return binary.LittleEndian.Uint64(digest[:])
}

// EndsAfter reports whether key is below the span's end.
func (s *GroupSpan) EndsAfter(key []byte) bool {
	return keyspan.Span{Start: s.StartKey, End: s.EndKey}.EndsAfter(key)
}

// OverlapsAny reports whether the span intersects one of spans, which are sorted and disjoint.
func (s *GroupSpan) OverlapsAny(spans []*GroupSpan) bool {
	index := sort.Search(len(spans), func(index int) bool { return spans[index].EndsAfter(s.StartKey) })
	return index < len(spans) && s.EndsAfter(spans[index].StartKey)
}
