package replication

import (
	"bytes"
	"fmt"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// snapshotStager sorts the rows of a snapshot into their spans.
type snapshotStager struct {
	logstore.Replacer
	offer *pb.SnapshotOffer
	// currentSpan is the last span that was begun, and remainingSpans are those after it.
	currentSpan    Span
	originNodeID   uint32 // As in comparer.
	remainingSpans []Span
	// observerParts are the values of the rows whose key is only prefixObserverRecord.
	observerParts [][]byte
}

// newSnapshotStager stages a snapshot of one chunk in a batch, because an ingestion forces a
// memtable flush, and a larger one in table files, because a batch is held in memory.
func (s *snapshotReceiver) newSnapshotStager(offer *pb.SnapshotOffer, isSingleChunk bool) *snapshotStager {
	h := s.host
	stager := &snapshotStager{offer: offer, remainingSpans: h.config.listDataSpans(offer.GroupDescriptor)}
	stager.Replacer = h.store.NewReplacer(offer.SessionId, isSingleChunk)
	return stager
}

func (s *snapshotStager) beginNextSpan() {
	s.currentSpan, s.remainingSpans = s.remainingSpans[0], s.remainingSpans[1:]
	s.BeginSpan(s.currentSpan)
}

func (s *snapshotStager) addRows(payload []byte) (err error) {
	for len(payload) > 0 {
		var key, value []byte
		if key, payload, err = logstore.CutField(payload); err != nil {
			return err
		}
		if value, payload, err = logstore.CutField(payload); err != nil {
			return err
		}
		if bytes.Equal(key, []byte{logstore.PrefixObserverRecord}) {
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
func (s *snapshotStager) commit(obsoleteSpans []Span, state logstore.HardState) error {
	descriptor := s.offer.GroupDescriptor
	s.remainingSpans = append(append(s.remainingSpans, obsoleteSpans...), logstore.MakeGroupSpan(logstore.PrefixState, descriptor.GroupId))
	for len(s.remainingSpans) > 0 {
		s.beginNextSpan()
	}
	var origin *pb.CopyOrigin
	if !isForLearner(s.offer) {
		origin = &pb.CopyOrigin{NodeId: s.originNodeID}
	}
	writeReplicaState(s.SetMessage, descriptor, state, s.offer.Applied, origin)
	if history := s.offer.TermHistory; history != nil {
		s.SetMessage(logstore.MakeStateKey(descriptor.GroupId, logstore.SuffixTermHistory), history)
	}
	return s.CommitReplacement()
}
