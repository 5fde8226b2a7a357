package recovery

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/test/knownissue"
)

// testLeadership has written one link, from previous to last.
type testLeadership struct {
	previous, first, last uint64
	startMs               int64
	extentID              uint64
	lastDigest            uint32
	precedingDigests      []uint32
}

func judgeTestLeaderships(leaderships ...testLeadership) forkVerdict {
	makePosition := func(index uint64) *backuppb.Position { return &backuppb.Position{Generation: 1, Index: index} }
	table := leadershipTable{}
	for id, l := range leaderships {
		leadership := &backuppb.Leadership{
			Id: uint64(id), First: makePosition(l.first), Last: makePosition(l.last), StartMs: l.startMs, LastDigest: l.lastDigest, PrecedingDigests: l.precedingDigests,
		}
		table.addLink(&backuppb.Link{Previous: makePosition(l.previous), Last: leadership.Last, Leadership: leadership}, l.extentID, 0)
	}
	return (&history{bases: []*recoverypb.Base{{}}, leaderships: table, lastChangeMs: math.MaxInt64}).judgeForks()
}

func TestJudgeForks(t *testing.T) {
	for name, test := range map[string]struct {
		// The ID of a leadership is its index.
		leaderships []testLeadership
		// resumeIndexes has, by the ID of each truncated leadership, the last index that is kept.
		resumeIndexes map[uint64]uint64
		isAmbiguous   bool
	}{
		"one history with a repeated link and an older extent": {leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 2, lastDigest: 7},
			{previous: 15, first: 22, last: 30, startMs: 2, extentID: 1, precedingDigests: []uint32{8, 7}},
		}},
		"one history with a restart at an earlier time": {leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 2, extentID: 1},
			{previous: 20, first: 21, last: 30, startMs: 1, extentID: 2},
		}},
		"a fork with several discarded leaderships": {resumeIndexes: map[uint64]uint64{1: 9, 2: 9}, leaderships: []testLeadership{
			{previous: 1, first: 2, last: 9, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 20, startMs: 2, extentID: 2},
			{previous: 20, first: 40, last: 50, startMs: 3, extentID: 3},
			{previous: 9, first: 12, last: 14, startMs: 4, extentID: 5},
			{previous: 14, first: 15, last: 60, startMs: 5, extentID: 4},
		}},
		"a fork that only a digest shows": {resumeIndexes: map[uint64]uint64{0: 9}, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 11, startMs: 1, extentID: 1, lastDigest: 7},
			{previous: 9, first: 13, last: 14, startMs: 2, extentID: 2, precedingDigests: []uint32{7, 8}},
		}},
		"a fork whose times and extents disagree": {isAmbiguous: true, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 2, extentID: 1},
			{previous: 9, first: 10, last: 12, startMs: 1, extentID: 2},
		}},
		"a later leadership with lower positions and no proof": {isAmbiguous: true, leaderships: []testLeadership{
			{previous: 39, first: 40, last: 50, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 12, startMs: 2, extentID: 2},
		}},
		"a return to the discarded history": {resumeIndexes: map[uint64]uint64{1: 9}, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 12, startMs: 2, extentID: 2},
			{previous: 20, first: 21, last: 30, startMs: 3, extentID: 3},
		}},
		"a return with a repeated link, past several longer leaderships": {resumeIndexes: map[uint64]uint64{2: 9, 3: 25}, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 14, startMs: 1, extentID: 1},
			{previous: 14, first: 15, last: 30, startMs: 2, extentID: 2},
			{previous: 9, first: 10, last: 70, startMs: 3, extentID: 3},
			{previous: 70, first: 71, last: 80, startMs: 4, extentID: 4},
			{previous: 25, first: 60, last: 65, startMs: 5, extentID: 5},
		}},
		"a return that a digest proves": {resumeIndexes: map[uint64]uint64{1: 9}, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1, lastDigest: 7},
			{previous: 9, first: 10, last: 20, startMs: 2, extentID: 2, lastDigest: 8},
			{previous: 20, first: 21, last: 30, startMs: 3, extentID: 3, precedingDigests: []uint32{7}},
		}},
		"no return, as a digest proves": {resumeIndexes: map[uint64]uint64{0: 9}, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1, lastDigest: 7},
			{previous: 9, first: 10, last: 50, startMs: 2, extentID: 2, lastDigest: 8},
			{previous: 20, first: 51, last: 60, startMs: 3, extentID: 3, precedingDigests: []uint32{8}},
		}},
		"a leadership that can continue either history": {isAmbiguous: true, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 22, startMs: 2, extentID: 2},
			{previous: 18, first: 50, last: 60, startMs: 3, extentID: 3},
		}},
		"a return to several leaderships that only digests show": {resumeIndexes: map[uint64]uint64{3: 9}, leaderships: []testLeadership{
			{previous: 1, first: 2, last: 9, startMs: 1, extentID: 1, lastDigest: 5},
			{previous: 9, first: 10, last: 20, startMs: 2, extentID: 2, lastDigest: 6, precedingDigests: []uint32{5}},
			{previous: 18, first: 21, last: 30, startMs: 3, extentID: 3, lastDigest: 7, precedingDigests: []uint32{6}},
			{previous: 9, first: 10, last: 60, startMs: 4, extentID: 4, lastDigest: 8, precedingDigests: []uint32{5}},
			{previous: 28, first: 31, last: 40, startMs: 5, extentID: 5, precedingDigests: []uint32{7}},
		}},
		"two histories whose links end at one position": {isAmbiguous: true, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 20, startMs: 2, extentID: 2},
			{previous: 20, first: 21, last: 30, startMs: 3, extentID: 3},
		}},
		"a successor on a store with an older extent": {resumeIndexes: map[uint64]uint64{0: 9}, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 50, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 20, startMs: 2, extentID: 5},
			{previous: 20, first: 60, last: 70, startMs: 3, extentID: 3},
		}},
		"two returns": {resumeIndexes: map[uint64]uint64{0: 9, 2: 12}, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 12, startMs: 2, extentID: 2},
			{previous: 20, first: 21, last: 30, startMs: 3, extentID: 3},
			{previous: 12, first: 13, last: 15, startMs: 4, extentID: 4},
		}},
		"a return and then a copy of either history": {isAmbiguous: true, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 40, startMs: 2, extentID: 2},
			{previous: 20, first: 21, last: 30, startMs: 3, extentID: 3},
			{previous: 15, first: 16, last: 18, startMs: 4, extentID: 4},
		}},
	} {
		verdict := judgeTestLeaderships(test.leaderships...)
		resumeIndexes := map[uint64]uint64{}
		for id, truncation := range verdict.truncations {
			resumeIndexes[id] = truncation.successor.getResumePosition().Index
		}
		if !maps.Equal(resumeIndexes, test.resumeIndexes) || verdict.isAmbiguous != test.isAmbiguous {
			t.Errorf("%s: the truncations are %v and isAmbiguous is %v, expected %v and %v", name, resumeIndexes, verdict.isAmbiguous, test.resumeIndexes, test.isAmbiguous)
		}
	}
}

func TestRangeThatWasSplitOffBeforeAForkIsNotAmbiguous(t *testing.T) {
	table := leadershipTable{}
	addLink := func(id, extentID uint64, span *backuppb.KeySpan, first, last *backuppb.Position) {
		table.addLink(&backuppb.Link{
			Previous: &backuppb.Position{Generation: first.Generation, Index: first.Index - 1}, Last: last,
			Leadership: &backuppb.Leadership{Id: id, Span: span, First: first, Last: last, StartMs: int64(id)},
		}, extentID, 0)
	}
	makePosition := func(generation, index uint64) *backuppb.Position {
		return &backuppb.Position{Generation: generation, Index: index}
	}
	left, right := &backuppb.KeySpan{End: []byte("m")}, &backuppb.KeySpan{Start: []byte("m")}
	addLink(1, 2, &backuppb.KeySpan{}, makePosition(1, 2), makePosition(1, 5))
	addLink(1, 2, left, makePosition(1, 2), makePosition(2, 20))
	addLink(2, 1, right, makePosition(2, 7), makePosition(2, 8))
	addLink(3, 3, left, makePosition(2, 10), makePosition(2, 12))
	verdict := (&history{bases: []*recoverypb.Base{{}}, leaderships: table, lastChangeMs: math.MaxInt64}).judgeForks()
	if len(verdict.truncations) != 1 || verdict.isAmbiguous {
		t.Errorf("the verdict is %+v, expected one truncation and no ambiguity", verdict)
	}
}

// The second history has entries 10 to 29 from a leader that has logged nothing.
func TestForkBeforeALongUnloggedTermIsNoticed(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the fork is neither truncated nor reported`})
	verdict := judgeTestLeaderships(
		testLeadership{previous: 9, first: 10, last: 11, startMs: 1, extentID: 1, lastDigest: 7},
		testLeadership{previous: 9, first: 30, last: 31, startMs: 2, extentID: 2, precedingDigests: slices.Repeat([]uint32{8}, 16)},
	)
	if len(verdict.truncations) == 0 && !verdict.isAmbiguous {
		t.Error("the fork is neither truncated nor reported")
	}
}

// The third leadership continues the first. Its first link repeats a part of either chain, and its digests reach neither.
func TestReturnAfterALongUnloggedTermIsRecognized(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the second history is not discarded`})
	verdict := judgeTestLeaderships(
		testLeadership{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1, lastDigest: 7},
		testLeadership{previous: 9, first: 10, last: 22, startMs: 2, extentID: 2, lastDigest: 8},
		testLeadership{previous: 18, first: 50, last: 60, startMs: 3, extentID: 3, precedingDigests: slices.Repeat([]uint32{9}, 16)},
	)
	if _, isTruncated := verdict.truncations[1]; !isTruncated {
		t.Error("the second history is not discarded")
	}
}

func TestBatchFromBeforeARecordedForkIsNotReplayed(t *testing.T) {
	base := &recoverypb.Base{Position: &backuppb.Position{Generation: 1, Index: 10}, ForkVersion: 5}
	for mapVersion, expected := range map[uint64]bool{4: false, 5: true} {
		if actual := isBatchReplayed(base, &backuppb.Position{Generation: 1, Index: 20}, 1, mapVersion); actual != expected {
			t.Errorf("the batch of map version %d is replayed: %v, expected %v", mapVersion, actual, expected)
		}
	}
}

// The child's first link starts inside the chain of its parent, which the links of the discarded history also cover.
func TestSplitUnderLoadAfterAForkIsNotAmbiguous(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the split has made the fork ambiguous`})
	table := leadershipTable{}
	makePosition := func(generation, index uint64) *backuppb.Position {
		return &backuppb.Position{Generation: generation, Index: index}
	}
	addLink := func(id, groupID uint64, span *backuppb.KeySpan, previous, first, last *backuppb.Position) {
		leadership := &backuppb.Leadership{Id: id, GroupId: groupID, Span: span, First: first, Last: last, StartMs: int64(id)}
		table.addLink(&backuppb.Link{Previous: previous, Last: last, Leadership: leadership}, id, 0)
	}
	isSeparated := func() bool {
		verdict := (&history{bases: []*recoverypb.Base{{}}, leaderships: table, lastChangeMs: math.MaxInt64}).judgeForks()
		return len(verdict.truncations) == 1 && !verdict.isAmbiguous
	}
	addLink(1, 1, &backuppb.KeySpan{}, makePosition(1, 9), makePosition(1, 10), makePosition(1, 150))
	addLink(2, 1, &backuppb.KeySpan{}, makePosition(1, 9), makePosition(1, 10), makePosition(1, 145))
	if !isSeparated() {
		t.Fatal("the histories are not separated before the split")
	}
	addLink(3, 2, &backuppb.KeySpan{Start: []byte("m")}, makePosition(1, 143), makePosition(2, 2), makePosition(2, 8))
	if !isSeparated() {
		t.Error("the split has made the fork ambiguous")
	}
}

// The third leadership continues the second, and its first link starts by chance where those of the first end.
func TestRepeatedLinkDiscardsNoServedLeadership(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the served leadership is discarded`})
	verdict := judgeTestLeaderships(
		testLeadership{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
		testLeadership{previous: 9, first: 10, last: 22, startMs: 2, extentID: 2},
		testLeadership{previous: 20, first: 60, last: 70, startMs: 3, extentID: 3},
	)
	if _, isTruncated := verdict.truncations[1]; isTruncated {
		t.Error("the served leadership is discarded")
	}
}

// Both children of a split log the pending batches of their parent, which have keys of either.
func TestBatchThatADiscardedSiblingHasLoggedIsRemoved(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the batch of the discarded history remains`})
	makePosition := func(index uint64) *backuppb.Position { return &backuppb.Position{Generation: 1, Index: index} }
	left, right, table := &backuppb.KeySpan{End: []byte("m")}, &backuppb.KeySpan{Start: []byte("m")}, leadershipTable{}
	var links []*backuppb.Link
	for id := range uint64(2) {
		leadership := &backuppb.Leadership{Id: id, Span: left, First: makePosition(10), Last: makePosition(20), StartMs: int64(id + 1)}
		links = append(links, &backuppb.Link{Span: left, Previous: makePosition(9), Last: leadership.Last, Leadership: leadership})
		table.addLink(links[id], id+1, 0)
	}
	isRemoved := func(keys *backuppb.KeySpan) bool {
		verdict := (&history{bases: []*recoverypb.Base{{Span: keys}}, leaderships: table, lastChangeMs: math.MaxInt64}).judgeForks()
		set := &backuppb.ChangeSet{Links: slices.Clone(links[:1]), Batches: []*backuppb.ChangeBatch{{Span: &backuppb.KeySpan{}, Position: makePosition(15)}}}
		return len(verdict.removeDiscarded(set)) == 1
	}
	if !isRemoved(left) {
		t.Fatal("the batch is kept for the keys of the range that has logged it")
	}
	if !isRemoved(right) {
		t.Error("the batch of the discarded history remains")
	}
}
