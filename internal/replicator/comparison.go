package replicator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/tristore/tristore/internal/object"
)

// maxUncachedVersions is the length of a history above which a comparison keeps the origins of its copies for the next one.
const maxUncachedVersions = 8

// comparison is one call of compareHistories.
type comparison struct {
	*worker
	*histories
	work *keyWork
	// name receives the copies: the key or its alias.
	name string
	// newest is the source's newest version that is no delete marker, or the zero value.
	newest object.ListEntry
	// isStale means that the listings may be minutes old.
	isStale bool
	// needsExplicitCopies is the result of mayHaveCopyOfOtherKey.
	needsExplicitCopies bool
	// movesVersion puts the next copy after all those of other source buckets.
	movesVersion bool
	// predecessor has the identity in the copy of the last version that the comparison has passed, oldest first.
	// foreignPredecessor is the last one before it from another source bucket.
	predecessor, foreignPredecessor versionIdentity
	// restoredFrom has the source's versions that were restored from this target, by version ID.
	restoredFrom  map[string]restoredFrom
	isListed      map[versionIdentity]bool // By the source.
	deletionsByID map[string][]dueDeletion
	// deletionsByIDPrefix is by the beginning of the version ID, and the ETag.
	deletionsByIDPrefix map[string][]dueDeletion
	// restoredIDs has the versions that records name as restored from a copy, by computeRestorationDigest.
	restoredIDs map[string][]string
	// versionErr is that of the first version that the comparison has skipped.
	versionErr error
}

// compareHistories continues after a version that fails by itself, and returns its error at the end.
func (w *worker) compareHistories(ctx context.Context, work *keyWork, listed *histories, isStale bool) error {
	c := comparison{worker: w, histories: listed, work: work, name: work.key, isStale: isStale}
	if index := slices.IndexFunc(listed.source, func(entry object.ListEntry) bool { return !entry.IsDeleteMarker }); index >= 0 {
		c.newest = listed.source[index]
	}
	// The target has the key and does not list it, or takes it for another key.
	work.needsAlias = work.needsAlias || work.isPresent && len(listed.backup.direct) == 0
	work.isPresent = false
	if w.writesExplicitOrigins() && (work.needsAlias || len(listed.backup.aliased) > 0) {
		c.name = formatAlias(work.key)
	}
	err := c.run(ctx)
	if c.name != work.key {
		return err
	}
	if isNameRefused(err) && w.writesExplicitOrigins() {
		work.needsAlias, work.repairCounts = true, nil
		return errChanged
	}
	if len(listed.backup.direct) == 0 && getRemoteError(err).status == http.StatusPreconditionFailed {
		work.isPresent = true
		return fmt.Errorf("the target has the key and does not list it: %w", err)
	}
	return err
}

func (c *comparison) run(ctx context.Context) (err error) {
	if err := c.readCopies(ctx); err != nil {
		return err
	}
	if err := c.matchVersions(ctx); err != nil {
		return err
	}
	if c.backup.isDeleted() {
		c.work.deletedAfter = c.backup.getNewestCopy().origin
	}
	// A hidden key can still be listed under its whole name, but not for a restoration.
	if c.work.verifies && c.name == c.work.key && len(c.source) > 0 {
		if err := c.checkName(ctx, c.work, false); err != nil {
			return err
		}
	}
	if c.needsExplicitCopies, err = c.mayHaveCopyOfOtherKey(ctx); err != nil {
		return err
	}
	c.indexDeletions()
	c.doubtResumedDeletions()
	if err := c.recordDoubtfulMarker(ctx); err != nil {
		return err
	}
	if err := c.deleteVersions(ctx); err != nil {
		return err
	}
	for _, entry := range slices.Backward(c.source) {
		if !entry.IsDeleteMarker && c.includesVersion(entry.VersionID) {
			_, isRestored := c.restoredFrom[entry.VersionID]
			c.movesVersion = entry.VersionID == c.newest.VersionID && !isRestored
			if err := c.skipVersionError(c.synchronizeVersion(ctx, entry)); err != nil {
				return err
			}
		}
		if identity := c.getCopyIdentity(entry); c.backup.getBestCopy(identity) != nil {
			if identity.bucketID != c.predecessor.bucketID {
				c.foreignPredecessor = c.predecessor
			}
			c.predecessor = identity
		}
	}
	if err := c.skipVersionError(c.correctCurrentState(ctx)); err != nil {
		return err
	}
	if c.versionErr == nil && c.work.isCounted {
		c.countVerifiedVersions()
	}
	return c.versionErr
}

// skipVersionError keeps an error that concerns one version, and returns any other.
func (c *comparison) skipVersionError(err error) error {
	isOfVersion := isRejected(err) && !isNameRefused(err) || errors.Is(err, errUnreadable) || errors.Is(err, errUnreadableCopy) || errors.Is(err, errIrreparable)
	if !isOfVersion || isConflict(err) {
		return err
	}
	c.versionErr = cmp.Or(c.versionErr, err)
	return nil
}

// checkFreshness precedes each write. The listings of a scan permit only the copies of a key that the target lacked, which have a condition.
func (c *comparison) checkFreshness() error {
	if c.isStale {
		return errChanged
	}
	return nil
}

func (c *comparison) readCopies(ctx context.Context) error {
	versions, read := c.backup.listVersions(), c.target.readHeader
	if !c.work.verifies && len(versions) > maxUncachedVersions {
		read = c.target.readOrigin
	}
	for _, version := range versions {
		if version.isDeleteMarker {
			continue
		}
		if err := read(ctx, version); err != nil {
			return err
		}
	}
	c.isStale = c.isStale && len(versions) > 0
	c.backup.indexCopies()
	return nil
}

// matchVersions finds the copy of each version. That of a restored version is the one from which it was restored.
func (c *comparison) matchVersions(ctx context.Context) error {
	c.restoredFrom, c.isListed = map[string]restoredFrom{}, map[versionIdentity]bool{}
	var uncopied []object.ListEntry
	unmatchedCount := len(c.backup.copies)
	for _, entry := range c.source {
		c.isListed[c.getIdentity(entry)] = true
		if c.backup.getBestCopy(c.getIdentity(entry)) != nil {
			unmatchedCount--
		} else if !entry.IsDeleteMarker {
			uncopied = append(uncopied, entry)
		}
	}
	if unmatchedCount == 0 {
		return nil
	}
	hasNewerMatch, isUnread := false, map[string]bool{}
	for _, entry := range uncopied {
		version, err := c.readSource(ctx, entry)
		// A version that stays unreadable delays no other, unless it may need the copy that is due.
		if err != nil && !errors.Is(err, errVanished) && (!errors.Is(err, errUnreadable) || len(c.work.deletions) > 0) {
			return err
		}
		if err != nil {
			isUnread[entry.VersionID] = true
			continue
		}
		// A missing copy takes the former origin too, which alone precedes that of the newer version.
		if from := getRestoredFrom(entry.Key, version); from.origin != nil && (hasNewerMatch || c.backup.getBestCopy(from.versionIdentity) != nil) {
			c.restoredFrom[entry.VersionID], hasNewerMatch = from, true
		}
	}
	if hasNewerMatch {
		c.dropLaterRestorations(isUnread)
	}
	for _, from := range c.restoredFrom {
		c.isListed[from.versionIdentity] = true
	}
	return nil
}

// dropLaterRestorations keeps the matches that have the order of their copies. An undelete repeats a restored version
// above later ones, and the repetition needs a copy of its own. A version in isUnread gets no copy, so it orders none.
func (c *comparison) dropLaterRestorations(isUnread map[string]bool) {
	positions := map[versionIdentity]int{}
	for position, copied := range c.backup.sortBestCopies() {
		positions[copied.origin.versionIdentity] = position
	}
	lastPosition := -1
	for _, entry := range slices.Backward(c.source) {
		position, hasCopy := positions[c.getCopyIdentity(entry)]
		_, isRestored := c.restoredFrom[entry.VersionID]
		switch {
		case entry.IsDeleteMarker || isUnread[entry.VersionID] || isRestored && !hasCopy && lastPosition < len(positions):
		case hasCopy && position > lastPosition:
			lastPosition = position
		default:
			delete(c.restoredFrom, entry.VersionID)
			lastPosition = len(positions)
		}
	}
}

// getCopyIdentity returns the identity in the origin of a copy of entry.
func (c *comparison) getCopyIdentity(entry object.ListEntry) versionIdentity {
	if from, isRestored := c.restoredFrom[entry.VersionID]; isRestored {
		return from.versionIdentity
	}
	return c.getIdentity(entry)
}

// findCopy returns the copy of entry that a restoration would use, or nil unless that copy is there to stay.
func (c *comparison) findCopy(entry object.ListEntry) *remoteVersion {
	best := c.backup.getBestCopy(c.getCopyIdentity(entry))
	if best == nil || !best.isDurable() || c.backup.isDisowned(best) || best.key != c.name && c.writesExplicitOrigins() || slices.Contains(c.work.doubtfulIDs, best.versionID) {
		return nil
	}
	return best
}

func (c *comparison) synchronizeVersion(ctx context.Context, entry object.ListEntry) error {
	if from, isRestored := c.restoredFrom[entry.VersionID]; isRestored && c.destination.ReplicatesVersionDeletions {
		if err := c.addRecord(ctx, formatRestoredRecord(from.versionIdentity, c.bucket.Id, entry.VersionID)); err != nil {
			return err
		}
	}
	copied := c.findCopy(entry)
	switch {
	case copied == nil && c.work.verifies && c.backup.getBestCopy(c.getCopyIdentity(entry)) == nil:
		return c.repairCopy(ctx, entry, "the target keeps no copy with its origin", false)
	case copied == nil || c.isMisordered(entry, copied) || c.precedesOlderVersion(copied) || c.needsExplicitCopies && isAmbiguous(copied) || c.mustDisownAmbiguous(entry):
		return c.addCopy(ctx, entry, false)
	case c.work.verifies:
		return c.verifyCopy(ctx, entry, copied)
	case entry.VersionID == object.NullVersionID:
		version, err := c.readSource(ctx, entry)
		if err != nil {
			return ignoreVanished(err)
		}
		if hasOtherHeaderDigest(version, copied) {
			return c.addCopy(ctx, entry, false)
		}
	case !c.work.retaggedIDs[entry.VersionID]:
		return nil
	}
	return c.synchronizeTags(ctx, entry, copied, nil)
}

// isMisordered reports whether entry has the number zero, and its copy precedes that of a version which it has replaced.
func (c *comparison) isMisordered(entry object.ListEntry, copied *remoteVersion) bool {
	if entry.GetVersionNumber() > 0 || entry.VersionID != object.NullVersionID || copied.origin.bucketID != c.bucket.Id {
		return false
	}
	sorted := c.backup.sortBestCopies()
	return slices.ContainsFunc(sorted[slices.Index(sorted, copied)+1:], func(other *remoteVersion) bool {
		return other.origin.bucketID == c.bucket.Id && other.origin.number == 0 && !c.isListed[other.origin.versionIdentity] &&
			other.origin.incarnation <= c.chooseIncarnation(entry) && (c.writesExplicitOrigins() || !other.origin.isExplicit())
	})
}

// precedesOlderVersion reports whether copied does not follow the older versions that other source buckets have written. Its
// own position must do, because the version whose position it inherits can be deleted.
func (c *comparison) precedesOlderVersion(copied *remoteVersion) bool {
	identity := copied.origin.versionIdentity
	older := c.getForeignPredecessor(identity)
	return older.bucketID != 0 && c.writesExplicitOrigins() && c.backup.getOwnPositionMs(identity) <= c.backup.getPositionMs(older)
}

// getForeignPredecessor returns the zero value unless the comparison has passed a version from another bucket than that of identity.
func (c *comparison) getForeignPredecessor(identity versionIdentity) versionIdentity {
	if c.predecessor.bucketID != identity.bucketID {
		return c.predecessor
	}
	return c.foreignPredecessor
}

// addCopy supersedes every existing copy of entry.
func (c *comparison) addCopy(ctx context.Context, entry object.ListEntry, mustPack bool) error {
	version, err := c.readSource(ctx, entry)
	if err != nil {
		return c.skipVanished(err)
	}
	if isSelected, err := c.selectsVersion(ctx, entry.Key, version); !isSelected {
		return err
	}
	if err := c.checkFreshness(); err != nil {
		return err
	}
	request := copyRequest{entry: entry, name: c.name, source: c.chooseOrigin(entry), current: c.backup.getCurrent(), mustPack: mustPack}
	isNew := !slices.ContainsFunc(c.backup.direct, func(version *remoteVersion) bool {
		return c.backup.isCopy(version) && !isNullVersionID(version.versionID)
	})
	if c.name == entry.Key {
		if err := c.checkName(ctx, c.work, isNew); err != nil {
			return err
		}
	} else if len(c.backup.aliased) == 0 {
		request.current = nil
	}
	created, tags, err := c.copyVersion(ctx, version, request)
	if created == nil {
		return err
	}
	c.backup.addVersion(created)
	if c.work.verifies || isNew && isIrregularKey(c.name) {
		return c.confirmCopy(ctx, entry, created, isNew && c.name == entry.Key)
	}
	c.backup.indexCopy(created)
	return c.synchronizeTags(ctx, entry, created, tags)
}

func (c *comparison) chooseOrigin(entry object.ListEntry) origin {
	source := c.makeOrigin(entry)
	source.incarnation = c.chooseIncarnation(entry)
	from, isRestored := c.restoredFrom[entry.VersionID]
	if isRestored {
		source = *from.origin
	}
	source.followsGap, source.disownsAmbiguous = c.versionErr != nil, c.mustDisownAmbiguous(entry)
	source.positionMs = c.choosePositionMs(source.versionIdentity)
	for identity, copies := range c.backup.copies {
		for _, copied := range copies {
			if identity == source.versionIdentity {
				source.revision = max(source.revision, copied.origin.revision+1)
			}
			if !isRestored && source.number == 0 && identity.bucketID == c.bucket.Id {
				source.readMs = max(source.readMs, copied.origin.readMs+1)
			}
		}
	}
	return source
}

// choosePositionMs returns a position that the version keeps when its former copies and those of older versions have expired.
// It is zero unless the key has copies from another source bucket.
func (c *comparison) choosePositionMs(identity versionIdentity) (positionMs int64) {
	hasOtherBucket := false
	for other := range c.backup.copies {
		isOfOtherBucket := other.bucketID != identity.bucketID
		hasOtherBucket = hasOtherBucket || isOfOtherBucket
		if isOfOtherBucket && (other == c.getForeignPredecessor(identity) || c.movesVersion) {
			positionMs = max(positionMs, c.backup.getPositionMs(other)+1)
		}
	}
	if !hasOtherBucket {
		return 0
	}
	return max(positionMs, c.backup.getPositionMs(identity), c.backup.getPositionMs(c.predecessor))
}

// chooseIncarnation returns the incarnation that orders a copy of entry before those of newer versions.
func (c *comparison) chooseIncarnation(entry object.ListEntry) uint64 {
	incarnation := c.incarnation
	for _, copies := range c.backup.copies {
		if c.isNewer(copies[0].origin, entry) {
			incarnation = min(incarnation, copies[0].origin.incarnation)
		}
	}
	return incarnation
}

// isNewer reports whether the version of source followed entry. One that the source lacks may be a write that a metadata
// recovery has lost, and whose number it has reused. Its date must then agree.
func (c *comparison) isNewer(source *origin, entry object.ListEntry) bool {
	return source.bucketID == c.bucket.Id && source.number > entry.GetVersionNumber() &&
		(source.incarnation == c.incarnation || c.isListed[source.versionIdentity] || source.modifiedMs > entry.Modified.UnixMilli())
}

// synchronizeTags gives copied the tags of entry. It reads those again after each write, because another task may have
// written newer ones meanwhile.
func (c *comparison) synchronizeTags(ctx context.Context, entry object.ListEntry, copied *remoteVersion, copiedTags url.Values) (err error) {
	if copiedTags == nil {
		if copiedTags, err = c.target.readTags(ctx, copied); err != nil {
			return err
		}
	}
	for {
		version, err := c.readSource(ctx, entry)
		if err != nil {
			return ignoreVanished(err)
		}
		tags := encodeTags(version.Metadata.Tags)
		if tags.Encode() == copiedTags.Encode() {
			return nil
		}
		if err := c.checkPolicy(entry.Key); err != nil {
			return err
		}
		if err := c.target.writeTags(ctx, copied, tags); err != nil {
			c.doubtVersion(copied, err)
			return err
		}
		c.task.AddCount("retagged_versions", 1)
		copiedTags = tags
	}
}

// doubtVersion follows a request for copied that has failed with err.
func (c *comparison) doubtVersion(copied *remoteVersion, err error) {
	if hasUnknownOutcome(err) && !slices.Contains(c.work.doubtfulIDs, copied.versionID) {
		c.work.doubtfulIDs = append(c.work.doubtfulIDs, copied.versionID)
	}
}

// addRecord does nothing if the record exists, or cannot, because the target's key is limited to a prefix.
func (c *comparison) addRecord(ctx context.Context, suffix string) error {
	if c.backup.hasRecord(suffix) || !c.writesExplicitOrigins() {
		return nil
	}
	if err := c.checkFreshness(); err != nil {
		return err
	}
	record, err := c.target.putRecord(ctx, c.work.key, suffix)
	if err == nil {
		c.backup.records = append(c.backup.records, record)
	} else if getRemoteError(err).code == "AccessDenied" && suffix == doubtRecord {
		return nil
	}
	return err
}
