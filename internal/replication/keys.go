package replication

import (
	"encoding/binary"

	"github.com/tristore/tristore/internal/keyspan"
)

// The first byte of each kind of host key; see docs/formats/replication.md.
const (
	prefixStore          = 0x01
	prefixTombstone      = 0x02
	prefixState          = 0x03
	prefixLocalRow       = 0x04
	prefixLog            = 0x05
	prefixObserverRecord = 0x06
)

// The last byte of the keys under prefixState.
const (
	suffixApplied       = 'a'
	suffixCompared      = 'c'
	suffixDescriptor    = 'd'
	suffixHardState     = 'h'
	suffixTruncated     = 't'
	suffixDiverged      = 'v'
	suffixTermHistory   = 'w'
	suffixContradiction = 'x'
	suffixTermArchive   = 'y'
)

// The second byte of the keys under prefixStore.
const (
	kindEvidenceState  = 'e'
	kindPeerCounter    = 'p'
	kindOwnCounter     = 'r'
	kindComparisonTime = 't'
	kindObserverNote   = 'n'
	kindErasureTimes   = 'x'
)

const groupPrefixLength = 9

func makeGroupPrefix(prefix byte, groupID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 32), prefix), groupID)
}

func makeStateKey(groupID uint64, suffix byte) []byte {
	return append(makeGroupPrefix(prefixState, groupID), suffix)
}

func makeLocalRowKey(groupID uint64, key []byte) []byte {
	return append(makeGroupPrefix(prefixLocalRow, groupID), key...)
}

func makeLogKey(groupID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(makeGroupPrefix(prefixLog, groupID), index)
}

func makeRecordKey(recordID uint64) []byte { return makeGroupPrefix(prefixObserverRecord, recordID) }

// makePrefixSpan returns the keys that start with prefix, whose first byte is below 0xff.
func makePrefixSpan(prefix []byte) Span {
	return Span{Start: prefix, End: keyspan.PrefixEnd(prefix)}
}

func makeGroupSpan(prefix byte, groupID uint64) Span {
	return makePrefixSpan(makeGroupPrefix(prefix, groupID))
}

// makeStoreRowKey returns the key of one of the store's own rows. id is a run number, a store ID or a group ID, depending on kind.
func makeStoreRowKey(kind byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixStore, kind}, id)
}
