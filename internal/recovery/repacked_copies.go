package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/nametable"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance/audit"
)

// relocationsPerMutation bounds the size of one mutation.
const relocationsPerMutation = 256

// copySearch is the result of a search for the copies of the records of dangling entries.
type copySearch struct {
	// isDangling holds the extents of those entries.
	isDangling map[uint64]bool
	// recordsByKey has each of their keys, and its records in the later extents.
	recordsByKey map[index.Key][]format.RecordEntry
	// unscannedRows are the later extents whose records may be missing from recordsByKey.
	unscannedRows []*clusterpb.Extent
	// isScanned holds the later extents whose records are all in recordsByKey.
	isScanned map[uint64]bool
	// unnamedKeys has, for each extent with a readable name table, the selected keys by the index of their name.
	unnamedKeys map[uint64]map[uint32]index.Key
	// mutex guards the fields during the scans.
	mutex sync.Mutex
}

// searchCopies scans the extents to which the repacker may have copied the records of entries.
func (c *Client) searchCopies(ctx context.Context, extentReader *reader.Reader, entries []audit.DanglingEntry, table filteredTable) (*copySearch, error) {
	search := &copySearch{
		isDangling: map[uint64]bool{}, isScanned: map[uint64]bool{}, recordsByKey: map[index.Key][]format.RecordEntry{}, unnamedKeys: map[uint64]map[uint32]index.Key{},
	}
	var firstSequence uint64 = math.MaxUint64
	for _, entry := range entries {
		search.isDangling[entry.ExtentID] = true
		search.recordsByKey[index.Key{BucketID: entry.BucketID, Name: entry.Key}] = nil
		firstSequence = min(firstSequence, cluster.GetExtentSequence(entry.ExtentID))
	}
	rows, err := c.listRecentExtents(ctx, time.Time{})
	if err != nil {
		return nil, err
	}
	rows = slices.DeleteFunc(rows, func(row *clusterpb.Extent) bool {
		return cluster.GetExtentSequence(row.Id) <= firstSequence // An output is allocated after its inputs.
	})
	// A second pass reads the extents with unnamed records again, once the first has found their tables.
	var postponedRows []*clusterpb.Extent
	for _, isSecondPass := range []bool{false, true} {
		var scans errgroup.Group
		scans.SetLimit(maxConcurrentExtents)
		for _, row := range rows {
			scans.Go(func() error {
				var records []format.RecordEntry
				isComplete := false
				if !table.isOmitted(row.Id) && !search.isDangling[row.Id] {
					var err error
					records, err = scanRecords(ctx, extentReader, row) // The keys of the other records remain dangling, and are reported.
					isComplete = err == nil && !row.HasProvisionalSeal && row.BlockCount > 0
				}
				search.addNameTable(ctx, extentReader, records)
				search.mutex.Lock()
				defer search.mutex.Unlock()
				if !isSecondPass && slices.ContainsFunc(records, isUnnamedRecord) {
					postponedRows = append(postponedRows, row)
				} else if !search.addRecords(records) || !isComplete {
					search.unscannedRows = append(search.unscannedRows, row)
				} else {
					search.isScanned[row.Id] = true
				}
				return nil
			})
		}
		_ = scans.Wait() // No scan returns an error.
		rows = postponedRows
	}
	return search, ctx.Err()
}

// addRecords keeps those of records that have a selected key. It reports false if some have no name table.
func (s *copySearch) addRecords(records []format.RecordEntry) (hasAllNames bool) {
	hasAllNames = true
	for _, record := range records {
		key := index.Key{BucketID: record.BucketID, Name: record.Key}
		if reference, isUnnamed := nametable.ParseReference(record.Owner); isUnnamed {
			keys := s.unnamedKeys[record.Locator.ExtentId]
			key, hasAllNames = keys[reference.Index], hasAllNames && keys != nil
			record.BucketID, record.Key = key.BucketID, key.Name
		}
		if others, isSelected := s.recordsByKey[key]; isSelected {
			s.recordsByKey[key] = append(others, record)
		}
	}
	return hasAllNames
}

// relocateToRepackedCopies repeats the relocations that a recovery has lost, for the dangling entries whose records the
// repacker has copied. Nothing refers to those copies, so the collector would delete them after the release.
func (c *Client) relocateToRepackedCopies(ctx context.Context, extentReader *reader.Reader, search *copySearch) error {
	keys := &keyring.Cache{Source: c.control, GetMasterKey: func() *encryption.MasterKey { return c.MasterKey }}
	var repairs errgroup.Group
	repairs.SetLimit(concurrentRowReads)
	for key, records := range search.recordsByKey {
		if len(records) == 0 {
			continue
		}
		repairs.Go(func() error {
			if err := c.relocateKey(ctx, extentReader, keys, key, slices.Clone(records), search.isDangling); err != nil {
				return fmt.Errorf("key %q in bucket %d: %w", key.Name, key.BucketID, err)
			}
			return nil
		})
	}
	return cmp.Or(repairs.Wait(), ctx.Err())
}

// relocateKey replaces the locators of key in the extents of isDangling by their copies among records.
func (c *Client) relocateKey(
	ctx context.Context, extentReader *reader.Reader, keys *keyring.Cache, key index.Key, records []format.RecordEntry, isDangling map[uint64]bool,
) error {
	references, err := c.index.GetReferences(ctx, []index.Key{key})
	if err != nil {
		return err
	}
	versions, err := c.listVersions(ctx, key)
	if err != nil {
		return err
	}
	if err := c.loadStreams(ctx, key, versions, isDangling); err != nil {
		return err
	}
	readRecord := func(locator *clusterpb.Locator, visit func([]byte)) bool {
		data, err := extentReader.Read(ctx, locator, 0, int(locator.Length))
		if err == nil { // Otherwise the key may remain dangling, and is then reported.
			visit(data.Bytes)
		}
		data.Release()
		return err == nil
	}
	var keyErr error
	openKey := func(envelope []byte) (*encryption.DataKey, error) {
		dataKey, _, err := keys.OpenEnvelope(ctx, envelope)
		keyErr = cmp.Or(keyErr, err)
		return dataKey, err
	}
	relocations := planRelocations(versions, references[0].Locators, records, isDangling, contentReader{readRecord, openKey})
	if errors.Is(keyErr, encryption.ErrWrongKey) && c.ReplacementKey == nil { // The release would delete the copies.
		return fmt.Errorf("its copies cannot be verified; put the cluster's master-key.json into the security directory of this command, and repeat it: %w", keyErr)
	} else if errors.Is(keyErr, flow.ErrControlUnavailable) {
		return keyErr
	}
	relocations = slices.DeleteFunc(relocations, func(relocation *indexpb.Relocation) bool {
		return !slices.ContainsFunc(relocation.OldLocators, func(locator *clusterpb.Locator) bool { return isDangling[locator.ExtentId] })
	})
	for chunk := range slices.Chunk(relocations, relocationsPerMutation) {
		// The condition fails if a client, or another copy, has replaced the locators.
		if err := c.index.Relocate(ctx, key, c.control.Map().Header.Epoch, chunk...); err != nil && !errors.Is(err, index.ErrConditionFailed) {
			return err
		}
	}
	return nil
}

// listVersions returns the rows of key, with their locators.
func (c *Client) listVersions(ctx context.Context, key index.Key) (rows []*indexpb.Object, err error) {
	const pageSize = 1000
	scan := index.VersionScan{Prefix: indexkey.Encode(key.BucketID, key.Name), Limit: pageSize, IncludesLocators: true}
	for cursor := (index.VersionCursor{Key: scan.Prefix}); bytes.Equal(cursor.Key, scan.Prefix); {
		var page []*indexpb.ListedVersion
		if page, cursor, err = c.index.ScanVersions(ctx, scan, cursor); errors.Is(err, index.ErrBucketDeleted) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		for _, version := range page {
			if version.Key == key.Name {
				rows = append(rows, version.Object)
			}
		}
	}
	return rows, nil
}

// loadStreams sets the parts and the envelope, which a listing omits, of those of versions that have a locator in isDangling.
func (c *Client) loadStreams(ctx context.Context, key index.Key, versions []*indexpb.Object, isDangling map[uint64]bool) error {
	var reads errgroup.Group
	reads.SetLimit(concurrentRowReads)
	for _, version := range versions {
		if !refersToAny(version.Locators, isDangling) {
			continue
		}
		reads.Go(func() error {
			row, err := c.index.GetVersion(ctx, key, version.Selector())
			version.Parts, version.Envelope = row.GetParts(), row.GetEnvelope()
			if errors.Is(err, index.ErrNotFound) || errors.Is(err, index.ErrBucketDeleted) {
				return nil
			}
			return err
		})
	}
	return reads.Wait()
}

// planRelocations is matchVersions, and matchByETag for each of versions that keeps a dangling locator after that.
func planRelocations(
	versions []*indexpb.Object, allLocators []*clusterpb.Locator, records []format.RecordEntry, isDangling map[uint64]bool, content contentReader,
) (relocations []*indexpb.Relocation) {
	records = removeUnreadableDuplicates(records, content.readRecord)
	slices.SortStableFunc(records, func(a, b format.RecordEntry) int {
		return cmp.Compare(cluster.GetExtentSequence(a.Locator.ExtentId), cluster.GetExtentSequence(b.Locator.ExtentId))
	})
	seedMatches := matchVersions(versions, allLocators, records, isDangling)
	isMatched := map[*clusterpb.Locator]bool{}
	for _, match := range seedMatches {
		for _, locator := range match.OldLocators {
			isMatched[locator] = true
		}
	}
	recordsByVersion := groupByVersion(records)
	for _, version := range versions {
		if !slices.ContainsFunc(version.Locators, func(locator *clusterpb.Locator) bool { return isDangling[locator.ExtentId] && !isMatched[locator] }) {
			continue
		}
		candidates := records
		if version.PartCount == 0 {
			candidates = slices.Concat(recordsByVersion[version.VersionId], recordsByVersion[unknownVersionID])
		}
		relocations = append(relocations, matchByETag(version, candidates, isDangling, content)...)
	}
	return append(relocations, seedMatches...)
}

// removeUnreadableDuplicates reads the records that have several copies. The repacker abandons an output that it cannot read
// back, and writes another.
func removeUnreadableDuplicates(records []format.RecordEntry, readRecord recordReader) []format.RecordEntry {
	copyCounts := map[recordSignature]int{}
	for _, record := range records {
		copyCounts[getSignature(record.Locator)]++
	}
	return slices.DeleteFunc(records, func(record format.RecordEntry) bool {
		return copyCounts[getSignature(record.Locator)] > 1 && !readRecord(record.Locator, func([]byte) {})
	})
}

func groupByVersion(records []format.RecordEntry) map[uint64][]format.RecordEntry {
	recordsByVersion := map[uint64][]format.RecordEntry{}
	for _, record := range records {
		recordsByVersion[record.VersionID] = append(recordsByVersion[record.VersionID], record)
	}
	return recordsByVersion
}

// maxUnverifiedPairs keeps the probability that one seed of a key matches by chance below one in a million.
const maxUnverifiedPairs = 1 << 12

// matchVersions is matchCopies for each of versions, and for the rest of allLocators, which belong to incomplete uploads.
// A seed alone is no proof, so a record must also have its version's ID. The ID of a part is unknown: its copy counts
// only if every dangling locator of that version has one, and if two seeds match or the key has few candidates.
func matchVersions(
	versions []*indexpb.Object, allLocators []*clusterpb.Locator, records []format.RecordEntry, isDangling map[uint64]bool,
) (relocations []*indexpb.Relocation) {
	recordsByVersion := groupByVersion(records)
	type position struct {
		extentID            uint64
		stripeBlock, offset uint32
	}
	locate := func(locator *clusterpb.Locator) position {
		return position{locator.ExtentId, locator.StripeBlock, locator.Offset}
	}
	isInVersion := map[position]bool{}
	var partLists [][]*clusterpb.Locator
	for _, version := range versions {
		for _, locator := range version.Locators {
			isInVersion[locate(locator)] = true
		}
		if version.PartCount == 0 {
			relocations = append(relocations, matchCopies(version.Locators, recordsByVersion[version.VersionId])...)
		} else {
			partLists = append(partLists, version.Locators)
		}
	}
	partLists = append(partLists, slices.DeleteFunc(slices.Clone(allLocators), func(locator *clusterpb.Locator) bool { return isInVersion[locate(locator)] }))
	for _, locators := range partLists {
		unmatched := map[position]bool{}
		for _, locator := range locators {
			if isDangling[locator.ExtentId] {
				unmatched[locate(locator)] = true
			}
		}
		if len(unmatched) == 0 {
			continue
		}
		matches := matchCopies(locators, records)
		for _, match := range matches {
			for _, locator := range match.OldLocators {
				delete(unmatched, locate(locator))
			}
		}
		if len(unmatched) == 0 && (len(matches) > 1 || len(partLists)*len(records) <= maxUnverifiedPairs) {
			relocations = append(relocations, matches...)
		}
	}
	return relocations
}

// recordSignature is the sum of the checksum seeds and of the lengths of consecutive records. Repacking preserves it.
type recordSignature struct{ seed, length uint32 }

func getSignature(locator *clusterpb.Locator) recordSignature {
	return recordSignature{locator.ChecksumSeed, locator.Length}
}

// matchCopies returns a relocation, longest first, for each of records that is a copy of consecutive locators. Seeds have only
// 32 bits, so it skips a signature that several runs of locators, or records of several versions, share.
func matchCopies(locators []*clusterpb.Locator, records []format.RecordEntry) (relocations []*indexpb.Relocation) {
	copies := map[recordSignature][]format.RecordEntry{}
	for _, record := range records {
		signature := getSignature(record.Locator)
		copies[signature] = append(copies[signature], record)
	}
	runs := map[recordSignature][][]*clusterpb.Locator{}
	for start := range locators {
		var signature recordSignature
		for end := start; end < len(locators) && signature.length+locators[end].Length <= format.MaxRecordSize; end++ {
			signature = recordSignature{signature.seed + locators[end].ChecksumSeed, signature.length + locators[end].Length}
			if len(copies[signature]) > 0 {
				runs[signature] = append(runs[signature], locators[start:end+1])
			}
		}
	}
	for signature, matches := range runs {
		first := copies[signature][0]
		if len(matches) == 1 && !slices.ContainsFunc(copies[signature], func(other format.RecordEntry) bool { return other.Owner != first.Owner }) {
			relocations = append(relocations, &indexpb.Relocation{OldLocators: matches[0], NewLocator: first.Locator})
		}
	}
	slices.SortFunc(relocations, func(a, b *indexpb.Relocation) int { return cmp.Compare(b.NewLocator.Length, a.NewLocator.Length) })
	return relocations
}
