// Package indexkey encodes index keys: a big-endian bucket ID followed by the object key.
package indexkey

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/tristore/tristore/internal/keyspan"
)

// BucketIDSize is the length of the bucket ID at the start of every index key.
const BucketIDSize = 8

// Encode returns the index key of an object.
func Encode(bucketID uint64, name string) []byte {
	key := make([]byte, BucketIDSize, BucketIDSize+len(name))
	binary.BigEndian.PutUint64(key, bucketID)
	return append(key, name...)
}

// BucketID returns the bucket of key, which has at least BucketIDSize bytes.
func BucketID(key []byte) uint64 { return binary.BigEndian.Uint64(key) }

// Name returns the object key within key, which has at least BucketIDSize bytes.
func Name(key []byte) []byte { return key[BucketIDSize:] }

// Format renders a key or a range boundary for people.
func Format(key []byte) string {
	if len(key) < BucketIDSize {
		return fmt.Sprintf("%q", key)
	}
	return fmt.Sprintf("%d:%q", BucketID(key), Name(key))
}

// Successor returns the smallest key above key.
func Successor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// CommonPrefix returns key up to and including the first delimiter after prefixLength bytes,
// or nil if there is none.
func CommonPrefix(key []byte, prefixLength int, delimiter []byte) []byte {
	if len(delimiter) == 0 {
		return nil
	}
	offset := bytes.Index(key[prefixLength:], delimiter)
	if offset < 0 {
		return nil
	}
	return key[:prefixLength+offset+len(delimiter)]
}

// Span is an interval of index keys.
type Span = keyspan.Span

// PrefixEnd returns the smallest key above every key with prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte { return keyspan.PrefixEnd(prefix) }

// PrefixSpan returns the keys that have prefix.
func PrefixSpan(prefix []byte) Span { return Span{Start: prefix, End: PrefixEnd(prefix)} }

// BucketSpan returns the keys of a bucket.
func BucketSpan(bucketID uint64) Span { return PrefixSpan(Encode(bucketID, "")) }
