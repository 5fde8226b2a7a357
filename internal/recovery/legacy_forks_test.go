package recovery

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

// testLeadership has written one link, from previous to last.
type testLeadership struct {
	previous, first, last uint64
	startMs               int64
	extentID              uint64
	// ancestors are the IDs of the leaderships whose terms it lists, in descending order.
	ancestors  []int
	isUnlogged bool
}

func judgeTestLeaderships(leaderships ...testLeadership) forkResolution {
	makePosition := func(index uint64) *backuppb.Position { return &backuppb.Position{Generation: 1, Index: index} }
	table := leadershipTable{}
	for id, l := range leaderships {
		if l.isUnlogged {
			continue
		}
		leadership := &backuppb.Leadership{Id: uint64(id), First: makePosition(l.first), Last: makePosition(l.last), StartMs: l.startMs}
		for _, termID := range append([]int{id}, l.ancestors...) {
			digest := uint32(termID + 1)
			leadership.Terms = append(leadership.Terms, &backuppb.TermStart{Index: leaderships[termID].first, FirstDigest: digest, SecondDigest: digest})
		}
		table.addLink(&backuppb.Link{Previous: makePosition(l.previous), Last: leadership.Last, Leadership: leadership}, l.extentID, 0)
	}
	return newJudgedHistory(&recoverypb.Base{}, legacyState{leaderships: table, lastChangeMs: math.MaxInt64}).judgeForks()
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
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 2},
			{previous: 15, first: 22, last: 30, startMs: 2, extentID: 1, ancestors: []int{0}},
		}},
		"one history with a restart at an earlier time": {leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 2, extentID: 1},
			{previous: 20, first: 21, last: 30, startMs: 1, extentID: 2},
		}},
		"a fork with several discarded leaderships": {resumeIndexes: map[uint64]uint64{1: 9, 2: 9}, leaderships: []testLeadership{
			{previous: 1, first: 2, last: 9, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 20, startMs: 2, extentID: 2, ancestors: []int{0}},
			{previous: 20, first: 40, last: 50, startMs: 3, extentID: 3, ancestors: []int{1, 0}},
			{previous: 9, first: 12, last: 14, startMs: 4, extentID: 5, ancestors: []int{0}},
			{previous: 14, first: 15, last: 60, startMs: 5, extentID: 4, ancestors: []int{3, 0}},
		}},
		"a fork that only a digest shows": {resumeIndexes: map[uint64]uint64{0: 9}, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 11, startMs: 1, extentID: 1},
			{previous: 9, first: 13, last: 14, startMs: 2, extentID: 2, ancestors: []int{2}},
			{first: 10, isUnlogged: true},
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
			{previous: 20, first: 21, last: 30, startMs: 3, extentID: 3, ancestors: []int{0}},
		}},
		"a return with a repeated link, past several longer leaderships": {resumeIndexes: map[uint64]uint64{2: 9, 3: 25}, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 14, startMs: 1, extentID: 1},
			{previous: 14, first: 15, last: 30, startMs: 2, extentID: 2, ancestors: []int{0}},
			{previous: 9, first: 10, last: 70, startMs: 3, extentID: 3},
			{previous: 70, first: 71, last: 80, startMs: 4, extentID: 4, ancestors: []int{2}},
			{previous: 25, first: 60, last: 65, startMs: 5, extentID: 5, ancestors: []int{1, 0}},
		}},
		"a return that a digest proves": {resumeIndexes: map[uint64]uint64{1: 9}, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 20, startMs: 2, extentID: 2},
			{previous: 20, first: 21, last: 30, startMs: 3, extentID: 3, ancestors: []int{0}},
		}},
		"no return, as a digest proves": {resumeIndexes: map[uint64]uint64{0: 9}, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 50, startMs: 2, extentID: 2},
			{previous: 20, first: 51, last: 60, startMs: 3, extentID: 3, ancestors: []int{1}},
		}},
		"a leadership that can continue either history": {isAmbiguous: true, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 22, startMs: 2, extentID: 2},
			{previous: 18, first: 50, last: 60, startMs: 3, extentID: 3},
		}},
		"a return to several leaderships that only digests show": {resumeIndexes: map[uint64]uint64{3: 9}, leaderships: []testLeadership{
			{previous: 1, first: 2, last: 9, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 20, startMs: 2, extentID: 2, ancestors: []int{0}},
			{previous: 18, first: 21, last: 30, startMs: 3, extentID: 3, ancestors: []int{1}},
			{previous: 9, first: 10, last: 60, startMs: 4, extentID: 4, ancestors: []int{0}},
			{previous: 28, first: 31, last: 40, startMs: 5, extentID: 5, ancestors: []int{2, 1, 0}},
		}},
		"two histories whose links end at one position": {isAmbiguous: true, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 20, startMs: 2, extentID: 2},
			{previous: 20, first: 21, last: 30, startMs: 3, extentID: 3},
		}},
		"a successor on a store with an older extent": {resumeIndexes: map[uint64]uint64{0: 9}, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 50, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 20, startMs: 2, extentID: 5},
			{previous: 20, first: 60, last: 70, startMs: 3, extentID: 3, ancestors: []int{1}},
		}},
		"two returns": {resumeIndexes: map[uint64]uint64{0: 9, 2: 12}, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 12, startMs: 2, extentID: 2},
			{previous: 20, first: 21, last: 30, startMs: 3, extentID: 3, ancestors: []int{0}},
			{previous: 12, first: 13, last: 15, startMs: 4, extentID: 4, ancestors: []int{1}},
		}},
		"a return and then a copy of either history": {isAmbiguous: true, leaderships: []testLeadership{
			{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
			{previous: 9, first: 10, last: 40, startMs: 2, extentID: 2},
			{previous: 20, first: 21, last: 30, startMs: 3, extentID: 3},
			{previous: 15, first: 16, last: 18, startMs: 4, extentID: 4},
		}},
	} {
		resolution := judgeTestLeaderships(test.leaderships...)
		resumeIndexes := map[uint64]uint64{}
		for id, truncation := range resolution.truncations {
			resumeIndexes[id] = truncation.resumePosition.Index
		}
		if !maps.Equal(resumeIndexes, test.resumeIndexes) || resolution.isAmbiguous != test.isAmbiguous {
			t.Errorf("%s: the truncations are %v and isAmbiguous is %v, expected %v and %v", name, resumeIndexes, resolution.isAmbiguous, test.resumeIndexes, test.isAmbiguous)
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
	resolution := newJudgedHistory(&recoverypb.Base{}, legacyState{leaderships: table, lastChangeMs: math.MaxInt64}).judgeForks()
	if len(resolution.truncations) != 1 || resolution.isAmbiguous {
		t.Errorf("the resolution is %+v, expected one truncation and no ambiguity", resolution)
	}
}

// The second history has entries 10 to 29 from a leader that has logged nothing.
func TestForkBeforeALongUnloggedTermIsNoticed(t *testing.T) {
	resolution := judgeTestLeaderships(
		testLeadership{previous: 9, first: 10, last: 11, startMs: 1, extentID: 1},
		testLeadership{first: 10, isUnlogged: true},
		testLeadership{previous: 9, first: 30, last: 31, startMs: 2, extentID: 2, ancestors: []int{1}},
	)
	if !resolution.truncations[0].isTotal || resolution.isAmbiguous {
		t.Errorf("the resolution is %+v, expected that the first leadership is discarded", resolution)
	}
}

// The second history has more unlogged terms than its leadership lists.
func TestLegacyForkBeforeManyUnloggedTermsIsReported(t *testing.T) {
	resolution := judgeTestLeaderships(
		testLeadership{previous: 9, first: 10, last: 11, startMs: 1, extentID: 1},
		testLeadership{first: 20, isUnlogged: true},
		testLeadership{previous: 9, first: 30, last: 31, startMs: 2, extentID: 2, ancestors: []int{1}},
	)
	if len(resolution.truncations) == 0 && !resolution.isAmbiguous {
		t.Error("the fork is neither truncated nor reported")
	}
}

// The last leadership continues the first. Its first link repeats a part of either chain.
func TestReturnAfterALongUnloggedTermIsRecognized(t *testing.T) {
	resolution := judgeTestLeaderships(
		testLeadership{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
		testLeadership{previous: 9, first: 10, last: 22, startMs: 2, extentID: 2},
		testLeadership{first: 21, isUnlogged: true},
		testLeadership{previous: 18, first: 50, last: 60, startMs: 3, extentID: 3, ancestors: []int{2, 0}},
	)
	if !resolution.truncations[1].isTotal || len(resolution.truncations) != 1 {
		t.Errorf("the resolution is %+v, expected that only the second history is discarded", resolution)
	}
}

func TestBatchFromBeforeARecordedForkIsNotReplayed(t *testing.T) {
	base := &recoverypb.Base{Position: &backuppb.Position{Generation: 1, Index: 10}, ForkVersion: 5}
	for mapVersion, expected := range map[uint64]bool{4: false, 5: true} {
		if actual := isLegacyBatchReplayed(base, &backuppb.Position{Generation: 1, Index: 20}, 1, mapVersion); actual != expected {
			t.Errorf("the batch of map version %d is replayed: %v, expected %v", mapVersion, actual, expected)
		}
	}
}

// The child's first link starts inside the chain of its parent, which the links of the discarded history also cover.
func TestSplitUnderLoadAfterAForkIsNotAmbiguous(t *testing.T) {
	table := leadershipTable{}
	makePosition := func(generation, index uint64) *backuppb.Position {
		return &backuppb.Position{Generation: generation, Index: index}
	}
	addLink := func(id, groupID uint64, span *backuppb.KeySpan, previous, first, last *backuppb.Position, parentTerms ...*backuppb.TermStart) {
		terms := append([]*backuppb.TermStart{{GroupId: groupID, Index: first.Index, FirstDigest: 9, SecondDigest: uint32(id)}}, parentTerms...)
		leadership := &backuppb.Leadership{Id: id, GroupId: groupID, Span: span, First: first, Last: last, StartMs: int64(id), Terms: terms}
		table.addLink(&backuppb.Link{Previous: previous, Last: last, Leadership: leadership}, id, 0)
	}
	isSeparated := func() bool {
		resolution := newJudgedHistory(&recoverypb.Base{}, legacyState{leaderships: table, lastChangeMs: math.MaxInt64}).judgeForks()
		return len(resolution.truncations) == 1 && !resolution.isAmbiguous
	}
	addLink(1, 1, &backuppb.KeySpan{}, makePosition(1, 9), makePosition(1, 10), makePosition(1, 150))
	addLink(2, 1, &backuppb.KeySpan{}, makePosition(1, 9), makePosition(1, 10), makePosition(1, 145))
	if !isSeparated() {
		t.Fatal("the histories are not separated before the split")
	}
	addLink(3, 2, &backuppb.KeySpan{Start: []byte("m")}, makePosition(1, 143), makePosition(2, 2), makePosition(2, 8), table[leadershipKey{id: 2}].Terms...)
	if !isSeparated() {
		t.Error("the split has made the fork ambiguous")
	}
}

// The third leadership continues the second, and its first link starts by chance where those of the first end.
func TestRepeatedLinkDiscardsNoServedLeadership(t *testing.T) {
	resolution := judgeTestLeaderships(
		testLeadership{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
		testLeadership{previous: 9, first: 10, last: 22, startMs: 2, extentID: 2},
		testLeadership{previous: 20, first: 60, last: 70, startMs: 3, extentID: 3},
	)
	if _, isTruncated := resolution.truncations[1]; isTruncated {
		t.Error("the served leadership is discarded")
	}
}

// Both children of a split log the pending batches of their parent, which have keys of either.
func TestBatchThatADiscardedSiblingHasLoggedIsRemoved(t *testing.T) {
	makePosition := func(index uint64) *backuppb.Position { return &backuppb.Position{Generation: 1, Index: index} }
	left, right, table := &backuppb.KeySpan{End: []byte("m")}, &backuppb.KeySpan{Start: []byte("m")}, leadershipTable{}
	var links []*backuppb.Link
	for id := range uint64(2) {
		leadership := &backuppb.Leadership{Id: id, Span: left, First: makePosition(10), Last: makePosition(20), StartMs: int64(id + 1)}
		links = append(links, &backuppb.Link{Span: left, Previous: makePosition(9), Last: leadership.Last, Leadership: leadership})
		table.addLink(links[id], id+1, 0)
	}
	isRemoved := func(keys *backuppb.KeySpan) bool {
		resolution := newJudgedHistory(&recoverypb.Base{Span: keys}, legacyState{leaderships: table, lastChangeMs: math.MaxInt64}).judgeForks()
		set := &backuppb.ChangeSet{Links: slices.Clone(links[:1]), Batches: []*backuppb.ChangeBatch{{Span: &backuppb.KeySpan{}, Position: makePosition(15)}}}
		return len(resolution.removeDiscarded(set)) == 1
	}
	if !isRemoved(left) {
		t.Fatal("the batch is kept for the keys of the range that has logged it")
	}
	if !isRemoved(right) {
		t.Error("the batch of the discarded history remains")
	}
}

func TestOnlyKeyChangesThatABaseWouldReplayCountAsDiscarded(t *testing.T) {
	const recoveredGeneration = 1 << 32
	localKey := append(replication.GetLocalRowSpan().Start, 'n')
	for name, test := range map[string]struct {
		base     *recoverypb.Base
		key      []byte
		expected bool
	}{
		"a key":                       {&recoverypb.Base{}, []byte("o"), true},
		"a group-local row":           {&recoverypb.Base{}, localKey, false},
		"a recorded fork":             {&recoverypb.Base{ForkVersion: 5}, []byte("o"), false},
		"a base that ignores the log": {&recoverypb.Base{IgnoresLog: true}, []byte("o"), false},
		"an earlier incarnation":      {&recoverypb.Base{Position: &backuppb.Position{Generation: recoveredGeneration}}, []byte("o"), false},
	} {
		resolution := judgeTestLeaderships(
			testLeadership{previous: 9, first: 10, last: 20, startMs: 1, extentID: 1},
			testLeadership{previous: 9, first: 10, last: 12, startMs: 2, extentID: 2},
		)
		leadership := resolution.truncations[0].discarded.Leadership
		changes := backup.AppendChange(nil, replication.Change{Kind: replication.ChangeSet, Key: test.key})
		message, _ := (&backuppb.ChangeSet{
			MapVersion: 4,
			Links:      []*backuppb.Link{{Last: leadership.Last, Leadership: leadership}},
			Batches:    []*backuppb.ChangeBatch{{Position: leadership.Last, Changes: changes}},
		}).MarshalVT()
		h := newLegacyHistory(makeHistoryRequest(vfs.NewMem(), test.base), resolution)
		err := h.useLog(t.Context(), func(h *history) error { return h.addChangeSet(message, 1) })
		if err != nil || h.hasDiscardedChanges != test.expected {
			t.Errorf("%s: hasDiscardedChanges is %v with the error %v, expected %v", name, h.hasDiscardedChanges, err, test.expected)
		}
	}
}
