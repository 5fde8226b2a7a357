package rangestate

import (
	"bytes"
	"encoding/binary"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

// The first byte of a row key. The other rows are apart from objects, so that they do not slow
// down a listing.
const (
	prefixOutbox  = 'e' // + terminated anchor + sequence
	prefixObject  = 'o' // + index key
	prefixUpload  = 'u' // + terminated index key + terminated upload ID [+ part number]
	prefixHistory = 'v' // + terminated index key + inverted version number
	prefixLookup  = 'w' // + terminated index key + kind of lookup + its argument
)

// The first byte of a group-local row key.
const (
	localBucketMarker  = 'b' // + bucket ID
	localCheckpoint    = 'c'
	localEpochFloor    = 'f'
	localSplitHistory  = 'h'
	localJournal       = 'j' // + slot
	localVersionNumber = 'n'
	localOutbox        = 'p' // + bucket ID
	localCompletedPass = 'q' // + job
	localConfiguration = 's' // + bucket ID
	localTimeFloor     = 't'
)

// Inside a terminated part of a row key, a zero byte is followed by one of these. That keeps the order of
// index keys, which may contain any byte.
const (
	escapeTerminator = 0x01
	escapeZero       = 0xff
)

// GetSpan returns the index keys that descriptor owns.
func GetSpan(descriptor *replication.Descriptor) indexkey.Span {
	return indexkey.Span{Start: descriptor.StartKey, End: descriptor.EndKey}
}

// GetRowSpans returns the Pebble spans that hold the rows of keys.
func GetRowSpans(keys indexkey.Span) []replication.Span {
	return []replication.Span{
		makeTerminatedSpan(prefixOutbox, keys), makeObjectSpan(keys), makeUploadSpan(keys), makeHistorySpan(keys), makeTerminatedSpan(prefixLookup, keys),
	}
}

func makeObjectSpan(keys indexkey.Span) replication.Span {
	span := replication.Span{Start: MakeObjectKey(keys.Start), End: []byte{prefixObject + 1}}
	if len(keys.End) > 0 {
		span.End = MakeObjectKey(keys.End)
	}
	return span
}

func makeHistorySpan(keys indexkey.Span) replication.Span {
	return makeTerminatedSpan(prefixHistory, keys)
}

func makeUploadSpan(keys indexkey.Span) replication.Span {
	return makeTerminatedSpan(prefixUpload, keys)
}

// makeTerminatedSpan returns the span of the row keys that start with prefix and one of keys, terminated.
func makeTerminatedSpan(prefix byte, keys indexkey.Span) replication.Span {
	span := replication.Span{Start: appendEscaped([]byte{prefix}, keys.Start), End: []byte{prefix + 1}}
	if len(keys.End) > 0 {
		span.End = appendEscaped([]byte{prefix}, keys.End)
	}
	return span
}

func makePrefixSpan(rowKeyPrefix []byte) replication.Span {
	return replication.Span{Start: rowKeyPrefix, End: indexkey.PrefixEnd(rowKeyPrefix)}
}

// MakeObjectKey returns the row key of the object with the index key key.
func MakeObjectKey(key []byte) []byte { return appendObjectKey(make([]byte, 0, 1+len(key)), key) }

func appendObjectKey(rowKey, key []byte) []byte { return append(append(rowKey, prefixObject), key...) }

// makeUploadsPrefix returns the prefix of the upload and part rows of key.
func makeUploadsPrefix(key []byte) []byte { return appendTerminated([]byte{prefixUpload}, key) }

// makeUploadKey returns the key of an upload row, which is the prefix of the keys of its parts.
func makeUploadKey(key, uploadID []byte) []byte {
	return appendTerminated(makeUploadsPrefix(key), uploadID)
}

func makePartKey(uploadKey []byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(uploadKey), number)
}

// parseUploadKey returns the index key of an upload or part row, and whether it is a part row.
func parseUploadKey(rowKey []byte) (key []byte, isPart bool) {
	terminator := []byte{0, escapeTerminator}
	_, rest, _ := bytes.Cut(rowKey[1:], terminator)
	_, partNumber, _ := bytes.Cut(rest, terminator)
	return parseTerminatedKey(rowKey), len(partNumber) > 0
}

// parseTerminatedKey returns a copy of the index key of any row other than an object row.
func parseTerminatedKey(rowKey []byte) []byte {
	escaped, _, _ := bytes.Cut(rowKey[1:], []byte{0, escapeTerminator})
	return bytes.ReplaceAll(escaped, []byte{0, escapeZero}, []byte{0})
}

func appendEscaped(rowKey, text []byte) []byte {
	return append(rowKey, bytes.ReplaceAll(text, []byte{0}, []byte{0, escapeZero})...)
}

func appendTerminated(rowKey, text []byte) []byte {
	return append(appendEscaped(rowKey, text), 0, escapeTerminator)
}

func makeMarkerKey(bucketID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{localBucketMarker}, bucketID)
}

func makeConfigurationKey(bucketID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{localConfiguration}, bucketID)
}

// loadRow decodes the row that get finds at rowKey into message.
func loadRow(get func([]byte) ([]byte, bool, error), rowKey []byte, message rpc.Message) (found bool, err error) {
	row, found, err := get(rowKey)
	if !found {
		return false, err
	}
	return true, indexpb.DecodeRow(row, message)
}

// loadObject returns the object of key, or nil.
func loadObject(reader rowReader, key []byte) (*indexpb.Object, error) {
	return loadObjectRow(reader.Get, MakeObjectKey(key))
}

func loadObjectRow(get func([]byte) ([]byte, bool, error), rowKey []byte) (*indexpb.Object, error) {
	row, found, err := get(rowKey)
	if !found {
		return nil, err
	}
	object := new(indexpb.Object)
	return object, indexpb.DecodeRow(row, object)
}

func loadEpochFloor(reader rowReader) (uint64, error) {
	var floor indexpb.EpochFloor
	_, err := loadRow(reader.GetLocal, []byte{localEpochFloor}, &floor)
	return floor.Epoch, err
}

// scanUploadRows calls visit for each row in span, with a nil part for an upload row.
func scanUploadRows(reader rowReader, span replication.Span, visit func(rowKey []byte, part *indexpb.Part) error) error {
	return reader.Scan(span, func(rowKey, row []byte) error {
		if _, isPart := parseUploadKey(rowKey); !isPart {
			return visit(rowKey, nil)
		}
		part := new(indexpb.Part)
		if err := indexpb.DecodeRow(row, part); err != nil {
			return err
		}
		return visit(rowKey, part)
	})
}
