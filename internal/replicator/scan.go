package replicator

import (
	"cmp"
	"context"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/timing"
)

const scanBatchSize = 1000

// scanState is the stored state of one task of a scan.
type scanState struct {
	// Division is present in task 0, which chooses it.
	Division *jobs.KeyDivision
	// Span is nil until the task has read the division.
	Span *jobs.KeySpan
	// LastKey is the last key that the present pass has synchronized.
	LastKey    string
	IsComplete bool
	// HasUnlistedFailures keeps the scan from establishing a recovery point. It requests its successor once its failure list is empty.
	HasUnlistedFailures bool
	// MarkersDueTime, unless zero, is when the last of the delete markers that were too recent is due. They may precede
	// the feed, so a second pass applies them.
	MarkersDueTime time.Time
}

// scanSpan verifies one span of the bucket's keys. It then stays until its recent delete markers and its failures are done.
func (r *replication) scanSpan(ctx context.Context, task *jobs.Task) error {
	var state scanState
	if _, err := task.LoadState(&state); err != nil {
		return err
	}
	if err := r.chooseSpan(ctx, task, &state); err != nil {
		return err
	}
	w, err := r.newWorker(ctx, task)
	if err != nil {
		return err
	}
	if !state.IsComplete {
		if err := w.runPass(ctx, &state); err != nil {
			return err
		}
		state.IsComplete = true
		task.SetState(state)
	}
	if err := task.Save(ctx); err != nil {
		return err
	}
	for !state.MarkersDueTime.IsZero() && !state.HasUnlistedFailures || len(task.ListFailures()) > 0 {
		task.SetPhase("complete, except for failed keys and recent delete markers")
		if !timing.Sleep(ctx, deletionPollInterval) {
			return ctx.Err()
		}
		if !state.MarkersDueTime.IsZero() && r.Now().After(state.MarkersDueTime) {
			if err := w.runPass(ctx, &state); err != nil {
				return err
			}
			state.MarkersDueTime = time.Time{}
			task.SetState(state)
		}
		if err := w.retryFailures(ctx); err != nil {
			return err
		}
	}
	if state.HasUnlistedFailures {
		_, err = requestScan(ctx, r.Buckets, r.bucket.Id)
	}
	return err
}

// chooseSpan takes the division from the stored state of task 0, so that all tasks have the same one.
func (r *replication) chooseSpan(ctx context.Context, task *jobs.Task, state *scanState) (err error) {
	for state.Span == nil {
		if task.Index == 0 {
			if state.Division == nil {
				if state.Division, err = jobs.DivideKeys(ctx, r.Index, r.bucket.Id, int(r.bucket.Replication.TaskCount)); err != nil {
					return err
				}
			}
			task.SetState(state)
			if err := task.Save(ctx); err != nil {
				return err
			}
		}
		var first scanState
		if _, err := task.ReadStoredState(ctx, r.formatScanJobID(r.bucket.Replication.ScanId), 0, &first); err != nil {
			return err
		}
		if first.Division != nil {
			state.Span = new(first.Division.GetSpan(task.Index))
		} else if !timing.Sleep(ctx, scanPollInterval/4) {
			return ctx.Err()
		}
	}
	return nil
}

// runPass merges the listings of both buckets. The pass after the scan's completion lists only the source, for its delete markers.
func (w *worker) runPass(ctx context.Context, state *scanState) error {
	if state.Span.IsEmpty {
		return nil
	}
	prefix, startAfter := w.findCommonPrefix(), cmp.Or(state.LastKey, state.Span.After)
	source, target := w.listSource(prefix, startAfter, maxPageSize), w.target.listVersions(prefix, startAfter, maxPageSize)
	target.isComplete = state.IsComplete
	for isAtEnd := false; !isAtEnd; {
		var batch []*keyWork
		for range scanBatchSize {
			key, sourceVersions, remoteVersions, err := takeNextKey(ctx, source, target, state.Span)
			if err != nil {
				return err
			}
			if isAtEnd = key == ""; isAtEnd {
				break
			}
			state.LastKey = key
			if work := w.planKey(key, &histories{sourceVersions, remoteVersions}, state); work != nil {
				batch = append(batch, work)
			}
		}
		hasUnlistedFailures, err := w.synchronizeKeys(ctx, batch)
		if err != nil {
			return err
		}
		state.HasUnlistedFailures = state.HasUnlistedFailures || hasUnlistedFailures
		if !isAtEnd {
			w.task.SetState(state)
		}
	}
	state.LastKey = "" // The caller stores the end of the pass. A finished task would keep the key after its erasure.
	return nil
}

// takeNextKey returns the smaller of the next keys of two listings with its versions, or "" at the end of span.
func takeNextKey[A, B any](ctx context.Context, first *listing[A], second *listing[B], span *jobs.KeySpan) (key string, firstVersions []A, secondVersions []B, err error) {
	key, err = first.peekKey(ctx)
	if err != nil {
		return "", nil, nil, err
	}
	secondKey, err := second.peekKey(ctx)
	if key == "" || secondKey != "" && secondKey < key {
		key = secondKey
	}
	if err != nil || key == "" || span.EndsBefore(key) {
		return "", nil, nil, err
	}
	if firstVersions, err = first.takeVersions(ctx, key); err == nil {
		secondVersions, err = second.takeVersions(ctx, key)
	}
	return key, firstVersions, secondVersions, err
}

// planKey returns nil if the key needs no request.
func (w *worker) planKey(key string, listed *histories, state *scanState) *keyWork {
	hasMarker := len(listed.source) > 0 && listed.source[0].IsDeleteMarker && w.replicatesMarker(key)
	switch {
	case !w.selectsKey(key), state.IsComplete && !hasMarker:
		return nil
	case state.IsComplete:
		return &keyWork{key: key, comparesAll: true}
	case len(listed.source) == 0:
		for _, version := range listed.remote {
			if !version.isDeleteMarker {
				w.task.AddCount("extra_versions", 1)
			}
		}
		return nil
	}
	if dueTime := listed.source[0].Modified.Add(cluster.Duration(w.destination.DeletionDelayMs)); hasMarker && dueTime.After(w.Now()) && dueTime.After(state.MarkersDueTime) {
		state.MarkersDueTime = dueTime
	}
	return &keyWork{key: key, verifies: true, listed: listed}
}
