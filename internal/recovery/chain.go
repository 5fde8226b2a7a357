package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

// Voters that are restored from copies can start a second history, whose positions repeat those of the first. The
// rows of a key come from one history, because they are selected by change digests:
//
//  1. The first read of the log sorts all changes, and assembles the links into runs (chain_runs.go).
//  2. The runs of each key form a graph, whose heads are the ends of its histories (chain_graph.go). If there are
//     several, the operator selects one. No clock decides that.
//  3. The path of the head has its ancestors. The base must be one of them, and is replaced otherwise.
//  4. If any run is not on its path, the log is read again, and each writer's entries end where they leave the path.

// ErrForkedSurvivor reports surviving replicas whose history is unknown.
var ErrForkedSurvivor = rpc.NewError(711, "surviving replicas have entries that may belong to another history than the one to recover; "+
	"move their index directories away, or repeat the recovery with --trust-single-survivor to copy their rows unchecked")

// chainSelection is the part of the log that follows one base.
type chainSelection struct {
	// lastPositions has the position up to which the entries of each writer are on the path. It is nil in a first read,
	// which keeps all.
	lastPositions map[chainWriter]*backuppb.Position
	// lastMs is the end of the history.
	lastMs int64
}

// chainEnd describes the end of the selected history of keys.
type chainEnd struct {
	keys   *backuppb.KeySpan
	digest uint64
	// gaps are those of the path.
	gaps [][2]*backuppb.Position
}

// limitLink returns link.Last, or the start of a gap that it hides. Another history can have had the state before a
// gap for longer, and every gap that a path crosses must be reported.
func (e chainEnd) limitLink(link *backuppb.Link) *backuppb.Position {
	last := link.Last
	for _, gap := range e.gaps {
		if !link.Previous.IsAfter(gap[0]) && last.IsAfter(gap[0]) {
			last = gap[0]
		}
	}
	return last
}

// chainState is what a history needs to follow digests.
type chainState struct {
	// runs is nil in the second read.
	runs       *runTable
	selections map[*recoverypb.Base]chainSelection
	// ends divide the keys of the bases, in order.
	ends []chainEnd
	// hasDiscardedWrites reports that the operator has selected a history that lacks writes of another one.
	hasDiscardedWrites bool
	// hasUnprovedSurvivor reports a trusted survivor that may belong to another history than the other keys.
	hasUnprovedSurvivor bool
}

func newChainState(nowMs int64) *chainState {
	return &chainState{runs: &runTable{nowMs: nowMs, indexesByTip: map[runTip]int{}}, selections: map[*recoverypb.Base]chainSelection{}}
}

// useChainedLog is withHistory for bases that are chained.
func useChainedLog(ctx context.Context, request historyRequest, use func(*history) error) error {
	var next *history
	h := newHistory(request)
	h.chain = newChainState(request.nowMs)
	err := h.useLog(ctx, func(h *history) error {
		manifests, err := readManifests(ctx, drive.NewClient(h.transport), h.inventory)
		if err != nil {
			return fmt.Errorf("read the checkpoints: %w", err)
		}
		manifests = backup.SortManifests(manifests, h.schema.Store, func(extentID uint64) bool { return h.inventory.Shards[extentID] != nil })
		if next, err = h.selectHistory(manifests); err != nil || next != nil {
			return err
		}
		return use(h)
	})
	if err != nil || next == nil {
		return err
	}
	return next.useLog(ctx, use)
}

// addChainedSet adds the links and the changes of set that are selected.
func (h *history) addChainedSet(writes *pebble.Batch, set *backuppb.ChangeSet, extentID uint64) (err error) {
	for _, link := range set.Links {
		bases := h.findBases(link.Span)
		if len(bases) == 0 {
			continue
		}
		chained := newChainedLink(set, link, extentID)
		if chained == nil { // It precedes every chained checkpoint of its history.
			continue
		}
		if h.chain.runs != nil {
			err = errors.Join(err, h.chain.runs.addLink(writes, chained, set))
		}
		for _, base := range bases {
			err = errors.Join(err, h.addChainedLink(writes, base, chained))
		}
	}
	return err
}

func (h *history) addChainedLink(writes *pebble.Batch, base *recoverypb.Base, link *chainedLink) (err error) {
	kept := &backuppb.Link{Span: link.Span, Previous: link.previous, Last: link.Last, CompleteMs: link.CompleteMs}
	if selection := h.chain.selections[base]; selection.lastPositions != nil {
		lastPosition := selection.lastPositions[link.writer]
		kept.CompleteMs = min(kept.CompleteMs, selection.lastMs)
		if link.Last.IsAfter(lastPosition) {
			kept.Last = lastPosition
			kept.CompleteMs = 0
		}
		if lastPosition == nil || link.Previous.IsAfter(lastPosition) && len(link.batches) == 0 {
			return nil
		}
	}
	for _, batch := range link.batches {
		batch, truncationErr := truncateBatch(batch, kept.Last)
		if batch != nil && isBatchReplayed(base, batch.Position, batch.FindNewestTimeMs()) {
			err = errors.Join(err, truncationErr, h.addBatch(writes, batch, base, link.Span))
		}
	}
	if !kept.Previous.IsAfter(kept.Last) {
		h.addLink(base, kept, true)
	}
	return err
}

// truncateBatch returns the entries of batch up to lastPosition, or nil if it has none. The result has the position of
// its last entry, because the following entries without changes can belong to another history.
func truncateBatch(batch *backuppb.ChangeBatch, lastPosition *backuppb.Position) (*backuppb.ChangeBatch, error) {
	entryCount := sort.Search(len(batch.Entries), func(index int) bool { return getEntryPosition(batch, batch.Entries[index]).IsAfter(lastPosition) })
	if entryCount == 0 {
		return nil, nil
	}
	last := batch.Entries[entryCount-1]
	truncated := &backuppb.ChangeBatch{Span: batch.Span, Position: getEntryPosition(batch, last)}
	if entryCount == len(batch.Entries) {
		truncated.TimeMs, truncated.LaterTimes, truncated.Changes = batch.TimeMs, batch.LaterTimes, batch.Changes
		return truncated, nil
	}
	var readCount, keptCount int
	err := backup.VisitChanges(batch.Changes, func(change replication.Change) error {
		// The changes after the last entry raise counters, which the kept entries need too.
		if readCount < int(last.ChangeCount) || readCount >= int(batch.Entries[len(batch.Entries)-1].ChangeCount) {
			truncated.SetChangeTime(keptCount, batch.FindChangeTimeMs(min(readCount, int(last.ChangeCount)-1)))
			truncated.Changes = backup.AppendChange(truncated.Changes, change)
			keptCount++
		}
		readCount++
		return nil
	})
	return truncated, err
}

// selectHistory performs steps 2 and 3. manifests are sorted by position. It returns the history for step 4, or nil if
// h has only selected changes. It returns a ForkError if the operator must select a head.
func (h *history) selectHistory(manifests []*backuppb.Manifest) (next *history, err error) {
	manifests = slices.DeleteFunc(manifests, func(manifest *backuppb.Manifest) bool { return manifest.Digest == 0 })
	var baseDigests []uint64
	listed := backuppb.IndexManifests(manifests)
	for _, base := range h.bases {
		baseDigests = append(baseDigests, base.Digest)
		if base.Checkpoint.GetDigest() != 0 && !slices.ContainsFunc(listed.Find(base.Span), base.Checkpoint.EqualVT) {
			manifests = append(manifests, base.Checkpoint)
		}
	}
	manifests = slices.DeleteFunc(manifests, func(manifest *backuppb.Manifest) bool { return len(h.findBases(manifest.Span)) == 0 })
	for _, manifest := range manifests {
		h.chain.runs.addCheckpoint(manifest)
	}
	h.chain.runs.dateRuns()
	if err := h.chain.runs.markRuns(h.scratch.Database(), baseDigests); err != nil {
		return nil, err
	}
	listed = backuppb.IndexManifests(manifests)
	selected := &chainState{selections: map[*recoverypb.Base]chainSelection{}}
	request := h.historyRequest
	request.bases = nil
	needsSecondRead := false
	fork := &ForkError{Store: h.schema.Store}
	var survivorErr error
	for _, part := range divideBases(h.bases, h.chain.runs.runs) {
		findBase := func(path *chainPath) *recoverypb.Base { return part.findBase(path, listed.Find(part.keys)) }
		hasBase := func(path *chainPath) bool { return findBase(path) != nil || part.base.Checkpoint == nil }
		graph := newChainGraph(part.runs)
		path, isChosen, heads := &chainPath{head: &chainHead{}}, false, []*chainHead(nil)
		if len(part.runs) > 0 {
			path, isChosen, heads = graph.selectPath(h.choice, hasBase)
		}
		for _, head := range heads {
			fork.Heads = append(fork.Heads, graph.describeHead(part.keys, head, hasBase))
		}
		if path == nil {
			continue
		}
		selection, isWhole := part.selectEntries(path)
		base := findBase(path)
		switch {
		case base != nil:
		case part.base.IsTrusted:
			base = part.base.CloneVT()
			selection = chainSelection{lastPositions: map[chainWriter]*backuppb.Position{}}
			selected.hasUnprovedSurvivor = true
			isWhole = false
		default:
			survivorErr = fmt.Errorf("the keys %s: %w", FormatSpan(part.keys), ErrForkedSurvivor)
			continue
		}
		end := chainEnd{keys: part.keys, digest: path.head.digest, gaps: path.gaps}
		if base.Checkpoint == nil && (len(selection.lastPositions) == 0 || !path.digests[base.Digest] && base.Position.IsAfter(path.head.position)) {
			end.digest = base.Digest
		}
		selected.ends = append(selected.ends, end)
		needsSecondRead = needsSecondRead || !isWhole || !base.Checkpoint.EqualVT(part.base.Checkpoint)
		selected.hasDiscardedWrites = selected.hasDiscardedWrites || isChosen && slices.ContainsFunc(removeSupersededRuns(part.runs), func(run *chainRun) bool {
			return run.lastWriteMs != 0 && !path.digests[run.tipDigest]
		})
		base.Span = part.keys
		request.bases = append(request.bases, base)
		selected.selections[base] = selection
	}
	if len(fork.Heads) > 0 {
		return nil, fork
	}
	if survivorErr != nil {
		return nil, survivorErr
	}
	if !needsSecondRead {
		h.chain.ends = selected.ends
		h.chain.hasDiscardedWrites = selected.hasDiscardedWrites
		return nil, nil
	}
	next = newHistory(request)
	next.chain = selected
	return next, nil
}

// findChainEnd takes a result of listGroupSpans. It returns the zero value under the legacy rules.
func (h *history) findChainEnd(keys *backuppb.KeySpan) chainEnd {
	if h.chain == nil {
		return chainEnd{}
	}
	ends := h.chain.ends
	return ends[sort.Search(len(ends), func(index int) bool { return ends[index].keys.EndsAfter(keys.GetStart()) })]
}

// basePart is keys of a base that have the same runs.
type basePart struct {
	base *recoverypb.Base
	keys *backuppb.KeySpan
	runs []*chainRun
}

// divideBases divides the keys of bases at the ends of runs, and returns the parts in key order.
func divideBases(bases []*recoverypb.Base, runs []*chainRun) (parts []*basePart) {
	var bounds [][]byte
	for _, run := range runs {
		bounds = append(bounds, run.span.GetStart(), run.span.GetEnd())
	}
	slices.SortFunc(bounds, bytes.Compare)
	bounds = slices.CompactFunc(bounds, bytes.Equal)
	for _, base := range bases {
		parts = append(parts, &basePart{base: base, keys: &backuppb.KeySpan{Start: base.Span.GetStart(), End: base.Span.GetEnd()}})
		index := sort.Search(len(bounds), func(index int) bool { return bytes.Compare(bounds[index], base.Span.GetStart()) > 0 })
		for ; index < len(bounds) && base.Span.EndsAfter(bounds[index]); index++ {
			parts[len(parts)-1].keys.End = bounds[index]
			parts = append(parts, &basePart{base: base, keys: &backuppb.KeySpan{Start: bounds[index], End: base.Span.GetEnd()}})
		}
	}
	for _, run := range runs {
		index := sort.Search(len(parts), func(index int) bool { return parts[index].keys.EndsAfter(run.span.GetStart()) })
		for ; index < len(parts) && parts[index].keys.Overlaps(run.span); index++ {
			parts[index].runs = append(parts[index].runs, run)
		}
	}
	return parts
}

// findBase returns a copy of the base of p if path can continue it, or else a checkpoint on path. It returns nil if
// there is none, and instead of replacing a survivor.
func (p *basePart) findBase(path *chainPath, manifests []*backuppb.Manifest) *recoverypb.Base {
	if p.base.Checkpoint == nil {
		if p.isSurvivorOnPath(path) {
			return p.base.CloneVT()
		}
		return nil
	}
	if p.base.Digest == 0 || path.hasState(p.base.Digest, p.base.Checkpoint.Position) {
		return p.base.CloneVT()
	}
	var usable []*backuppb.Manifest
	for _, manifest := range manifests {
		if !path.digests[manifest.Digest] || !manifest.Span.Overlaps(p.keys) {
			continue
		}
		// Another history can have written the checkpoint of this state, at a position after the next change of path.
		if !path.hasState(manifest.Digest, manifest.Position) {
			manifest = manifest.CloneVT()
			manifest.Position = path.lastPositions[manifest.Digest]
		}
		usable = append(usable, manifest)
	}
	slices.SortStableFunc(usable, func(a, b *backuppb.Manifest) int { return b.Position.Compare(a.Position) })
	candidates := listCheckpointBases(usable)
	if p.base.ReplayFromMs != 0 {
		candidates = listReplayBases(usable, p.base.ReplayFromMs)
	}
	if len(candidates) == 0 {
		return nil
	}
	candidates[0].RequiredPosition = p.base.RequiredPosition
	return candidates[0]
}

// isSurvivorOnPath reports whether the surviving replica of p has a state of path. A state that the log lacks counts
// if it follows the head or is in a gap, and the log shows no other history in its incarnation.
func (p *basePart) isSurvivorOnPath(path *chainPath) bool {
	position := p.base.Position
	if path.digests[p.base.Digest] {
		return path.hasState(p.base.Digest, position)
	}
	isInGap := slices.ContainsFunc(path.gaps, func(gap [2]*backuppb.Position) bool { return position.IsAfter(gap[0]) && gap[1].IsAfter(position) })
	return (isInGap || position.IsAfter(path.head.position)) && !slices.ContainsFunc(p.runs, func(run *chainRun) bool {
		return !path.digests[run.tipDigest] && getIncarnation(run.tipPosition) == getIncarnation(position)
	})
}

// selectEntries returns the entries of the runs of p that are on path, and whether those are all.
func (p *basePart) selectEntries(path *chainPath) (selection chainSelection, isWhole bool) {
	selection = chainSelection{lastPositions: map[chainWriter]*backuppb.Position{}, lastMs: path.head.lastRawMs}
	isWhole = true
	for _, run := range p.runs {
		if run.isCheckpoint {
			continue
		}
		isWhole = isWhole && path.digests[run.tipDigest] && (run.lastMs <= path.head.lastRawMs || run.confirmedElectionMs == 0)
		for _, mark := range run.marks {
			if path.digests[mark.digest] {
				selection.lastPositions[run.writer] = backuppb.SelectLater(selection.lastPositions[run.writer], mark.lastPosition)
			}
		}
	}
	return selection, isWhole
}
