package replicator

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
)

// maxConflicts bounds the immediate repetitions of a key.
const maxConflicts = 5

// errChanged means that one of the buckets has changed since it was read. The synchronization starts again.
var errChanged = errors.New("the key has changed during its synchronization")

// worker is one attempt's view of a replication and its destination.
type worker struct {
	*replication
	task        *jobs.Task
	target      *RemoteBucket
	traits      *endpointTraits
	destination destination.Destination
	// hasStoredCorruption means that the task has stored a corruptCount.
	hasStoredCorruption *atomic.Bool
	// readSlots, and the last time at which a request has taken bytes of a version, are shared by the workers of the task.
	readSlots        chan struct{}
	lastTransferTime *atomic.Pointer[time.Time]
	// returnsCopies selects a version that the target's replication has written, because a client has undeleted it.
	returnsCopies bool
}

func (r *replication) writesExplicitOrigins() bool {
	return r.Source.Map().Supports(release.ExplicitOrigins)
}

// keyWork is what the events or the scan require of a key. The zero value copies the versions that are newer than the target's current one.
type keyWork struct {
	key string
	// submitTime follows the events or the listing that have named the key.
	submitTime time.Time
	// comparesAll compares both histories.
	comparesAll bool
	// verifies implies comparesAll. It checks the headers and the tags of every version, and the bytes of a sample or, with comparesBytes, of all.
	verifies, comparesBytes bool
	// isSample puts all versions into the sample.
	isSample bool
	// isCounted adds the key to the counts of a scan.
	isCounted bool
	// isUndeleted means that an event has undone a deletion.
	isUndeleted bool
	// isOmittedByScan means that the listing of a scan has lacked the key at the target. If the target has it, that may hide it.
	isOmittedByScan bool
	// retaggedIDs are the versions whose tags may differ.
	retaggedIDs map[string]bool
	deletions   []dueDeletion
	// listed, unless nil, has the listings of a scan for the first attempt.
	listed *histories
	keyMemory
}

// keyMemory is what the failed attempts of a key have learned.
type keyMemory struct {
	hasFailed bool
	// doubtfulIDs are the target's versions for which a deletion or a change of tags had an unknown outcome. It can still take
	// effect, so a new copy must supersede them.
	doubtfulIDs []string
	// doubtfulMarkerCount counts the requests for a delete marker that can still take effect.
	doubtfulMarkerCount int
	hasSentMarker       bool
	// deletedAfter is the newest origin at a time when the target showed the key as deleted.
	deletedAfter *origin
	// isPresent means that the target has refused to create the key because it exists.
	isPresent, needsAlias bool
	// readFailureCounts is by the target's version ID.
	readFailureCounts map[string]int
	repairCounts      map[versionIdentity]int
}

// addRequirements keeps the memory of w, and drops its listings.
func (w *keyWork) addRequirements(other *keyWork) {
	w.comparesAll = w.comparesAll || other.comparesAll
	w.verifies = w.verifies || other.verifies
	w.comparesBytes = w.comparesBytes || other.comparesBytes
	w.isSample = w.isSample || other.isSample
	w.isCounted = w.isCounted || other.isCounted
	w.isUndeleted = w.isUndeleted || other.isUndeleted
	if w.retaggedIDs == nil {
		w.retaggedIDs = other.retaggedIDs
	} else {
		maps.Copy(w.retaggedIDs, other.retaggedIDs)
	}
	w.deletions = append(w.deletions, other.deletions...)
	if w.listed = nil; other.submitTime.After(w.submitTime) {
		w.submitTime = other.submitTime
	}
}

// histories has the versions of one key in both buckets.
type histories struct {
	// source is newest first.
	source []object.ListEntry
	backup *backupHistory
}

// synchronizeKey makes the target hold the versions of a key.
func (w *worker) synchronizeKey(ctx context.Context, work *keyWork) (err error) {
	listed := work.listed
	work.listed = nil
	switch {
	case listed != nil:
		work.isOmittedByScan = len(listed.backup.direct) == 0
		if err = w.compareHistories(ctx, work, listed, true); !isConflict(err) {
			return err
		}
	case !work.comparesAll && !work.verifies && !work.hasFailed && len(work.retaggedIDs) == 0 && !isIrregularKey(work.key):
		if isComplete, err := w.appendVersions(ctx, work); isComplete || err != nil && !isConflict(err) && !isRejected(err) {
			return err
		}
	}
	for range maxConflicts {
		listed = &histories{}
		// The target is read first, so that none of its versions is newer than the source's listing.
		if listed.backup, err = w.target.readHistory(ctx, work.key); err != nil {
			return err
		}
		if listed.source, err = w.listSource(work.key, "", keyPageSize).takeVersions(ctx, work.key); err != nil {
			return err
		}
		if err = w.compareHistories(ctx, work, listed, false); !isConflict(err) {
			break
		}
	}
	return err
}

func isConflict(err error) bool {
	response := getRemoteError(err)
	return errors.Is(err, errChanged) || response.status == http.StatusPreconditionFailed || response.code == "ConditionalRequestConflict" ||
		response.status == http.StatusNotFound && response.code != "NoSuchBucket"
}

// appendVersions copies the versions that follow the target's current one, at a cost that does not grow with the key's
// history. A new key takes one request. isComplete is false if the histories need a comparison.
func (w *worker) appendVersions(ctx context.Context, work *keyWork) (isComplete bool, err error) {
	source := w.listSource(work.key, "", keyPageSize)
	newest, exists, err := source.peekAt(ctx, 0)
	if err != nil {
		return false, err
	}
	if !exists || newest.Key != work.key {
		return true, w.skipVanished(errVanished)
	}
	second, hasSecond, err := source.peekAt(ctx, 1)
	if err != nil || newest.IsDeleteMarker {
		return false, err
	}
	mayBeNew := (!hasSecond || second.Key != work.key) && !w.target.lacksConditions.Load()
	if err := w.checkName(ctx, work, mayBeNew); err != nil {
		return false, err
	}
	if mayBeNew {
		if _, isComplete, err := w.appendVersion(ctx, newest, nil); !isConflict(err) {
			return isComplete, err
		}
	}
	current := &remoteVersion{key: work.key}
	if err := w.target.readHeader(ctx, current); err != nil || !w.isAppendable(current) {
		return false, err
	}
	var newer []object.ListEntry
	for distance := 0; ; distance++ {
		entry, exists, err := source.peekAt(ctx, distance)
		if err != nil {
			return false, err
		}
		if exists && entry.Key == work.key && w.getIdentity(entry) == current.origin.versionIdentity {
			if distance == 0 && entry.VersionID == object.NullVersionID {
				return w.checkNullVersion(ctx, work, entry, current)
			}
			break
		}
		if !exists || entry.Key != work.key || entry.GetVersionNumber() < current.origin.number {
			if len(newer) == 0 {
				return false, nil
			}
			break
		}
		newer = append(newer, entry)
	}
	for _, entry := range slices.Backward(newer) {
		if entry.IsDeleteMarker {
			continue
		}
		if current, isComplete, err = w.appendVersion(ctx, entry, current); !isComplete {
			return false, err
		}
	}
	return true, nil
}

// isAppendable reports whether current shows that the target has all older versions.
func (w *worker) isAppendable(current *remoteVersion) bool {
	source := current.origin
	return source != nil && source.isOfKey(current.key) && source.bucketID == w.bucket.Id && current.isDurable() &&
		source.incarnation == w.incarnation && source.revision == 0 && !source.followsGap && !source.isRepeatedByClient
}

// appendVersion returns the target's current version, which was current or nil before. It leaves an unreadable or a restored version to the comparison.
func (w *worker) appendVersion(ctx context.Context, entry object.ListEntry, current *remoteVersion) (_ *remoteVersion, isComplete bool, _ error) {
	request := copyRequest{entry: entry, name: entry.Key, source: w.makeOrigin(entry), current: current}
	version, err := w.readSource(ctx, entry)
	if errors.Is(err, errVanished) {
		return current, true, w.skipVanished(err)
	}
	if err != nil || getRestoredFrom(entry.Key, version).origin != nil {
		return nil, false, nil
	}
	if current != nil && entry.GetVersionNumber() == 0 {
		request.source.readMs = max(request.source.readMs, current.origin.readMs+1)
	}
	if current != nil {
		request.source.positionMs = current.origin.positionMs
	}
	created, _, err := w.copyVersion(ctx, version, request)
	if created != nil {
		current = created
	}
	return current, err == nil, err
}

// checkNullVersion reports whether current has the headers and the tags of entry. An overwrite can keep the date and the ETag.
func (w *worker) checkNullVersion(ctx context.Context, work *keyWork, entry object.ListEntry, current *remoteVersion) (isSame bool, _ error) {
	tags, err := w.target.readTags(ctx, current)
	if err != nil {
		return false, err
	}
	version, err := w.readSource(ctx, entry)
	if errors.Is(err, errVanished) {
		return true, nil
	}
	work.retaggedIDs = map[string]bool{entry.VersionID: true}
	return err == nil && !hasOtherHeaderDigest(version, current) && tags.Encode() == encodeTags(version.Metadata.Tags).Encode(), err
}
