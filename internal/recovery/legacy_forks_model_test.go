package recovery

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
)

var modelSeedCount = flag.Int("fork-seeds", 10000, "the number of logs that the model of forks generates")

const (
	modelKeyCount = 4
	// modelTermCount is the length of Leadership.Terms.
	modelTermCount = 9
)

// modelRange is the state of the voters of one range. A shallow copy is a snapshot, because no field is modified in place.
type modelRange struct {
	groupID    uint64
	start, end byte
	last       *backuppb.Position
	digest     uint32
	// terms are in descending order.
	terms []*backuppb.TermStart
	// batches are those of its history. TimeMs is the ID of a batch, and Changes its only key.
	batches []*backuppb.ChangeBatch
	// linked is known to the leader, and storedLinked to all voters.
	linked, storedLinked *backuppb.Position
	// leadership has only the fields that are constant during a term.
	leadership *backuppb.Leadership
	extentID   uint64
}

type modelMessage struct {
	set      *backuppb.ChangeSet
	extentID uint64
}

// forkModel generates a change log. ranges has the history that is served.
type forkModel struct {
	random *rand.Rand
	ranges []modelRange
	// copies are the states from which the voters can start: snapshots, and the ends of earlier runs.
	copies   [][]modelRange
	messages []modelMessage
	// counter is the source of IDs and times.
	counter uint64
	// firstExtentID is the lowest of the present run.
	firstExtentID uint64
	restoreCount  int
}

func (m *forkModel) allocateID() uint64 {
	m.counter++
	return m.counter
}

func makeModelSpan(start, end byte) *backuppb.KeySpan {
	return &backuppb.KeySpan{Start: []byte{start}, End: []byte{end}}
}

func (m *forkModel) appendEntry(r *modelRange) {
	r.last, r.digest = &backuppb.Position{Generation: r.last.Generation, Index: r.last.Index + 1}, uint32(m.allocateID())
	if r.last.Index == r.terms[0].Index+1 {
		r.terms = slices.Clone(r.terms)
		r.terms[0] = r.terms[0].CloneVT()
		r.terms[0].SecondDigest = r.digest
	}
}

func (m *forkModel) advanceGeneration(r *modelRange) {
	m.appendEntry(r)
	r.last = &backuppb.Position{Generation: r.last.Generation + 1, Index: r.last.Index}
}

func (m *forkModel) writeChanges(r *modelRange, count int) {
	for range count {
		m.appendEntry(r)
		key := r.start + byte(m.random.IntN(int(r.end-r.start)))
		batch := &backuppb.ChangeBatch{Span: makeModelSpan(r.start, r.end), Position: r.last, TimeMs: int64(m.counter), Changes: []byte{key}}
		r.batches = append(slices.Clip(r.batches), batch)
	}
}

// electLeader appends an empty entry, whose digest is the same in all histories that share the preceding entries.
func (m *forkModel) electLeader(r *modelRange) {
	r.last, r.digest = &backuppb.Position{Generation: r.last.Generation, Index: r.last.Index + 1}, r.digest*2654435761+1|1<<31
	r.terms = append([]*backuppb.TermStart{{GroupId: r.groupID, Index: r.last.Index, FirstDigest: r.digest}}, r.terms...)
	r.leadership = &backuppb.Leadership{Id: m.allocateID(), GroupId: r.groupID, First: r.last, StartMs: int64(m.counter)}
	r.linked, r.extentID = r.storedLinked, m.firstExtentID+m.random.Uint64N(3)
}

func (m *forkModel) splitRange(index int) {
	parent := &m.ranges[index]
	if parent.end-parent.start < 2 {
		return
	}
	m.advanceGeneration(parent)
	child := *parent
	parent.end = parent.start + 1 + byte(m.random.IntN(int(parent.end-parent.start-1)))
	child.groupID, child.start, child.last = m.allocateID(), parent.end, &backuppb.Position{Generation: parent.last.Generation, Index: 1}
	m.electLeader(&child)
	m.ranges = slices.Insert(m.ranges, index+1, child)
}

// logChanges writes a link. The other voters can miss the statement about it, so that the next leader repeats it.
// The link omits the last lag batches, on which the replicas have not agreed yet.
func (m *forkModel) logChanges(r *modelRange, lag int) {
	leadership := r.leadership.CloneVT()
	leadership.Span, leadership.Last, leadership.Terms = makeModelSpan(r.start, r.end), r.last, r.terms[:min(len(r.terms), modelTermCount)]
	link := &backuppb.Link{Span: leadership.Span, Previous: r.linked, Leadership: leadership}
	set := &backuppb.ChangeSet{Links: []*backuppb.Link{link}}
	for _, batch := range r.batches[:max(0, len(r.batches)-lag)] {
		if batch.Position.IsAfter(r.linked) {
			set.Batches, r.linked = append(set.Batches, batch), batch.Position
		}
	}
	link.Last = r.linked
	m.messages = append(m.messages, modelMessage{set, r.extentID})
	if m.random.IntN(4) > 0 {
		r.storedLinked = r.linked
	}
}

// restartVoters starts all voters from state. They forget the terms of parent groups, and write to new extents.
func (m *forkModel) restartVoters(state []modelRange) {
	m.ranges = slices.Clone(state)
	m.firstExtentID += 3
	for index := range m.ranges {
		r := &m.ranges[index]
		r.terms = slices.DeleteFunc(slices.Clone(r.terms), func(term *backuppb.TermStart) bool { return term.GroupId != r.groupID })
		m.electLeader(r)
	}
}

func (m *forkModel) runStep(maxRestoreCount int) {
	index := m.random.IntN(len(m.ranges))
	r := &m.ranges[index]
	switch choice := m.random.IntN(100); {
	case choice < 30:
		m.writeChanges(r, 1+m.random.IntN(3))
	case choice < 34:
		m.writeChanges(r, 20)
	case choice < 66:
		m.logChanges(r, max(0, m.random.IntN(8)-4))
	case choice < 75:
		m.electLeader(r)
	case choice < 80:
		m.splitRange(index)
	case choice < 83: // A change of the voters.
		m.advanceGeneration(r)
	case choice < 85:
		m.restartVoters(m.ranges)
	case choice < 92:
		m.copies = append(m.copies, slices.Clone(m.ranges))
	case len(m.copies) > 0 && m.restoreCount < maxRestoreCount:
		state := m.copies[m.random.IntN(len(m.copies))]
		m.copies = append(m.copies, m.ranges)
		m.restoreCount++
		m.restartVoters(state)
	}
}

// generateForkModel returns a log that has every change of the served history.
func generateForkModel(seed uint64) *forkModel {
	initial := &backuppb.Position{Generation: 1, Index: 1}
	m := &forkModel{random: rand.New(rand.NewPCG(seed, 0))}
	m.restartVoters([]modelRange{{groupID: m.allocateID(), end: modelKeyCount, last: initial, storedLinked: initial}})
	for range 10 + m.random.IntN(60) {
		m.runStep(int(seed % 4))
	}
	for index := range m.ranges {
		m.logChanges(&m.ranges[index], 0)
	}
	return m
}

// recoverRange returns the resolution for r, and the IDs of the batches of its keys that it lacks or has in excess.
func (m *forkModel) recoverRange(r modelRange) (resolution forkResolution, missing, excess []int64) {
	h := newJudgedHistory(&recoverypb.Base{Span: makeModelSpan(r.start, r.end)}, legacyState{leaderships: leadershipTable{}, lastChangeMs: math.MaxInt64})
	for _, message := range m.messages {
		h.leaderships.addLink(message.set.Links[0], message.extentID, 0)
	}
	resolution = h.judgeForks()
	var kept []*backuppb.ChangeBatch
	for _, message := range m.messages {
		set := &backuppb.ChangeSet{Links: slices.Clone(message.set.Links), Batches: slices.Clone(message.set.Batches)}
		resolution.removeDiscarded(set)
		kept = append(kept, set.Batches...)
	}
	subtractBatches := func(batches, others []*backuppb.ChangeBatch) (ids []int64) {
		for _, batch := range batches {
			if h.bases[0].Span.Contains(batch.Changes) && !slices.Contains(others, batch) {
				ids = append(ids, batch.TimeMs)
			}
		}
		return ids
	}
	return resolution, subtractBatches(r.batches, kept), subtractBatches(kept, r.batches)
}

func (m *forkModel) formatLog() string {
	formatPosition := func(position *backuppb.Position) string {
		return fmt.Sprintf("%d:%d", position.Generation, position.Index)
	}
	var text strings.Builder
	for _, message := range m.messages {
		link := message.set.Links[0]
		l := link.Leadership
		fmt.Fprintf(&text, "\nleadership %d, group %d, keys %d-%d, extent %d, entries %s-%s, link %s-%s, terms", l.Id, l.GroupId, l.Span.Start[0], l.Span.End[0],
			message.extentID, formatPosition(l.First), formatPosition(l.Last), formatPosition(link.Previous), formatPosition(link.Last))
		for _, term := range l.Terms {
			fmt.Fprintf(&text, " %d/%d/%d", term.GroupId, term.Index, term.SecondDigest)
		}
	}
	return text.String()
}

func TestResolutionsOfGeneratedHistoriesAreSafe(t *testing.T) {
	var forkCount, ambiguousCount int
	for seed := range uint64(*modelSeedCount) {
		m := generateForkModel(seed)
		var isAmbiguous, hasTruncations bool
		var missing, excess []int64
		for _, r := range m.ranges {
			resolution, rangeMissing, rangeExcess := m.recoverRange(r)
			isAmbiguous, hasTruncations = isAmbiguous || resolution.isAmbiguous, hasTruncations || len(resolution.truncations) > 0
			missing, excess = append(missing, rangeMissing...), append(excess, rangeExcess...)
		}
		hasManyTerms := slices.ContainsFunc(m.ranges, func(r modelRange) bool { return len(r.terms) > modelTermCount })
		switch {
		case len(missing) > 0:
			t.Fatalf("seed %d: the batches %v of the served history are discarded:%s", seed, missing, m.formatLog())
		case len(excess) > 0 && !isAmbiguous:
			t.Fatalf("seed %d: the batches %v of a discarded history are kept without a warning:%s", seed, excess, m.formatLog())
		case m.restoreCount == 0 && (hasTruncations || isAmbiguous && !hasManyTerms):
			t.Fatalf("seed %d: a log without a fork has truncations or is ambiguous:%s", seed, m.formatLog())
		}
		if m.restoreCount > 0 {
			forkCount++
			if isAmbiguous {
				ambiguousCount++
			}
		}
	}
	t.Logf("%d of %d logs with a fork are ambiguous", ambiguousCount, forkCount)
	if ambiguousCount*100 > forkCount {
		t.Error("over 1% of the logs with a fork are ambiguous")
	}
}
