package replication

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/pebblestore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// spanReplacer replaces the contents of disjoint spans atomically. It reports errors at commit.
type spanReplacer interface {
	// beginSpan deletes the rows of span. The following rows ascend inside it.
	beginSpan(span Span)
	Set(key, value []byte)
	setMessage(key []byte, message sizedMessage)
	commitReplacement() error
	// discard releases whatever was not committed.
	discard()
}

// snapshotStager sorts the rows of a snapshot into their spans.
type snapshotStager struct {
	spanReplacer
	offer *pb.SnapshotOffer
	// currentSpan is the last span that was begun, and remainingSpans are those after it.
	currentSpan    Span
	remainingSpans []Span
	// observerParts are the values of the rows whose key is only prefixObserverRecord.
	observerParts [][]byte
}

// newSnapshotStager stages a snapshot of one chunk in a batch, because an ingestion forces a
// memtable flush, and a larger one in table files, because a batch is held in memory.
func (s *snapshotReceiver) newSnapshotStager(offer *pb.SnapshotOffer, isSingleChunk bool) *snapshotStager {
	h := s.host
	stager := &snapshotStager{offer: offer, remainingSpans: h.listDataSpans(offer.GroupDescriptor)}
	if isSingleChunk {
		stager.spanReplacer = batchReplacer{newBatch(h.store.database, nil), h.store}
	} else {
		stager.spanReplacer = &tableReplacer{Ingestion: h.store.NewIngestion(offer.SessionId)}
	}
	return stager
}

func (s *snapshotStager) beginNextSpan() {
	s.currentSpan, s.remainingSpans = s.remainingSpans[0], s.remainingSpans[1:]
	s.beginSpan(s.currentSpan)
}

func (s *snapshotStager) addRows(payload []byte) (err error) {
	for len(payload) > 0 {
		var key, value []byte
		if key, payload, err = cutField(payload); err != nil {
			return err
		}
		if value, payload, err = cutField(payload); err != nil {
			return err
		}
		if bytes.Equal(key, []byte{prefixObserverRecord}) {
			s.observerParts = append(s.observerParts, bytes.Clone(value))
			continue
		}
		for len(s.remainingSpans) > 0 && bytes.Compare(key, s.currentSpan.End) >= 0 {
			s.beginNextSpan()
		}
		if bytes.Compare(key, s.currentSpan.Start) < 0 || bytes.Compare(key, s.currentSpan.End) >= 0 {
			return fmt.Errorf("snapshot row %x is outside the spans of group %d", key, s.offer.GroupDescriptor.GroupId)
		}
		s.Set(key, value)
	}
	return nil
}

// commit durably installs the rows with the replica's state, and clears obsoleteSpans.
func (s *snapshotStager) commit(obsoleteSpans []Span, state hardState) error {
	descriptor := s.offer.GroupDescriptor
	s.remainingSpans = append(append(s.remainingSpans, obsoleteSpans...), makeGroupSpan(prefixState, descriptor.GroupId))
	for len(s.remainingSpans) > 0 {
		s.beginNextSpan()
	}
	writeReplicaState(s.setMessage, descriptor, state, s.offer.Applied, !isForLearner(s.offer))
	if history := s.offer.TermHistory; history != nil {
		s.setMessage(makeStateKey(descriptor.GroupId, suffixTermHistory), history)
	}
	return s.commitReplacement()
}

// batchReplacer must be used only while the spans are stopped, because it reads them.
type batchReplacer struct {
	*Batch
	store *store
}

func (b batchReplacer) beginSpan(span Span)      { b.clearSpan(span) }
func (b batchReplacer) commitReplacement() error { return b.store.commit(b.Batch, pebble.Sync) }
func (b batchReplacer) discard()                 {}

// tableReplacer writes table files.
type tableReplacer struct {
	*pebblestore.Ingestion
	encodingError error
}

func (t *tableReplacer) beginSpan(span Span) { t.BeginSpan(span.Start, span.End) }
func (t *tableReplacer) discard()            { t.Discard() }

func (t *tableReplacer) setMessage(key []byte, message sizedMessage) {
	value := make([]byte, message.SizeVT())
	_, err := message.MarshalToSizedBufferVT(value)
	t.encodingError = errors.Join(t.encodingError, err)
	t.Set(key, value)
}

func (t *tableReplacer) commitReplacement() error {
	if t.encodingError != nil {
		return t.encodingError
	}
	return t.Commit()
}
