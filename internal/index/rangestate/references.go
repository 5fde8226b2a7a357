package rangestate

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// maxScannedBytes bounds the rows that one page of references decodes, apart from its last key.
const maxScannedBytes = 4 << 20

var errPageFull = errors.New("page is full")

func (r *Reader) readReferences(key []byte, details *indexpb.Details) error {
	object, err := loadObject(r.view, key)
	if err != nil {
		return err
	}
	details.NextKey, details.Locators = nil, object.GetLocators()
	if details.EpochFloor, err = loadEpochFloor(r.view); err != nil {
		return err
	}
	return scanUploadRows(r.view, makePrefixSpan(makeUploadsPrefix(key)), func(_ []byte, part *indexpb.Part) error {
		details.Locators = append(details.Locators, part.GetLocators()...)
		return nil
	})
}

// referencePage collects all rows of the keys in span, and shortens span when it is full.
type referencePage struct {
	span      indexkey.Span
	keys      map[string]*indexpb.KeyReferences
	limit     int
	lastKey   []byte // Of the current pass, as are the counts.
	keyCount  int
	byteCount int
}

// addRow returns the entry for a row of key, or errPageFull.
func (p *referencePage) addRow(key, row []byte) (*indexpb.KeyReferences, error) {
	if !bytes.Equal(key, p.lastKey) {
		p.lastKey = bytes.Clone(key)
		if p.keyCount >= p.limit || p.byteCount >= maxScannedBytes {
			p.span.End = p.lastKey
			return nil, errPageFull
		}
		p.keyCount++
	}
	p.byteCount += len(row)
	entry := p.keys[string(key)]
	if entry == nil {
		entry = &indexpb.KeyReferences{BucketId: indexkey.BucketID(key), Key: string(indexkey.Name(key))}
		p.keys[string(key)] = entry
	}
	return entry, nil
}

func (p *referencePage) addObjectRow(rowKey, row []byte) error {
	entry, err := p.addRow(rowKey[1:], row)
	if err != nil {
		return err
	}
	var object indexpb.Object
	err = indexpb.DecodeRow(row, &object)
	entry.Locators = object.Locators
	return err
}

func (p *referencePage) addUploadRow(rowKey, row []byte) error {
	key, isPart := parseUploadKey(rowKey)
	entry, err := p.addRow(key, row)
	if err != nil {
		return err
	}
	if isPart {
		var part indexpb.Part
		err = indexpb.DecodeRow(row, &part)
		entry.Locators = append(entry.Locators, part.Locators...)
		return err
	}
	var upload indexpb.Upload
	err = indexpb.DecodeRow(row, &upload)
	entry.Uploads = append(entry.Uploads, &indexpb.Upload{UploadId: upload.UploadId, InitiatedMs: upload.InitiatedMs})
	return err
}

func (r *Reader) scanReferences(read *indexpb.Read, details *indexpb.Details) error {
	page := referencePage{
		span: indexkey.Span{Start: read.Key, End: r.view.Descriptor().EndKey},
		keys: make(map[string]*indexpb.KeyReferences), limit: max(1, getLimit(read)),
	}
	if err := r.view.Scan(makeObjectSpan(page.span), page.addObjectRow); err != nil && !errors.Is(err, errPageFull) {
		return err
	}
	page.lastKey, page.keyCount, page.byteCount = nil, 0, 0
	if err := r.view.Scan(makeUploadSpan(page.span), page.addUploadRow); err != nil && !errors.Is(err, errPageFull) {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(page.keys)) {
		if page.span.Contains([]byte(key)) {
			details.Keys = append(details.Keys, page.keys[key])
		}
	}
	details.NextKey = page.span.End
	return nil
}
