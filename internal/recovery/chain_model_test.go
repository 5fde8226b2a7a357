package recovery

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

var (
	chainSeedCount = flag.Int("chain-seeds", 1000, "the number of logs that the model of the chained log generates")
	firstChainSeed = flag.Uint64("first-chain-seed", 0, "the seed of the first of those logs")
)

// chainedChange is an entry that adds a row of its own, and overwrites the shared row of its key.
type chainedChange struct {
	key            byte
	id             uint64
	position       *backuppb.Position
	previousDigest uint64
}

// chainedRange is the state of the voters of one range. A shallow copy is a snapshot, because no field is modified in place.
type chainedRange struct {
	start, end byte
	last       *backuppb.Position
	changes    []chainedChange
	// linked is known to the leader, and storedLinked to all voters.
	linked, storedLinked *backuppb.Position
	leadership           *backuppb.Leadership
}

// getDigest returns the change digest, which is the ID of the last change.
func (r *chainedRange) getDigest() uint64 {
	if len(r.changes) == 0 {
		return 1
	}
	return r.changes[len(r.changes)-1].id
}

func makeChainedRows(change chainedChange) map[string]string {
	return map[string]string{fmt.Sprintf("o%c", change.key): fmt.Sprint(change.id), fmt.Sprintf("o%c%d", change.key, change.id): ""}
}

// listRows returns the rows of key, or of all keys of r if key is nil.
func (r *chainedRange) listRows(key *byte) map[string]string {
	rows := map[string]string{}
	for _, change := range r.changes {
		if key == nil && change.key >= r.start && change.key < r.end || key != nil && change.key == *key {
			maps.Copy(rows, makeChainedRows(change))
		}
	}
	return rows
}

func appendRows(encoded []byte, rows map[string]string) []byte {
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		encoded = backup.AppendChange(encoded, replication.Change{Kind: replication.ChangeSet, Key: []byte(key), Value: []byte(rows[key])})
	}
	return encoded
}

// chainModel generates a log and its checkpoints. ranges has the history that is served.
type chainModel struct {
	random *rand.Rand
	ranges []chainedRange
	// copies are the states from which the voters can start: snapshots, and the ends of earlier runs.
	copies    [][]chainedRange
	sets      []*backuppb.ChangeSet
	manifests []*backuppb.Manifest
	// checkpointRows is indexed by Chunk.ExtentId.
	checkpointRows map[uint64][]byte
	// counter is the source of IDs and times.
	counter uint64
	// abandoned has the end of each run that a restore has ended.
	abandoned [][]chainedRange
	// hasGaps lets buffers overflow, and change sets get lost.
	hasGaps bool
	// isUndated makes logChanges omit the time of a link, as a leader does whose buffer has overflowed since that time.
	isUndated bool
	// hasWriteTimes selects the format of release.LoggedTimeEpochs.
	hasWriteTimes bool
	// resetMs is zero, or the time of a reset of the cluster time, which was clockLeadMs ahead before it.
	resetMs int64
	// futureMs is zero, or the first time that is in the future for the clock of the command.
	futureMs int64
}

func (m *chainModel) allocateID() uint64 {
	m.counter++
	return m.counter
}

const clockLeadMs = 1_000_000

// readTime returns the cluster time and the time epoch of the instant id.
func (m *chainModel) readTime(id uint64) (timeMs int64, timeEpoch uint64) {
	if int64(id) < m.resetMs {
		return int64(id) + clockLeadMs, 0
	}
	return int64(id), uint64(m.resetMs)
}

func (m *chainModel) readWrittenMs() (writtenMs int64) {
	if m.hasWriteTimes {
		writtenMs, _ = m.readTime(m.counter)
	}
	return writtenMs
}

func (m *chainModel) appendEntry(r *chainedRange) {
	r.last = &backuppb.Position{Generation: r.last.Generation, Index: r.last.Index + 1}
}

func (m *chainModel) advanceGeneration(r *chainedRange) {
	r.last = &backuppb.Position{Generation: r.last.Generation + 1, Index: r.last.Index + 1}
}

func (m *chainModel) writeChanges(r *chainedRange, count int) {
	for range count {
		m.appendEntry(r)
		change := chainedChange{r.start + byte(m.random.IntN(int(r.end-r.start))), m.allocateID(), r.last, r.getDigest()}
		r.changes = append(slices.Clip(r.changes), change)
	}
}

func (m *chainModel) electLeader(r *chainedRange) {
	m.appendEntry(r)
	r.leadership = &backuppb.Leadership{Id: m.allocateID(), StartMs: int64(m.counter)}
	r.linked = r.storedLinked
}

func (m *chainModel) splitRange(index int) {
	parent := &m.ranges[index]
	if parent.end-parent.start < 2 {
		return
	}
	m.advanceGeneration(parent)
	child := *parent
	parent.end = parent.start + 1 + byte(m.random.IntN(int(parent.end-parent.start-1)))
	child.start, child.last = parent.end, &backuppb.Position{Generation: parent.last.Generation, Index: 1}
	m.electLeader(&child)
	m.ranges = slices.Insert(m.ranges, index+1, child)
}

// logChanges writes a link without the last lag changes, on which the replicas have not agreed yet. The other voters can
// miss the statement about it. Each replica has its own batches, so the first can start before the link.
func (m *chainModel) logChanges(r *chainedRange, lag int) {
	link := &backuppb.Link{Span: makeModelSpan(r.start, r.end), Previous: r.linked}
	nowMs, timeEpoch := m.readTime(m.counter)
	leadMs := nowMs - int64(m.counter)
	link.Leadership = &backuppb.Leadership{Id: r.leadership.Id, StartMs: r.leadership.StartMs + leadMs} // A leader computes it from the age of its election.
	set := &backuppb.ChangeSet{StoreId: 1, Links: []*backuppb.Link{link}, TimeEpoch: timeEpoch}
	set.WrittenMs = m.readWrittenMs()
	agreed := r.changes[:max(0, len(r.changes)-lag)]
	first := slices.IndexFunc(agreed, func(change chainedChange) bool { return change.position.IsAfter(r.linked) })
	if first > 0 && agreed[first-1].position.Generation == agreed[first].position.Generation && m.random.IntN(3) == 0 {
		first--
	}
	var batch *backuppb.ChangeBatch
	for index := first; first >= 0 && index < len(agreed); index++ {
		change := agreed[index]
		if batch == nil || batch.Position.IsAfter(link.Previous) && (batch.Position.Generation != change.position.Generation || m.random.IntN(3) == 0) {
			batch = &backuppb.ChangeBatch{Span: makeModelSpan(0, modelKeyCount), PreviousDigest: change.previousDigest}
			batch.TimeMs, _ = m.readTime(change.id)
			if len(set.Batches) > 0 && agreed[index-1].position.Generation == change.position.Generation && change.id%3 == 0 {
				// A snapshot has brought the preceding batch ahead of its rows, so this one repeats an entry.
				repeated := agreed[index-1]
				batch.PreviousDigest = repeated.previousDigest
				batch.Changes = appendRows(nil, makeChainedRows(repeated))
				batch.Entries = []*backuppb.ChainedEntry{{Index: repeated.position.Index, Digest: repeated.id, ChangeCount: 2}}
			}
			set.Batches = append(set.Batches, batch)
		}
		batch.Changes = appendRows(batch.Changes, makeChainedRows(change))
		batch.Entries = append(batch.Entries, &backuppb.ChainedEntry{Index: change.position.Index, Digest: change.id, ChangeCount: uint32(2 * (len(batch.Entries) + 1))})
		batch.Position = change.position
		if index == len(r.changes)-1 && r.last.Generation == change.position.Generation { // It includes entries without changes.
			batch.Position = r.last
		}
		r.linked = batch.Position
	}
	link.Last = r.linked
	if lag == 0 {
		if !m.isUndated {
			link.CompleteMs, _ = m.readTime(m.allocateID())
		}
		if batch == nil {
			link.IdleDigest = r.getDigest()
		}
	}
	if !m.hasGaps || m.random.IntN(8) > 0 {
		m.sets = append(m.sets, set)
	}
	if m.random.IntN(3) > 0 {
		r.storedLinked = r.linked
	}
}

func (m *chainModel) writeCheckpoint(r *chainedRange) {
	m.appendEntry(r)
	startMs, timeEpoch := m.readTime(m.allocateID())
	m.logChanges(r, 0)
	chunk := &backuppb.Chunk{ExtentId: m.allocateID(), FirstKey: []byte("o"), LastKey: []byte("p")}
	m.checkpointRows[chunk.ExtentId] = appendRows(nil, r.listRows(nil))
	m.manifests = append(m.manifests, &backuppb.Manifest{
		Span: makeModelSpan(r.start, r.end), Position: r.last, StartMs: startMs, Digest: r.getDigest(), Chunks: []*backuppb.Chunk{chunk},
		Leadership: r.leadership, TimeEpoch: timeEpoch, WrittenMs: m.readWrittenMs(),
	})
}

func (m *chainModel) restartVoters(state []chainedRange) {
	m.ranges = slices.Clone(state)
	for index := range m.ranges {
		m.electLeader(&m.ranges[index])
	}
}

// completeLog logs every change of the served history.
func (m *chainModel) completeLog() {
	hasGaps := m.hasGaps
	m.hasGaps = false
	for index := range m.ranges {
		m.logChanges(&m.ranges[index], 0)
	}
	m.hasGaps = hasGaps
}

func (m *chainModel) runStep(maxRestoreCount int) {
	index := m.random.IntN(len(m.ranges))
	r := &m.ranges[index]
	switch choice := m.random.IntN(100); {
	case choice < 25:
		m.writeChanges(r, 1+m.random.IntN(4))
	case choice < 50:
		m.logChanges(r, max(0, m.random.IntN(8)-4))
	case choice < 58:
		m.electLeader(r)
	case choice < 62: // Many terms whose leaders log nothing.
		for range 20 {
			m.electLeader(r)
			m.writeChanges(r, m.random.IntN(8)/7)
		}
	case choice < 68:
		m.splitRange(index)
	case choice < 72: // A move.
		m.advanceGeneration(r)
	case choice < 77:
		m.writeCheckpoint(r)
	case choice < 80:
		m.restartVoters(m.ranges)
	case choice < 82 && m.hasGaps: // An overflow.
		r.linked = r.last
	case choice < 90:
		m.copies = append(m.copies, slices.Clone(m.ranges))
	case len(m.copies) > 0 && len(m.abandoned) < maxRestoreCount:
		state := m.copies[m.random.IntN(len(m.copies))]
		if m.random.IntN(4) > 0 {
			m.completeLog()
		}
		m.copies = append(m.copies, m.ranges)
		m.abandoned = append(m.abandoned, m.ranges)
		m.restartVoters(state)
	}
}

func newChainModel(seed uint64) *chainModel {
	initial := &backuppb.Position{Generation: 1, Index: 1}
	m := &chainModel{random: rand.New(rand.NewPCG(seed, 0)), counter: 1, checkpointRows: map[uint64][]byte{}}
	m.restartVoters([]chainedRange{{end: modelKeyCount, last: initial, storedLinked: initial}})
	m.writeCheckpoint(&m.ranges[0])
	return m
}

// chainedResult is the outcome of a recovery of all keys.
type chainedResult struct {
	rows               map[byte]map[string]string
	gaps               []*backuppb.Gap
	hasDiscardedWrites bool
}

// recoverRows does what useChainedLog and a restoration do, with the change sets in a random order.
func (m *chainModel) recoverRows(t *testing.T, choice historyChoice) (result chainedResult, err error) {
	manifests := backup.SortManifests(m.manifests, "", func(uint64) bool { return true })
	bases, err := assignBases([]*backuppb.KeySpan{makeModelSpan(0, modelKeyCount)}, listCheckpointBases(manifests))
	if err != nil {
		return result, err
	}
	request := makeHistoryRequest(vfs.NewMem(), bases...)
	request.choice = choice
	request.listRowSpans = func(keys *backuppb.KeySpan) []replication.Span {
		return []replication.Span{{Start: append([]byte("o"), keys.Start...), End: append([]byte("o"), keys.End...)}}
	}
	h := newHistory(request)
	h.chain = newChainState(int64(m.counter))
	if m.resetMs != 0 { // The time has passed that of the reset again.
		h.chain = newChainState(int64(m.counter) + clockLeadMs)
	}
	if m.futureMs != 0 {
		h.chain = newChainState(m.futureMs - time.Minute.Milliseconds() - 1)
	}
	for h != nil && err == nil {
		var next *history
		err = h.useLog(t.Context(), func(h *history) (err error) {
			for _, index := range m.random.Perm(len(m.sets)) {
				message, _ := m.sets[index].MarshalVT()
				err = errors.Join(err, h.addChangeSet(message, 1))
			}
			if err == nil && h.chain.runs != nil {
				next, err = h.selectHistory(manifests)
			}
			if err == nil && next == nil {
				result, err = m.scanRows(t, h)
			}
			return err
		})
		h = next
	}
	return result, err
}

func (m *chainModel) scanRows(t *testing.T, h *history) (result chainedResult, err error) {
	result = chainedResult{rows: map[byte]map[string]string{}, hasDiscardedWrites: h.chain.hasDiscardedWrites}
	_, result.gaps = h.assessLog()
	for key := range byte(modelKeyCount) {
		result.rows[key] = map[string]string{}
	}
	for _, span := range h.rowSpans {
		h.cachedChunk = span.base.Checkpoint.Chunks[0]
		h.cachedRows = m.checkpointRows[h.cachedChunk.ExtentId]
		err = errors.Join(err, h.scanLatest(t.Context(), span.base, nil, span.Span, func(key, value []byte) { result.rows[key[1]][string(key)] = string(value) }))
	}
	return result, err
}

func findChainedRange(ranges []chainedRange, key byte) chainedRange {
	return ranges[slices.IndexFunc(ranges, func(r chainedRange) bool { return key < r.end })]
}

// hasState reports whether rows are those that key had at some time in one of the histories.
func (m *chainModel) hasState(key byte, rows map[string]string) bool {
	return slices.ContainsFunc(append(slices.Clone(m.abandoned), m.ranges), func(ranges []chainedRange) bool {
		r := findChainedRange(ranges, key)
		for ; len(r.changes) > 0 && len(r.listRows(&key)) > len(rows); r.changes = r.changes[:len(r.changes)-1] {
		}
		return maps.Equal(r.listRows(&key), rows)
	})
}

func (m *chainModel) formatLog() string {
	formatPosition := func(position *backuppb.Position) string {
		return fmt.Sprintf("%d:%d", position.Generation, position.Index)
	}
	var text strings.Builder
	for _, set := range m.sets {
		link := set.Links[0]
		fmt.Fprintf(&text, "\nleadership %d, keys %d-%d, link %s-%s, complete at %d, idle at %d, digests", link.Leadership.Id, link.Span.Start[0], link.Span.End[0],
			formatPosition(link.Previous), formatPosition(link.Last), link.CompleteMs, link.IdleDigest)
		for _, batch := range set.Batches {
			fmt.Fprintf(&text, " (%d)", batch.PreviousDigest)
			for _, entry := range batch.Entries {
				fmt.Fprintf(&text, " %d@%d", entry.Digest, entry.Index)
			}
		}
	}
	for _, manifest := range m.manifests {
		fmt.Fprintf(&text, "\ncheckpoint at %d, keys %d-%d, position %s, digest %d", manifest.StartMs, manifest.Span.Start[0], manifest.Span.End[0], formatPosition(manifest.Position), manifest.Digest)
	}
	return text.String()
}

// checkResult returns an error unless each key has a state of one history, and that of the served one if isServed. Only
// the keys of a reported gap are exempt.
func (m *chainModel) checkResult(result chainedResult, isServed bool) error {
	if len(result.gaps) > 0 && !m.hasGaps {
		return fmt.Errorf("a complete log has the gaps %v", result.gaps)
	}
	for key, rows := range result.rows {
		r := findChainedRange(m.ranges, key)
		switch expected := r.listRows(&key); {
		case slices.ContainsFunc(result.gaps, func(gap *backuppb.Gap) bool { return gap.Span.Contains([]byte{key}) }):
			if len(m.abandoned) == 0 && slices.ContainsFunc(slices.Collect(maps.Keys(rows)), func(row string) bool { _, found := expected[row]; return !found }) {
				return fmt.Errorf("key %d has the rows %q, expected a subset of %q", key, rows, expected)
			}
		case isServed && !maps.Equal(rows, expected):
			return fmt.Errorf("key %d has the rows %q, expected %q", key, rows, expected)
		case !m.hasState(key, rows):
			return fmt.Errorf("key %d has the rows %q, which no history had", key, rows)
		}
	}
	return nil
}

// checkRecoveries recovers m without a choice, and with each choice that it offers. It reports whether there was one.
func (m *chainModel) checkRecoveries(t *testing.T) (isForked bool, err error) {
	result, err := m.recoverRows(t, historyChoice{})
	fork, isForked := errors.AsType[*ForkError](err)
	switch {
	case err == nil:
		return false, m.checkResult(result, true)
	case !isForked || len(m.abandoned) == 0:
		return false, fmt.Errorf("the recovery without a choice has failed: %w", err)
	}
	running := historyChoice{leadershipIDs: map[uint64]bool{}}
	for _, r := range m.ranges {
		running.leadershipIDs[r.leadership.Id] = true
	}
	choices := []historyChoice{running}
	for _, history := range fork.ListHistories() {
		choices = append(choices, historyChoice{timeMs: history.SelectorMs})
	}
	for _, choice := range choices {
		isServed := choice.timeMs == 0 || choice.timeMs == LatestHistoryMs
		result, err := m.recoverRows(t, choice)
		if _, isRefused := errors.AsType[*ForkError](err); isRefused && (m.hasGaps || !isServed) {
			continue
		}
		if err == nil {
			err = m.checkResult(result, isServed)
		}
		if err != nil {
			return true, fmt.Errorf("with the choice %+v: %w", choice, err)
		}
	}
	return true, nil
}

func TestGeneratedLogsRecoverOneHistory(t *testing.T) {
	var restoredCount, forkedCount int
	seeds := []uint64{2134, 6942, 13701, 28158, 54831, 62715, 71796} // Each has found a defect.
	for offset := range uint64(*chainSeedCount) {
		seeds = append(seeds, *firstChainSeed+offset)
	}
	for _, seed := range seeds {
		m := newChainModel(seed)
		m.hasGaps, m.hasWriteTimes = seed%3 == 0, seed%5 == 0
		for range 10 + m.random.IntN(70) {
			m.runStep(int(seed % 4))
		}
		m.completeLog()
		isForked, err := m.checkRecoveries(t)
		if err != nil {
			t.Fatalf("seed %d: %v%s", seed, err, m.formatLog())
		}
		restoredCount += min(len(m.abandoned), 1)
		if isForked {
			forkedCount++
		}
	}
	t.Logf("%d logs have a restore, and %d of them need a choice", restoredCount, forkedCount)
}

// overflowBuffer loses changes of r. The next state in the log is an undated link without changes, or a checkpoint that has started before them.
func (m *chainModel) overflowBuffer(r *chainedRange) {
	startMs := int64(m.allocateID())
	m.writeChanges(r, 1)
	m.logChanges(r, 0)
	m.writeChanges(r, 1+m.random.IntN(3))
	r.linked = r.last
	m.isUndated = true
	if m.random.IntN(2) == 0 {
		m.logChanges(r, 0)
	} else {
		m.writeCheckpoint(r)
		m.manifests[len(m.manifests)-1].StartMs = startMs
	}
	m.isUndated = false
	if m.random.IntN(2) == 0 {
		m.writeChanges(r, 1)
		r.linked = r.last
	}
}

func TestGeneratedLogsWithOverflowsRecoverOneHistory(t *testing.T) {
	seeds := []uint64{41, 43, 591} // Each has found a defect.
	for offset := range uint64(*chainSeedCount / 4) {
		seeds = append(seeds, *firstChainSeed+offset)
	}
	for _, seed := range seeds {
		m := newChainModel(seed)
		m.hasGaps, m.hasWriteTimes = true, true
		for range 10 + m.random.IntN(50) {
			if m.runStep(int(seed % 3)); m.random.IntN(6) == 0 {
				m.overflowBuffer(&m.ranges[m.random.IntN(len(m.ranges))])
			}
		}
		m.completeLog()
		if _, err := m.checkRecoveries(t); err != nil {
			t.Fatalf("seed %d: %v%s", seed, err, m.formatLog())
		}
		if len(m.abandoned) == 0 && len(m.ranges) == 1 {
			if err := m.checkSurvivor(t); err != nil {
				t.Fatalf("seed %d: a survivor with one more change gave the error %v%s", seed, err, m.formatLog())
			}
		}
	}
}

// The log has the format of cluster version 6.
func TestOverflowsOfOneLeaderCauseNoFork(t *testing.T) {
	m := newChainModel(1)
	m.hasGaps = true
	for range 20 {
		m.overflowBuffer(&m.ranges[0])
	}
	m.completeLog()
	if _, err := m.checkRecoveries(t); errors.Join(err, m.checkSurvivor(t)) != nil {
		t.Errorf("the recovery gave the error %v, and that from a survivor %v%s", err, m.checkSurvivor(t), m.formatLog())
	}
}

// checkSurvivor selects the history for a replica of the only range that has a change after the log.
func (m *chainModel) checkSurvivor(t *testing.T) error {
	r := &m.ranges[0]
	m.writeChanges(r, 1)
	h := newHistory(makeHistoryRequest(vfs.NewMem(), &recoverypb.Base{Span: makeModelSpan(0, modelKeyCount), Position: r.last, Digest: r.getDigest()}))
	h.chain = newChainState(int64(m.counter))
	return h.useLog(t.Context(), func(h *history) (err error) {
		for _, set := range m.sets {
			message, _ := set.MarshalVT()
			err = errors.Join(err, h.addChangeSet(message, 1))
		}
		_, selectionErr := h.selectHistory(backup.SortManifests(m.manifests, "", func(uint64) bool { return true }))
		return errors.Join(err, selectionErr)
	})
}

func TestClockOfTheCommandCausesNoFork(t *testing.T) {
	for seed := range uint64(*chainSeedCount / 4) {
		m := newChainModel(*firstChainSeed + seed)
		m.hasGaps = seed%2 == 0
		for range 10 + m.random.IntN(70) {
			m.runStep(0)
		}
		m.completeLog()
		m.futureMs = 1 + m.random.Int64N(int64(m.counter))
		if _, err := m.checkRecoveries(t); err != nil {
			t.Fatalf("seed %d, with future times from %d: %v%s", *firstChainSeed+seed, m.futureMs, err, m.formatLog())
		}
	}
}

func TestResetOfTheClusterTimeCausesNoFork(t *testing.T) {
	for offset := range uint64(*chainSeedCount / 4) {
		seed := *firstChainSeed + offset
		m := newChainModel(seed)
		m.hasGaps, m.hasWriteTimes, m.resetMs = seed%2 == 0, true, int64(m.counter)+1+m.random.Int64N(60)
		for range 10 + m.random.IntN(70) {
			m.runStep(0)
		}
		m.completeLog()
		if _, err := m.checkRecoveries(t); err != nil {
			t.Fatalf("seed %d, with a reset at %d: %v%s", seed, m.resetMs, err, m.formatLog())
		}
	}
}

// No reader can tell these two executions apart, so it reports the gap of both.
func TestForkInsideAGapLeavesTheLogOfOneHistory(t *testing.T) {
	var logs []string
	for _, isRestored := range []bool{false, true} {
		m := newChainModel(1)
		copied := slices.Clone(m.ranges)
		m.writeChanges(&m.ranges[0], 2)
		m.completeLog()
		if !isRestored {
			copied = m.ranges
		}
		m.restartVoters(copied)
		r := &m.ranges[0]
		for r.last.Index < 10 {
			m.appendEntry(r)
		}
		m.writeChanges(r, 1)
		r.linked = r.last
		m.writeChanges(r, 1)
		m.completeLog()
		if result, err := m.recoverRows(t, historyChoice{}); err != nil || len(result.gaps) != 1 {
			t.Errorf("with isRestored %t, the recovery gave the gaps %v and the error %v, expected one gap", isRestored, result.gaps, err)
		}
		logs = append(logs, m.formatLog())
	}
	if logs[0] != logs[1] {
		t.Errorf("the logs differ:%s\n%s", logs[0], logs[1])
	}
}

func TestHistoriesWithFutureTimesAreSelectedOnlyByTime(t *testing.T) {
	m, first := forkChainModel(1)
	histories := [][]chainedRange{first, m.ranges}
	for _, m.futureMs = range []int64{1, m.ranges[0].leadership.StartMs - 2} { // Both histories have future times, or the second.
		_, err := m.recoverRows(t, historyChoice{timeMs: LatestHistoryMs})
		fork, isForked := errors.AsType[*ForkError](err)
		if !isForked || len(fork.ListHistories()) != 2 || strings.Contains(err.Error(), "--history latest") {
			t.Fatalf("with future times from %d, the error is %v, expected two histories with times as selectors", m.futureMs, err)
		}
		for index, ranges := range histories {
			result, err := m.recoverRows(t, historyChoice{timeMs: fork.ListHistories()[index].SelectorMs})
			m.ranges = ranges
			if err = errors.Join(err, m.checkResult(result, true)); err != nil || !result.hasDiscardedWrites {
				t.Errorf("with future times from %d, history %d has the error %v, and hasDiscardedWrites is %v", m.futureMs, index, err, result.hasDiscardedWrites)
			}
		}
	}
}

// forkChainModel returns a model whose second history starts with termCount terms that have logged nothing, and the
// ranges of the first history.
func forkChainModel(termCount int) (m *chainModel, first []chainedRange) {
	m = newChainModel(1)
	copied := slices.Clone(m.ranges)
	m.writeChanges(&m.ranges[0], 10)
	m.completeLog()
	first = m.ranges
	m.restartVoters(copied)
	for range termCount {
		m.writeChanges(&m.ranges[0], 1)
		m.electLeader(&m.ranges[0])
	}
	m.completeLog()
	return m, first
}

func TestForkBeforeManyUnloggedTermsIsSeparated(t *testing.T) {
	for _, termCount := range []int{0, 1, 9, 100} {
		m, first := forkChainModel(termCount)
		_, err := m.recoverRows(t, historyChoice{})
		fork, isForked := errors.AsType[*ForkError](err)
		if !isForked || len(fork.ListHistories()) != 2 {
			t.Fatalf("after %d terms, the recovery gave the error %v, expected two histories", termCount, err)
		}
		for index, ranges := range [][]chainedRange{first, m.ranges} {
			result, err := m.recoverRows(t, historyChoice{timeMs: fork.ListHistories()[index].SelectorMs})
			m.ranges = ranges
			if err = errors.Join(err, m.checkResult(result, true)); err != nil || result.hasDiscardedWrites != (termCount > 0 || index == 1) {
				t.Errorf("after %d terms, history %d has the error %v, and hasDiscardedWrites is %v", termCount, index, err, result.hasDiscardedWrites)
			}
		}
	}
}

func TestRecordedForkNeedsNoChoice(t *testing.T) {
	for _, termCount := range []int{0, 3} {
		m, _ := forkChainModel(termCount)
		m.writeCheckpoint(&m.ranges[0])
		m.manifests[len(m.manifests)-1].ForkVersion = 5
		result, err := m.recoverRows(t, historyChoice{})
		if err = errors.Join(err, m.checkResult(result, true)); err != nil || result.hasDiscardedWrites {
			t.Errorf("after %d terms, the error is %v, and hasDiscardedWrites is %v", termCount, err, result.hasDiscardedWrites)
		}
	}
}

// The second history has lost its first changes, so the log does not show where it has left the first.
func TestGapBesideAnotherHistoryIsNotCrossed(t *testing.T) {
	m := newChainModel(1)
	copied := slices.Clone(m.ranges)
	for _, count := range []int{2, 20} {
		m.writeChanges(&m.ranges[0], count)
		m.completeLog()
		m.electLeader(&m.ranges[0])
	}
	m.restartVoters(copied)
	m.writeChanges(&m.ranges[0], 10)
	m.ranges[0].linked = m.ranges[0].last
	m.writeChanges(&m.ranges[0], 2)
	m.completeLog()
	_, err := m.recoverRows(t, historyChoice{timeMs: LatestHistoryMs})
	fork, isForked := errors.AsType[*ForkError](err)
	if !isForked || !slices.EqualFunc(fork.Heads, []bool{false, true}, func(head *recoverypb.Head, expected bool) bool { return head.LacksCheckpoint == expected }) {
		t.Errorf("the recovery gave the error %v, expected two histories, of which the later lacks a checkpoint", err)
	}
}
