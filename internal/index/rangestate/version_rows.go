package rangestate

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// The history of a key is its noncurrent versions and its delete markers, newest first. The object
// row, if the key has one, is newer than all of them, so GET and LIST_OBJECTS pay nothing for the
// history. Without an object row, the history is empty or starts with a delete marker.
//
// Lookup rows find a history row by its version ID and by each of its extents. No request therefore
// scans the history of a key, however long it is.

// The byte after the index key in the key of a lookup row.
const (
	lookupByExtent    = 'e' // + extent ID + version number
	lookupByVersionID = 'i' // + version ID, or nothing for the null version
)

func makeHistoryPrefix(key []byte) []byte { return appendTerminated([]byte{prefixHistory}, key) }

func makeHistoryKey(key []byte, versionNumber uint64) []byte {
	return binary.BigEndian.AppendUint64(makeHistoryPrefix(key), ^versionNumber)
}

func makeLookupPrefix(key []byte, kind byte) []byte {
	return append(appendTerminated([]byte{prefixLookup}, key), kind)
}

func makeVersionLookupKey(key []byte, selector *indexpb.VersionSelector) []byte {
	rowKey := makeLookupPrefix(key, lookupByVersionID)
	if !selector.HasVersionId {
		return rowKey
	}
	return binary.BigEndian.AppendUint64(rowKey, selector.VersionId)
}

func makeExtentLookupPrefix(key []byte, extentID uint64) []byte {
	return binary.BigEndian.AppendUint64(makeLookupPrefix(key, lookupByExtent), extentID)
}

// listExtentIDs returns the distinct extents of locators in ascending order.
func listExtentIDs(locators []*clusterpb.Locator) []uint64 {
	extentIDs := make([]uint64, len(locators))
	for i, locator := range locators {
		extentIDs[i] = locator.ExtentId
	}
	slices.Sort(extentIDs)
	return slices.Compact(extentIDs)
}

func listLookupKeys(key []byte, version *indexpb.Object) [][]byte {
	rowKeys := [][]byte{makeVersionLookupKey(key, version.Selector())}
	for _, extentID := range listExtentIDs(version.Locators) {
		rowKeys = append(rowKeys, binary.BigEndian.AppendUint64(makeExtentLookupPrefix(key, extentID), version.VersionNumber))
	}
	return rowKeys
}

func (c *change) setHistoryRow(version *indexpb.Object) {
	bounds := c.machine.versions.historyBounds
	if bound, found := bounds[string(c.mutation.Key)]; found {
		bounds[string(c.mutation.Key)] = max(bound, version.VersionNumber)
	}
	c.finalizeTime(version) // Only a current object can be confirmed.
	c.batch.Set(makeHistoryKey(c.mutation.Key, version.VersionNumber), indexpb.EncodeRow(version))
	target := indexpb.EncodeRow(&indexpb.VersionNumber{Number: version.VersionNumber})
	for _, rowKey := range listLookupKeys(c.mutation.Key, version) {
		c.batch.Set(rowKey, target)
	}
}

// deleteVersionRow deletes the object row or history row that holds version, which is nil if the row is absent.
// The change log gets the row again first, so that undelete finds the value there and needs no earlier state.
func (c *change) deleteVersionRow(rowKey []byte, version *indexpb.Object) {
	if version == nil {
		c.batch.Delete(rowKey)
		return
	}
	c.recordDeletedTime(version)
	c.batch.DeleteRow(rowKey, indexpb.EncodeRow(version))
}

func (c *change) deleteHistoryRow(version *indexpb.Object) {
	c.deleteVersionRow(makeHistoryKey(c.mutation.Key, version.VersionNumber), version)
	c.deleteLookupRows(version)
}

func (c *change) deleteLookupRows(version *indexpb.Object) {
	for _, rowKey := range listLookupKeys(c.mutation.Key, version) {
		c.batch.Delete(rowKey)
	}
}

// loadLookupTarget returns the history row that a lookup row refers to.
func loadLookupTarget(reader rowReader, key []byte, versionNumber uint64) (*indexpb.Object, error) {
	version, err := loadObjectRow(reader.Get, makeHistoryKey(key, versionNumber))
	if version == nil && err == nil {
		err = fmt.Errorf("key %s has a lookup row for version number %d, and no such history row", indexkey.Format(key), versionNumber)
	}
	return version, err
}

// loadVersion returns the version of key that selector names, or nil. A nil selector names the object row.
func loadVersion(reader rowReader, key []byte, selector *indexpb.VersionSelector) (version *indexpb.Object, isInHistory bool, err error) {
	version, err = loadObject(reader, key)
	if err != nil || selector == nil || (version != nil && selector.EqualVT(version.Selector())) {
		return version, false, err
	}
	var target indexpb.VersionNumber
	found, err := loadRow(reader.Get, makeVersionLookupKey(key, selector), &target)
	if !found || err != nil {
		return nil, false, err
	}
	version, err = loadLookupTarget(reader, key, target.Number)
	return version, true, err
}

// loadFirstHistoryRow is loadNewestHistory for one version of the mutation's key. It uses and updates historyBounds.
func (c *change) loadFirstHistoryRow() ([]*indexpb.Object, error) {
	state, key := &c.machine.versions, c.mutation.Key
	span := makePrefixSpan(makeHistoryPrefix(key))
	if bound, found := state.historyBounds[string(key)]; found {
		span.Start = makeHistoryKey(key, bound)
	}
	newest, err := loadHistorySpan(c.batch, span, 1)
	if len(newest) > 0 {
		if state.historyBounds == nil {
			state.historyBounds = make(map[string]uint64)
		}
		state.historyBounds[string(key)] = newest[0].VersionNumber
	}
	return newest, err
}

// loadNewestHistory returns at most limit versions from the start of the history of key.
func loadNewestHistory(reader rowReader, key []byte, limit int) ([]*indexpb.Object, error) {
	return loadHistorySpan(reader, makePrefixSpan(makeHistoryPrefix(key)), limit)
}

func loadHistorySpan(reader rowReader, span replication.Span, limit int) ([]*indexpb.Object, error) {
	iterator, err := reader.NewIterator(span)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	var versions []*indexpb.Object
	for valid := iterator.First(); valid; valid = len(versions) < limit && iterator.Next() {
		version := new(indexpb.Object)
		if err := decodeIteratorRow(iterator, version); err != nil {
			return nil, err
		}
		versions = append(versions, version)
	}
	return versions, iterator.Error()
}

// visitHistory calls visit once for each history row of key that has a locator in the sorted
// extentIDs, or for every row if that list is empty.
func visitHistory(reader rowReader, key []byte, extentIDs []uint64, visit func(*indexpb.Object) error) error {
	if len(extentIDs) == 0 {
		return reader.Scan(makePrefixSpan(makeHistoryPrefix(key)), func(_, row []byte) error {
			version := new(indexpb.Object)
			if err := indexpb.DecodeRow(row, version); err != nil {
				return err
			}
			return visit(version)
		})
	}
	numbers, err := findVersionNumbers(reader, key, extentIDs)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		version, err := loadLookupTarget(reader, key, number)
		if err != nil {
			return err
		}
		if err := visit(version); err != nil {
			return err
		}
	}
	return nil
}

// findVersionNumbers returns the distinct numbers of the history rows of key that refer to the sorted extentIDs.
func findVersionNumbers(reader rowReader, key []byte, extentIDs []uint64) ([]uint64, error) {
	prefix := makeLookupPrefix(key, lookupByExtent)
	iterator, err := reader.NewIterator(makePrefixSpan(prefix))
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	var numbers []uint64
	for valid := iterator.SeekGE(makeExtentLookupPrefix(key, extentIDs[0])); valid; {
		suffix := iterator.Key()[len(prefix):]
		i, isSelected := slices.BinarySearch(extentIDs, binary.BigEndian.Uint64(suffix))
		if isSelected {
			numbers = append(numbers, binary.BigEndian.Uint64(suffix[8:]))
			valid = iterator.Next()
		} else {
			valid = i < len(extentIDs) && iterator.SeekGE(makeExtentLookupPrefix(key, extentIDs[i]))
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), iterator.Error()
}
