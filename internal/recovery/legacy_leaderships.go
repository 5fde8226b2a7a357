package recovery

import (
	"bytes"
	"math"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
)

// leadershipKey distinguishes the spans that one leadership has had, because a split ends the wider one.
type leadershipKey struct {
	id         uint64
	start, end string
}

// leadershipRecord summarizes the links and the checkpoints with one leadershipKey.
type leadershipRecord struct {
	// Leadership is the one with the highest last position.
	*backuppb.Leadership
	minStartMs, maxStartMs               int64
	minExtentSequence, maxExtentSequence uint64
	maxMapVersion                        uint64
	maxCompleteMs                        int64
	// firstPrevious and lastLinked are the ends of its chain of links, or nil.
	firstPrevious, lastLinked *backuppb.Position
}

type leadershipTable map[leadershipKey]*leadershipRecord

// addLeadership records that leadership has written to extentID.
func (t leadershipTable) addLeadership(leadership *backuppb.Leadership, extentID, mapVersion uint64) *leadershipRecord {
	key := leadershipKey{leadership.Id, string(leadership.Span.GetStart()), string(leadership.Span.GetEnd())}
	r := t[key]
	if r == nil {
		r = &leadershipRecord{Leadership: leadership, minStartMs: math.MaxInt64, minExtentSequence: math.MaxUint64}
		t[key] = r
	}
	if leadership.Last.IsAfter(r.Last) {
		r.Leadership = leadership
	}
	sequence := cluster.GetExtentSequence(extentID)
	r.minStartMs, r.maxStartMs = min(r.minStartMs, leadership.StartMs), max(r.maxStartMs, leadership.StartMs)
	r.minExtentSequence, r.maxExtentSequence = min(r.minExtentSequence, sequence), max(r.maxExtentSequence, sequence)
	r.maxMapVersion = max(r.maxMapVersion, mapVersion)
	return r
}

func (t leadershipTable) addLink(link *backuppb.Link, extentID, mapVersion uint64) {
	r := t.addLeadership(link.Leadership, extentID, mapVersion)
	if r.firstPrevious == nil || r.firstPrevious.IsAfter(link.Previous) {
		r.firstPrevious = link.Previous
	}
	r.lastLinked = backuppb.SelectLater(r.lastLinked, link.Last)
	r.maxCompleteMs = max(r.maxCompleteMs, link.CompleteMs)
}

func (t leadershipTable) addCheckpoint(manifest *backuppb.Manifest) {
	if manifest.GetLeadership() == nil {
		return
	}
	for _, extentID := range manifest.ListExtentIDs() {
		t.addLeadership(manifest.Leadership, extentID, manifest.MapVersion)
	}
}

// ownsKeysOf reports whether r has owned any of keys, in the incarnation of position.
func (r *leadershipRecord) ownsKeysOf(keys *backuppb.KeySpan, position *backuppb.Position) bool {
	return getIncarnation(r.First) == getIncarnation(position) && r.Span.Overlaps(keys)
}

func (r *leadershipRecord) isLaterThan(other *leadershipRecord) bool {
	return r.minStartMs > other.maxStartMs && r.minExtentSequence > other.maxExtentSequence
}

// entryEvidence tells whether the history of a leadership has an entry.
type entryEvidence int

const (
	entryUnknown entryEvidence = iota
	entryPresent
	entryAbsent
)

// findEntry looks up, in the terms of r, the entry at index of the term of other.
func (r *leadershipRecord) findEntry(other *backuppb.Leadership, index uint64) entryEvidence {
	offset := slices.IndexFunc(r.Terms, func(term *backuppb.TermStart) bool { return term.GroupId == other.GroupId && term.Index <= index })
	if offset < 0 || len(other.Terms) == 0 {
		return entryUnknown
	}
	term, otherTerm := r.Terms[offset], other.Terms[0]
	digest, otherDigest := term.SecondDigest, otherTerm.SecondDigest
	if index == term.Index {
		digest, otherDigest = term.FirstDigest, otherTerm.FirstDigest
	}
	switch {
	case term.Index != otherTerm.Index:
		return entryAbsent
	case digest == 0 || otherDigest == 0:
		return entryUnknown
	case digest == otherDigest:
		return entryPresent
	}
	return entryAbsent
}

func (r *leadershipRecord) findLastEntry(other *backuppb.Leadership) entryEvidence {
	return r.findEntry(other, other.Last.GetIndex())
}

// findFirstEntry reports entryAbsent if the history of r has no entry of other.
func (r *leadershipRecord) findFirstEntry(other *leadershipRecord) entryEvidence {
	if !r.First.IsAfter(other.First) || !r.canDescendFrom(other) {
		return entryAbsent
	}
	return r.findEntry(other.Leadership, other.First.GetIndex())
}

// canDescendFrom reports whether the group of r can be that of other or a descendant. A group keeps its start key.
func (r *leadershipRecord) canDescendFrom(other *leadershipRecord) bool {
	return r.GroupId == other.GroupId || bytes.Compare(r.Span.GetStart(), other.Span.GetStart()) > 0
}

// canFollow reports whether one history can have r after other. Splits only narrow the spans.
func (r *leadershipRecord) canFollow(other *leadershipRecord) bool {
	isWider := len(other.Span.GetEnd()) > 0 && r.Span.EndsAfter(other.Span.GetEnd())
	repeatsIndex := r.GroupId == other.GroupId && r.First.GetIndex() <= other.Last.GetIndex()
	return r.First.IsAfter(other.Last) && r.canDescendFrom(other) && !isWider && !repeatsIndex && r.findLastEntry(other.Leadership) != entryAbsent
}

// getResumePosition returns the position after which r and its successors have logged every change of their history.
// It can precede the entries of a predecessor that has logged nothing.
func (r *leadershipRecord) getResumePosition() *backuppb.Position {
	if r.firstPrevious != nil && r.First.IsAfter(r.firstPrevious) {
		return r.firstPrevious
	}
	return &backuppb.Position{Generation: r.First.GetGeneration(), Index: r.First.GetIndex() - 1}
}
