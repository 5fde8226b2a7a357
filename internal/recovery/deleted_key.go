package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// deletedRow is an object or a version whose row was deleted. It may still exist in another row.
type deletedRow struct {
	bucketID  uint64
	key       string
	object    *indexpb.Object
	deletedMs int64
	// wasCurrent reports that it was deleted from the key's object row.
	wasCurrent bool
	// isRecent reports that object was written at or after the first deletion time to undo.
	isRecent bool
	// omittedWriteAt and omitsLaterTags are the fields of UndeletedObject.
	omittedWriteAt time.Time
	omitsLaterTags bool
}

func (r deletedRow) describeObject() UndeletedObject {
	outcome := UndeletedObject{
		Key: r.key, Size: r.object.Size, DeletedAt: time.UnixMilli(r.deletedMs).UTC(), OmittedWriteAt: r.omittedWriteAt, OmitsLaterTags: r.omitsLaterTags,
	}
	if r.isRecent {
		outcome.WrittenAt = time.UnixMilli(r.object.ModifiedMs).UTC()
	}
	return outcome
}

func (r deletedRow) describeVersion() UndeletedObject {
	outcome := r.describeObject()
	outcome.VersionID = r.object.FormatVersionID()
	outcome.IsDeleteMarker = r.object.IsDeleteMarker
	return outcome
}

// isSameWrite reports whether a and b have the same bytes and metadata. A copy onto itself keeps the VersionId.
func isSameWrite(a, b *indexpb.Object) bool { return a.IsSameWrite(b) || b.IsSameWrite(a) }

// deletedKey is what one key has lost since the first deletion time to undo, in all buckets of one name.
type deletedKey struct {
	// rows has one for each version, by bucket and then newest first.
	rows []deletedRow
	// original is the object that was current at that time. It is nil if the key had none, or if no row wasCurrent.
	original         *indexpb.Object
	originalBucketID uint64
	// needsEarlierLog reports that original, or its absence, rests on the log before that time.
	needsEarlierLog bool
	// wasDeleted reports that the deletion of a current object has left none, or an older one than original.
	wasDeleted bool
}

func (k *deletedKey) isOriginal(row deletedRow) bool {
	return k.original != nil && row.bucketID == k.originalBucketID && isSameWrite(row.object, k.original)
}

// addRow merges row with the last one if that is the same version. The later deletion has its final tags and locators.
func (k *deletedKey) addRow(row deletedRow) {
	lastIndex := len(k.rows) - 1
	if lastIndex < 0 || k.rows[lastIndex].bucketID != row.bucketID || k.rows[lastIndex].object.VersionNumber != row.object.VersionNumber {
		k.rows = append(k.rows, row)
		return
	}
	last := &k.rows[lastIndex]
	wasCurrent := last.wasCurrent || row.wasCurrent
	replacesLast := row.deletedMs > last.deletedMs
	// All objects from before versioning have one number, so an original that undelete has restored has that of its successor.
	if k.isOriginal(*last) != k.isOriginal(row) {
		replacesLast = k.isOriginal(*last)
	}
	if replacesLast {
		*last = row
	}
	last.wasCurrent = wasCurrent
}

// restorationPlan is what undelete does for one key.
type restorationPlan struct {
	// versions return to their positions. They are sorted by descending number, and then oldest bucket first.
	versions []deletedRow
	// current, unless it is nil, is the object that the key must have afterwards.
	current *deletedRow
	// hasOriginal reports that the key had an object at the first deletion time to undo.
	hasOriginal bool
}

// planRestoration selects the key's original, or its last object if it had none or with restoresLatest. isVersioned is by bucket ID.
func (k *deletedKey) planRestoration(restoresLatest bool, destinationID uint64, isVersioned map[uint64]bool) restorationPlan {
	plan := restorationPlan{hasOriginal: k.original != nil}
	lastIndex := -1
	for index, row := range k.rows {
		if row.wasCurrent && (lastIndex < 0 || row.bucketID != k.rows[lastIndex].bucketID) {
			lastIndex = index
		}
	}
	switch {
	case lastIndex < 0:
	case restoresLatest || k.original == nil:
		plan.current = new(k.rows[lastIndex])
	case k.wasDeleted || k.originalBucketID != destinationID: // Otherwise only later versions were deleted from above the key's object.
		plan.current = new(k.selectOriginal(lastIndex))
	}
	plan.versions = slices.DeleteFunc(k.rows, func(row deletedRow) bool { return !isVersioned[row.bucketID] && row.object.VersionNumber == 0 })
	slices.SortStableFunc(plan.versions, func(a, b deletedRow) int { return cmp.Compare(b.object.VersionNumber, a.object.VersionNumber) })
	return plan
}

// selectOriginal returns the original in place of the key's last object, which is the row at lastIndex.
// It gives the original's own row the tags of that time.
func (k *deletedKey) selectOriginal(lastIndex int) deletedRow {
	last := k.rows[lastIndex]
	selected := deletedRow{bucketID: k.originalBucketID, key: last.key, object: k.original, deletedMs: last.deletedMs, wasCurrent: true}
	if index := slices.IndexFunc(k.rows, k.isOriginal); index >= 0 {
		row := &k.rows[index]
		row.omitsLaterTags = !slices.EqualFunc(row.object.Tags, k.original.Tags, (*clusterpb.Tag).EqualVT)
		row.object.Tags = k.original.Tags
		selected.object, selected.omitsLaterTags = row.object, row.omitsLaterTags
	}
	if !k.isOriginal(last) {
		selected.omittedWriteAt = time.UnixMilli(last.object.ModifiedMs).UTC()
		// An overwrite before the bucket was versioned has left no version, so the original returns as the null version.
		if last.bucketID == k.originalBucketID && last.object.VersionNumber == 0 {
			k.rows[lastIndex] = selected
		}
	}
	return selected
}

// isCurrent reports whether row is a version of p.current.
func (p restorationPlan) isCurrent(row deletedRow) bool {
	return p.current != nil && row.bucketID == p.current.bucketID && isSameWrite(row.object, p.current.object)
}

func (p restorationPlan) findLargestSize() (size uint64) {
	for _, row := range p.versions {
		size = max(size, row.object.Size)
	}
	if p.current != nil {
		size = max(size, p.current.object.Size)
	}
	return size
}
