package logstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/pebblestore"
)

// Replacer replaces the contents of disjoint spans atomically. It reports errors at commit.
type Replacer interface {
	// BeginSpan deletes the rows of span. The following rows ascend inside it.
	BeginSpan(span Span)
	Set(key, value []byte)
	SetMessage(key []byte, message Message)
	CommitReplacement() error
	// Discard releases whatever was not committed.
	Discard()
}

// NewReplacer returns a replacer that writes one batch if isSmall, and otherwise table files that are named after sessionID.
func (s *Store) NewReplacer(sessionID uint64, isSmall bool) Replacer {
	if isSmall {
		return batchReplacer{s.NewBatch(nil), s}
	}
	return &tableReplacer{Ingestion: s.NewIngestion(sessionID)}
}

// batchReplacer must be used only while the spans are stopped, because it reads them.
type batchReplacer struct {
	*Batch
	store *Store
}

func (b batchReplacer) BeginSpan(span Span)      { b.ClearSpan(span) }
func (b batchReplacer) CommitReplacement() error { return b.store.Commit(b.Batch, pebble.Sync) }
func (b batchReplacer) Discard()                 {}

// tableReplacer writes table files.
type tableReplacer struct {
	*pebblestore.Ingestion
	encodingError error
}

func (t *tableReplacer) BeginSpan(span Span) { t.Ingestion.BeginSpan(span.Start, span.End) }

func (t *tableReplacer) SetMessage(key []byte, message Message) {
	value := make([]byte, message.SizeVT())
	_, err := message.MarshalToSizedBufferVT(value)
	t.encodingError = errors.Join(t.encodingError, err)
	t.Set(key, value)
}

func (t *tableReplacer) CommitReplacement() error {
	if t.encodingError != nil {
		return t.encodingError
	}
	return t.Commit()
}
