package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

func (c *Client) recoverIndex(ctx context.Context, declared declaration) (*Result, error) {
	clusterMap, err := c.readMap(ctx)
	if err != nil {
		return nil, err
	}
	surveyed, lost, err := c.surveyLostSpans(ctx, declared, backup.IndexStore, c.listNodeIDs((*clusterpb.Roles).GetIndex))
	if len(lost) == 0 {
		return nil, err
	}
	job := restoreJob{declared: declared, store: backup.IndexStore, clusterMap: clusterMap, surveyed: surveyed, votersByCell: map[uint32][]uint32{}}
	for _, cell := range clusterMap.Cells {
		job.votersByCell[cell.Id] = cell.NodeIds
		if err := c.checkVoters(job.store, job.surveyed.isOpen, cell.NodeIds); err != nil {
			return nil, err
		}
	}
	c.reportProgress("%d spans of index keys have lost their quorum", len(lost))
	found, err := c.readCatalog(ctx, clusterMap.Header.ClusterId, job.store)
	if err := errors.Join(err, found.inventory.CheckCompleteness(clusterMap)); err != nil {
		return nil, err
	}
	job.inventory = found.inventory
	if job.bases, err = c.chooseBases(surveyed, lost, found.manifests); err != nil {
		return nil, err
	}
	abandonedMs := findAbandonedPointMs(job.bases, found.manifests)
	var earlier *clusterpb.Header // It has the results of the earlier runs that await the release.
	err = c.control.ModifyHeader(ctx, func(header *clusterpb.Header) {
		earlier = nil
		if header.RecoveryHold != "" && (surveyed.hasRecoveredGroup() || slices.ContainsFunc(found.manifests, isRecoveredCheckpoint)) {
			earlier = header.CloneVT()
		}
		job.incarnation = surveyed.chooseIncarnation(found.manifests, header.RecoveryIncarnation)
		if abandonedMs != 0 {
			state.BeginIncarnation(header, job.incarnation)
			header.RecoveryPointMs = selectEarlierMs(header.RecoveryPointMs, abandonedMs)
		} else {
			state.BeginIndexRestoration(header, job.incarnation, findCheckpointPointMs(found.manifests))
		}
		job.epochFloor = header.Epoch
	})
	if err != nil {
		return nil, err
	}
	if err := c.undoQuarantines(ctx); err != nil {
		return nil, err
	}
	result, err := c.restoreSpans(ctx, job)
	if result == nil || result.hasUnreportedGroups {
		return result, err
	}
	result.addPoint(abandonedMs)
	return result, errors.Join(err, c.recordIndexResult(ctx, job, result, earlier))
}

// recordIndexResult adds the results in earlier, which may be nil, to result, and stores them in the header. result covers
// every group that job has restored, even if other groups were refused.
func (c *Client) recordIndexResult(ctx context.Context, job restoreJob, result *Result, earlier *clusterpb.Header) error {
	result.addPoint(earlier.GetRecoveryPointMs())
	result.mayOmitGaps = earlier.GetMayHaveLogGaps()
	recorded := state.IndexResult{
		HasRestoredGroups: result.GroupCount > 0,
		MayHaveLogGaps:    result.mayOmitGaps || result.isLogIncomplete() || result.MayMixHistories || result.HasDiscardedChanges,
	}
	if !result.Point.IsZero() {
		recorded.PointMs = result.Point.UnixMilli()
	}
	return c.control.ModifyHeader(ctx, func(header *clusterpb.Header) { state.RecordIndexResult(header, job.incarnation, recorded) })
}

// hasRecoveredGroup reports whether a recovery has created any of the replicas.
func (s surveys) hasRecoveredGroup() bool {
	return slices.ContainsFunc(s.assignNewestDescriptors(), func(newest backup.Assignment[*replication.Descriptor]) bool {
		return replication.GetIncarnation(newest.Candidate.GetGeneration()) > 0
	})
}

// isRecoveredCheckpoint reports whether a recovery has created the group of manifest, whose replicas may all be lost.
func isRecoveredCheckpoint(manifest *backuppb.Manifest) bool {
	return getIncarnation(manifest.Position) > 0
}

// findCheckpointPointMs returns the recovery point of manifests, which are sorted newest first, without the log.
func findCheckpointPointMs(manifests []*backuppb.Manifest) (startMs int64) {
	for _, assignment := range backup.AssignKeys(&backuppb.KeySpan{}, manifests, (*backuppb.Manifest).GetSpan) {
		if manifest := assignment.Candidate; manifest != nil {
			startMs = min(cmp.Or(startMs, manifest.StartMs), manifest.StartMs)
		}
	}
	return startMs
}

// findAbandonedPointMs returns a time before which the abandoned replicas among bases have every change, or zero if there are none.
// That is the start of the last checkpoint that they have reached. Without one their age is unknown, so it is the earliest time.
func findAbandonedPointMs(bases []*recoverypb.Base, manifests []*backuppb.Manifest) (pointMs int64) {
	manifestIndex := backuppb.IndexManifests(manifests)
	for _, base := range bases {
		if !base.IgnoresLog {
			continue
		}
		reached := slices.DeleteFunc(manifestIndex.Find(base.Span), func(manifest *backuppb.Manifest) bool { return manifest.Position.IsAfter(base.Position) })
		for _, assignment := range backup.AssignKeys(base.Span, reached, (*backuppb.Manifest).GetSpan) {
			pointMs = selectEarlierMs(pointMs, max(1, assignment.Candidate.GetStartMs()))
		}
	}
	return pointMs
}

// listIncarnations returns the newest incarnation of all keys, in key order.
func (s surveys) listIncarnations() (spans []*clusterpb.RecoveredSpan) {
	for _, newest := range s.assignNewestDescriptors() {
		incarnation := replication.GetIncarnation(newest.Candidate.GetGeneration())
		spans = append(spans, &clusterpb.RecoveredSpan{StartKey: newest.Span.Start, EndKey: newest.Span.End, Incarnation: incarnation})
	}
	return spans
}
