package replicator

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/object"
)

// dueDeletion is what the feed proves about one deletion.
type dueDeletion struct {
	eventTime time.Time
	// versionID is that of the version which the event has permanently deleted, if such deletions are replicated.
	versionID, etag string
	// isProved means that the deletion of versionID has stood for the delay.
	isProved bool
	// lastNullMs is the latest date of the null versions that a deletion with their ID covers.
	lastNullMs int64
	// removesMarkers permits the removal of the key's delete markers once no version is left.
	removesMarkers bool
	// keyDeletedUntil, unless zero, means that the key has been deleted for the delay, and had no upload from then until this time.
	keyDeletedUntil time.Time
	// mayBeSent and markerMayBeSent mean that an earlier run of the task may have sent the request, whose outcome is unknown.
	mayBeSent, markerMayBeSent bool
}

// hasStoodForDelay reports whether the destination's deletion delay has passed between two cluster times.
func (w *worker) hasStoodForDelay(start, now time.Time) bool {
	return w.Source.Map().Header.ClockHistory.HasElapsed(start, now, w.getDeletionDelay())
}

func (w *worker) getDeletionDelay() time.Duration {
	return cluster.Duration(w.destination.DeletionDelayMs)
}

// indexDeletions fills deletionsByID, deletionsByIDPrefix and restoredIDs.
func (c *comparison) indexDeletions() {
	c.deletionsByID, c.restoredIDs = map[string][]dueDeletion{}, map[string][]string{}
	c.deletionsByIDPrefix = map[string][]dueDeletion{}
	for _, due := range c.work.deletions {
		c.deletionsByID[due.versionID] = append(c.deletionsByID[due.versionID], due)
		if len(due.versionID) > object.VersionIDPrefixLength {
			prefix := due.versionID[:object.VersionIDPrefixLength] + due.etag
			c.deletionsByIDPrefix[prefix] = append(c.deletionsByIDPrefix[prefix], due)
		}
	}
	for _, record := range c.backup.records {
		_, suffix := parseReservedName(record.key)
		if rest, isRestored := strings.CutPrefix(suffix, restoredRecord); isRestored && len(rest) > digestLength {
			c.restoredIDs[rest[:digestLength]] = append(c.restoredIDs[rest[:digestLength]], rest[digestLength:])
		}
	}
}

// includesVersion is false for the versions that a deleter leaves to the followers, so that their failures delay no deletion.
func (c *comparison) includesVersion(versionID string) bool {
	return len(c.work.deletions) == 0 || c.work.verifies || len(c.deletionsByID[versionID]) > 0
}

// hasDeletion reports whether version is the copy of one with a deletion that satisfies condition. Once a version of this
// bucket was restored from a copy, only the deletion of that version covers the copy. A record names it or, if the version
// was deleted before a comparison had seen it, its ID and its ETag do.
func (c *comparison) hasDeletion(version *remoteVersion, condition func(dueDeletion) bool) bool {
	if !c.backup.isCopy(version) {
		return false
	}
	source := version.origin.versionIdentity
	if slices.ContainsFunc(c.deletionsByIDPrefix[computeRestoredIDPrefix(source)+source.etag], condition) {
		return true
	}
	if restoredIDs := c.restoredIDs[computeRestorationDigest(source, c.bucket.Id)]; len(restoredIDs) > 0 {
		return slices.ContainsFunc(restoredIDs, func(versionID string) bool { return slices.ContainsFunc(c.deletionsByID[versionID], condition) })
	}
	return source.bucketID == c.bucket.Id && slices.ContainsFunc(c.deletionsByID[source.versionID], func(due dueDeletion) bool {
		return condition(due) && (due.versionID != object.NullVersionID || source.modifiedMs <= due.lastNullMs)
	})
}

func (c *comparison) doubtResumedDeletions() {
	if len(c.work.deletions) == 0 {
		return
	}
	for _, version := range c.backup.listVersions() {
		if c.hasDeletion(version, func(due dueDeletion) bool { return due.mayBeSent }) {
			c.work.doubtfulIDs = append(c.work.doubtfulIDs, version.versionID)
		}
	}
	for index := range c.work.deletions {
		due := &c.work.deletions[index]
		if due.markerMayBeSent {
			c.work.doubtfulMarkerCount++
		}
		due.mayBeSent, due.markerMayBeSent = false, false
	}
}

// deleteVersions applies the permanent deletions that still hold, and returns errChanged after one. It removes delete markers
// and records once nothing else is left of the key.
func (c *comparison) deleteVersions(ctx context.Context) error {
	if len(c.work.deletions) == 0 || !c.destination.ReplicatesVersionDeletions {
		return nil
	}
	versions := c.backup.listVersions()
	if len(c.source) == 0 && !slices.ContainsFunc(versions, func(version *remoteVersion) bool { return !version.isDeleteMarker }) &&
		slices.ContainsFunc(c.work.deletions, func(due dueDeletion) bool { return due.removesMarkers }) {
		versions = append(versions, c.backup.records...)
	} else {
		versions = slices.DeleteFunc(versions, func(version *remoteVersion) bool {
			return !c.hasDeletion(version, func(due dueDeletion) bool { return due.isProved }) || c.isListed[version.origin.versionIdentity]
		})
	}
	var result error
	for _, version := range versions {
		err := c.target.deleteVersion(ctx, version)
		switch {
		case err == nil:
			c.task.AddCount("deleted_versions", 1)
			result = errChanged
		case getRemoteError(err).status/100 == 4 && !isConflict(err): // A locked version delays no other.
			c.versionErr = cmp.Or(c.versionErr, err)
		default:
			c.doubtVersion(version, err)
			return err
		}
	}
	return result
}
