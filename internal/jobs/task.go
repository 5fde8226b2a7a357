package jobs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/jobs/jobspb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
)

// MaxFailures limits the failure list of a task.
const MaxFailures = 100

const maxErrorBytes = 500

var errClaimLost = errors.New("another gateway has claimed the task")

// Task is one gateway's attempt at a part of a job. Its methods are safe for concurrent use.
type Task struct {
	// Index is below Job.TaskCount.
	Index int
	// Attempt rises with each claim of the task.
	Attempt uint64

	config      *Config
	incarnation uint64
	key         string
	stop        context.CancelCauseFunc

	// saveToken is held during a write of the record, and guards etag.
	saveToken chan struct{}
	etag      string

	mutex  sync.Mutex
	record *jobspb.Record
	// hasRunError means that the error of the record is that of an earlier call of Job.Run, which progress clears.
	hasRunError bool
}

const recordFormatVersion = 1

func formatTaskKey(incarnation uint64, jobID string, index int) string {
	return fmt.Sprint(formatJobPrefix(incarnation, jobID), index)
}

// readRecord returns an empty record and no ETag for a task that was never claimed.
func readRecord(ctx context.Context, config *Config, key string) (*jobspb.Record, string, error) {
	record := &jobspb.Record{Progress: &jobspb.Progress{}}
	content, etag, err := config.Bucket.Get(ctx, key)
	if errors.Is(err, object.ErrNoSuchKey) {
		return record, "", nil
	}
	if err == nil {
		err = record.UnmarshalVT(content)
	}
	if err == nil && record.FormatVersion > recordFormatVersion {
		err = fmt.Errorf("format version %d, expected at most %d: %w", record.FormatVersion, recordFormatVersion, release.ErrUnknownEncoding)
	}
	if err != nil {
		return nil, "", fmt.Errorf("read the record %s: %w", key, err)
	}
	return record, etag, nil
}

// claim replaces the record that has etag by one of the next attempt.
func (t *Task) claim(ctx context.Context, record *jobspb.Record, etag string) error {
	record.FormatVersion = recordFormatVersion
	record.ClaimId = rand.Uint64()
	record.Attempt++
	t.Attempt, t.record, t.etag = record.Attempt, record, etag
	t.hasRunError = record.Progress.Error != ""
	return t.Save(ctx)
}

// Save stores the state and the progress now. If another gateway has claimed the task, it also ends the context of Job.Run.
func (t *Task) Save(ctx context.Context) error {
	select {
	case t.saveToken <- struct{}{}:
		defer func() { <-t.saveToken }()
	case <-ctx.Done():
		return ctx.Err()
	}
	t.mutex.Lock()
	t.record.SaveCount++
	claimID := t.record.ClaimId
	content, err := t.record.MarshalVT()
	t.mutex.Unlock()
	for err == nil {
		var etag string
		etag, err = t.config.Bucket.Put(ctx, t.key, content, object.Conditions{IfAbsent: t.etag == "", IfMatch: t.etag})
		if err == nil {
			t.etag = etag
			return nil
		}
		if errors.Is(err, object.ErrPreconditionFailed) || errors.Is(err, object.ErrNoSuchKey) {
			err = t.confirmClaim(ctx, claimID)
		}
	}
	return fmt.Errorf("store the record %s: %w", t.key, err)
}

// confirmClaim follows a conflict, which an earlier write of this attempt causes if its outcome was unknown.
func (t *Task) confirmClaim(ctx context.Context, claimID uint64) error {
	stored, etag, err := readRecord(ctx, t.config, t.key)
	if err != nil {
		return err
	}
	if stored.ClaimId != claimID {
		t.stop(errClaimLost)
		return errClaimLost
	}
	t.etag = etag
	return nil
}

// LoadState decodes the latest state into state. found is false if the task has none.
func (t *Task) LoadState(state any) (found bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.record.State) == 0 {
		return false, nil
	}
	return true, json.Unmarshal(t.record.State, state)
}

// ReadStoredState decodes the stored state of any task of any job into state, unless that task has none.
// It returns the progress that was stored with that state.
func (t *Task) ReadStoredState(ctx context.Context, jobID string, index int, state any) (*jobspb.Progress, error) {
	record, _, err := readRecord(ctx, t.config, formatTaskKey(t.incarnation, jobID, index))
	if err == nil && len(record.State) > 0 {
		err = json.Unmarshal(record.State, state)
	}
	return record.GetProgress(), err
}

// SetState sets the state from which the task continues after a failure. It must be encodable as JSON.
func (t *Task) SetState(state any) {
	encoded, err := json.Marshal(state)
	if err != nil {
		panic(fmt.Sprintf("encode the state of %s: %v", t.key, err))
	}
	t.modifyProgress(func(*jobspb.Progress) {
		t.record.State = encoded
		t.clearRunErrorLocked()
	})
}

// SetCompleteUntil reports that the task has processed everything before a cluster time. Zero means that no such time is known.
func (t *Task) SetCompleteUntil(until time.Time) {
	t.modifyProgress(func(progress *jobspb.Progress) {
		progress.CompleteUntilMs = max(until.UnixMilli(), 0)
		t.clearRunErrorLocked()
	})
}

// SetPhase describes the task's present work in a few words.
func (t *Task) SetPhase(phase string) {
	t.modifyProgress(func(progress *jobspb.Progress) { progress.Phase = phase })
}

// SetError reports the error of an operation that the task keeps retrying. nil clears it.
func (t *Task) SetError(err error) { t.setError(err, false) }

func (t *Task) setError(err error, isRunError bool) {
	t.modifyProgress(func(progress *jobspb.Progress) {
		t.hasRunError = isRunError
		recordError(progress, err, t.config.Now())
	})
}

func (t *Task) clearRunErrorLocked() {
	if t.hasRunError {
		t.hasRunError = false
		recordError(t.record.Progress, nil, time.Time{})
	}
}

func recordError(progress *jobspb.Progress, err error, now time.Time) {
	if err == nil {
		progress.Error, progress.ErrorSinceMs = "", 0
		return
	}
	if progress.Error == "" {
		progress.ErrorSinceMs = now.UnixMilli()
	}
	progress.Error = formatError(err)
}

// formatError limits the text of err, which can come from a destination.
func formatError(err error) string {
	text := err.Error()
	return strings.ToValidUTF8(text[:min(len(text), maxErrorBytes)], "?")
}

// AddCount adds to a counter of the job. Counters are stored periodically, so they are approximate once a task has moved.
func (t *Task) AddCount(name string, delta int64) {
	t.modifyProgress(func(progress *jobspb.Progress) {
		if progress.Counts == nil {
			progress.Counts = map[string]int64{}
		}
		progress.Counts[name] += delta
	})
}

// AddFailure records that the task has skipped key. It returns false if the list has MaxFailures other keys.
func (t *Task) AddFailure(key string, err error) (isAdded bool) {
	t.modifyProgress(func(progress *jobspb.Progress) {
		if progress.Failures == nil {
			progress.Failures = map[string]string{}
		}
		isAdded = len(progress.Failures) < MaxFailures || progress.Failures[key] != ""
		if isAdded {
			progress.Failures[key] = formatError(err)
		}
	})
	return isAdded
}

// RemoveFailure removes key from the failure list.
func (t *Task) RemoveFailure(key string) {
	t.modifyProgress(func(progress *jobspb.Progress) { delete(progress.Failures, key) })
}

// GetFailure returns the error of key, or "" unless the failure list has it.
func (t *Task) GetFailure(key string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.record.Progress.Failures[key]
}

// ListFailures returns the error of each key in the failure list.
func (t *Task) ListFailures() map[string]string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.record.Progress.Failures)
}

func (t *Task) modifyProgress(modify func(*jobspb.Progress)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	modify(t.record.Progress)
}

func (t *Task) buildReport() *jobspb.TaskReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return &jobspb.TaskReport{Index: uint32(t.Index), Attempt: t.Attempt, Progress: t.record.Progress.CloneVT()}
}
