package rangestate

import (
	"bytes"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

func decodeIteratorRow(iterator *replication.Iterator, message rpc.Message) error {
	row, err := iterator.ValueAndErr()
	if err != nil {
		return err
	}
	return indexpb.DecodeRow(row, message)
}

// getListedSpan returns the keys of the range that a listing covers.
func (r *Reader) getListedSpan(read *indexpb.Read) indexkey.Span {
	return indexkey.Span{Start: read.Key, End: indexkey.PrefixEnd(read.Prefix)}.Intersect(GetSpan(r.view.Descriptor()))
}

// skipCommonPrefix returns the first key after commonPrefix. If that is beyond the range, the
// listing continues there, so that later ranges do not repeat the prefix.
func skipCommonPrefix(commonPrefix []byte, details *indexpb.Details) []byte {
	next := indexkey.PrefixEnd(commonPrefix)
	if len(details.NextKey) > 0 && bytes.Compare(next, details.NextKey) > 0 {
		details.NextKey = next
	}
	return next
}

func (r *Reader) listObjects(read *indexpb.Read, result *indexpb.Result) error {
	iterator, err := r.view.NewIterator(makeObjectSpan(r.getListedSpan(read)))
	if err != nil {
		return err
	}
	defer iterator.Close()
	const typicalEntrySize = 96
	for valid, entryCount := iterator.First(), 0; valid; entryCount++ {
		key := iterator.Key()[1:]
		if entryCount == getLimit(read) {
			result.Details.NextKey = bytes.Clone(key)
			break
		}
		if entryCount == 16 {
			result.Row = append(make([]byte, 0, len(result.Row)+min(getLimit(read), 1024)*typicalEntrySize), result.Row...)
		}
		if commonPrefix := indexkey.CommonPrefix(key, len(read.Prefix), read.Delimiter); commonPrefix != nil {
			result.Row = indexpb.AppendListedPrefix(result.Row, indexkey.Name(commonPrefix))
			valid = iterator.SeekGE(MakeObjectKey(skipCommonPrefix(commonPrefix, result.Details)))
			continue
		}
		row, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if result.Row, err = indexpb.AppendListedObject(result.Row, indexkey.Name(key), row); err != nil {
			return err
		}
		valid = iterator.Next()
	}
	return iterator.Error()
}

// listUploads differs from listObjects in that a page can end between two uploads of one key.
// The client then continues from the last entry, and not from NextKey.
func (r *Reader) listUploads(read *indexpb.Read, details *indexpb.Details) error {
	span := makeUploadSpan(r.getListedSpan(read))
	iterator, err := r.view.NewIterator(span)
	if err != nil {
		return err
	}
	defer iterator.Close()
	next := span.Start
	if len(read.UploadId) > 0 {
		next = indexkey.PrefixEnd(makeUploadKey(read.Key, read.UploadId))
	}
	for len(details.Uploads) < getLimit(read) && iterator.SeekGE(next) {
		key, _ := parseUploadKey(iterator.Key())
		entry := new(indexpb.ListedUpload)
		if commonPrefix := indexkey.CommonPrefix(key, len(read.Prefix), read.Delimiter); commonPrefix != nil {
			key = commonPrefix
			next = makeUploadSpan(indexkey.Span{Start: skipCommonPrefix(commonPrefix, details)}).Start
		} else {
			entry.Upload = new(indexpb.Upload)
			if err := decodeIteratorRow(iterator, entry.Upload); err != nil {
				return err
			}
			// No listing uses these fields, which can have 12 KB.
			entry.Upload.ContentType, entry.Upload.Headers, entry.Upload.Envelope, entry.Upload.Tags = "", nil, nil, nil
			next = indexkey.PrefixEnd(iterator.Key())
		}
		entry.Key = string(indexkey.Name(key))
		details.Uploads = append(details.Uploads, entry)
	}
	return iterator.Error()
}
