package replicator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/timing"
)

const (
	scanBatchSize = 1000
	// maxScanKeys in progress keep the listings of a scan recent.
	maxScanKeys = 2 * scanBatchSize
)

// scanPass is one iteration over a span.
type scanPass string

const (
	// firstPass verifies every key.
	firstPass scanPass = ""
	// bytesPass compares all bytes, because the sample had a corrupt copy.
	bytesPass scanPass = "bytes"
	// markersPass applies the delete markers that were too recent for the first pass. They may precede the feed.
	markersPass scanPass = "markers"
)

// scanState is the stored state of one task of a scan.
type scanState struct {
	// HasFormerFailures means that the failure list includes that of the preceding scan.
	HasFormerFailures bool
	// Division is present in task 0, which chooses it, until all tasks have their spans.
	Division *jobs.KeyDivision
	// Span is nil until the task has read the division.
	Span *jobs.KeySpan
	// LastKey is the last key that Pass has synchronized.
	LastKey string
	Pass    scanPass
	// IsComplete refers to the first pass.
	IsComplete, HasComparedBytes bool
	// HasUnlistedFailures keeps the scan from establishing a recovery point. It requests its successor once its failure list has room.
	HasUnlistedFailures bool
	// MarkersDueTime, unless zero, is the date of the last delete marker that was too recent, plus the delay at that time.
	MarkersDueTime time.Time
}

// scanner verifies one span of the bucket's keys.
type scanner struct {
	*scheduler
	state        scanState
	waitInterval time.Duration
}

// scanSpan stays until its recent delete markers and its failures are done.
func (r *replication) scanSpan(ctx context.Context, task *jobs.Task) (err error) {
	s := &scanner{}
	if _, err := task.LoadState(&s.state); err != nil {
		return err
	}
	if err := r.inheritFailures(ctx, task, &s.state); err != nil {
		return err
	}
	if err := r.chooseSpan(ctx, task, &s.state); err != nil {
		return err
	}
	if s.scheduler, err = r.startScheduler(ctx, task); err != nil {
		return err
	}
	defer s.close()
	s.lastFailureRetry = time.Time{}
	if !s.state.IsComplete {
		if err := s.runPass(firstPass); err != nil {
			return err
		}
	}
	for isFinished := false; !isFinished; {
		if isFinished, err = s.continueScan(); err != nil {
			return err
		}
	}
	if s.state.HasUnlistedFailures {
		_, err = requestScan(ctx, r.Buckets, r.bucket.Id)
		return err
	}
	// The record of a finished task would keep these keys after their erasure.
	s.state.Division, s.state.Span = nil, &jobs.KeySpan{IsEmpty: true}
	task.SetState(s.state)
	return nil
}

// continueScan takes the next step after the first pass. No task finishes while another one can still find a corrupt copy in its sample.
func (s *scanner) continueScan() (isFinished bool, err error) {
	if err := s.task.Save(s.ctx); err != nil {
		return false, err
	}
	w, err := s.getWorker(s.ctx)
	if err != nil {
		return false, err
	}
	isSampleComplete, hasCorruption := true, false
	for index := range int(s.bucket.Replication.TaskCount) {
		var other scanState
		progress, err := s.task.ReadStoredState(s.ctx, s.formatScanJobID(s.bucket.Replication.ScanId), index, &other)
		if err != nil {
			return false, err
		}
		isSampleComplete, hasCorruption = isSampleComplete && other.IsComplete, hasCorruption || progress.Counts[corruptCount] > 0
	}
	failures := s.task.ListFailures()
	// If new copies are corrupt too, the pass would only multiply them.
	hasIrreparableBytes := slices.ContainsFunc(slices.Collect(maps.Values(failures)), func(text string) bool { return strings.HasPrefix(text, bytesFailurePrefix+errIrreparable.Error()) })
	switch {
	case s.state.HasUnlistedFailures && hasRoomForFailures(s.task):
		return true, nil
	case s.state.Pass != firstPass:
		return false, s.runPass(s.state.Pass)
	case hasCorruption && !s.state.HasComparedBytes && !hasIrreparableBytes:
		s.task.SetPhase("comparing all bytes, because the sample had a corrupt copy")
		return false, s.runPass(bytesPass)
	case !s.state.MarkersDueTime.IsZero() && w.hasStoodForDelay(s.state.MarkersDueTime.Add(-w.getDeletionDelay()), s.Now()):
		return false, s.runPass(markersPass)
	case len(failures) > 0 || !s.state.MarkersDueTime.IsZero():
		s.task.SetPhase("complete, except for failed keys and recent delete markers")
	case isSampleComplete:
		return true, nil
	}
	// The records of the other tasks are read less often the longer they take.
	s.waitInterval = min(max(2*s.waitInterval, minCheckInterval), time.Duration(s.bucket.Replication.TaskCount)*time.Second)
	s.retryFailures(nil)
	timing.Sleep(s.ctx, s.waitInterval)
	return false, s.ctx.Err()
}

// inheritFailures keeps the keys of the preceding scan listed until they are verified. Scans can replace each other before they store anything.
func (r *replication) inheritFailures(ctx context.Context, task *jobs.Task, state *scanState) error {
	if state.HasFormerFailures || state.Span != nil {
		return nil
	}
	scanID := r.bucket.Replication.ScanId
	for formerID := scanID - 1; formerID > 0 && scanID-formerID <= 2*maxTaskCount; formerID-- {
		var former scanState
		progress, err := task.ReadStoredState(ctx, r.formatScanJobID(formerID), task.Index, &former)
		if err != nil {
			return err
		}
		if former.HasFormerFailures || former.Span != nil {
			for key, errorText := range progress.Failures {
				task.AddFailure(key, errors.New(errorText))
			}
			break
		}
	}
	state.HasFormerFailures = true
	task.SetState(state)
	if len(task.ListFailures()) == 0 {
		return nil
	}
	return task.Save(ctx)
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

// scannedBatch is a batch with its last key.
type scannedBatch struct {
	*batch
	lastKey string
}

// runPass merges the listings of both buckets. The pass for delete markers lists only the source.
func (s *scanner) runPass(pass scanPass) error {
	state := &s.state
	state.Pass = pass
	w, err := s.getWorker(s.ctx)
	if err != nil {
		return err
	}
	prefix, lastKey := s.findCommonPrefix(), cmp.Or(state.LastKey, state.Span.After)
	source, backup := s.listSource(prefix, lastKey, maxPageSize), w.target.listBackup(prefix, lastKey)
	if pass == markersPass {
		backup.direct.isComplete, backup.reserved.isComplete = true, true
	}
	batches := []scannedBatch{{s.retryFailures(nil), state.LastKey}}
	// Even a small bucket has a sample.
	needsSample := pass == firstPass && state.LastKey == ""
	for isAtEnd := state.Span.IsEmpty; !isAtEnd || len(batches) > 0; {
		var works []*keyWork
		hasCapacity := s.countActiveKeys() < maxScanKeys
		for keyCount := 0; !isAtEnd && hasCapacity && keyCount < scanBatchSize; keyCount++ {
			var listed *histories
			err := s.retryOperation(func() (err error) {
				listed, err = takeNextKey(s.ctx, source, backup, state.Span)
				if current, _, _ := s.openTarget(); err != nil && current != w.target { // The listing has the former credentials.
					source, backup = s.listSource(prefix, lastKey, maxPageSize), current.listBackup(prefix, lastKey)
					w.target = current
				}
				return err
			})
			if err != nil {
				return err
			}
			if isAtEnd = listed == nil; isAtEnd {
				break
			}
			lastKey = listed.backup.key
			if work := s.planKey(w, listed); work != nil {
				if needsSample && !listed.source[0].IsDeleteMarker {
					work.isSample, needsSample = true, false
				}
				works = append(works, work)
			}
		}
		if len(works) > 0 || len(batches) == 0 && !isAtEnd && hasCapacity {
			batches = append(batches, scannedBatch{s.submit(works), lastKey})
		}
		if isAtEnd || !hasCapacity {
			s.waitForProgress(batches)
		}
		for ; len(batches) > 0 && batches[0].isDone(); batches = batches[1:] {
			state.LastKey, state.HasUnlistedFailures = batches[0].lastKey, state.HasUnlistedFailures || batches[0].hasUnlistedFailures
			s.task.SetState(state)
		}
		s.retryFailures(nil)
		if err := s.waitForEndOfOutage(s.ctx); err != nil {
			return err
		}
	}
	state.LastKey, state.Pass, state.IsComplete = "", firstPass, true
	state.HasComparedBytes = state.HasComparedBytes || pass == bytesPass
	if pass == markersPass {
		state.MarkersDueTime = time.Time{}
	}
	s.task.SetState(state)
	s.task.SetPhase("")
	return nil
}

// waitForProgress returns once a key has ended, or the first batch is done.
func (s *scanner) waitForProgress(batches []scannedBatch) {
	if len(batches) == 0 {
		timing.Sleep(s.ctx, time.Millisecond)
		return
	}
	select {
	case <-batches[0].done:
	case <-s.keyFinished:
	case <-s.ctx.Done():
	}
}

// takeNextKey returns the versions of the smaller of the next keys of both buckets, or nil at the end of span. It can be repeated.
func takeNextKey(ctx context.Context, source *listing[object.ListEntry], backup *backupListing, span *jobs.KeySpan) (_ *histories, err error) {
	key, err := peekLowerKey(ctx, source.peekKey, backup.peekKey)
	if err != nil || key == "" || span.EndsBefore(key) {
		return nil, err
	}
	if _, err := source.countVersions(ctx, key); err != nil {
		return nil, err
	}
	listed := &histories{}
	if listed.backup, err = backup.takeHistory(ctx, key); err == nil {
		listed.source, err = source.takeVersions(ctx, key)
	}
	return listed, err
}

// planKey returns nil if the key needs no request.
func (s *scanner) planKey(w *worker, listed *histories) *keyWork {
	key, state := listed.backup.key, &s.state
	hasMarker := len(listed.source) > 0 && listed.source[0].IsDeleteMarker && s.replicatesMarker(key)
	switch {
	case !s.selectsKey(key), state.Pass == markersPass && !hasMarker:
		return nil
	case state.Pass == markersPass:
		return &keyWork{key: key, comparesAll: true}
	case len(listed.source) == 0:
		for _, version := range listed.backup.listVersions() {
			if !version.isDeleteMarker && state.Pass == firstPass {
				s.task.AddCount("extra_versions", 1)
			}
		}
		return nil
	}
	date := listed.source[0].Modified
	if dueTime := date.Add(w.getDeletionDelay()); hasMarker && state.Pass == firstPass && !w.hasStoodForDelay(date, s.Now()) && dueTime.After(state.MarkersDueTime) {
		state.MarkersDueTime = dueTime
	}
	return &keyWork{key: key, verifies: true, comparesBytes: state.Pass == bytesPass, isCounted: state.Pass == firstPass, listed: listed}
}
