package replicator

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// backupHistory is what a target holds of one source key. The synchronization and the restoration share its interpretation,
// so a verification checks exactly what a restoration would write.
type backupHistory struct {
	key string
	// direct has the versions under the key itself, and aliased those under its alias. Both are newest first.
	direct, aliased []*remoteVersion
	records         []*remoteVersion
	// copies has the copies of each source version, best first. indexCopies sets it.
	copies map[versionIdentity][]*remoteVersion
	// disownsAmbiguous means that the origin of one of them has that flag.
	disownsAmbiguous bool
	// sorted, unless nil, and positionsMs are the results of sortBestCopies for the present copies.
	sorted      []*remoteVersion
	positionsMs map[versionIdentity]int64
}

func newBackupHistory(key string, direct, reserved []*remoteVersion) *backupHistory {
	h := &backupHistory{key: key, direct: direct}
	for _, version := range reserved {
		if _, suffix := parseReservedName(version.key); suffix == "" {
			h.aliased = append(h.aliased, version)
		} else {
			h.records = append(h.records, version)
		}
	}
	return h
}

// listVersions returns the versions and delete markers, newest first.
func (h *backupHistory) listVersions() []*remoteVersion { return slices.Concat(h.aliased, h.direct) }

// listActiveVersions returns those of the name that receives new copies.
func (h *backupHistory) listActiveVersions() []*remoteVersion {
	if len(h.aliased) > 0 {
		return h.aliased
	}
	return h.direct
}

// getCurrent returns the current version or delete marker of that name, or nil.
func (h *backupHistory) getCurrent() *remoteVersion {
	if versions := h.listActiveVersions(); len(versions) > 0 {
		return versions[0]
	}
	return nil
}

func (h *backupHistory) addVersion(version *remoteVersion) {
	if version.key == h.key {
		h.direct = slices.Insert(h.direct, 0, version)
	} else {
		h.aliased = slices.Insert(h.aliased, 0, version)
	}
}

func (h *backupHistory) hasRecord(suffixPrefix string) bool {
	return slices.ContainsFunc(h.records, func(record *remoteVersion) bool {
		return !record.isDeleteMarker && strings.HasPrefix(record.key, formatAlias(h.key)+suffixPrefix)
	})
}

// isCopy is false for a copy of another key, which a target that normalizes names has stored here.
func (h *backupHistory) isCopy(version *remoteVersion) bool {
	return version.origin != nil && version.origin.isOfKey(h.key)
}

// indexCopies follows the reading of all headers.
func (h *backupHistory) indexCopies() {
	h.copies, h.sorted = map[versionIdentity][]*remoteVersion{}, nil
	for _, version := range slices.Backward(h.listVersions()) {
		h.indexCopy(version)
	}
}

// indexCopy is called in the order of arrival. Of two equal copies the first remains the best: it receives the changes of
// tags, and the other one may be a late request. An origin without a revision can supersede another only by its arrival.
func (h *backupHistory) indexCopy(version *remoteVersion) {
	if !h.isCopy(version) {
		return
	}
	h.disownsAmbiguous = h.disownsAmbiguous || version.origin.disownsAmbiguous
	copies := h.copies[version.origin.versionIdentity]
	index := slices.IndexFunc(copies, func(other *remoteVersion) bool {
		order := cmp.Or(compareFlags(version.isIntact, other.isIntact), compareFlags(version.isDurable(), other.isDurable()),
			cmp.Compare(version.origin.revision, other.origin.revision), compareFlags(version.key != h.key, other.key != h.key))
		return order > 0 || order == 0 && !other.origin.isExplicit()
	})
	if index < 0 {
		index = len(copies)
	}
	h.copies[version.origin.versionIdentity], h.sorted = slices.Insert(copies, index, version), nil
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// getBestCopy returns nil if the version has no copy.
func (h *backupHistory) getBestCopy(identity versionIdentity) *remoteVersion {
	if copies := h.copies[identity]; len(copies) > 0 {
		return copies[0]
	}
	return nil
}

// sortBestCopies returns one copy of each source version, oldest first. The versions of one source bucket have the order of
// their origins, and those of different buckets that of their positions. The caller must not change the result.
func (h *backupHistory) sortBestCopies() []*remoteVersion {
	if h.sorted != nil {
		return h.sorted
	}
	for _, version := range slices.Backward(h.listVersions()) {
		if h.isCopy(version) && h.getBestCopy(version.origin.versionIdentity) == version && !h.isDisowned(version) {
			h.sorted = append(h.sorted, version)
		}
	}
	slices.SortStableFunc(h.sorted, func(a, b *remoteVersion) int {
		return cmp.Or(cmp.Compare(a.origin.bucketID, b.origin.bucketID), compareOrigins(a.origin, b.origin))
	})
	h.positionsMs = map[versionIdentity]int64{}
	lastMsByBucket := map[uint64]int64{}
	for _, best := range h.sorted {
		identity := best.origin.versionIdentity
		positionMs := max(h.getOwnPositionMs(identity), lastMsByBucket[identity.bucketID])
		h.positionsMs[identity], lastMsByBucket[identity.bucketID] = positionMs, positionMs
	}
	slices.SortStableFunc(h.sorted, func(a, b *remoteVersion) int {
		return cmp.Compare(h.positionsMs[a.origin.versionIdentity], h.positionsMs[b.origin.versionIdentity])
	})
	return h.sorted
}

// getOwnPositionMs returns the greatest of a version's date and the origin.positionMs of its copies.
func (h *backupHistory) getOwnPositionMs(identity versionIdentity) int64 {
	positionMs := identity.modifiedMs
	for _, copied := range h.copies[identity] {
		positionMs = max(positionMs, copied.origin.positionMs)
	}
	return positionMs
}

// getPositionMs returns the greatest date or origin.positionMs of a version and the older ones of its bucket, or zero if it has no copy.
func (h *backupHistory) getPositionMs(identity versionIdentity) int64 {
	h.sortBestCopies()
	return h.positionsMs[identity]
}

// getNewestCopy returns nil if the key has no copy.
func (h *backupHistory) getNewestCopy() *remoteVersion {
	if sorted := h.sortBestCopies(); len(sorted) > 0 {
		return sorted[len(sorted)-1]
	}
	return nil
}

// followsAlias reports whether copied has arrived under the key itself after everything under its alias.
func (h *backupHistory) followsAlias(copied *remoteVersion) bool {
	return len(h.aliased) > 0 && copied.key == h.key && copied.modified.After(h.aliased[0].modified)
}

// findDecisiveCopy returns the latest copy that ends the effect of an earlier delete marker, or nil. A duplicate and the first
// copy of an older version do not, because they may be late requests. hasMarker means that a delete marker follows it.
func (h *backupHistory) findDecisiveCopy() (decisive *remoteVersion, hasMarker bool) {
	newest := h.getNewestCopy()
	if newest == nil || h.followsAlias(newest) {
		return newest, newest != nil && h.direct[0].isDeleteMarker
	}
	var marker *remoteVersion
	for _, version := range h.listActiveVersions() {
		switch {
		case version.isDeleteMarker:
			marker = cmp.Or(marker, version)
		case h.isCopy(version) && h.getBestCopy(version.origin.versionIdentity) == version && !h.isDisowned(version) &&
			(version == newest || version.origin.revision > 0 || !version.origin.isExplicit()):
			// An endpoint may list its noncurrent delete markers apart from the versions.
			return version, marker != nil && (marker.isLatest || !marker.modified.Before(version.modified))
		}
	}
	return newest, marker != nil
}

// isDeleted reports whether a restoration ends the key with a delete marker.
func (h *backupHistory) isDeleted() bool {
	decisive, hasMarker := h.findDecisiveCopy()
	return hasMarker && (!h.hasRecord(doubtRecord) || h.hasDeletedRecord(decisive))
}

// hasDeletedRecord reports whether a record states that the key was deleted after decisive. The target can expire the copy that
// a record names and keep a late copy of an older version, so such a record covers that one too, unless it has a revision.
func (h *backupHistory) hasDeletedRecord(decisive *remoteVersion) bool {
	if isNamed := h.hasRecord(formatDeletedRecord(decisive)); isNamed || decisive.origin.revision > 0 {
		return isNamed
	}
	return slices.ContainsFunc(h.records, func(record *remoteVersion) bool {
		_, suffix := parseReservedName(record.key)
		rest, isDeletedRecord := strings.CutPrefix(suffix, deletedRecord)
		positionMs, err := strconv.ParseInt(rest[min(len(rest), digestLength):], readTimeBase, 64)
		return isDeletedRecord && !record.isDeleteMarker && err == nil && positionMs >= max(decisive.origin.modifiedMs, decisive.origin.positionMs) &&
			!slices.ContainsFunc(h.listVersions(), func(version *remoteVersion) bool { return h.isCopy(version) && formatDeletedRecord(version) == suffix })
	})
}

// backupListing iterates over the histories of a target, in the order of their source keys. A call that fails can be repeated.
type backupListing struct {
	direct, reserved *listing[*remoteVersion]
	// reservedErr is the refusal to list the reserved names, which a key that is limited to a prefix cannot write either.
	reservedErr error
	// unknownKeyErrors has the aliases of long keys that the listing has omitted, because it cannot read those keys.
	unknownKeyErrors map[string]error
}

func (b *RemoteBucket) listBackup(prefix, startAfter string) *backupListing {
	marker := formatKeyName(startAfter) + "." // It precedes the long keys with that beginning.
	if startAfter == "" {
		marker = ""
	}
	unknownKeyErrors := map[string]error{}
	reserved := b.sortByKey(b.listVersions(formatReservedPrefix(prefix), marker, maxPageSize), func(alias string, err error) { unknownKeyErrors[alias] = err })
	reserved.getKey = func(version *remoteVersion) string { return version.sourceKey }
	l := newBackupListing(b.listVersions(prefix, startAfter, maxPageSize), reserved, func(key string) bool {
		return strings.HasPrefix(key, prefix) && key > startAfter
	})
	l.unknownKeyErrors = unknownKeyErrors
	return l
}

func newBackupListing(direct, reserved *listing[*remoteVersion], isSelected func(key string) bool) *backupListing {
	l := &backupListing{direct: direct, reserved: reserved}
	direct.isSkipped = func(version *remoteVersion) bool { return isReservedName(version.key) }
	direct.isEmptyAfter = func(err error) bool { return isNameRefused(err) && getRemoteError(err).status == http.StatusBadRequest } // A target has no version of a name that it rejects.
	reserved.isSkipped = func(version *remoteVersion) bool { return !isSelected(reserved.getKey(version)) }
	reserved.isEmptyAfter = func(err error) bool {
		if getRemoteError(err).code == "AccessDenied" {
			l.reservedErr = err
		}
		return l.reservedErr != nil
	}
	return l
}

// readHistory lists one key.
func (b *RemoteBucket) readHistory(ctx context.Context, key string) (*backupHistory, error) {
	reserved := b.listVersions(formatAlias(key), "", maxPageSize)
	reserved.getKey = func(*remoteVersion) string { return key }
	l := newBackupListing(b.listVersions(key, "", 8*keyPageSize), reserved, func(other string) bool { return other == key })
	l.direct.isComplete = isReservedName(key)
	l.direct.isSkipped = nil
	return l.takeHistory(ctx, key)
}

// peekKey returns the next key, or "" at the end.
func (l *backupListing) peekKey(ctx context.Context) (string, error) {
	return peekLowerKey(ctx, l.direct.peekKey, l.reserved.peekKey)
}

// takeHistory returns and skips the versions of key, if that is the next key.
func (l *backupListing) takeHistory(ctx context.Context, key string) (*backupHistory, error) {
	if _, err := l.direct.countVersions(ctx, key); err != nil {
		return nil, err
	}
	reserved, err := l.reserved.takeVersions(ctx, key)
	if err != nil {
		return nil, err
	}
	direct, err := l.direct.takeVersions(ctx, key)
	return newBackupHistory(key, direct, reserved), err
}
