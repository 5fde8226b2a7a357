package replicator

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tristore/tristore/internal/object"
)

// correctCurrentState makes the target agree with the source on whether the key is deleted, and on its current version.
func (c *comparison) correctCurrentState(ctx context.Context) error {
	switch {
	case c.backup.getCurrent() == nil:
		return nil
	case len(c.source) > 0 && !c.source[0].IsDeleteMarker:
		return c.correctCurrentVersion(ctx, c.source[0])
	case c.replicatesMarker(c.work.key) && c.isMarkerDue():
		return c.addDeleteMarker(ctx)
	}
	return nil
}

// correctCurrentVersion copies entry again if something else is current at the target, so it needs no right to delete.
func (c *comparison) correctCurrentVersion(ctx context.Context, entry object.ListEntry) error {
	best, current := c.findCopy(entry), c.backup.getCurrent()
	if best == nil && current.isDeleteMarker && c.work.isUndeleted {
		// The version may have come from the target, whose replication would otherwise delete it again.
		isTwoWay, err := c.isTwoWay(ctx)
		if c.returnsCopies = isTwoWay; !isTwoWay {
			return err
		}
		return c.addCopy(ctx, entry, false)
	}
	if best == nil || c.isBeingRestored(entry) {
		return nil
	}
	sorted := c.backup.sortBestCopies()
	position := slices.Index(sorted, best)
	c.movesVersion = c.writesExplicitOrigins() && slices.ContainsFunc(sorted[position+1:], func(later *remoteVersion) bool { // Another source has written the key.
		return later.origin.bucketID != c.bucket.Id && later.origin.bucketID != best.origin.bucketID
	})
	isOwnCopy, err := c.isOwnCopy(ctx, current)
	if err != nil {
		return err
	}
	if current.isDeleteMarker || !isOwnCopy {
		// With a replication in each direction, the target has clients of its own.
		isTwoWay, err := c.isTwoWay(ctx)
		if err != nil || isTwoWay && !c.work.isUndeleted && !c.work.hasSentMarker {
			return err
		}
		return c.addCopy(ctx, entry, false)
	}
	identity := current.origin.versionIdentity
	if identity == best.origin.versionIdentity && best.isIntact && !current.isIntact {
		return c.repairCopy(ctx, entry, "the target alters the current version", true)
	}
	// A newer version that the source has deleted stays current until a deleter removes it.
	isOutdated := c.movesVersion ||
		identity != best.origin.versionIdentity && (c.isListed[identity] || slices.Index(sorted, c.backup.getBestCopy(identity)) < position)
	decisive, _ := c.backup.findDecisiveCopy()
	if isOutdated || !current.isDurable() || c.backup.isDeleted() || c.backup.hasDeletedRecord(decisive) {
		return c.addCopy(ctx, entry, false)
	}
	return nil
}

// isBeingRestored reports whether a restoration may have yet to add a later version or the delete marker above entry.
func (c *comparison) isBeingRestored(entry object.ListEntry) bool {
	from, isRestored := c.restoredFrom[entry.VersionID]
	return isRestored && !from.isCurrent && !c.work.isUndeleted && !c.work.verifies &&
		!slices.ContainsFunc(c.work.deletions, func(due dueDeletion) bool { return !due.eventTime.Before(entry.Modified) })
}

// isMarkerDue reports whether a deletion of the key has followed its newest copy, and has stood for the delay.
func (c *comparison) isMarkerDue() bool {
	newest := &origin{}
	if copied := c.backup.getNewestCopy(); copied != nil {
		newest = copied.origin
	}
	if former := c.work.deletedAfter; former != nil && newest.bucketID == former.bucketID && compareOrigins(newest, former) <= 0 {
		return true // The copy of an older version has made the target's marker noncurrent.
	}
	if len(c.source) > 0 && c.hasStoodForDelay(c.source[0].Modified, c.Now()) && !c.isNewer(newest, c.source[0]) {
		return true
	}
	return slices.ContainsFunc(c.work.deletions, func(due dueDeletion) bool {
		return !due.keyDeletedUntil.IsZero() && newest.modifiedMs <= due.keyDeletedUntil.UnixMilli()
	})
}

func (c *comparison) addDeleteMarker(ctx context.Context) error {
	current := c.backup.getCurrent()
	if newest := c.backup.getNewestCopy(); current.isDeleteMarker && newest != nil && c.backup.followsAlias(newest) {
		current = c.backup.direct[0] // The alias's marker does not cover it.
	}
	if !current.isDeleteMarker {
		// A deletion would destroy a null version that the target keeps in spite of versioning.
		if isHidable, err := c.isHidable(ctx, current); !isHidable || isNullVersionID(current.versionID) {
			return err
		}
	}
	if decisive, _ := c.backup.findDecisiveCopy(); decisive != nil && c.backup.hasRecord(doubtRecord) {
		if err := c.addRecord(ctx, formatDeletedRecord(decisive)); err != nil {
			return err
		}
		c.work.hasSentMarker = true
	}
	if !current.isDeleteMarker {
		if err := c.checkFreshness(); err != nil {
			return err
		}
		c.work.hasSentMarker = true
		if _, err := c.target.putDeleteMarker(ctx, current.key, current.etag); err != nil {
			if hasUnknownOutcome(err) {
				c.work.doubtfulMarkerCount++
			}
			return err
		}
		c.task.AddCount("delete_markers", 1)
	}
	if !c.work.hasSentMarker {
		return nil
	}
	// Another task may have copied a new version before the marker arrived.
	_, err := c.Store.Get(ctx, object.Address{BucketID: c.bucket.Id, Key: c.work.key})
	if errors.Is(err, object.ErrNoSuchKey) {
		return nil
	}
	return cmp.Or(err, errChanged)
}

// isHidable reports whether a delete marker may supersede current. A version of the target's own clients must have reached the source first.
func (c *comparison) isHidable(ctx context.Context, current *remoteVersion) (bool, error) {
	if isOwnCopy, err := c.isOwnCopy(ctx, current); isOwnCopy || err != nil {
		return err == nil, err
	}
	if isTwoWay, err := c.isTwoWay(ctx); !isTwoWay {
		return err == nil && len(c.backup.copies) > 0, err
	}
	index := slices.IndexFunc(c.source, func(entry object.ListEntry) bool { return !entry.IsDeleteMarker })
	if index < 0 {
		return false, nil
	}
	version, err := c.readSource(ctx, c.source[index])
	if err != nil {
		return false, ignoreVanished(err)
	}
	source, _ := parseOrigin(getSourceHeaders(version).Get(originHeader))
	return source != nil && current.isOriginalOf(source), nil
}

// recordDoubtfulMarker keeps a delete marker that arrives late from hiding a later version in a restoration.
func (c *comparison) recordDoubtfulMarker(ctx context.Context) error {
	decisive, _ := c.backup.findDecisiveCopy()
	isDeleted := c.backup.isDeleted()
	if c.work.doubtfulMarkerCount == 0 || decisive == nil || isDeleted && c.work.doubtfulMarkerCount == 1 { // The only request has arrived.
		c.work.doubtfulMarkerCount = 0
		return nil
	}
	if isDeleted {
		if err := c.addRecord(ctx, formatDeletedRecord(decisive)); err != nil && getRemoteError(err).code != "AccessDenied" {
			return err
		}
	}
	err := c.addRecord(ctx, doubtRecord)
	if err == nil {
		c.work.doubtfulMarkerCount = 0
	}
	return err
}
