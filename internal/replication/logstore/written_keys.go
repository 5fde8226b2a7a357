package logstore

import (
	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// writtenKeys is a filter over the keys that a batch has written. It lets the reads of all other keys
// avoid the batch's index, and costs nothing in a batch that is not read.
type writtenKeys struct {
	// hashes covers the writes in the first scannedBytes of the batch.
	hashes       map[uint64]struct{}
	scannedBytes int
	// matchesAll is set by the deletion of a span, and by a write that cannot be decoded.
	matchesAll bool
}

// mayContain returns false only if writes has not changed the row at key.
func (w *writtenKeys) mayContain(writes *pebble.Batch, key []byte) bool {
	if w.hashes == nil {
		*w = writtenKeys{hashes: map[uint64]struct{}{}, scannedBytes: batchrepr.HeaderLen}
	}
	encoded := writes.Repr()
	for reader := batchrepr.Reader(encoded[w.scannedBytes:]); len(reader) > 0 && !w.matchesAll; {
		kind, writtenKey, _, _, err := reader.Next()
		w.matchesAll = err != nil || kind == pebble.InternalKeyKindRangeDelete
		w.hashes[xxhash.Sum64(writtenKey)] = struct{}{}
	}
	w.scannedBytes = len(encoded)
	_, found := w.hashes[xxhash.Sum64(key)]
	return found || w.matchesAll
}
