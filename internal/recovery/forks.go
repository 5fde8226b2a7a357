package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

// Voters that are restored from copies can start a second history, whose positions repeat those of the first. Each
// link and each checkpoint therefore names the leadership that wrote it.
//
//  1. In one history, the leaderships of a key have disjoint positions and equal history digests. Two that do not
//     prove a fork, whatever the clocks. Nothing is discarded without that proof.
//  2. A leadership is later than another if both its start time and its extents are. A restored voter has restarted,
//     so it writes to extents that were allocated after those of the discarded history.
//  3. A later leadership discards what the earlier ones have written from its own start on.
//  4. Voters can return to an earlier history. A leadership that continues it discards the conflicting ones in between,
//     which then discard nothing.
//  5. Any other disagreement between that order and the positions is reported as ambiguous, and nothing is discarded.
//  6. A later history in which no row has changed is discarded instead of the earlier one, and that is reported.

// ErrForkedSurvivor reports surviving replicas whose history is unknown.
var ErrForkedSurvivor = rpc.NewError(711, "the log has two histories, and surviving replicas have entries that may belong to the discarded one; "+
	"move their index directories away to recover the history that was served last, or repeat the recovery with --trust-single-survivor to copy their rows unchecked")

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
	for _, chunk := range manifest.Chunks {
		t.addLeadership(manifest.Leadership, chunk.ExtentId, manifest.MapVersion)
	}
}

func getIncarnation(position *backuppb.Position) uint64 {
	return replication.GetIncarnation(position.GetGeneration())
}

// ownsKeysOf reports whether r has owned any of keys, in the incarnation of position.
func (r *leadershipRecord) ownsKeysOf(keys *backuppb.KeySpan, position *backuppb.Position) bool {
	return getIncarnation(r.First) == getIncarnation(position) && r.Span.Overlaps(keys)
}

func (r *leadershipRecord) isLaterThan(other *leadershipRecord) bool {
	return r.minStartMs > other.maxStartMs && r.minExtentSequence > other.maxExtentSequence
}

// findDigest returns the digest that the log of r had at the last position of other, or zero if either is unknown.
func (r *leadershipRecord) findDigest(other *backuppb.Leadership) uint32 {
	offset := r.First.GetIndex() - 1 - other.Last.GetIndex()
	if r.GroupId != other.GroupId || other.Last.GetIndex() >= r.First.GetIndex() || offset >= uint64(len(r.PrecedingDigests)) || other.LastDigest == 0 {
		return 0
	}
	return r.PrecedingDigests[offset]
}

// hasOtherDigest reports whether the log of r had another entry at the last position of other.
func (r *leadershipRecord) hasOtherDigest(other *backuppb.Leadership) bool {
	digest := r.findDigest(other)
	return digest != 0 && digest != other.LastDigest
}

// hasSameDigest reports whether the log of r had the last entry of other.
func (r *leadershipRecord) hasSameDigest(other *backuppb.Leadership) bool {
	digest := r.findDigest(other)
	return digest != 0 && digest == other.LastDigest
}

// canFollow reports whether one history can have r after other.
func (r *leadershipRecord) canFollow(other *leadershipRecord) bool {
	return r.First.IsAfter(other.Last) && !r.hasOtherDigest(other.Leadership)
}

// getResumePosition returns the position after which r and its successors have logged every change of their history.
// It can precede the entries of a predecessor that has logged nothing.
func (r *leadershipRecord) getResumePosition() *backuppb.Position {
	if r.firstPrevious != nil && r.First.IsAfter(r.firstPrevious) {
		return r.firstPrevious
	}
	return &backuppb.Position{Generation: r.First.GetGeneration(), Index: r.First.GetIndex() - 1}
}

// listPredecessors returns those of earlier that r can directly continue: the last one that a digest proves, or else
// the last of each history whose chain of links reaches that of r. Several results therefore conflict.
func (r *leadershipRecord) listPredecessors(earlier []*leadershipRecord) []*leadershipRecord {
	var proven, linked []*leadershipRecord
	for _, other := range earlier {
		switch {
		case !r.canFollow(other):
		case r.hasSameDigest(other.Leadership):
			proven = append(proven, other)
		case r.firstPrevious != nil && other.lastLinked != nil && !r.firstPrevious.IsAfter(other.lastLinked):
			linked = append(linked, other)
		}
	}
	if len(proven) > 0 {
		return []*leadershipRecord{slices.MaxFunc(proven, func(a, b *leadershipRecord) int {
			return cmp.Or(a.Last.Compare(b.Last), cmp.Compare(a.minStartMs, b.minStartMs))
		})}
	}
	isExact := func(other *leadershipRecord) bool { return r.firstPrevious.Compare(other.lastLinked) == 0 }
	if exact := slices.DeleteFunc(slices.Clone(linked), func(other *leadershipRecord) bool { return !isExact(other) }); len(exact) > 0 {
		// Links that end exactly where those of r start exclude the other histories.
		linked = slices.DeleteFunc(linked, func(other *leadershipRecord) bool {
			return !slices.ContainsFunc(exact, func(match *leadershipRecord) bool {
				return match.Id == other.Id || other.canFollow(match) && other.minStartMs > match.maxStartMs
			})
		})
	}
	return slices.DeleteFunc(slices.Clone(linked), func(other *leadershipRecord) bool {
		return slices.ContainsFunc(linked, func(next *leadershipRecord) bool {
			return next.Id == other.Id && next.Last.IsAfter(other.Last) || next.canFollow(other) && !next.firstPrevious.IsAfter(other.lastLinked)
		})
	})
}

// truncation states that the history of successor lacks the end of discarded. They are equal if all of it is discarded.
type truncation struct{ discarded, successor *leadershipRecord }

// forkVerdict tells which links and checkpoints belong to a discarded history. The zero value keeps all.
type forkVerdict struct {
	// truncations are indexed by the ID of the discarded leadership, and have the successor that starts first.
	truncations map[uint64]truncation
	// isAmbiguous reports evidence of two histories that truncations do not separate.
	isAmbiguous bool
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
	return slices.ContainsFunc(h.findBases(r.Span), func(base *recoverypb.Base) bool {
		return !base.IgnoresLog && getIncarnation(r.First) >= getIncarnation(base.Position) && mapVersion >= base.ForkVersion
	})
}

// judgeForks compares the leaderships. Restored voters elect leaders even if they were started by mistake.
func (h *history) judgeForks() forkVerdict {
	v := h.orderLeaderships(h.leaderships)
	idleStartMs := h.findIdleForkStartMs(v)
	if idleStartMs != 0 {
		active := maps.Clone(h.leaderships)
		maps.DeleteFunc(active, func(_ leadershipKey, r *leadershipRecord) bool { return r.minStartMs >= idleStartMs })
		v = h.orderLeaderships(active)
		for key, r := range h.leaderships {
			if active[key] == nil {
				v.addTruncation(truncation{r, r})
			}
		}
		v.isAmbiguous = true
	}
	isNeeded := map[uint64]bool{}
	for _, r := range h.leaderships {
		isNeeded[r.Id] = isNeeded[r.Id] || h.isNeeded(r, math.MaxUint64)
	}
	maps.DeleteFunc(v.truncations, func(_ uint64, t truncation) bool { return !isNeeded[t.successor.Id] && !isNeeded[t.discarded.Id] })
	return v
}

// findIdleForkStartMs returns the first election of a history that v keeps although no row of any range has changed
// since, or zero. It is also zero if voters have returned, and for undelete, which follows the running history.
func (h *history) findIdleForkStartMs(v forkVerdict) (idleStartMs int64) {
	for _, t := range v.truncations {
		if t.isTotal() || h.bases[0].ReplayFromMs != 0 {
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
		if getIncarnation(t.discarded.First) < lastIncarnation && t.successor.minStartMs >= sinceMs {
			return true
		}
	}
	return false
}

// orderLeaderships applies rules 1 to 5. The proof can concern other keys than those of the bases, because the children
// of a split in one history overlap no position of the other.
func (h *history) orderLeaderships(table leadershipTable) forkVerdict {
	isIncarnationForked := map[uint64]bool{}
	table.visitPairs(func(r, other *leadershipRecord) {
		if !r.canFollow(other) && !other.canFollow(r) {
			isIncarnationForked[getIncarnation(r.First)] = true
		}
	})
	earlier := map[*leadershipRecord][]*leadershipRecord{}
	// A successor in the same history can write to an extent that is older than that of its predecessor.
	electedEarlier := map[*leadershipRecord][]*leadershipRecord{}
	table.visitPairs(func(r, other *leadershipRecord) {
		if isIncarnationForked[getIncarnation(r.First)] && r.minStartMs > other.maxStartMs {
			electedEarlier[r] = append(electedEarlier[r], other)
		}
		if isIncarnationForked[getIncarnation(r.First)] && r.isLaterThan(other) {
			earlier[r] = append(earlier[r], other)
		}
	})
	v := forkVerdict{truncations: map[uint64]truncation{}}
	predecessors := map[*leadershipRecord][]*leadershipRecord{}
	// The latest come first, so that a leadership is judged before it discards others.
	for _, r := range slices.SortedFunc(maps.Keys(earlier), func(a, b *leadershipRecord) int { return cmp.Compare(b.minStartMs, a.minStartMs) }) {
		own, isTruncated := v.truncations[r.Id]
		if isTruncated && own.isTotal() {
			continue
		}
		predecessors[r] = r.listPredecessors(electedEarlier[r])
		for _, other := range earlier[r] {
			if len(predecessors[r]) == 1 && r.bypassesLeadership(other, predecessors[r][0]) {
				if isTruncated && slices.Contains(predecessors[own.successor], other) { // The voters have returned again.
					continue
				}
				v.addTruncation(truncation{other, other})
				// The successor of r can come from a copy of either history.
				v.isAmbiguous = v.isAmbiguous || isTruncated && own.successor.resumesWithin(other) && h.isNeeded(other, other.maxMapVersion)
			} else if !r.canFollow(other) {
				v.addTruncation(truncation{other, r})
			}
		}
	}
	table.visitPairs(func(r, other *leadershipRecord) {
		v.isAmbiguous = v.isAmbiguous || !v.isSeparated(r, other, predecessors[r]) && h.isNeeded(r, r.maxMapVersion) && h.isNeeded(other, other.maxMapVersion)
	})
	if v.isAmbiguous {
		clear(v.truncations)
	}
	return v
}

// bypassesLeadership reports whether r has returned to the history of predecessor, from which other had forked.
func (r *leadershipRecord) bypassesLeadership(other, predecessor *leadershipRecord) bool {
	return other.Id != predecessor.Id && other.isLaterThan(predecessor) && !other.canFollow(predecessor) &&
		(r.hasSameDigest(predecessor.Leadership) || r.getResumePosition().IsAfter(other.getResumePosition()))
}

// resumesWithin reports whether the resume position of r is among those that other has logged.
func (r *leadershipRecord) resumesWithin(other *leadershipRecord) bool {
	return r.getResumePosition().IsAfter(other.getResumePosition()) && !r.getResumePosition().IsAfter(other.Last)
}

func (t truncation) isTotal() bool {
	return t.discarded == t.successor
}

// addTruncation keeps t unless its leadership has one that discards more.
func (v forkVerdict) addTruncation(t truncation) {
	known, isKnown := v.truncations[t.discarded.Id]
	isPreferred := t.isTotal()
	if isKnown && t.isTotal() == known.isTotal() {
		isPreferred = cmp.Or(t.successor.First.Compare(known.successor.First), t.successor.getResumePosition().Compare(known.successor.getResumePosition())) < 0
	}
	if !isKnown || isPreferred {
		v.truncations[t.discarded.Id] = t
	}
}

// isSeparated reports whether r, unless it is truncated, fits into one history with what remains of other.
// predecessors are those of r.
func (v forkVerdict) isSeparated(r, other *leadershipRecord, predecessors []*leadershipRecord) bool {
	if _, isTruncated := v.truncations[r.Id]; isTruncated {
		return true
	}
	t, isTruncated := v.truncations[other.Id]
	if !isTruncated {
		return r.canFollow(other) || other.canFollow(r) && !r.isLaterThan(other)
	}
	if t.isTotal() {
		return !slices.Contains(predecessors, other)
	}
	if other.canFollow(r) && !r.isLaterThan(other) { // r precedes the fork.
		return true
	}
	if r.canFollow(other) && !other.Last.IsAfter(t.successor.getResumePosition()) { // This span of other precedes the fork.
		return true
	}
	// The voters of the discarded history can have returned, and continued its chain of links.
	continuesDiscarded := r.Id != t.successor.Id && r.firstPrevious.IsAfter(t.successor.getResumePosition()) && slices.Contains(predecessors, other)
	return r.isLaterThan(other) && !continuesDiscarded
}

// isDiscarded reports whether the change at position, which link covers, belongs to a discarded history. A link
// without a leadership can belong to either.
func (v forkVerdict) isDiscarded(link *backuppb.Link, position *backuppb.Position) bool {
	if link.Leadership == nil {
		return len(v.listTruncations(link.Span, position)) > 0
	}
	t, isTruncated := v.truncations[link.Leadership.Id]
	return isTruncated && position.IsAfter(t.successor.getResumePosition())
}

// listTruncations returns those that precede position for any of keys.
func (v forkVerdict) listTruncations(keys *backuppb.KeySpan, position *backuppb.Position) (truncations []truncation) {
	for _, t := range v.truncations {
		if (t.discarded.ownsKeysOf(keys, position) || t.successor.ownsKeysOf(keys, position)) && position.IsAfter(t.successor.getResumePosition()) {
			truncations = append(truncations, t)
		}
	}
	return truncations
}

// removeDiscarded removes the links and the batches of a discarded history from set, and returns those batches.
func (v forkVerdict) removeDiscarded(set *backuppb.ChangeSet) (removed []*backuppb.ChangeBatch) {
	set.Links = slices.DeleteFunc(set.Links, func(link *backuppb.Link) bool {
		if !v.isDiscarded(link, link.Last) {
			return false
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

func (v forkVerdict) isCheckpointDiscarded(manifest *backuppb.Manifest) bool {
	t, isTruncated := v.truncations[manifest.Leadership.GetId()]
	return isTruncated && (!t.successor.First.IsAfter(manifest.Position) || t.successor.hasOtherDigest(manifest.Leadership))
}

// isSurvivorInDoubt reports whether the surviving replicas of base can have a discarded history. They do not if
// only the later history has reached their generation.
func (v forkVerdict) isSurvivorInDoubt(base *recoverypb.Base, table leadershipTable) bool {
	if base.Checkpoint != nil || len(v.listTruncations(base.Span, base.Position)) == 0 {
		return false
	}
	var discardedGeneration, keptGeneration uint64
	for _, r := range table {
		if !r.ownsKeysOf(base.Span, base.Position) {
			continue
		}
		if _, isTruncated := v.truncations[r.Id]; isTruncated {
			discardedGeneration = max(discardedGeneration, r.Last.GetGeneration())
		} else {
			keptGeneration = max(keptGeneration, r.Last.GetGeneration())
		}
	}
	return base.Position.Generation <= discardedGeneration || base.Position.Generation > keptGeneration
}

// replaceDiscardedBases completes h.forks with the leaderships of all checkpoints, and returns h.bases without the
// rows of a discarded history. If no other checkpoint has the keys of one, it is kept and the verdict is ambiguous.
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
	for _, base := range h.bases {
		isInDoubt := h.forks.isSurvivorInDoubt(base, h.leaderships)
		if !isInDoubt && (base.Checkpoint == nil || !h.forks.isCheckpointDiscarded(base.Checkpoint)) {
			bases = append(bases, base)
			continue
		}
		if base.ReplayFromMs != 0 { // The log has the values of deleted rows.
			bases = append(bases, &recoverypb.Base{Span: base.Span, Checkpoint: &backuppb.Manifest{}, ReplayFromMs: base.ReplayFromMs})
			continue
		}
		replacements, err := assignBases([]*backuppb.KeySpan{base.Span}, listCheckpointBases(kept))
		if err != nil || isInDoubt && base.IsTrusted {
			h.forks.isAmbiguous = true
			bases = append(bases, base)
			continue
		}
		for _, replacement := range replacements {
			replacement.ForkVersion, replacement.RequiredPosition = replacement.Checkpoint.ForkVersion, base.RequiredPosition
			if isInDoubt {
				replacement.RequiredPosition = cmp.Or(base.RequiredPosition, base.Position)
			}
		}
		bases = append(bases, replacements...)
	}
	return bases, nil
}
