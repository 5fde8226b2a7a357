package recovery

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
)

const (
	// prefixChainedEntries starts the scratch keys of the entries of a link. It continues with the index of the run and
	// the position of the link. No row key starts with it.
	prefixChainedEntries = 0xfe
	// chainedEntryLength is the size of a position and a digest, of which such a value has one for each entry.
	chainedEntryLength = 24
)

// chainedLink is a link with its batches.
type chainedLink struct {
	*backuppb.Link
	writer  chainWriter
	batches []*backuppb.ChangeBatch
	// previous is Link.Previous, or lower if the first batch starts before that.
	previous *backuppb.Position
}

// newChainedLink returns nil if a batch of link lacks its digests.
func newChainedLink(set *backuppb.ChangeSet, link *backuppb.Link, extentID uint64) *chainedLink {
	chained := &chainedLink{Link: link, previous: link.Previous, writer: chainWriter{extentID, string(link.Span.GetStart()), string(link.Span.GetEnd())}}
	if link.Leadership != nil {
		chained.writer.id = link.Leadership.Id
	}
	for _, batch := range set.Batches { // The children of a split share the batches of their parent.
		if !batch.Position.IsAfter(link.Previous) || batch.Position.IsAfter(link.Last) || !batch.Span.Overlaps(link.Span) {
			continue
		}
		if len(batch.Entries) == 0 {
			return nil
		}
		chained.batches = append(chained.batches, batch)
		if first := getEntryPosition(batch, batch.Entries[0]); !first.IsAfter(chained.previous) {
			chained.previous = &backuppb.Position{Generation: first.Generation, Index: first.Index - 1}
		}
	}
	slices.SortFunc(chained.batches, func(a, b *backuppb.ChangeBatch) int { return a.Position.Compare(b.Position) })
	return chained
}

func getEntryPosition(batch *backuppb.ChangeBatch, entry *backuppb.ChainedEntry) *backuppb.Position {
	return &backuppb.Position{Generation: batch.Position.GetGeneration(), Index: entry.Index}
}

// runTable assembles links into runs. Two writers can divide one history into different links, so a root or a tip can
// be any entry of another run. The digests of all entries can exceed memory, and are in the scratch database.
type runTable struct {
	// nowMs is historyRequest.nowMs.
	nowMs int64

	mutex sync.Mutex
	runs  []*chainRun
	// indexesByTip locates the run that a link can extend.
	indexesByTip map[runTip]int
}

type runTip struct {
	writer chainWriter
	digest uint64
}

// addLink extends or starts a run, and adds the entries of link to writes.
func (t *runTable) addLink(writes *pebble.Batch, link *chainedLink, set *backuppb.ChangeSet) error {
	rootDigest, tipDigest := link.IdleDigest, link.IdleDigest
	nowMs := selectEarlierMs(t.nowMs, set.WrittenMs)
	electionMs := cluster.DiscardFutureTime(link.Leadership.GetStartMs(), nowMs)
	var entries []byte
	var lastChangeMs, lastWriteMs int64
	lastRawMs := max(link.Leadership.GetStartMs(), link.CompleteMs)
	if link.Leadership != nil { // A survivor writes long after its history has ended.
		lastRawMs = max(lastRawMs, set.WrittenMs)
	}
	for index, batch := range link.batches {
		if index == 0 {
			rootDigest = batch.PreviousDigest
		}
		for _, entry := range batch.Entries {
			// A snapshot can bring batches ahead of its rows, and the next batch then repeats their entries.
			if index > 0 && !getEntryPosition(batch, entry).IsAfter(link.batches[index-1].Position) {
				continue
			}
			entries = binary.BigEndian.AppendUint64(appendPosition(entries, getEntryPosition(batch, entry)), entry.Digest)
			tipDigest = entry.Digest
		}
		lastChangeMs = cluster.DiscardFutureTime(batch.FindNewestTimeMs(), nowMs)
		lastRawMs = max(lastRawMs, batch.FindNewestTimeMs())
		if hasKeyChange(batch) {
			lastWriteMs = batch.FindNewestTimeMs()
		}
	}
	if rootDigest == 0 {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	runIndex, isContinued := t.indexesByTip[runTip{link.writer, rootDigest}]
	if !isContinued {
		runIndex = len(t.runs)
		t.runs = append(t.runs, &chainRun{
			writer: link.writer, span: link.Span, rootDigest: rootDigest, tipDigest: rootDigest, rootPosition: link.previous, tipPosition: link.Last,
			firstTimeEpoch: set.TimeEpoch,
		})
	}
	run := t.runs[runIndex]
	delete(t.indexesByTip, runTip{link.writer, rootDigest})
	t.indexesByTip[runTip{link.writer, tipDigest}] = runIndex
	completeMs := cluster.DiscardFutureTime(link.CompleteMs, nowMs)
	run.lastPosition = backuppb.SelectLater(run.lastPosition, link.Last)
	linkMs := max(electionMs, completeMs, lastChangeMs)
	run.startMs = selectEarlierMs(run.startMs, linkMs)
	run.lastMs = max(run.lastMs, linkMs)
	run.lastRawMs = max(run.lastRawMs, lastRawMs)
	run.currentMs = max(run.currentMs, completeMs, lastChangeMs)
	run.lastWriteMs = max(run.lastWriteMs, lastWriteMs)
	if link.Leadership != nil && completeMs >= electionMs {
		run.confirmedElectionMs = selectEarlierMs(run.confirmedElectionMs, electionMs)
	}
	run.forkVersion = max(run.forkVersion, set.ForkVersion)
	run.firstTimeEpoch, run.lastTimeEpoch = min(run.firstTimeEpoch, set.TimeEpoch), max(run.lastTimeEpoch, set.TimeEpoch)
	if len(entries) == 0 {
		return nil
	}
	run.tipDigest = tipDigest
	run.tipPosition = link.Last
	return writes.Set(appendPosition(binary.BigEndian.AppendUint32([]byte{prefixChainedEntries}, uint32(runIndex)), link.Last), entries, nil)
}

// addCheckpoint adds a run without changes. It follows the last call of addLink.
func (t *runTable) addCheckpoint(manifest *backuppb.Manifest) {
	startMs := cluster.DiscardFutureTime(manifest.StartMs, t.nowMs)
	t.runs = append(t.runs, &chainRun{
		writer: chainWriter{id: manifest.Leadership.GetId()}, span: manifest.Span, rootDigest: manifest.Digest, tipDigest: manifest.Digest,
		rootPosition: manifest.Position, tipPosition: manifest.Position, lastPosition: manifest.Position,
		startMs: startMs, lastMs: startMs, lastRawMs: max(manifest.StartMs, manifest.WrittenMs),
		currentMs: startMs, isCheckpoint: true, forkVersion: manifest.ForkVersion, firstTimeEpoch: manifest.TimeEpoch, lastTimeEpoch: manifest.TimeEpoch,
	})
}

// dateRuns raises the times of each run to those of its writer's runs at lower positions, because a writer has one history.
// The run's own can be earlier: a link after an overflow has only the time of the election, and a checkpoint that of its start.
func (t *runTable) dateRuns() {
	runsByWriter := map[uint64][]*chainRun{}
	for _, run := range t.runs {
		if run.writer.id != 0 {
			runsByWriter[run.writer.id] = append(runsByWriter[run.writer.id], run)
		}
	}
	for _, runs := range runsByWriter {
		earlier := slices.SortedFunc(slices.Values(runs), func(a, b *chainRun) int { return a.tipPosition.Compare(b.tipPosition) })
		slices.SortFunc(runs, func(a, b *chainRun) int { return a.rootPosition.Compare(b.rootPosition) })
		var lastMs, lastRawMs int64
		for _, run := range runs {
			for ; len(earlier) > 0 && run.rootPosition.IsAfter(earlier[0].tipPosition); earlier = earlier[1:] {
				lastMs, lastRawMs = max(lastMs, earlier[0].lastMs), max(lastRawMs, earlier[0].lastRawMs)
			}
			if run.startMs != 0 && run.startMs <= lastMs {
				run.startMs = lastMs + 1
			}
			run.lastMs, run.lastRawMs = max(run.lastMs, lastMs), max(run.lastRawMs, lastRawMs)
		}
	}
}

// markRuns sets the marks of all runs, which include those of baseDigests.
func (t *runTable) markRuns(scratch *pebble.DB, baseDigests []uint64) error {
	isMarked := map[uint64]bool{}
	for _, digest := range baseDigests {
		isMarked[digest] = true
	}
	for _, run := range t.runs {
		isMarked[run.rootDigest] = true
		isMarked[run.tipDigest] = true
		run.marks = []chainMark{{digest: run.rootDigest}}
	}
	links, err := scratch.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixChainedEntries}, UpperBound: []byte{prefixChainedEntries + 1}})
	if err != nil {
		return err
	}
	for isValid := links.First(); isValid; isValid = links.Next() {
		run := t.runs[binary.BigEndian.Uint32(links.Key()[1:])]
		for entry := range slices.Chunk(links.Value(), chainedEntryLength) {
			if mark := &run.marks[len(run.marks)-1]; mark.lastPosition == nil {
				mark.lastPosition = &backuppb.Position{Generation: binary.BigEndian.Uint64(entry), Index: binary.BigEndian.Uint64(entry[8:]) - 1}
			}
			if digest := binary.BigEndian.Uint64(entry[16:]); isMarked[digest] {
				run.marks = append(run.marks, chainMark{digest: digest})
			}
		}
	}
	for _, run := range t.runs {
		run.marks[len(run.marks)-1].lastPosition = run.lastPosition
	}
	return errors.Join(links.Error(), links.Close())
}

// selectEarlierMs ignores a time of zero.
func selectEarlierMs(aMs, bMs int64) int64 { return min(cmp.Or(aMs, bMs), cmp.Or(bMs, aMs)) }
