package rangestate

import (
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// ListVersionSpans returns the spans of the object rows and of the history rows of keys.
func ListVersionSpans(keys indexkey.Span) []replication.Span {
	return []replication.Span{makeObjectSpan(keys), makeTerminatedSpan(prefixHistory, keys)}
}

// ParseVersionRowKey returns the index key of a row in ListVersionSpans.
func ParseVersionRowKey(rowKey []byte) (key []byte, isObjectRow bool) {
	if rowKey[0] == prefixObject {
		return rowKey[1:], true
	}
	return parseTerminatedKey(rowKey), false
}

// restoreVersion inserts a permanently deleted version at the position that its number gives it. It supersedes the
// key's current object only without the argument IfAbsent, and never if it is a delete marker.
func (c *change) restoreVersion() (indexpb.Status, error) {
	key := c.mutation.Key
	version := new(indexpb.Object)
	if indexpb.DecodeRow(c.mutation.Row, version) != nil {
		return indexpb.Status_INVALID, nil
	}
	if !c.isBucketVersioned() {
		return indexpb.Status_STALE_CONFIGURATION, nil
	}
	if !version.IsDeleteMarker {
		version.Lock = c.buildRestoredLock(version.Lock)
	}
	if existing, _, err := loadVersion(c.batch, key, version.Selector()); existing != nil || err != nil {
		return indexpb.Status_CONDITION_FAILED, err
	}
	// A version of a deleted bucket has a number that another range assigned.
	if _, isNumberUsed, err := c.batch.Get(makeHistoryKey(key, version.VersionNumber)); isNumberUsed || err != nil {
		return indexpb.Status_CONDITION_FAILED, err
	}
	current, err := loadObject(c.batch, key)
	if err != nil {
		return 0, err
	}
	// No row shows which versions of its second the key has had since the deletion.
	c.markRestored(version, true)
	if current != nil && current.VersionNumber <= version.VersionNumber {
		if current.VersionNumber == version.VersionNumber || version.IsDeleteMarker || c.mutation.Arguments.GetIfAbsent() {
			return indexpb.Status_CONDITION_FAILED, nil
		}
		c.supersedeVersion(current)
		version.NoncurrentSinceMs = 0
		c.setObjectRow(indexpb.EncodeRow(version))
	} else {
		c.setHistoryRow(version)
	}
	state := &c.machine.versions
	state.lastNumber.Number = max(state.lastNumber.Number, version.VersionNumber)
	state.isNumberChanged = true
	if err := c.promoteNewestVersion(nil); err != nil {
		return 0, err
	}
	return indexpb.Status_OK, c.recordVersionChange(getCreationKind(version.IsDeleteMarker), version, true)
}

// buildRestoredLock returns the lock of a version that had lock at its deletion. Like every version that enters the bucket
// without a retention, one whose retention has ended gets the default.
func (c *change) buildRestoredLock(lock *indexpb.ObjectLock) *indexpb.ObjectLock {
	if c.getConfiguration().ObjectLock == nil {
		return nil // Only a version of another bucket has one.
	}
	restorationMs := c.mutation.Arguments.GetRestorationMs()
	if restorationMs == 0 {
		return lock
	}
	c.timeMs = max(c.timeMs, restorationMs) // It is zero if the leader does not know the cluster time.
	defaultLock := c.buildNewLock()
	if defaultLock == nil || lock.GetRetainUntil().GetTimeMs() > c.timeMs {
		return lock
	}
	if lock != nil {
		defaultLock.LegalHold = lock.LegalHold
	}
	return defaultLock
}
