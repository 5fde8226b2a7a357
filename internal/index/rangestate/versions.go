package rangestate

import (
	"hash/maphash"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// versionState is the part of a Machine that versioned buckets need.
type versionState struct {
	configurations map[uint64]*indexpb.BucketConfiguration
	lastNumber     indexpb.VersionNumber
	// The remaining fields describe the current batch.
	isNumberChanged        bool
	isConfigurationChanged bool
	writtenKeyHashes       map[uint64]struct{} // Of the keys whose object row setObjectRow wrote.
	// historyBounds holds, by key, a version number that none of its history rows exceeds. Without it, each
	// deletion would step over the tombstones of all newer versions.
	historyBounds map[string]uint64
}

var keyHashSeed = maphash.MakeSeed()

func (s *versionState) load(view View) error {
	if _, err := loadRow(view.GetLocal, []byte{localVersionNumber}, &s.lastNumber); err != nil {
		return err
	}
	s.configurations = make(map[uint64]*indexpb.BucketConfiguration)
	return scanBucketRows(view, localConfiguration, func(bucketID uint64, row []byte) error {
		configuration := new(indexpb.BucketConfiguration)
		s.configurations[bucketID] = configuration
		return indexpb.DecodeRow(row, configuration)
	})
}

func (s *versionState) finishBatch(batch Batch) {
	if s.isNumberChanged {
		batch.SetLocal([]byte{localVersionNumber}, indexpb.EncodeRow(&s.lastNumber))
	}
	s.isNumberChanged = false
	s.isConfigurationChanged = false
	s.writtenKeyHashes = nil
	s.historyBounds = nil
}

// getConfiguration returns the configuration of the mutation's bucket, or nil if it has none.
func (c *change) getConfiguration() *indexpb.BucketConfiguration {
	return c.machine.versions.configurations[indexkey.BucketID(c.mutation.Key)]
}

func (c *change) isBucketVersioned() bool {
	return c.getConfiguration().GetVersioning() != clusterpb.Versioning_VERSIONING_OFF
}

// configureBucket stores the mutation's configuration, unless the range has a later one.
func (c *change) configureBucket() (indexpb.Status, error) {
	configuration := c.mutation.Arguments.GetConfiguration()
	if configuration.GetVersion() > c.getConfiguration().GetVersion() {
		configuration.KeepProtection(c.getConfiguration())
		if configuration.Feed.GetId() != c.getConfiguration().GetFeed().GetId() {
			c.resetOutbox()
		}
		bucketID := indexkey.BucketID(c.mutation.Key)
		c.machine.versions.configurations[bucketID] = configuration
		c.machine.versions.isConfigurationChanged = true
		c.batch.SetLocal(makeConfigurationKey(bucketID), indexpb.EncodeRow(configuration))
	}
	c.result.Details = &indexpb.Details{NextKey: c.batch.Descriptor().EndKey}
	return indexpb.Status_OK, c.deleteObsoleteOutboxRows()
}

// setObjectRow is the only way in which a key gains an object row.
func (c *change) setObjectRow(row []byte) {
	state := &c.machine.versions
	if state.writtenKeyHashes == nil {
		state.writtenKeyHashes = make(map[uint64]struct{})
	}
	state.writtenKeyHashes[maphash.Bytes(keyHashSeed, c.mutation.Key)] = struct{}{}
	c.batch.Set(c.makeObjectKey(), row)
}

// loadReplacedObject is loadObject for a key that is probably new. A key that
// had no object row before the batch, and has gained none in it, has none: that needs no indexed batch.
func (c *change) loadReplacedObject() (*indexpb.Object, error) {
	state := &c.machine.versions
	_, isWritten := state.writtenKeyHashes[maphash.Bytes(keyHashSeed, c.mutation.Key)]
	if !isWritten && !state.isConfigurationChanged {
		if _, found, err := c.batch.PeekCommitted(c.makeObjectKey()); !found {
			return nil, err
		}
	}
	return loadObject(c.batch, c.mutation.Key)
}

// putVersion is putOrDeleteObject for a versioned bucket.
func (c *change) putVersion() (indexpb.Status, error) {
	if len(c.mutation.Row) == 0 {
		return indexpb.Status_BUCKET_VERSIONED, nil
	}
	previous, err := c.loadReplacedObject()
	if err != nil {
		return 0, err
	}
	if status := checkConditions(c.mutation.Arguments, previous); status != indexpb.Status_OK {
		return status, nil
	}
	return c.addVersion(c.mutation.Row, c.mutation.Kind != indexpb.Mutation_PUT, previous)
}

// addVersion makes row the current version of a key whose object row is previous, which may be nil.
func (c *change) addVersion(row []byte, isDeleteMarker bool, previous *indexpb.Object) (indexpb.Status, error) {
	status := indexpb.Status_CREATED_VERSION
	if previous != nil {
		c.supersedeVersion(previous)
	}
	// An overwrite does not delete the object row first, because undelete would take that for a deletion.
	if previous != nil && isDeleteMarker {
		c.deleteVersionRow(c.makeObjectKey(), previous)
	}
	if c.getConfiguration().Versioning == clusterpb.Versioning_VERSIONING_SUSPENDED {
		status = indexpb.Status_CREATED_NULL_VERSION
		nullVersion, _, err := loadVersion(c.batch, c.mutation.Key, &indexpb.VersionSelector{})
		if err != nil {
			return 0, err
		}
		if nullVersion != nil {
			if row, err = c.inheritFirstModifiedTime(row, nullVersion); err != nil {
				return 0, err
			}
			c.deleteHistoryRow(nullVersion)
			c.release(nullVersion.Locators)
		}
	}
	if err := c.recordWrite(row, isDeleteMarker, status == indexpb.Status_CREATED_VERSION); err != nil {
		return 0, err
	}
	state := &c.machine.versions
	state.lastNumber.Number++
	state.isNumberChanged = true
	row = indexpb.AppendVersionFields(row, state.lastNumber.Number, status == indexpb.Status_CREATED_VERSION)
	if !isDeleteMarker {
		if lock := c.buildNewLock(); lock != nil {
			row = indexpb.AppendLock(row, lock)
		}
		c.setObjectRow(row)
		return status, nil
	}
	var marker indexpb.Object
	if err := indexpb.DecodeRow(row, &marker); err != nil {
		return 0, err
	}
	marker.IsDeleteMarker = true
	c.setHistoryRow(&marker)
	return status, nil
}

func (c *change) deleteVersion() (indexpb.Status, error) {
	if c.mutation.Arguments.GetSelector() == nil {
		return indexpb.Status_INVALID, nil
	}
	version, isInHistory, err := loadVersion(c.batch, c.mutation.Key, c.mutation.Arguments.Selector)
	if version == nil || err != nil {
		return indexpb.Status_NOT_FOUND, err
	}
	if status := checkConditions(c.mutation.Arguments, version); status != indexpb.Status_OK {
		return status, nil
	}
	if !version.Lock.AllowsDeletion(c.mutation.Arguments.ReachedTime, c.mutation.Arguments.BypassesGovernance) {
		return indexpb.Status_LOCKED, nil
	}
	if err := c.recordVersionChange(indexpb.FeedEvent_DELETED, version, isInHistory); err != nil {
		return 0, err
	}
	c.release(version.Locators)
	if isInHistory {
		c.deleteHistoryRow(version)
	} else {
		c.deleteVersionRow(c.makeObjectKey(), version)
	}
	if version.IsDeleteMarker {
		return indexpb.Status_DELETED_MARKER, c.promoteNewestVersion(version)
	}
	return indexpb.Status_OK, c.promoteNewestVersion(version)
}

// promoteNewestVersion moves an object that has become current from the history to the object row.
// removed is the version whose deletion may have caused that, or nil.
func (c *change) promoteNewestVersion(removed *indexpb.Object) error {
	if _, found, err := c.batch.Get(c.makeObjectKey()); found || err != nil {
		return err
	}
	newest, err := c.loadFirstHistoryRow()
	if len(newest) == 0 || newest[0].IsDeleteMarker {
		return err
	}
	version := newest[0]
	c.deleteHistoryRow(version)
	// An expiry that examined the version before its restoration must fail, even if it becomes noncurrent again.
	version.MetadataVersionId++
	c.markRestored(version, truncateToSecond(computeNoncurrentSince(version, removed)) <= version.ModifiedMs)
	version.NoncurrentSinceMs = 0
	c.setObjectRow(indexpb.EncodeRow(version))
	return err
}

func (c *change) setTags() (indexpb.Status, error) {
	return c.modifyVersion(func(version *indexpb.Object) indexpb.Status {
		c.result.Details = &indexpb.Details{TaggedVersion: version.Selector()}
		version.Tags = c.mutation.Arguments.GetTags()
		version.MetadataVersionId++
		return indexpb.Status_OK
	})
}

// modifyVersion stores the selected version if modify returns OK for it.
func (c *change) modifyVersion(modify func(*indexpb.Object) indexpb.Status) (indexpb.Status, error) {
	version, isInHistory, err := loadVersion(c.batch, c.mutation.Key, c.mutation.Arguments.GetSelector())
	if version == nil || version.IsDeleteMarker || err != nil {
		return indexpb.Status_NOT_FOUND, err
	}
	if status := modify(version); status != indexpb.Status_OK {
		return status, nil
	}
	if isInHistory {
		c.setHistoryRow(version)
	} else {
		c.batch.Set(c.makeObjectKey(), indexpb.EncodeRow(version))
	}
	return indexpb.Status_OK, c.recordVersionChange(getModificationKind(c.mutation), version, isInHistory)
}
