package rangestate

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// The numbers of two fields of indexpb.Mutation.
const (
	mutationKindField protowire.Number = 1
	mutationKeyField  protowire.Number = 2
)

// ReadSet holds the keys on which the results of some reads depend.
type ReadSet struct {
	sortedKeys [][]byte
	spans      []indexkey.Span
}

// Add includes read, whose kind must allow a follower.
func (s *ReadSet) Add(read *indexpb.Read) {
	if read.Kind == indexpb.Read_GET || read.Kind == indexpb.Read_GET_UPLOAD {
		position, _ := slices.BinarySearchFunc(s.sortedKeys, read.Key, bytes.Compare)
		s.sortedKeys = slices.Insert(s.sortedKeys, position, read.Key)
	} else {
		s.spans = append(s.spans, indexkey.Span{Start: read.Key, End: indexkey.PrefixEnd(read.Prefix)})
	}
}

// Union implements replication.ReadSet.
func (s *ReadSet) Union(others []replication.ReadSet) replication.ReadSet {
	union := &ReadSet{slices.Clone(s.sortedKeys), slices.Clone(s.spans)}
	for _, other := range others {
		union.sortedKeys = append(union.sortedKeys, other.(*ReadSet).sortedKeys...)
		union.spans = append(union.spans, other.(*ReadSet).spans...)
	}
	slices.SortFunc(union.sortedKeys, bytes.Compare)
	return union
}

// IsAffectedBy reports whether the encoded command can change a result. A mutation with an identity
// changes only the rows of its key. TRIM_OUTBOX and ADVANCE_TIME change none, and a time floor that is too low is safe.
// Any other mutation, or one that cannot be decoded, affects every read.
func (s *ReadSet) IsAffectedBy(encoded []byte) bool {
	command, err := parseCommand(encoded)
	if err != nil {
		return true
	}
	for remainder := command.remainder; len(remainder) > 0; {
		mutation, size := protowire.ConsumeBytes(remainder)
		kind, key, found := findKindAndKey(mutation)
		if !found || !kind.KeepsObjectState() && (!kind.HasIdentity() || s.containsKey(key)) {
			return true
		}
		remainder = remainder[size:]
	}
	return false
}

func (s *ReadSet) containsKey(key []byte) bool {
	_, found := slices.BinarySearchFunc(s.sortedKeys, key, bytes.Compare)
	return found || slices.ContainsFunc(s.spans, func(span indexkey.Span) bool { return span.Contains(key) })
}

// findKindAndKey returns the first two fields of an encoded mutation, without decoding its row.
// EncodeCommand writes the fields in ascending order.
func findKindAndKey(encoded []byte) (kind indexpb.Mutation_Kind, key []byte, found bool) {
	number, _, tagSize := protowire.ConsumeTag(encoded)
	if number != mutationKindField {
		return 0, nil, false
	}
	kindNumber, kindSize := protowire.ConsumeVarint(encoded[tagSize:])
	if kindSize < 0 {
		return 0, nil, false
	}
	encoded = encoded[tagSize+kindSize:]
	number, _, tagSize = protowire.ConsumeTag(encoded)
	if number != mutationKeyField {
		return 0, nil, false
	}
	key, keySize := protowire.ConsumeBytes(encoded[tagSize:])
	return indexpb.Mutation_Kind(kindNumber), key, keySize > 0
}
