package rangestate

import (
	"github.com/tristore/tristore/internal/index/indexpb"
)

// expire applies the action of a lifecycle rule. The caller evaluated the rule on its cached copy of the rules, and
// on an earlier listing by one replica. Every replica therefore checks on its own rows that the bucket has those rules,
// and that the version has the bytes, the tags, the position and the age that the evaluation relied on.
func (c *change) expire() (indexpb.Status, error) {
	expiry := c.mutation.Arguments.GetExpiry()
	configuration := c.getConfiguration()
	if configuration == nil || configuration.Version != expiry.GetConfigurationVersion() || configuration.LifecycleRulesDigest != expiry.GetLifecycleRulesDigest() {
		return indexpb.Status_STALE_CONFIGURATION, nil
	}
	if expiry.Action == indexpb.Expiry_UPLOAD {
		return c.expireUpload()
	}
	if c.mutation.Arguments.IfVersion == nil {
		return indexpb.Status_INVALID, nil
	}
	ageStart, err := c.findAgeStart()
	if ageStart == nil || err != nil || !c.isOldEnough(ageStart.ModifiedMs) {
		return indexpb.Status_CONDITION_FAILED, err
	}
	if expiry.Action == indexpb.Expiry_CURRENT_VERSION {
		return c.putOrDeleteObject()
	}
	for _, number := range expiry.RetainedVersionNumbers {
		if _, found, err := c.batch.Get(makeHistoryKey(c.mutation.Key, number)); !found {
			return indexpb.Status_CONDITION_FAILED, err
		}
	}
	return c.deleteVersion()
}

func (c *change) isOldEnough(ageStartMs int64) bool {
	cutoffMs := c.mutation.Arguments.Expiry.AgeCutoffMs
	return cutoffMs == nil || ageStartMs < *cutoffMs
}

func (c *change) expireUpload() (indexpb.Status, error) {
	var upload indexpb.Upload
	if found, err := loadRow(c.batch.Get, c.makeUploadKey(), &upload); !found || err != nil {
		return indexpb.Status_NO_SUCH_UPLOAD, err
	}
	if !c.isOldEnough(upload.InitiatedMs) {
		return indexpb.Status_CONDITION_FAILED, nil
	}
	return c.abortUpload()
}

// findAgeStart returns the version from whose time the age of the expired one counts: its successor if it is
// noncurrent, and otherwise itself. It returns nil if the key has no version in the position that the action names.
func (c *change) findAgeStart() (*indexpb.Object, error) {
	key := c.mutation.Key
	switch c.mutation.Arguments.Expiry.Action {
	case indexpb.Expiry_CURRENT_VERSION:
		return loadObject(c.batch, key)
	case indexpb.Expiry_DELETE_MARKER:
		newest, err := loadNewestVersions(c.batch, key)
		if len(newest) != 1 || !newest[0].IsDeleteMarker {
			return nil, err
		}
		return newest[0], err
	default:
		version, isInHistory, err := loadVersion(c.batch, key, c.mutation.Arguments.Selector)
		if !isInHistory || err != nil {
			return nil, err
		}
		successor, err := loadSuccessor(c.batch, key, version.VersionNumber)
		if successor != nil {
			successor.ModifiedMs = computeNoncurrentSince(version, successor)
		}
		return successor, err
	}
}

// loadSuccessor returns the version of key that follows the history row with versionNumber, or nil.
func loadSuccessor(reader rowReader, key []byte, versionNumber uint64) (*indexpb.Object, error) {
	iterator, err := reader.NewIterator(makePrefixSpan(makeHistoryPrefix(key)))
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	if iterator.SeekLT(makeHistoryKey(key, versionNumber)) {
		successor := new(indexpb.Object)
		return successor, decodeIteratorRow(iterator, successor)
	}
	if err := iterator.Error(); err != nil {
		return nil, err
	}
	return loadObject(reader, key)
}

// loadNewestVersions returns the current version of key, followed by at least one other if the key has more.
func loadNewestVersions(reader rowReader, key []byte) ([]*indexpb.Object, error) {
	current, err := loadObject(reader, key)
	if err != nil {
		return nil, err
	}
	versions, err := loadNewestHistory(reader, key, 2)
	if current != nil {
		versions = append([]*indexpb.Object{current}, versions...)
	}
	return versions, err
}
