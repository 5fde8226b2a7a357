package rangestate

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// maxScannedBytes bounds the rows that one page of references decodes, apart from its last key, and the
// part rows or history rows of one key whose locators it returns.
const maxScannedBytes = 4 << 20

var errPageFull = errors.New("page is full")

// selectLocators removes the locators outside the sorted extentIDs, unless that list is empty.
func selectLocators(locators []*clusterpb.Locator, extentIDs []uint64) []*clusterpb.Locator {
	if len(extentIDs) == 0 {
		return locators
	}
	return slices.DeleteFunc(locators, func(locator *clusterpb.Locator) bool {
		_, isSelected := slices.BinarySearch(extentIDs, locator.ExtentId)
		return !isSelected
	})
}

func (r *Reader) readReferences(read *indexpb.Read, details *indexpb.Details) (err error) {
	details.NextKey = nil
	if details.EpochFloor, err = loadEpochFloor(r.view); err != nil {
		return err
	}
	return visitLocatorRows(r.view, read.Key, read.ExtentIds, func(row locatorRow) {
		if locators := selectLocators(*row.locators, read.ExtentIds); len(locators) > 0 {
			details.IsEncrypted = row.message.IsEncrypted() && (details.IsEncrypted || len(details.Locators) == 0)
			details.Locators = append(details.Locators, locators...)
		}
	})
}

// referencePage collects all rows of the keys in span, and shortens span when it is full.
type referencePage struct {
	span      indexkey.Span
	extentIDs []uint64
	keys      map[string]*indexpb.KeyReferences
	limit     int
	lastKey   []byte // Of the current pass, as are the counts.
	keyCount  int
	byteCount int
	// The bytes and the locators of the part rows of lastKey.
	partBytes, partLocatorCount int
}

// countRow accounts for a row of key, or returns errPageFull.
func (p *referencePage) countRow(key, row []byte) error {
	if !bytes.Equal(key, p.lastKey) {
		p.lastKey, p.partBytes, p.partLocatorCount = append(p.lastKey[:0], key...), 0, 0
		if p.keyCount >= p.limit || p.byteCount >= maxScannedBytes {
			p.span.End = bytes.Clone(key)
			return errPageFull
		}
		p.keyCount++
	}
	p.byteCount += len(row)
	return nil
}

// addLocators returns the entry of key, or nil if the scan selects extents and no locator is in them.
func (p *referencePage) addLocators(key []byte, locators []*clusterpb.Locator) *indexpb.KeyReferences {
	if locators = selectLocators(locators, p.extentIDs); len(locators) == 0 && len(p.extentIDs) > 0 {
		return nil
	}
	entry := p.keys[string(key)]
	if entry == nil {
		entry = &indexpb.KeyReferences{BucketId: indexkey.BucketID(key), Key: string(indexkey.Name(key))}
		p.keys[string(key)] = entry
	}
	entry.Locators = append(entry.Locators, locators...)
	return entry
}

func (p *referencePage) addObjectRow(rowKey, row []byte) error {
	if err := p.countRow(rowKey[1:], row); err != nil {
		return err
	}
	var object indexpb.Object
	err := indexpb.DecodeRow(row, &object)
	p.addLocators(rowKey[1:], object.Locators)
	return err
}

func (p *referencePage) addUploadRow(rowKey, row []byte) error {
	key, isPart := parseUploadKey(rowKey)
	if err := p.countRow(key, row); err != nil {
		return err
	}
	if isPart {
		return p.addPartRow(key, row)
	}
	var upload indexpb.Upload
	err := indexpb.DecodeRow(row, &upload)
	if entry := p.addLocators(key, nil); entry != nil {
		entry.Uploads = append(entry.Uploads, &indexpb.Upload{UploadId: upload.UploadId, InitiatedMs: upload.InitiatedMs})
	}
	return err
}

func (p *referencePage) addPartRow(key, row []byte) error {
	if p.partBytes += len(row); p.partBytes > maxScannedBytes && len(p.extentIDs) == 0 {
		entry := p.addLocators(key, nil)
		entry.Locators, entry.PartsOmitted, p.partLocatorCount = entry.Locators[:len(entry.Locators)-p.partLocatorCount], true, 0
		return nil
	}
	var part indexpb.Part
	err := indexpb.DecodeRow(row, &part)
	p.partLocatorCount += len(part.Locators)
	p.addLocators(key, part.Locators)
	return err
}

func (p *referencePage) addObjects(reader rowReader, span replication.Span) error {
	return reader.Scan(span, p.addObjectRow)
}

func (p *referencePage) addUploads(reader rowReader, span replication.Span) error {
	return reader.Scan(span, p.addUploadRow)
}

func (p *referencePage) addHistories(reader rowReader, span replication.Span) error {
	iterator, err := reader.NewIterator(span)
	if err != nil {
		return err
	}
	defer iterator.Close()
	for valid := iterator.First(); valid; {
		key := parseTerminatedKey(iterator.Key())
		if err := p.addHistory(reader, key); err != nil {
			return err
		}
		valid = iterator.SeekGE(indexkey.PrefixEnd(makeHistoryPrefix(key)))
	}
	return iterator.Error()
}

func (p *referencePage) addHistory(reader rowReader, key []byte) error {
	if err := p.countRow(key, nil); err != nil {
		return err
	}
	var locators []*clusterpb.Locator
	historyBytes := 0
	err := visitHistory(reader, key, p.extentIDs, func(version *indexpb.Object) error {
		historyBytes += version.SizeVT()
		if historyBytes > maxScannedBytes && len(p.extentIDs) == 0 {
			return errPageFull
		}
		locators = append(locators, selectLocators(version.Locators, p.extentIDs)...)
		return nil
	})
	p.byteCount += historyBytes
	if errors.Is(err, errPageFull) {
		p.addLocators(key, nil).HistoryOmitted = true
		return nil
	}
	p.addLocators(key, locators)
	return err
}

func (r *Reader) scanReferences(read *indexpb.Read, details *indexpb.Details) error {
	page := referencePage{
		span: indexkey.Span{Start: read.Key, End: r.view.Descriptor().EndKey}, extentIDs: read.ExtentIds,
		keys: make(map[string]*indexpb.KeyReferences), limit: max(1, getLimit(read)),
	}
	for _, kind := range locatorRowKinds {
		page.lastKey, page.keyCount, page.byteCount = nil, 0, 0
		if err := kind.addToPage(&page, r.view, kind.makeSpan(page.span)); err != nil && !errors.Is(err, errPageFull) {
			return err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(page.keys)) {
		if page.span.Contains([]byte(key)) {
			details.Keys = append(details.Keys, page.keys[key])
		}
	}
	details.NextKey = page.span.End
	return nil
}
