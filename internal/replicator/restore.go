package replicator

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/jobs"
)

const (
	// maxRestoreAttempts of one version or request last for about a minute.
	maxRestoreAttempts = 12
	maxRestoreFailures = 100
)

var errOtherHistory = errors.New("the destination has versions of this key that are not from the backup, so nothing was added")

// restoredHeaders are stored with an object, beside its user metadata.
var restoredHeaders = []string{"Content-Type", "Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Expires", "X-Amz-Website-Redirect-Location"}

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
	// Conflicts counts the keys that clients have written in the destination, and Failures those with another error.
	Conflicts int64 `json:"conflicts"`
	Failures  int64 `json:"failures"`
}

// Restoration copies the versions of a replication's target into a versioned bucket, in the order of their origins.
// It stores no progress: a key's versions in the destination show where an earlier run has stopped.
type Restoration struct {
	Backup, Destination *RemoteBucket
	Prefix              string
	Concurrency         int
	// SkipsDeleteMarkers makes the newest version of each key current.
	SkipsDeleteMarkers bool
	// OnFailure receives the error of each conflict and failure, one at a time.
	OnFailure func(key string, err error)

	mutex  sync.Mutex
	report RestoreReport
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
func (r *Restoration) Run(ctx context.Context) error {
	if err := checkBucket(ctx, r.Destination); err != nil {
		return fmt.Errorf("check the destination: %w", err)
	}
	if err := checkBucket(ctx, r.Backup); err != nil && !errors.Is(err, errUnversioned) {
		return fmt.Errorf("check the backup: %w", err)
	}
	backup, present := r.Backup.listVersions(r.Prefix, "", maxPageSize), r.Destination.listVersions(r.Prefix, "", maxPageSize)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.Concurrency)
	for {
		var key string
		var versions, presentVersions []*remoteVersion
		err := retryRestoreStep(ctx, func() (err error) {
			if key, err = backup.peekKey(ctx); err != nil || key == "" {
				return err
			}
			// The listing of the backup advances last, so that a repetition finds the same key.
			if presentVersions == nil {
				if presentVersions, err = skipToKey(ctx, present, key); err != nil {
					return err
				}
			}
			versions, err = backup.takeVersions(ctx, key)
			return err
		})
		if err != nil || key == "" {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error { return r.restoreKey(ctx, versions, presentVersions) })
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

// skipToKey skips the keys before key, and returns the versions of key.
func skipToKey(ctx context.Context, versions *listing[*remoteVersion], key string) ([]*remoteVersion, error) {
	for {
		next, err := versions.peekKey(ctx)
		if err != nil || next == "" || next > key {
			return nil, err
		}
		if taken, err := versions.takeVersions(ctx, next); err != nil || next == key {
			return taken, err
		}
	}
}

func retryRestoreStep(ctx context.Context, step func() error) error {
	var backoff jobs.Backoff
	for attempt := 1; ; attempt++ {
		err := cmp.Or(ctx.Err(), step())
		if err == nil || attempt == maxRestoreAttempts || errors.Is(err, errOtherHistory) || !backoff.Wait(ctx) {
			return err
		}
	}
}

// restoreKey returns an error only to end the restoration.
func (r *Restoration) restoreKey(ctx context.Context, versions, present []*remoteVersion) error {
	key := versions[0].key
	history, err := r.readHistory(ctx, versions)
	if err == nil && len(history) > 0 {
		err = r.appendHistory(ctx, history, present)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err == nil:
		r.report.Keys++
		return nil
	case errors.Is(err, errOtherHistory):
		r.report.Conflicts++
	default:
		r.report.Failures++
	}
	r.OnFailure(key, err)
	if r.report.Failures >= maxRestoreFailures {
		return fmt.Errorf("stopped after %d failed keys", maxRestoreFailures)
	}
	return nil
}

// readHistory returns one copy of each source version, oldest first, and then the delete marker if that is current.
func (r *Restoration) readHistory(ctx context.Context, versions []*remoteVersion) (history []*remoteVersion, _ error) {
	isSeen := map[versionIdentity]bool{}
	var foreignCount int64
	for _, version := range versions {
		if version.isDeleteMarker {
			continue
		}
		if err := retryRestoreStep(ctx, func() error { return r.Backup.readHeader(ctx, version) }); err != nil {
			return nil, err
		}
		if version.origin == nil {
			foreignCount++
		} else if !isSeen[version.origin.versionIdentity] {
			isSeen[version.origin.versionIdentity] = true
			history = append(history, version)
		}
	}
	r.addCount(&r.report.ForeignVersions, foreignCount)
	slices.Reverse(history)
	slices.SortStableFunc(history, func(a, b *remoteVersion) int { return compareOrigins(a.origin, b.origin) })
	if versions[0].isDeleteMarker && len(history) > 0 && !r.SkipsDeleteMarkers {
		history = append(history, versions[0])
	}
	return history, nil
}

// isRestoredPrefix reports whether present, which is newest first, is the beginning of history.
func isRestoredPrefix(present, history []*remoteVersion) bool {
	if len(present) > len(history) {
		return false
	}
	for index, version := range present {
		expected := history[len(present)-1-index]
		if version.isDeleteMarker != expected.isDeleteMarker || !expected.isDeleteMarker && version.etag != expected.origin.etag {
			return false
		}
	}
	return true
}

// appendHistory gives each version its own attempts, so that a long history completes through a failing endpoint.
func (r *Restoration) appendHistory(ctx context.Context, history, present []*remoteVersion) error {
	if !isRestoredPrefix(present, history) {
		return errOtherHistory
	}
	r.addCount(&r.report.PresentVersions, int64(len(present)))
	for index := len(present); index < len(history); index++ {
		version, isRepetition := history[index], false
		err := retryRestoreStep(ctx, func() error {
			if isRepetition { // The failed request may have taken effect.
				present, err := r.Destination.listVersions(version.key, "", maxPageSize).takeVersions(ctx, version.key)
				if err != nil {
					return err
				}
				if !isRestoredPrefix(present, history) || len(present) < index {
					return errOtherHistory
				}
				if len(present) > index {
					return nil
				}
			}
			isRepetition = true
			return r.appendVersion(ctx, history, index)
		})
		if err != nil {
			return err
		}
		if version.isDeleteMarker {
			r.addCount(&r.report.DeleteMarkers, 1)
		} else {
			r.addCount(&r.report.Versions, 1)
			r.addCount(&r.report.Bytes, version.size)
		}
	}
	return nil
}

// appendVersion writes history[index] on the condition that its predecessor is current, so it never supersedes a client's write.
func (r *Restoration) appendVersion(ctx context.Context, history []*remoteVersion, index int) error {
	version, predecessorETag := history[index], ""
	if index > 0 {
		predecessorETag = history[index-1].origin.etag
	}
	if version.isDeleteMarker {
		return r.Destination.putDeleteMarker(ctx, version.key, predecessorETag)
	}
	u, err := r.buildUpload(ctx, version)
	if err == nil {
		u.ifAbsent, u.ifMatch = index == 0, predecessorETag
		_, err = r.Destination.putVersion(ctx, u)
	}
	return err
}

func (r *Restoration) buildUpload(ctx context.Context, version *remoteVersion) (_ *upload, err error) {
	u := &upload{key: version.key, etag: version.origin.etag, header: http.Header{}}
	for name, values := range version.header {
		if name != originHeader && (strings.HasPrefix(name, "X-Amz-Meta-") || slices.Contains(restoredHeaders, name)) {
			u.header[name] = values
		}
	}
	if _, formerOrigins := parseOrigin(version.header.Get(originHeader)); formerOrigins != "" {
		u.header.Set(originHeader, formerOrigins)
	}
	u.sendContent = func(ctx context.Context, partNumber int, send sendFunc) error {
		if partNumber > 0 {
			return r.sendPart(ctx, version, partNumber, send)
		}
		digest, _ := parseETag(u.etag)
		return r.Backup.readContent(ctx, version, 0, func(body io.Reader, size int64) error { return send(body, size, digest) })
	}
	u.tags, err = r.Backup.readTags(ctx, version)
	return u, err
}

// sendPart passes a part through a temporary file, because its MD5 precedes it in the request.
func (r *Restoration) sendPart(ctx context.Context, version *remoteVersion, partNumber int, send sendFunc) error {
	file, err := os.CreateTemp("", "tristore-restore-")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	hash := md5.New()
	var size int64
	err = r.Backup.readContent(ctx, version, partNumber, func(body io.Reader, _ int64) (err error) {
		size, err = io.Copy(io.MultiWriter(file, hash), body)
		return err
	})
	if err != nil {
		return err
	}
	return send(io.NewSectionReader(file, 0, size), size, hash.Sum(nil))
}
