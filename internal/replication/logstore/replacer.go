package logstore

import (
	"errors"

	"github.com/tristore/tristore/internal/pebblestore"
)

// Replacer replaces the contents of disjoint spans atomically. It reports errors at commit.
type Replacer interface {
	// BeginSpan deletes the rows of span. The following rows ascend inside it.
	BeginSpan(span Span)
	Set(key, value []byte)
	SetMessage(key []byte, message SizedMessage)
	Commit() error
	// Discard releases whatever was not committed.
	Discard()
}

// NewReplacer stages few rows in a batch, because an ingestion forces a memtable flush, and many in table
// files, because a batch is held in memory.
func (s *Store) NewReplacer(sessionID uint64, hasFewRows bool) Replacer {
	if hasFewRows {
		return batchReplacer{s.NewBatch(nil), s}
	}
	return &tableReplacer{Ingestion: s.NewIngestion(sessionID)}
}

// batchReplacer must be used only while the spans are frozen, because it reads them.
type batchReplacer struct {
	*Batch
	store *Store
}

func (b batchReplacer) BeginSpan(span Span) { b.ClearSpan(span) }
func (b batchReplacer) Commit() error       { return b.store.Commit(b.Batch, Sync) }
func (b batchReplacer) Discard()            {}

// tableReplacer writes table files.
type tableReplacer struct {
	*pebblestore.Ingestion
	encodingError error
}

func (t *tableReplacer) BeginSpan(span Span) { t.Ingestion.BeginSpan(span.Start, span.End) }

func (t *tableReplacer) SetMessage(key []byte, message SizedMessage) {
	value := make([]byte, message.SizeVT())
	_, err := message.MarshalToSizedBufferVT(value)
	t.encodingError = errors.Join(t.encodingError, err)
	t.Set(key, value)
}

func (t *tableReplacer) Commit() error {
	if t.encodingError != nil {
		return t.encodingError
	}
	return t.Ingestion.Commit()
}
