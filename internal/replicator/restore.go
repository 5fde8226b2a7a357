package replicator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/jobs"
)

const (
	// maxRestoreAttempts of one version or request last for about a minute. An error that will probably recur gets maxRefusedAttempts.
	maxRestoreAttempts = 12
	maxRefusedAttempts = 4
	// maxRestoreFailures in a row, without a restored version between them, end a restoration.
	maxRestoreFailures = 100
)

// RestoreReport counts the work of a Restoration.
type RestoreReport struct {
	Keys          int64 `json:"keys"`
	Versions      int64 `json:"versions"`
	Bytes         int64 `json:"bytes"`
	DeleteMarkers int64 `json:"delete_markers"`
	// PresentVersions were restored by an earlier run.
	PresentVersions int64 `json:"present_versions"`
	// ForeignVersions were not written by a replication, and are not restored.
	ForeignVersions int64 `json:"foreign_versions"`
	// UnattributedVersions are copies of release 0.5.0 at MinIO, which stores those of "/a" under "a". They are restored under that name.
	UnattributedVersions int64 `json:"unattributed_versions"`
	// Conflicts counts the keys that clients have written in the destination, and Failures those with another error.
	Conflicts int64 `json:"conflicts"`
	Failures  int64 `json:"failures"`
}

// Restoration copies the versions of a replication's target into a versioned bucket, in the order of their origins.
// A key's versions in the destination show where an earlier run has stopped, and a restoreJournal which of them clients have deleted since.
type Restoration struct {
	Backup, Destination *RemoteBucket
	Prefix              string
	Concurrency         int
	// JournalDirectory has one restoreJournal for each destination.
	JournalDirectory string
	// SkipsDeleteMarkers makes the newest version of each key current.
	SkipsDeleteMarkers bool
	// OnFailure receives the error of each conflict and failure, one at a time.
	OnFailure func(key string, err error)

	journal *restoreJournal

	mutex  sync.Mutex
	report RestoreReport
	// recentFailureCount counts the failures since report.Versions was versionsAtFailure.
	recentFailureCount, versionsAtFailure int64
	// misplaced has the names under which the backup holds copies of other keys, and aliased the copies under aliases. Both are by origin.
	misplaced map[string]string
	aliased   map[string]bool
	// maxSlashCount is the most leading slashes of a key with an alias.
	maxSlashCount int
}

// Report returns the counts so far.
func (r *Restoration) Report() RestoreReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.report
}

func (r *Restoration) addCount(counter *int64, delta int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*counter += delta
}

// Run returns nil once it has tried every key.
func (r *Restoration) Run(ctx context.Context) (err error) {
	if err := checkBucket(ctx, r.Destination); err != nil {
		return fmt.Errorf("check the destination: %w", err)
	}
	if err := checkBucket(ctx, r.Backup); err != nil && !errors.Is(err, errUnversioned) {
		return fmt.Errorf("check the backup: %w", err)
	}
	if r.journal, err = openRestoreJournal(ctx, r.JournalDirectory, r.Destination); err != nil {
		return fmt.Errorf("open the journal of restored versions, whose directory --journal-directory sets: %w", err)
	}
	defer func() { err = cmp.Or(err, r.journal.close()) }()
	r.misplaced, r.aliased = map[string]string{}, map[string]bool{}
	err = retryRestoreStep(ctx, func() (err error) {
		r.maxSlashCount, err = countLeadingSlashes(func(prefix string) (string, error) { return r.Backup.listBackup(prefix, "").reserved.peekKey(ctx) })
		return err
	})
	backup := r.Backup.listBackup(r.Prefix, "")
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.Concurrency)
	for err == nil {
		var history *backupHistory
		err = retryRestoreStep(ctx, func() error {
			key, err := backup.peekKey(ctx)
			if err == nil && key != "" {
				history, err = backup.takeHistory(ctx, key)
			}
			return err
		})
		if err != nil || history == nil {
			break
		}
		group.Go(func() error { return r.restoreKey(ctx, history) })
	}
	if err := cmp.Or(group.Wait(), err); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if backup.reservedErr != nil {
		r.addFailure(reservedPrefix, fmt.Errorf("the keys that the backup holds below this prefix are missing, if it has any: %w", backup.reservedErr))
	}
	for alias, err := range backup.unknownKeyErrors {
		r.addFailure(alias, fmt.Errorf("the key of this alias cannot be read: %w", err))
	}
	for source, name := range r.misplaced {
		if !r.aliased[source] {
			r.addFailure(name, errors.New("the backup holds a version of another key under this name, and nowhere else"))
		}
	}
	return nil
}

// noteMovedCopy records a copy that is not under its key: under its alias, or under the name for which the backup took that key.
func (r *Restoration) noteMovedCopy(copied *remoteVersion, isAliased bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if source := copied.origin.keyDigest + copied.origin.computeDigest(); isAliased {
		r.aliased[source] = true
	} else {
		r.misplaced[source] = copied.key
	}
}

// checkBucket retries only transient errors, so that a wrong argument is reported at once.
func checkBucket(ctx context.Context, bucket *RemoteBucket) (refusal error) {
	err := retryRestoreStep(ctx, func() error {
		err := bucket.checkVersioning(ctx)
		if errors.Is(err, errUnversioned) || getRemoteError(err).status/100 == 4 {
			refusal, err = err, nil
		}
		return err
	})
	return cmp.Or(refusal, err)
}

func retryRestoreStep(ctx context.Context, step func() error) error {
	var backoff jobs.Backoff
	for attempt, refusalCount := 1, 0; ; attempt++ {
		err := cmp.Or(ctx.Err(), step())
		if isRefusal(err) && !isConflict(err) && getRemoteError(err).status != http.StatusRequestTimeout || errors.Is(err, errWrongETag) || errors.Is(err, errUnusableName) ||
			errors.Is(err, errRepeatedStep) {
			refusalCount++
		}
		if err == nil || attempt == maxRestoreAttempts || refusalCount == maxRefusedAttempts || isRestoreConflict(err) && !errors.Is(err, errRepeatedStep) || !backoff.Wait(ctx) {
			return err
		}
	}
}

// restoreKey returns an error only to end the restoration.
func (r *Restoration) restoreKey(ctx context.Context, history *backupHistory) error {
	err := (&keyRestoration{Restoration: r, history: history, stepsByID: map[string]int{}}).run(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err == nil:
		r.report.Keys++
	case isRestoreConflict(err):
		r.report.Conflicts++
		r.OnFailure(history.key, err)
	default:
		r.addFailure(history.key, err)
		if r.versionsAtFailure != r.report.Versions {
			r.recentFailureCount, r.versionsAtFailure = 0, r.report.Versions
		}
		// A key that an earlier run has restored as far as possible fails without a request.
		if !errors.Is(err, errLacksOlder) && !errors.Is(err, errAlteredCopy) && !errors.Is(err, errDisownedCopy) {
			r.recentFailureCount++
		}
	}
	if r.recentFailureCount >= maxRestoreFailures {
		return fmt.Errorf("stopped after %d failed keys in a row", maxRestoreFailures)
	}
	return nil
}

// addFailure needs the mutex.
func (r *Restoration) addFailure(key string, err error) {
	r.report.Failures++
	r.OnFailure(key, err)
}
