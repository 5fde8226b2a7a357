package logstore

import (
	"bytes"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
)

// Batch is the atomic set of writes of consecutive commands of one group. Reads see its earlier
// writes. Keys and values are copied.
//
// Rows are keys of the shared Pebble store inside Application.RowSpans; a split divides them.
// Group-local rows have a key space per group; a split copies them to every child to which they are not foreign.
type Batch struct {
	database   *pebble.DB
	writes     *pebble.Batch
	descriptor *Descriptor
	index      uint64
	isProposer bool
	// outcome is that of the current entry.
	outcome         uint64
	commitCallbacks []func()
	// entryStarts has one element for each entry up to the current one.
	entryStarts []entryStart
	// deletedRows ascends by offset.
	deletedRows []deletedRow
	// committedRows serves PeekCommitted, and is nil until then.
	committedRows *Iterator
	// currentRows serves Get, and is nil until then.
	currentRows *Iterator
	// The budgets are set in the batches of StateMachine.Apply.
	filters *filterBudget
	skips   *skipBudget
	// writeError is the first failed write; it fails the commit.
	writeError error
}

func newBatch(database *pebble.DB, descriptor *Descriptor) *Batch {
	return &Batch{database: database, writes: database.NewBatch(), descriptor: descriptor}
}

// Descriptor returns the group's descriptor at the current command.
func (b *Batch) Descriptor() *Descriptor { return b.descriptor }

// SetDescriptor is for a host command that changes the descriptor.
func (b *Batch) SetDescriptor(descriptor *Descriptor) { b.descriptor = descriptor }

// Index returns the log index of the current command. Several commands can share one index.
func (b *Batch) Index() uint64 { return b.index }

// IsProposer reports whether the result of the current command is delivered to a local proposer.
// It may influence the result, but not the rows.
func (b *Batch) IsProposer() bool { return b.isProposer }

// AddCommitCallback calls callback, which must not block, once views include the batch. Only StateMachine.Apply may call it.
func (b *Batch) AddCommitCallback(callback func()) {
	b.commitCallbacks = append(b.commitCallbacks, callback)
}

// RunCommitCallbacks follows the commit of the batch.
func (b *Batch) RunCommitCallbacks() {
	for _, callback := range b.commitCallbacks {
		callback()
	}
}

// Set writes a row.
func (b *Batch) Set(key, value []byte) { b.recordError(b.writes.Set(key, value, nil)) }

// Delete removes a row.
func (b *Batch) Delete(key []byte) { b.recordError(b.writes.Delete(key, nil)) }

// DeleteRow removes a row, and keeps value, which must not be modified. The batch's changes have a write of value before
// the deletion, which the database is spared.
func (b *Batch) DeleteRow(key, value []byte) {
	b.deletedRows = append(b.deletedRows, deletedRow{offset: b.writes.Len(), value: value})
	b.Delete(key)
}

// DeleteSpan removes all rows in span. It slows down reads until the next flush, so prefer Delete
// for a few rows.
func (b *Batch) DeleteSpan(span Span) { b.recordError(b.writes.DeleteRange(span.Start, span.End, nil)) }

// SetLocal writes a group-local row.
func (b *Batch) SetLocal(key, value []byte) { b.Set(MakeLocalRowKey(b.descriptor.GroupId, key), value) }

// Get returns a copy of the row at key. It uses an iterator, because Pebble's Get would not report the
// entries that it skips.
func (b *Batch) Get(key []byte) (value []byte, found bool, err error) {
	if b.currentRows == nil {
		b.currentRows, err = b.NewIterator(Span{})
		if err != nil {
			return nil, false, err
		}
	}
	b.currentRows.SetOptions(&pebble.IterOptions{}) // makes the batch's latest writes visible
	clear(b.currentRows.absentKeys)
	value, found, err = b.currentRows.seekRow(key)
	return bytes.Clone(value), found, err
}

// PeekCommitted returns the row at key as it was before the batch, for a key that is expected to
// be absent. It leaves the batch unindexed and, unlike Get, consults the lowest level's bloom
// filters while they fit in the cache. The value depends on where batches end, so it may influence
// results but not rows. It is valid until the next call. Only StateMachine.Apply may call it.
func (b *Batch) PeekCommitted(key []byte) (value []byte, found bool, err error) {
	if b.committedRows == nil {
		b.committedRows, err = openIterator(b.database, &pebble.IterOptions{UseL6Filters: b.filters.isAvailable()}, b.skips)
		if err != nil {
			return nil, false, err
		}
	}
	return b.committedRows.seekRow(key)
}

// GetLocal is Get for a group-local row.
func (b *Batch) GetLocal(key []byte) (value []byte, found bool, err error) {
	return b.Get(MakeLocalRowKey(b.descriptor.GroupId, key))
}

// NewIterator returns an iterator over the rows in span. It does not see later writes, and must be
// closed before Apply returns.
func (b *Batch) NewIterator(span Span) (*Iterator, error) {
	b.buildIndex()
	return openIterator(b.writes, span.makeIterOptions(), b.skips)
}

// Scan is View.Scan over the batch; visit may write to the batch.
func (b *Batch) Scan(span Span, visit func(key, value []byte) error) error {
	return scanSpan(b.NewIterator, span, visit)
}

// buildIndex makes the batch readable. A batch that is only written never pays for the index.
func (b *Batch) buildIndex() {
	if b.writes.Indexed() {
		return
	}
	indexed := b.database.NewIndexedBatch()
	b.recordError(indexed.Apply(b.writes, nil))
	b.recordError(b.writes.Close())
	b.writes = indexed
}

// CloseIterators releases what Get and PeekCommitted have opened, and may be repeated. Close only repeats
// a read error, which the failed read has returned.
func (b *Batch) CloseIterators() {
	if b.currentRows != nil {
		_ = b.currentRows.Close()
		b.currentRows = nil
	}
	if b.committedRows != nil {
		b.filters.charge(b.committedRows.Stats())
		_ = b.committedRows.Close()
		b.committedRows = nil
	}
}

// SetMessage writes the encoding of message straight into the batch.
func (b *Batch) SetMessage(key []byte, message Message) {
	operation := b.writes.SetDeferred(len(key), message.SizeVT())
	copy(operation.Key, key)
	_, err := message.MarshalToSizedBufferVT(operation.Value)
	b.recordError(err)
	b.recordError(operation.Finish())
}

type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// ClearSpan deletes the committed rows in span. It avoids range tombstones for small spans, because
// every one of them makes the next read rebuild the memtable's tombstone fragments.
func (b *Batch) ClearSpan(span Span) {
	const maxPointDeletes = 256
	iterator, err := openIterator(b.database, span.makeIterOptions(), b.skips)
	if err != nil {
		b.recordError(err)
		return
	}
	valid := iterator.First()
	for count := 0; valid && count < maxPointDeletes; count++ {
		b.Delete(iterator.Key())
		valid = iterator.Next()
	}
	if valid {
		b.DeleteSpan(span)
	}
	b.recordError(iterator.Close())
}

func (b *Batch) recordError(err error) {
	if b.writeError == nil {
		b.writeError = err
	}
}

// RecordOutcome adds a digest of the current command's result to the outcome of its entry, which CrossChecker.CheckOutcome compares.
func (b *Batch) RecordOutcome(digest uint64) { b.outcome = bits.RotateLeft64(b.outcome, 1) + digest }

// BeginEntry precedes the commands of the entry at index. timeMs is its Change.TimeMs.
func (b *Batch) BeginEntry(index uint64, timeMs int64, isProposer bool) {
	b.index, b.isProposer = index, isProposer
	b.entryStarts = append(b.entryStarts, entryStart{offset: b.writes.Len(), timeMs: timeMs})
}

// SetEntryDigests sets Change.Entry for the writes of the current entry.
func (b *Batch) SetEntryDigests(digests EntryDigests) {
	b.entryStarts[len(b.entryStarts)-1].digests = digests
}

// EndEntries follows the last entry. Later writes have its time, and no digests.
func (b *Batch) EndEntries() {
	b.entryStarts = append(b.entryStarts, entryStart{offset: b.writes.Len(), timeMs: b.entryStarts[len(b.entryStarts)-1].timeMs})
}

// TakeOutcome combines what RecordOutcome has received since the last call. Zero means none.
func (b *Batch) TakeOutcome() uint64 {
	outcome := b.outcome
	b.outcome = 0
	return outcome
}

// Discard releases a batch that is not committed.
func (b *Batch) Discard() error {
	b.CloseIterators()
	return b.writes.Close()
}
