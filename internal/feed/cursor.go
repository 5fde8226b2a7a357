package feed

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/cespare/xxhash/v2"
)

// MaxPartitionCount limits the consumers that divide a feed.
const MaxPartitionCount = 256

const cursorFormat = 1

// Cursor is a position in a feed.
type Cursor struct {
	feed           feedKey
	segmentNumber  uint64
	eventIndex     uint64 // Counts the events of all partitions.
	partitionIndex uint64
	partitionCount uint64 // Zero selects all keys.
}

// Partition returns c for only one of count disjoint sets of keys. Each of them has all gaps.
func (c Cursor) Partition(index, count int) Cursor {
	c.partitionIndex, c.partitionCount = uint64(index), uint64(count)
	return c
}

// IsPartitionOf reports whether key belongs to the partition index of count.
func IsPartitionOf(key string, index, count int) bool {
	return count <= 1 || xxhash.Sum64String(key)%uint64(count) == uint64(index)
}

func (c Cursor) selects(event *Event) bool {
	return event.Kind == Gap || IsPartitionOf(event.Key, int(c.partitionIndex), int(c.partitionCount))
}

func (c *Cursor) listFields() []*uint64 {
	return []*uint64{&c.feed.bucketID, &c.feed.feedID, &c.segmentNumber, &c.eventIndex, &c.partitionIndex, &c.partitionCount}
}

// String returns text that is safe in a URL. It has a checksum, because a damaged cursor would skip events.
func (c Cursor) String() string {
	encoded := []byte{cursorFormat}
	for _, field := range c.listFields() {
		encoded = binary.AppendUvarint(encoded, *field)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// ParseCursor fails with ErrInvalidCursor for text that String has not returned.
func ParseCursor(text string) (Cursor, error) {
	var cursor Cursor
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(encoded) == 0 {
		return Cursor{}, ErrInvalidCursor
	}
	encoded = encoded[1:]
	for _, field := range cursor.listFields() {
		value, size := binary.Uvarint(encoded)
		*field, encoded = value, encoded[max(size, 0):]
	}
	if cursor.String() != text {
		return Cursor{}, ErrInvalidCursor
	}
	return cursor, nil
}

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCursor(string(text))
	return err
}

// Follows reports whether c is later than other, or belongs to another feed.
func (c Cursor) Follows(other Cursor) bool {
	return c.feed != other.feed || cmp.Or(cmp.Compare(c.segmentNumber, other.segmentNumber), cmp.Compare(c.eventIndex, other.eventIndex)) > 0
}
