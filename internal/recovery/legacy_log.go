package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
)

// The files legacy_*.go read the log after checkpoints without digests, which were written below cluster version 6.
// They infer its histories from terms, positions and times. A release that recovers no such checkpoint can delete them,
// together with Leadership.Terms, the terms of replication.Leadership, and Base.ForkVersion.

// legacyState is what a history needs for those rules. Its mutex guards the fields while the log is read.
type legacyState struct {
	// forks selects the links and batches that are ignored.
	forks       forkResolution
	leaderships leadershipTable
	// lastChangeMs is the time of the newest batch of any range that has changed a row other than a group-local one.
	lastChangeMs int64
	// lastChangeMsByIncarnation is lastChangeMs for the batches of each incarnation.
	lastChangeMsByIncarnation map[uint64]int64
	// hasDiscardedChanges reports that forks has removed a change which the ForkVersion of its base does not supersede.
	hasDiscardedChanges bool
	// hasDiscardedBatch reports a replayed batch for which isBatchDiscarded holds. It requires a history with one base.
	hasDiscardedBatch bool
}

func newLegacyHistory(request historyRequest, forks forkResolution) *history {
	h := newHistory(request)
	h.legacyState = legacyState{forks: forks, leaderships: leadershipTable{}, lastChangeMsByIncarnation: map[uint64]int64{}}
	for _, base := range h.bases {
		h.leaderships.addCheckpoint(base.Checkpoint)
	}
	return h
}

// useLegacyLog is withHistory for bases of which some are not chained.
func useLegacyLog(ctx context.Context, request historyRequest, use func(*history) error) error {
	var forks forkResolution
	err := newLegacyHistory(request, forks).useLog(ctx, func(h *history) (err error) {
		if h.forks = h.judgeForks(); len(h.forks.truncations) == 0 {
			return use(h)
		}
		request.bases, err = h.replaceDiscardedBases(ctx)
		forks = h.forks
		return err
	})
	if err != nil || forks.truncations == nil {
		return err
	}
	return newLegacyHistory(request, forks).useLog(ctx, use)
}

// findForkVersion returns the last fork after which every key of base has a checkpoint that base includes, or zero.
func findForkVersion(base *recoverypb.Base, manifests []*backuppb.Manifest) uint64 {
	if base.Checkpoint != nil {
		return base.Checkpoint.ForkVersion
	}
	included := slices.DeleteFunc(slices.Clone(manifests), func(manifest *backuppb.Manifest) bool {
		return !manifest.Span.Overlaps(base.Span) || manifest.Position.IsAfter(base.Position)
	})
	var versions []uint64
	for _, assignment := range backup.AssignKeys(base.Span, included, (*backuppb.Manifest).GetSpan) {
		versions = append(versions, assignment.Candidate.GetForkVersion())
	}
	return slices.Min(versions)
}

// maxCommitDelay is the age at which an entry is presumed to be either committed or dropped.
const maxCommitDelay = 5 * time.Second

// isBatchDiscarded reports whether a batch follows the checkpoint of base by position, but precedes it by time. After a
// fork, that indicates the discarded history. It depends on clocks, so it only causes a warning.
func isBatchDiscarded(base *recoverypb.Base, position *backuppb.Position, newestMs int64) bool {
	return base.ForkVersion != 0 && position.IsAfter(base.Position) && newestMs+maxCommitDelay.Milliseconds() < base.Checkpoint.GetStartMs()
}

// isLegacyBatchReplayed is isBatchReplayed for a batch whose change set has mapVersion.
func isLegacyBatchReplayed(base *recoverypb.Base, position *backuppb.Position, newestMs int64, mapVersion uint64) bool {
	return mapVersion >= base.ForkVersion && isBatchReplayed(base, position, newestMs)
}

func (h *history) addLegacySet(writes *pebble.Batch, set *backuppb.ChangeSet, extentID uint64) (err error) {
	for _, batch := range h.forks.removeDiscarded(set) {
		isCurrent := func(base *recoverypb.Base) bool {
			return !base.IgnoresLog && set.MapVersion >= base.ForkVersion && getIncarnation(batch.Position) >= getIncarnation(base.Position)
		}
		if slices.ContainsFunc(h.findBases(batch.Span), isCurrent) && hasKeyChange(batch) {
			h.mutex.Lock()
			h.hasDiscardedChanges = true
			h.mutex.Unlock()
		}
	}
	h.addLegacyLinks(set, extentID)
	for _, batch := range set.Batches {
		newestMs := batch.FindNewestTimeMs()
		h.updateLastChange(batch, newestMs)
		for _, base := range h.findBases(batch.Span) {
			if !isLegacyBatchReplayed(base, batch.Position, newestMs, set.MapVersion) {
				continue
			}
			if len(h.bases) == 1 && isBatchDiscarded(base, batch.Position, newestMs) {
				h.mutex.Lock()
				h.hasDiscardedBatch = true
				h.mutex.Unlock()
			}
			err = errors.Join(err, h.addBatch(writes, batch, base, batch.Span))
		}
	}
	return err
}

func (h *history) addLegacyLinks(set *backuppb.ChangeSet, extentID uint64) {
	var legacyMs int64
	if set.StoreId == 0 { // Its links have no times.
		for _, batch := range set.Batches {
			legacyMs = max(legacyMs, batch.TimeMs)
		}
	}
	h.mutex.Lock()
	h.lastLegacyChangeMs = max(h.lastLegacyChangeMs, legacyMs)
	for _, link := range set.Links {
		link.CompleteMs = cluster.DiscardFutureTime(cmp.Or(link.CompleteMs, legacyMs), time.Now().UnixMilli())
		if link.Leadership != nil {
			h.leaderships.addLink(link, extentID, set.MapVersion)
		}
	}
	h.mutex.Unlock()
	for _, link := range set.Links {
		for _, base := range h.findBases(link.Span) {
			if set.MapVersion >= base.ForkVersion {
				h.addLink(base, link, set.StoreId != 0)
			}
		}
	}
}

func (h *history) updateLastChange(batch *backuppb.ChangeBatch, newestMs int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if incarnation := getIncarnation(batch.Position); newestMs > h.lastChangeMsByIncarnation[incarnation] && hasKeyChange(batch) {
		h.lastChangeMs, h.lastChangeMsByIncarnation[incarnation] = max(h.lastChangeMs, newestMs), newestMs
	}
}
