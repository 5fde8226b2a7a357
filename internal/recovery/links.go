package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

// minMergedLinkCount is the size below which undelete does not merge the links of a base.
const minMergedLinkCount = 8

// linkSet holds the links of one base. Of those that differ only in their time, it keeps the latest.
type linkSet map[linkID]*backuppb.Link

type linkID struct {
	start, end, positions string
	// isDurable reports that the link was written with release.Release040.
	isDurable bool
}

func (s linkSet) addLink(link *backuppb.Link, isDurable bool) {
	id := linkID{string(link.Span.GetStart()), string(link.Span.GetEnd()), string(appendPosition(appendPosition(nil, link.Previous), link.Last)), isDurable}
	if link.CompleteMs >= s[id].GetCompleteMs() {
		s[id] = link
	}
}

func (h *history) addLink(base *recoverypb.Base, link *backuppb.Link, isDurable bool) {
	kept := &backuppb.Link{Span: link.Span, CompleteMs: cluster.DiscardFutureTime(link.CompleteMs, time.Now().UnixMilli())}
	if link.Last.IsAfter(base.Position) { // Otherwise the base has its changes, so only its time matters.
		kept.Previous, kept.Last = link.Previous, link.Last
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.links[base].addLink(kept, isDurable)
	if links := h.links[base]; h.filter != nil && len(links) >= max(minMergedLinkCount, 2*h.mergedLinkCounts[base]) {
		links.mergeLinksBefore(h.filter.sinceMs)
		h.mergedLinkCounts[base] = len(links)
	}
}

// mergeLinksBefore joins the consecutive links that were complete before endMs. A gap that such a link ends then seems
// to end later, but still before endMs.
func (s linkSet) mergeLinksBefore(endMs int64) {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(s)), func(id linkID) bool {
		return s[id].Last == nil || s[id].CompleteMs == 0 || s[id].CompleteMs >= endMs
	})
	slices.SortFunc(ids, func(a, b linkID) int {
		return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.end, b.end), cmp.Compare(a.positions, b.positions))
	})
	var merged []*backuppb.Link
	var areDurable []bool
	for index, id := range ids {
		link := s[id]
		delete(s, id)
		if index > 0 {
			previousID, last := ids[index-1], merged[len(merged)-1]
			if id.start == previousID.start && id.end == previousID.end && id.isDurable == previousID.isDurable && !link.Previous.IsAfter(last.Last) {
				last.Last, last.CompleteMs = backuppb.SelectLater(last.Last, link.Last), max(last.CompleteMs, link.CompleteMs)
				continue
			}
		}
		merged, areDurable = append(merged, link), append(areDurable, id.isDurable)
	}
	for index, link := range merged {
		s.addLink(link, areDurable[index])
	}
}

// listGroupSpans divides the keys of base where the log shows later splits, so that no two groups merge.
func (h *history) listGroupSpans(base *recoverypb.Base) (spans []*backuppb.KeySpan) {
	starts := map[string]bool{string(base.Span.GetStart()): true}
	for id := range h.links[base] {
		for _, key := range []string{id.start, id.end} {
			if base.Span.Contains([]byte(key)) {
				starts[key] = true
			}
		}
	}
	for index, start := range slices.Sorted(maps.Keys(starts)) {
		if index > 0 {
			spans[index-1].End = []byte(start)
		}
		spans = append(spans, &backuppb.KeySpan{Start: []byte(start), End: base.Span.GetEnd()})
	}
	return spans
}

// logPoint states that every change committed before timeMs is at or before position.
type logPoint struct {
	position *backuppb.Position
	timeMs   int64
}

// followLinks returns the end of the unbroken chain of links from base, and the gaps after it. keys is a result of
// listGroupSpans.
func (h *history) followLinks(base *recoverypb.Base, keys *backuppb.KeySpan) (complete logPoint, gaps []*backuppb.Gap) {
	links := slices.DeleteFunc(slices.Collect(maps.Values(h.links[base])), func(link *backuppb.Link) bool { return !link.Span.Overlaps(keys) })
	slices.SortFunc(links, func(a, b *backuppb.Link) int { return cmp.Or(a.Previous.Compare(b.Previous), a.Last.Compare(b.Last)) })
	reached := logPoint{base.Position, cluster.DiscardFutureTime(base.Checkpoint.GetStartMs(), time.Now().UnixMilli())}
	if base.Position == nil {
		reached.timeMs = 0
	}
	complete = reached
	end := h.findChainEnd(keys)
	for _, link := range links {
		if link.Previous.IsAfter(reached.position) && !h.isContinuation(base, keys, reached.position, link.Previous) {
			gaps = append(gaps, &backuppb.Gap{Span: keys, StartMs: reached.timeMs})
		}
		for index := len(gaps) - 1; index >= 0 && gaps[index].EndMs == 0 && link.CompleteMs != 0; index-- {
			gaps[index].EndMs = link.CompleteMs
		}
		reached = logPoint{backuppb.SelectLater(reached.position, end.limitLink(link)), max(reached.timeMs, link.CompleteMs)}
		if len(gaps) == 0 {
			complete = reached
		}
	}
	for _, gap := range gaps { // Without release.Release040, a link that only shows a gap has no time.
		gap.EndMs = cmp.Or(gap.EndMs, h.findNextCheckpointMs(keys, reached.position))
	}
	if base.Position == nil && len(links) == 0 {
		gaps = append(gaps, &backuppb.Gap{Span: keys})
	} else if endMs := h.findTailGapEndMs(base, keys, reached.position); endMs != 0 {
		gaps = append(gaps, &backuppb.Gap{Span: keys, StartMs: reached.timeMs, EndMs: endMs})
	}
	return complete, gaps
}

// findNextCheckpointMs returns the start of the first checkpoint of keys that includes position, or zero.
func (h *history) findNextCheckpointMs(keys *backuppb.KeySpan, position *backuppb.Position) (startMs int64) {
	for _, manifest := range h.manifests.Find(keys) {
		if !position.IsAfter(manifest.Position) {
			startMs = min(cmp.Or(startMs, manifest.StartMs), manifest.StartMs)
		}
	}
	return startMs
}

// isContinuation reports whether a replay for undelete misses no deletion between reached and next. With
// release.Release040, a recovery archives the changes of its survivors first, or sets Header.UnarchivedBeforeMs.
// No checkpoint is newer than the log.
func (h *history) isContinuation(base *recoverypb.Base, keys *backuppb.KeySpan, reached, next *backuppb.Position) bool {
	if base.ReplayFromMs == 0 || !replication.IsInitialPosition(next.Generation, next.Index) {
		return false
	}
	if replication.GetIncarnation(next.Generation) == 0 {
		return true
	}
	isControl := h.schema.Store == backup.ControlStore
	return reached != nil && (isControl || h.hasDurableChanges(base, keys, next))
}

// hasDurableChanges reports whether a link or a checkpoint of keys before next was written with release.Release040.
// All links of an idle group can have expired.
func (h *history) hasDurableChanges(base *recoverypb.Base, keys *backuppb.KeySpan, next *backuppb.Position) bool {
	for id, link := range h.links[base] {
		if id.isDurable && link.Span.Overlaps(keys) && next.IsAfter(link.Last) {
			return true
		}
	}
	return slices.ContainsFunc(h.manifests.Find(keys), func(manifest *backuppb.Manifest) bool {
		return manifest.HasDurableChanges && next.IsAfter(manifest.Position)
	})
}

// findTailGapEndMs returns the end of a gap that follows the last link, and that only a checkpoint shows, or zero.
func (h *history) findTailGapEndMs(base *recoverypb.Base, keys *backuppb.KeySpan, reached *backuppb.Position) (endMs int64) {
	for _, manifest := range h.manifests.Find(keys) { // Without release.Release040, an incarnation has no link until its first change.
		isRecovered := replication.GetIncarnation(manifest.Position.GetGeneration()) > replication.GetIncarnation(reached.GetGeneration())
		if isRecovered && !h.hasDurableChanges(base, keys, manifest.Position) {
			endMs = min(cmp.Or(endMs, manifest.StartMs), manifest.StartMs)
		}
	}
	return endMs
}

// listDeletionGaps returns the intervals in which the log may lack changes from sinceMs on.
func (h *history) listDeletionGaps(manifests []*backuppb.Manifest, sinceMs int64) []*backuppb.Gap {
	h.manifests = backuppb.IndexManifests(manifests)
	_, gaps := h.assessLog()
	for _, gap := range gaps {
		gap.StartMs = max(gap.StartMs, sinceMs)
		if gap.EndMs != 0 { // Release 0.3.0 logs a deletion without the row's value, whose write can be in the gap.
			gap.EndMs = max(gap.EndMs, h.lastLegacyChangeMs)
		}
	}
	return slices.DeleteFunc(gaps, func(gap *backuppb.Gap) bool { return gap.EndMs != 0 && gap.EndMs < sinceMs })
}

// assessLog returns the cluster time before which the history has every change of every key, and the gaps after it.
// It ignores a surviving replica for which the log has no time, and pointMs is zero if there are only such bases.
func (h *history) assessLog() (pointMs int64, gaps []*backuppb.Gap) {
	for _, base := range h.bases {
		for _, keys := range h.listGroupSpans(base) {
			complete, spanGaps := h.followLinks(base, keys)
			gaps = append(gaps, spanGaps...)
			if complete.timeMs != 0 {
				pointMs = min(cmp.Or(pointMs, complete.timeMs), complete.timeMs)
			}
		}
	}
	return pointMs, gaps
}

// endAtFirstGap ignores the changes that follow a gap, so that the rows are a state that the group once had.
// It requires a history with one base, and without splits or group-local rows.
func (h *history) endAtFirstGap() {
	complete, _ := h.followLinks(h.bases[0], h.bases[0].Span)
	h.lastPosition = appendPosition(nil, complete.position)
}

// formatGap describes the keys and the interval of gap, rounded outward to seconds.
func formatGap(gap *backuppb.Gap) string {
	formatTime := func(timeMs, roundingMs int64) string {
		if timeMs == 0 {
			return "an unknown time"
		}
		return time.UnixMilli(timeMs + roundingMs).UTC().Format(time.RFC3339)
	}
	return fmt.Sprintf("%s, between %s and %s", FormatSpan(gap.Span), formatTime(gap.StartMs, 0), formatTime(gap.EndMs, time.Second.Milliseconds()-1))
}
