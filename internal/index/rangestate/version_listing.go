package rangestate

import (
	"bytes"
	"cmp"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// versionIterator merges the object rows and the history rows of a span: by key, and then newest first.
type versionIterator struct {
	objects, history *replication.Iterator
	// The index keys at the two positions, or nil at the end.
	objectKey, historyKey []byte
	needsHistory          bool
	err                   error // The first error of an iterator, which a later seek would clear.
}

func (v *versionIterator) updateObjectKey(valid bool) {
	v.objectKey = nil
	v.err = cmp.Or(v.err, v.objects.Error())
	if valid {
		v.objectKey = bytes.Clone(v.objects.Key()[1:])
	}
}

func (v *versionIterator) updateHistoryKey(valid bool) {
	v.historyKey = nil
	v.err = cmp.Or(v.err, v.history.Error())
	if valid {
		v.historyKey = parseTerminatedKey(v.history.Key())
	}
}

func (v *versionIterator) seekKey(key []byte) {
	v.updateObjectKey(v.objects.SeekGE(MakeObjectKey(key)))
	v.updateHistoryKey(v.history.SeekGE(appendEscaped([]byte{prefixHistory}, key)))
}

// seekBelowVersion moves past the versions of key whose number is at least versionNumber, and returns
// the oldest of them, or nil.
func (v *versionIterator) seekBelowVersion(key []byte, versionNumber uint64) (*indexpb.Object, error) {
	v.seekKey(key)
	firstKey, source := v.peekRow()
	if !bytes.Equal(firstKey, key) {
		return nil, nil
	}
	skipped := new(indexpb.Object)
	if err := decodeIteratorRow(source, skipped); err != nil || skipped.VersionNumber < versionNumber {
		return nil, err
	}
	startRowKey := indexkey.Successor(makeHistoryKey(key, versionNumber))
	v.updateHistoryKey(v.history.SeekLT(startRowKey))
	if bytes.Equal(v.historyKey, key) {
		skipped = new(indexpb.Object)
		if err := decodeIteratorRow(v.history, skipped); err != nil {
			return nil, err
		}
	}
	v.updateObjectKey(v.objects.SeekGE(MakeObjectKey(indexkey.Successor(key))))
	v.updateHistoryKey(v.history.SeekGE(startRowKey))
	return skipped, nil
}

// peekRow returns the key of the next row and the iterator that is at it. The key is nil at the end.
func (v *versionIterator) peekRow() (key []byte, source *replication.Iterator) {
	if v.needsHistory && v.historyKey == nil {
		return nil, nil
	}
	if v.needsHistory && v.objectKey != nil && bytes.Compare(v.objectKey, v.historyKey) < 0 {
		v.updateObjectKey(v.objects.SeekGE(MakeObjectKey(v.historyKey)))
	}
	if v.historyKey == nil || (v.objectKey != nil && bytes.Compare(v.objectKey, v.historyKey) <= 0) {
		return v.objectKey, v.objects
	}
	return v.historyKey, v.history
}

func (v *versionIterator) advanceSource(source *replication.Iterator) {
	if source == v.objects {
		v.updateObjectKey(source.Next())
	} else {
		v.updateHistoryKey(source.Next())
	}
}

func (r *Reader) listVersions(read *indexpb.Read, details *indexpb.Details) error {
	keys := r.getListedSpan(read)
	objects, err := r.view.NewIterator(makeObjectSpan(keys))
	if err != nil {
		return err
	}
	defer objects.Close()
	history, err := r.view.NewIterator(makeHistorySpan(keys))
	if err != nil {
		return err
	}
	defer history.Close()
	versions := versionIterator{objects: objects, history: history, needsHistory: read.NeedsHistory}
	err = versions.fillPage(read, details)
	return cmp.Or(err, versions.err)
}

func (v *versionIterator) fillPage(read *indexpb.Read, details *indexpb.Details) (err error) {
	previousKey := read.Key
	var successor *indexpb.Object // The next newer version of the same key.
	if read.BelowVersionNumber == nil {
		v.seekKey(read.Key)
	} else {
		successor, err = v.seekBelowVersion(read.Key, *read.BelowVersionNumber)
	}
	if err != nil {
		return err
	}
	byteCount := 0
	for key, source := v.peekRow(); key != nil; key, source = v.peekRow() {
		if !bytes.Equal(key, previousKey) {
			successor = nil
		}
		if len(details.Versions) == getLimit(read) || byteCount >= maxScannedBytes && (successor == nil || !read.KeepsKeysWhole) {
			details.NextKey = key
			if successor != nil {
				details.NextBelowVersionNumber = new(successor.VersionNumber)
			}
			return nil
		}
		if commonPrefix := indexkey.CommonPrefix(key, len(read.Prefix), read.Delimiter); commonPrefix != nil {
			details.Versions = append(details.Versions, &indexpb.ListedVersion{Key: string(indexkey.Name(commonPrefix))})
			v.seekKey(skipCommonPrefix(commonPrefix, details))
			continue
		}
		version := new(indexpb.Object)
		if err := decodeIteratorRow(source, version); err != nil {
			return err
		}
		byteCount += version.SizeVT()
		removeUnlistedFields(version, read)
		details.Versions = append(details.Versions, &indexpb.ListedVersion{
			Key: string(indexkey.Name(key)), Object: version, IsLatest: successor == nil, NoncurrentSinceMs: computeNoncurrentSince(version, successor),
		})
		successor = version
		previousKey = key
		v.advanceSource(source)
	}
	return nil
}

func removeUnlistedFields(version *indexpb.Object, read *indexpb.Read) {
	version.Checksum = nil
	version.ContentType = ""
	version.Headers = nil
	version.UploadId = nil
	if !read.IncludesEnvelopes {
		version.Envelope, version.Parts = nil, nil
	}
	if !read.IncludesTags {
		version.Tags = nil
	}
	if !read.IncludesLocators {
		version.Locators = nil
	}
}
