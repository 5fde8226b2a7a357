package replicator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/object"
)

// A scan compares the bytes of one version in sampleInterval.
const sampleInterval = 100

// errChanged means that one of the buckets has changed since it was read. The synchronization starts again.
var errChanged = errors.New("the key has changed during its synchronization")

// keyWork is what the events or the scan require of a key. The zero value copies the versions that are newer than the target's current one.
type keyWork struct {
	key string
	// comparesAll compares both histories.
	comparesAll bool
	// verifies implies comparesAll. It checks the tags of every version, and the bytes of a sample.
	verifies bool
	// retaggedIDs are the versions whose tags may differ.
	retaggedIDs map[string]bool
	// deletionTimes has the versions whose permanent deletion is older than the delay.
	deletionTimes map[string]time.Time
	// failedDeletionIDs are versions of the target whose deletion has an unknown outcome. It can still take effect, so they count as no copy.
	failedDeletionIDs []string
	// mayBeResumed means that an earlier run of the task may have sent the deletions, so their outcome is unknown too.
	mayBeResumed bool
	// listed, unless nil, has the listings of a scan for the first attempt.
	listed       *histories
	failureCount int
}

// histories has the versions of one key in both buckets, newest first.
type histories struct {
	source []object.ListEntry
	remote []*remoteVersion
}

// synchronizeKey makes the target hold the versions of a key.
func (w *worker) synchronizeKey(ctx context.Context, work *keyWork) (err error) {
	listed := work.listed
	work.listed = nil
	if listed != nil {
		if err = w.compareHistories(ctx, work, listed); !isConflict(err) {
			return err
		}
	}
	if !work.comparesAll && !work.verifies && work.failureCount == 0 {
		if isComplete, err := w.appendVersions(ctx, work); isComplete || err != nil && !isConflict(err) {
			return err
		}
	}
	listed = &histories{}
	// The target is read first, so that none of its versions is newer than the source's listing. It has none of a key that it rejects.
	if listed.remote, err = w.target.listVersions(work.key, "", 8*keyPageSize).takeVersions(ctx, work.key); err != nil && !isRejected(err) {
		return err
	}
	if listed.source, err = w.listSource(work.key, "", keyPageSize).takeVersions(ctx, work.key); err != nil {
		return err
	}
	err = w.compareHistories(ctx, work, listed)
	if len(listed.remote) == 0 && getRemoteError(err).status == http.StatusPreconditionFailed {
		return fmt.Errorf("the target has the key and does not list it, as MinIO does below the name of another object: %w", err)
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
	if (!hasSecond || second.Key != work.key) && len(work.retaggedIDs) == 0 && !w.target.lacksConditions.Load() {
		if _, _, err := w.copyVersion(ctx, newest, w.makeOrigin(newest), nil); !isConflict(err) {
			return err == nil, err
		}
	}
	current := &remoteVersion{key: work.key}
	if err := w.target.readHeader(ctx, current); err != nil || !w.isCopy(current) || current.origin.incarnation != w.incarnation || current.origin.followsGap {
		return false, err
	}
	var newer []object.ListEntry
	uncheckedTagCount := len(work.retaggedIDs)
	for distance := 0; ; distance++ {
		entry, exists, err := source.peekAt(ctx, distance)
		if err != nil {
			return false, err
		}
		isCurrent := exists && entry.Key == work.key && w.getIdentity(entry) == current.origin.versionIdentity
		if !isCurrent && (!exists || entry.Key != work.key || entry.GetVersionNumber() < current.origin.number) {
			if len(newer) == 0 {
				return false, nil
			}
			break
		}
		if work.retaggedIDs[entry.VersionID] {
			uncheckedTagCount--
			if isCurrent {
				err = w.synchronizeTags(ctx, entry, current, nil)
			}
		}
		if err != nil {
			return false, err
		}
		if isCurrent {
			break
		}
		newer = append(newer, entry)
	}
	for _, entry := range slices.Backward(newer) {
		if entry.IsDeleteMarker {
			continue
		}
		created, _, err := w.copyVersion(ctx, entry, w.makeOrigin(entry), current)
		if isRejected(err) { // The comparison continues with the later versions.
			return false, nil
		}
		if err != nil {
			return false, err
		}
		current = cmp.Or(created, current)
	}
	return uncheckedTagCount == 0, nil
}

// isCopy reports whether version is a durable copy from this bucket.
func (w *worker) isCopy(version *remoteVersion) bool {
	return version.origin != nil && version.origin.bucketID == w.bucket.Id && version.isDurable()
}

// comparison is one call of compareHistories.
type comparison struct {
	*worker
	*histories
	work *keyWork
	// copies has the latest copy of each source version, also of those that the source no longer has.
	copies   map[versionIdentity]*remoteVersion
	isListed map[versionIdentity]bool // By the source.
	// current is the target's current version or delete marker, or nil.
	current *remoteVersion
	// versionErr is that of the first version that the comparison has skipped.
	versionErr error
}

// compareHistories continues after a version that the target rejects or that is unreadable, and returns its error at the end.
func (w *worker) compareHistories(ctx context.Context, work *keyWork, listed *histories) error {
	c := comparison{worker: w, histories: listed, work: work, copies: map[versionIdentity]*remoteVersion{}, isListed: map[versionIdentity]bool{}}
	for _, entry := range c.source {
		c.isListed[w.getIdentity(entry)] = true
	}
	if err := c.readCopies(ctx); err != nil {
		return err
	}
	if deletedCount, err := c.deleteVersions(ctx); err != nil || deletedCount > 0 {
		return cmp.Or(err, errChanged)
	}
	hadDeleteMarker := c.current != nil && c.current.isDeleteMarker
	for _, entry := range slices.Backward(c.source) {
		if entry.IsDeleteMarker {
			continue
		}
		if err := c.synchronizeVersion(ctx, entry); isRejected(err) || errors.Is(err, errUnreadable) {
			c.versionErr = cmp.Or(c.versionErr, err)
		} else if err != nil {
			return err
		}
	}
	if err := c.correctCurrentVersion(ctx, hadDeleteMarker); err != nil {
		return err
	}
	if work.verifies {
		c.countVerifiedVersions()
	}
	return c.versionErr
}

func (c *comparison) readCopies(ctx context.Context) error {
	for _, version := range slices.Backward(c.remote) {
		c.current = version
		if version.isDeleteMarker {
			continue
		}
		if err := c.target.readHeader(ctx, version); err != nil {
			return err
		}
		if c.work.mayBeResumed && c.isDeletionDue(version) {
			c.work.failedDeletionIDs = append(c.work.failedDeletionIDs, version.versionID)
		}
		if c.isCopy(version) && !slices.Contains(c.work.failedDeletionIDs, version.versionID) {
			c.copies[version.origin.versionIdentity] = version
		}
	}
	c.work.mayBeResumed = false
	return nil
}

// isDeletionDue reports whether version is the copy of one that was deleted before the delay. An undelete may have followed.
func (c *comparison) isDeletionDue(version *remoteVersion) bool {
	if !c.isCopy(version) {
		return false
	}
	deletionTime, isDeleted := c.work.deletionTimes[version.origin.versionID]
	// A null version that is newer than the deletion has the same ID.
	return isDeleted && (version.origin.versionID != object.NullVersionID || version.origin.modifiedMs <= deletionTime.UnixMilli())
}

// deleteVersions applies the permanent deletions that still hold. It removes delete markers once nothing else is left of the key.
func (c *comparison) deleteVersions(ctx context.Context) (deletedCount int, _ error) {
	if len(c.work.deletionTimes) == 0 || !c.destination.ReplicatesVersionDeletions {
		return 0, nil
	}
	hasOnlyMarkers := len(c.source) == 0 && !slices.ContainsFunc(c.remote, func(version *remoteVersion) bool { return !version.isDeleteMarker })
	for _, version := range c.remote {
		if !hasOnlyMarkers && (!c.isDeletionDue(version) || c.isListed[version.origin.versionIdentity]) {
			continue
		}
		if err := c.target.deleteVersion(ctx, version); err != nil {
			if getRemoteError(err).status/100 != 4 && !slices.Contains(c.work.failedDeletionIDs, version.versionID) {
				c.work.failedDeletionIDs = append(c.work.failedDeletionIDs, version.versionID)
			}
			return 0, err
		}
		c.task.AddCount("deleted_versions", 1)
		deletedCount++
	}
	return deletedCount, nil
}

func (c *comparison) synchronizeVersion(ctx context.Context, entry object.ListEntry) error {
	copied := c.copies[c.getIdentity(entry)]
	if copied == nil {
		return c.addCopy(ctx, entry)
	}
	// With a KMS key, the ETag is no MD5.
	hasOtherETag := copied.etag != entry.ETag && !strings.HasPrefix(copied.header.Get("X-Amz-Server-Side-Encryption"), "aws:kms")
	if c.work.verifies && (hasOtherETag || copied.size != entry.Size || rand.N(sampleInterval) == 0) {
		isSame, err := c.hasSameBytes(ctx, entry, copied)
		if err != nil {
			return err
		}
		if !isSame {
			c.task.AddCount("damaged_versions", 1)
			return c.addCopy(ctx, entry)
		}
	}
	if c.work.verifies || c.work.retaggedIDs[entry.VersionID] {
		return c.synchronizeTags(ctx, entry, copied, nil)
	}
	return nil
}

func (c *comparison) addCopy(ctx context.Context, entry object.ListEntry) error {
	source := c.makeOrigin(entry)
	source.incarnation, source.followsGap = c.chooseIncarnation(entry), c.versionErr != nil
	created, tags, err := c.copyVersion(ctx, entry, source, c.current)
	if created == nil {
		return err
	}
	c.current, c.copies[c.getIdentity(entry)] = created, created
	return c.synchronizeTags(ctx, entry, created, tags)
}

// chooseIncarnation returns the incarnation that orders a copy of entry before those of newer versions. A copy that the
// source lacks is newer only if its date agrees, because a metadata recovery may have lost it and reused its number.
func (c *comparison) chooseIncarnation(entry object.ListEntry) uint64 {
	incarnation := c.incarnation
	for identity, copied := range c.copies {
		if copied.origin.number > entry.GetVersionNumber() && (c.isListed[identity] || identity.modifiedMs > entry.Modified.UnixMilli()) {
			incarnation = min(incarnation, copied.origin.incarnation)
		}
	}
	return incarnation
}

// correctCurrentVersion adds a delete marker that is due, or one that the copy of an older version has made noncurrent.
// It copies the source's current version again if something else is current at the target, so it needs no right to delete.
func (c *comparison) correctCurrentVersion(ctx context.Context, hadDeleteMarker bool) error {
	if c.current == nil {
		return nil
	}
	if len(c.source) > 0 && !c.source[0].IsDeleteMarker {
		identity := c.getIdentity(c.source[0])
		// A version that the source has deleted stays current until a deleter removes it.
		isWrong := !c.isCopy(c.current) || c.current.origin.versionIdentity != identity && c.isListed[c.current.origin.versionIdentity]
		if isWrong && c.copies[identity] != nil {
			return c.addCopy(ctx, c.source[0])
		}
		return nil
	}
	isDue := len(c.work.deletionTimes) > 0
	if len(c.source) > 0 {
		isDue = hadDeleteMarker || !c.Now().Before(c.source[0].Modified.Add(cluster.Duration(c.destination.DeletionDelayMs)))
	}
	// A deletion would destroy a null version that the target keeps in spite of versioning.
	if c.current.isDeleteMarker || isNullVersionID(c.current.versionID) || !isDue || !c.replicatesMarker(c.work.key) {
		return nil
	}
	if err := c.target.putDeleteMarker(ctx, c.work.key, c.current.etag); err != nil {
		return err
	}
	c.task.AddCount("delete_markers", 1)
	// Another task may have copied a new version before the marker arrived.
	_, err := c.Store.Get(ctx, object.Address{BucketID: c.bucket.Id, Key: c.work.key})
	if errors.Is(err, object.ErrNoSuchKey) {
		return nil
	}
	return cmp.Or(err, errChanged)
}

func (c *comparison) countVerifiedVersions() {
	var verifiedCount, extraCount int64
	for _, version := range c.remote {
		switch {
		case version.isDeleteMarker:
		case c.isCopy(version) && c.isListed[version.origin.versionIdentity]:
			if c.copies[version.origin.versionIdentity] == version {
				verifiedCount++
			}
		default:
			extraCount++
		}
	}
	c.task.AddCount("verified_versions", verifiedCount)
	c.task.AddCount("extra_versions", extraCount)
}
