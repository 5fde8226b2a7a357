package state

import (
	"encoding/binary"

	"github.com/tristore/tristore/internal/replication"
)

// The first byte of each row key. docs/formats/control.md describes the rows.
const (
	prefixCounters    = 'c'
	prefixExtent      = 'e'
	prefixMapEntity   = 'm'
	prefixResultOrder = 'q'
	prefixResult      = 'r'
	prefixSummary     = 's'
	prefixTimeRecord  = 't'
	prefixWorkIndex   = 'w'
)

// AllRows returns the span that holds every row.
func AllRows() replication.Span {
	return replication.Span{Start: []byte{prefixCounters}, End: []byte{prefixWorkIndex + 1}}
}

// GetBucketSpan returns the rows that each hold a MapUpdate with one bucket.
func GetBucketSpan() replication.Span {
	return replication.Span{Start: buildMapEntityKey('b', nil), End: buildMapEntityKey('b'+1, nil)}
}

func buildPrefixSpan(prefix byte) replication.Span {
	return replication.Span{Start: []byte{prefix}, End: []byte{prefix + 1}}
}

func buildKey(prefix byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, number)
}

func buildMapEntityKey(kind byte, id []byte) []byte {
	return append([]byte{prefixMapEntity, kind}, id...)
}

// buildWorkKey orders the entries of one work index by group, then rank, then extent.
func buildWorkKey(index workIndex, groupID uint32, rank, extentID uint64) []byte {
	key := append(make([]byte, 0, 22), prefixWorkIndex, byte(index))
	key = binary.BigEndian.AppendUint32(key, groupID)
	key = binary.BigEndian.AppendUint64(key, rank)
	return binary.BigEndian.AppendUint64(key, extentID)
}

func parseWorkKey(key []byte) (rank, extentID uint64) {
	return binary.BigEndian.Uint64(key[6:]), binary.BigEndian.Uint64(key[14:])
}
