package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
)

// These rules separate the histories of a log whose checkpoints have no digests. See legacy_log.go. Each link and each
// checkpoint names the leadership that wrote it.
//
//  1. In one history, the leaderships of a key have disjoint positions, nested spans and the same terms. Two that do
//     not prove a fork, whatever the clocks. Nothing is discarded without that proof.
//  2. A leadership is later than another if both its start time and its extents are. A restored voter has restarted,
//     so it writes to extents that were allocated after those of the discarded history.
//  3. The last leadership of a key is served, and so is each one whose term a served one lists.
//  4. A served leadership truncates the earlier ones that it cannot follow. It has logged its own history from its
//     resume position on, so they are not needed after that, or at all if it has none of their entries.
//  5. Any conflict that remains is reported as ambiguous, and nothing is discarded.
//  6. A later history in which no row has changed is discarded instead of the earlier one, and that is reported.

// truncation states that the history of successor lacks the end of discarded.
type truncation struct {
	discarded, successor *leadershipRecord
	// resumePosition is the last position at which the changes of discarded are kept.
	resumePosition *backuppb.Position
	// isTotal reports that the served history has no entry of discarded.
	isTotal bool
}

// forkResolution tells which links and checkpoints belong to a discarded history. The zero value keeps all.
type forkResolution struct {
	// truncations are indexed by the ID of the discarded leadership, and have the successor that starts first.
	truncations map[uint64]truncation
	// isAmbiguous reports evidence of two histories that truncations do not separate.
	isAmbiguous bool
	// hasReturn reports that the served history was interrupted by a discarded one.
	hasReturn bool
	// idleIDs has the results of listRecoveredIdleLeaderships.
	idleIDs map[uint64]bool
}

// visitPairs calls visit for each ordered pair of leaderships of one key and incarnation.
func (t leadershipTable) visitPairs(visit func(r, other *leadershipRecord)) {
	records := slices.SortedFunc(maps.Values(t), func(a, b *leadershipRecord) int { return bytes.Compare(a.Span.GetStart(), b.Span.GetStart()) })
	for index, r := range records {
		for _, other := range records[index+1:] {
			if !r.Span.EndsAfter(other.Span.GetStart()) {
				break
			}
			if r.Id != other.Id && r.ownsKeysOf(other.Span, other.First) {
				visit(r, other)
				visit(other, r)
			}
		}
	}
}

// isNeeded reports whether a base has keys of r, and neither ignores its log nor supersedes the messages with mapVersion.
func (h *history) isNeeded(r *leadershipRecord, mapVersion uint64) bool {
	return slices.ContainsFunc(h.findBases(r.Span), func(base *recoverypb.Base) bool { return r.isReplayedBy(base) && mapVersion >= base.ForkVersion })
}

// isReplayedBy reports whether base reads the log of the incarnation of r.
func (r *leadershipRecord) isReplayedBy(base *recoverypb.Base) bool {
	return !base.IgnoresLog && getIncarnation(r.First) >= getIncarnation(base.Position)
}

// judgeForks compares the leaderships. Restored voters elect leaders even if they were started by mistake.
func (h *history) judgeForks() forkResolution {
	if idle := h.listRecoveredIdleLeaderships(); len(idle) > 0 {
		return h.judgeForksWithout(idle)
	}
	v := h.orderLeaderships(h.leaderships)
	if idle := h.selectIdleLeaderships(v); len(idle) > 0 {
		active := maps.Clone(h.leaderships)
		maps.DeleteFunc(active, func(key leadershipKey, _ *leadershipRecord) bool { return idle[key] != nil })
		v = h.orderLeaderships(active)
		for _, r := range idle {
			v.addTruncation(r, r)
		}
		v.isAmbiguous = true
	}
	h.dropUnneededTruncations(v)
	return v
}

// dropUnneededTruncations removes those of v that concern no base.
func (h *history) dropUnneededTruncations(v forkResolution) {
	// The spans do not matter here, because each child of a split logs the pending batches of its parent whole.
	maps.DeleteFunc(v.truncations, func(_ uint64, t truncation) bool { return !slices.ContainsFunc(h.bases, t.discarded.isReplayedBy) })
}

// findIdleForkStartMs returns the first election of a history that v keeps although no row of any range has changed
// since, or zero. It is also zero if voters have returned, and for undelete, which follows the running history.
func (h *history) findIdleForkStartMs(v forkResolution) (idleStartMs int64) {
	for _, t := range v.truncations {
		if v.hasReturn || h.bases[0].ReplayFromMs != 0 {
			return 0
		}
		startMs := t.successor.minStartMs
		for _, other := range v.truncations {
			if other.successor.minStartMs > max(t.discarded.maxStartMs, t.discarded.maxCompleteMs) {
				startMs = min(startMs, other.successor.minStartMs)
			}
		}
		if startMs > h.lastChangeMs && h.isNeeded(t.discarded, t.discarded.maxMapVersion) {
			idleStartMs = min(cmp.Or(idleStartMs, startMs), startMs)
		}
	}
	return idleStartMs
}

// hasForkBeforeRecovery reports whether a recovery has followed a fork that began at or after sinceMs.
// That recovery may have kept the truncated history.
func (h *history) hasForkBeforeRecovery(sinceMs int64) bool {
	var lastIncarnation uint64
	for _, r := range h.leaderships {
		lastIncarnation = max(lastIncarnation, getIncarnation(r.First))
	}
	for _, t := range h.forks.truncations {
		if h.forks.idleIDs[t.discarded.Id] {
			continue
		}
		if getIncarnation(t.discarded.First) < lastIncarnation && t.successor.minStartMs >= sinceMs && (h.isNeeded(t.discarded, math.MaxUint64) || h.isNeeded(t.successor, math.MaxUint64)) {
			return true
		}
	}
	return false
}

// orderLeaderships applies rules 1 to 5. The proof can concern other keys than those of the bases, because the children
// of a split in one history overlap no position of the other.
func (h *history) orderLeaderships(table leadershipTable) forkResolution {
	isIncarnationForked := map[uint64]bool{}
	table.visitPairs(func(r, other *leadershipRecord) {
		if !r.canFollow(other) && !other.canFollow(r) {
			isIncarnationForked[getIncarnation(r.First)] = true
		}
	})
	earlier, isServed := map[*leadershipRecord][]*leadershipRecord{}, map[*leadershipRecord]bool{}
	for _, r := range table {
		isServed[r] = isIncarnationForked[getIncarnation(r.First)]
	}
	table.visitPairs(func(r, other *leadershipRecord) {
		// The extents are not compared, because a successor in the same history can write to an older one.
		if isIncarnationForked[getIncarnation(r.First)] && r.minStartMs > other.maxStartMs {
			earlier[r], isServed[other] = append(earlier[r], other), false
		}
	})
	for _, r := range slices.SortedFunc(maps.Keys(earlier), func(a, b *leadershipRecord) int { return cmp.Compare(b.minStartMs, a.minStartMs) }) {
		for _, other := range earlier[r] {
			isServed[other] = isServed[other] || isServed[r] && r.findFirstEntry(other) == entryPresent
		}
	}
	v := forkResolution{truncations: map[uint64]truncation{}}
	for r, others := range earlier {
		for _, other := range others {
			// r can have only an empty entry of the served history, or an earlier time than its predecessor.
			precedesOther := isServed[other] && r.findFirstEntry(other) == entryAbsent || r.Last.IsAfter(r.First) && other.findLastEntry(r.Leadership) == entryPresent
			if isServed[r] && r.isLaterThan(other) && !r.canFollow(other) && !precedesOther {
				v.addTruncation(other, r)
			}
		}
	}
	table.visitPairs(func(r, other *leadershipRecord) {
		v.hasReturn = v.hasReturn || v.isTruncated(r) && !v.isTruncated(other) && r.isLaterThan(other) && !r.canFollow(other)
		v.isAmbiguous = v.isAmbiguous || !v.isSeparated(r, other, isServed) && h.isNeeded(r, r.maxMapVersion) && h.isNeeded(other, other.maxMapVersion)
	})
	if v.isAmbiguous {
		clear(v.truncations)
	}
	return v
}

func (v forkResolution) isTruncated(r *leadershipRecord) bool {
	_, isTruncated := v.truncations[r.Id]
	return isTruncated
}

// addTruncation combines a truncation with the known one of discarded, so that both apply.
func (v forkResolution) addTruncation(discarded, successor *leadershipRecord) {
	t, isKnown := v.truncations[discarded.Id]
	if !isKnown {
		t = truncation{discarded: discarded, successor: successor, resumePosition: successor.getResumePosition()}
	}
	if cmp.Or(successor.First.Compare(t.successor.First), cmp.Compare(successor.minStartMs, t.successor.minStartMs), discarded.Last.Compare(t.discarded.Last)) < 0 {
		t.discarded, t.successor = discarded, successor
	}
	positions := []*backuppb.Position{t.resumePosition, successor.getResumePosition()}
	if successor.findFirstEntry(discarded) == entryAbsent {
		t.isTotal, positions = true, append(positions, discarded.getResumePosition())
	} else if successor.findEntry(discarded.Leadership, discarded.First.GetIndex()+1) == entryAbsent {
		positions = append(positions, discarded.First)
	}
	t.resumePosition = slices.MinFunc(positions, (*backuppb.Position).Compare)
	v.truncations[discarded.Id] = t
}

// keepsOnlyCommonEntry reports whether nothing remains of r after its empty first entry, which other has too.
func (v forkResolution) keepsOnlyCommonEntry(r, other *leadershipRecord) bool {
	t, isTruncated := v.truncations[r.Id]
	isEmpty := !r.Last.IsAfter(r.First) || isTruncated && !t.resumePosition.IsAfter(r.First)
	return isEmpty && other.findEntry(r.Leadership, r.First.GetIndex()) == entryPresent
}

// isSeparated reports whether what remains of r and other is known to fit into one history.
func (v forkResolution) isSeparated(r, other *leadershipRecord, isServed map[*leadershipRecord]bool) bool {
	t, isOtherTruncated := v.truncations[other.Id]
	switch {
	case v.truncations[r.Id].isTotal || other.isLaterThan(r): // The reverse pair decides.
		return true
	case isServed[r] && isServed[other] && (v.keepsOnlyCommonEntry(r, other) || v.keepsOnlyCommonEntry(other, r)):
		return true
	case isOtherTruncated: // Unless r is served, it can be a continuation of the discarded part.
		return isServed[r] && (r.isLaterThan(other) || r.canFollow(other) || t.isTotal) || other.canFollow(r) || !other.Last.IsAfter(t.resumePosition)
	}
	return r.canFollow(other) && !r.repeatsUnknownLinks(other) || other.canFollow(r) && !r.isLaterThan(other)
}

// repeatsUnknownLinks reports whether r has logged positions again that other had logged before all terms that r lists.
// The two can then have different changes there.
func (r *leadershipRecord) repeatsUnknownLinks(other *leadershipRecord) bool {
	isListed := func(term *backuppb.TermStart) bool {
		return term.GroupId != r.GroupId || term.Index <= other.Last.GetIndex()
	}
	return r.GroupId == other.GroupId && r.firstPrevious != nil && other.lastLinked.IsAfter(r.firstPrevious) && !slices.ContainsFunc(r.Terms, isListed)
}

// isDiscarded reports whether the change at position, which link covers, belongs to a discarded history. A link
// without a leadership can belong to either.
func (v forkResolution) isDiscarded(link *backuppb.Link, position *backuppb.Position) bool {
	if link.Leadership == nil {
		return len(v.listTruncations(link.Span, position)) > 0
	}
	t, isTruncated := v.truncations[link.Leadership.Id]
	return isTruncated && position.IsAfter(t.resumePosition) && !t.isShared(position)
}

// isShared reports whether the terms of the successor prove that it has the entry of discarded at position.
func (t truncation) isShared(position *backuppb.Position) bool {
	index := t.discarded.First.GetIndex()
	if position.IsAfter(t.discarded.First) { // An earlier position can be in a parent group.
		index = position.GetIndex()
	}
	return !t.isTotal && t.successor.findEntry(t.discarded.Leadership, index) == entryPresent
}

// listTruncations returns those that precede position for any of keys.
func (v forkResolution) listTruncations(keys *backuppb.KeySpan, position *backuppb.Position) (truncations []truncation) {
	for _, t := range v.truncations {
		if (t.discarded.ownsKeysOf(keys, position) || t.successor.ownsKeysOf(keys, position)) && position.IsAfter(t.resumePosition) {
			truncations = append(truncations, t)
		}
	}
	return truncations
}

// removeDiscarded removes the links and the batches of a discarded history from set, and returns those batches.
func (v forkResolution) removeDiscarded(set *backuppb.ChangeSet) (removed []*backuppb.ChangeBatch) {
	set.Links = slices.DeleteFunc(set.Links, func(link *backuppb.Link) bool {
		if !v.isDiscarded(link, link.Last) {
			return false
		}
		if v.idleIDs[link.Leadership.GetId()] { // Its changes precede the fork, and its predecessor may not have logged them.
			return true
		}
		set.Batches = slices.DeleteFunc(set.Batches, func(batch *backuppb.ChangeBatch) bool {
			isDiscarded := batch.Span.Overlaps(link.Span) && v.isDiscarded(link, batch.Position)
			if isDiscarded {
				removed = append(removed, batch)
			}
			return isDiscarded
		})
		return true
	})
	return removed
}

func (v forkResolution) isCheckpointDiscarded(manifest *backuppb.Manifest) bool {
	t, isTruncated := v.truncations[manifest.Leadership.GetId()]
	return isTruncated && (t.isTotal || !t.successor.First.IsAfter(manifest.Position) || t.successor.findLastEntry(manifest.Leadership) == entryAbsent)
}

// mayHaveDiscardedHistory reports whether the surviving replicas of base can have a discarded history. They do not if
// only the later history has reached their generation.
func (v forkResolution) mayHaveDiscardedHistory(base *recoverypb.Base, table leadershipTable) bool {
	if base.Checkpoint != nil || len(v.listTruncations(base.Span, base.Position)) == 0 {
		return false
	}
	var discardedGeneration, keptGeneration uint64
	for _, r := range table {
		if !r.ownsKeysOf(base.Span, base.Position) {
			continue
		}
		if v.isTruncated(r) {
			discardedGeneration = max(discardedGeneration, r.Last.GetGeneration())
		} else {
			keptGeneration = max(keptGeneration, r.Last.GetGeneration())
		}
	}
	return base.Position.Generation <= discardedGeneration || base.Position.Generation > keptGeneration
}

// replaceDiscardedBases completes h.forks with the leaderships of all checkpoints, and returns h.bases without the
// rows of a discarded history. If no other checkpoint has the keys of one, it is kept and the resolution is ambiguous.
func (h *history) replaceDiscardedBases(ctx context.Context) (bases []*recoverypb.Base, err error) {
	manifests, err := readManifests(ctx, drive.NewClient(h.transport), h.inventory)
	if err != nil {
		return nil, fmt.Errorf("read the checkpoints after a fork: %w", err)
	}
	for _, manifest := range manifests {
		if manifest.Store == h.schema.Store {
			h.leaderships.addCheckpoint(manifest)
		}
	}
	h.forks = h.judgeForks()
	kept := selectManifests(slices.DeleteFunc(manifests, h.forks.isCheckpointDiscarded), h.schema.Store, h.inventory)
	candidates := indexBases(listCheckpointBases(kept))
	for _, base := range h.bases {
		mayBeDiscarded := h.forks.mayHaveDiscardedHistory(base, h.leaderships)
		if !mayBeDiscarded && (base.Checkpoint == nil || !h.forks.isCheckpointDiscarded(base.Checkpoint)) {
			bases = append(bases, base)
			continue
		}
		if base.ReplayFromMs != 0 { // The log has the values of deleted rows.
			bases = append(bases, &recoverypb.Base{Span: base.Span, Checkpoint: &backuppb.Manifest{}, ReplayFromMs: base.ReplayFromMs})
			continue
		}
		replacements, err := assignBases([]*backuppb.KeySpan{base.Span}, candidates.Find(base.Span))
		if err != nil || mayBeDiscarded && base.IsTrusted {
			h.forks.isAmbiguous = true
			bases = append(bases, base)
			continue
		}
		for _, replacement := range replacements {
			replacement.ForkVersion, replacement.RequiredPosition = replacement.Checkpoint.ForkVersion, base.RequiredPosition
			if mayBeDiscarded {
				replacement.RequiredPosition = cmp.Or(base.RequiredPosition, base.Position)
			}
		}
		bases = append(bases, replacements...)
	}
	return bases, nil
}
