package snapshot

import (
	"bytes"
	"fmt"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// Stager sorts the rows of a snapshot into their spans.
type Stager struct {
	replacer logstore.Replacer
	offer    *pb.SnapshotOffer
	// currentSpan is the last span that was begun, and remainingSpans are those after it.
	currentSpan    logstore.Span
	remainingSpans []logstore.Span
	// ObserverParts are the values of the rows whose key is only PrefixObserverRecord.
	ObserverParts [][]byte
}

// NewStager returns a stager that writes through replacer. dataSpans are those of the offered group, in key order.
func NewStager(replacer logstore.Replacer, offer *pb.SnapshotOffer, dataSpans []logstore.Span) *Stager {
	return &Stager{replacer: replacer, offer: offer, remainingSpans: dataSpans}
}

// Offer returns the argument of NewStager.
func (s *Stager) Offer() *pb.SnapshotOffer { return s.offer }

// Discard releases whatever was not installed.
func (s *Stager) Discard() { s.replacer.Discard() }

func (s *Stager) beginNextSpan() {
	s.currentSpan, s.remainingSpans = s.remainingSpans[0], s.remainingSpans[1:]
	s.replacer.BeginSpan(s.currentSpan)
}

// AddRows stages the payload of one chunk.
func (s *Stager) AddRows(payload []byte) (err error) {
	for len(payload) > 0 {
		var key, value []byte
		if key, payload, err = logstore.CutField(payload); err != nil {
			return err
		}
		if value, payload, err = logstore.CutField(payload); err != nil {
			return err
		}
		if bytes.Equal(key, []byte{logstore.PrefixObserverRecord}) {
			s.ObserverParts = append(s.ObserverParts, bytes.Clone(value))
			continue
		}
		for len(s.remainingSpans) > 0 && bytes.Compare(key, s.currentSpan.End) >= 0 {
			s.beginNextSpan()
		}
		if bytes.Compare(key, s.currentSpan.Start) < 0 || bytes.Compare(key, s.currentSpan.End) >= 0 {
			return fmt.Errorf("snapshot row %x is outside the spans of group %d", key, s.offer.GroupDescriptor.GroupId)
		}
		s.replacer.Set(key, value)
	}
	return nil
}

// Install durably installs the rows with the replica's state, and clears obsoleteSpans.
func (s *Stager) Install(obsoleteSpans []logstore.Span, state logstore.HardState) error {
	descriptor := s.offer.GroupDescriptor
	s.remainingSpans = append(append(s.remainingSpans, obsoleteSpans...), logstore.MakeGroupSpan(logstore.PrefixState, descriptor.GroupId))
	for len(s.remainingSpans) > 0 {
		s.beginNextSpan()
	}
	logstore.WriteReplicaState(s.replacer.SetMessage, descriptor, state, s.offer.Applied)
	if history := s.offer.TermHistory; history != nil {
		s.replacer.SetMessage(logstore.MakeStateKey(descriptor.GroupId, logstore.SuffixTermHistory), history)
	}
	return s.replacer.Commit()
}
