package index

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// Get returns the object of key, or ErrNotFound.
func (c *Client) Get(ctx context.Context, key Key) (*indexpb.Object, error) {
	object, err := c.GetVersion(ctx, key, nil)
	if object.GetIsDeleteMarker() {
		return nil, ErrNotFound
	}
	return object, err
}

// GetVersion returns a version of key, which may be a delete marker, or ErrNotFound. A nil selector names the current one.
func (c *Client) GetVersion(ctx context.Context, key Key, selector *indexpb.VersionSelector) (*indexpb.Object, error) {
	version, err := c.ReadVersion(ctx, key, selector, nil)
	return version.Object, err
}

// VersionRead is a version, and the state of its range in the same snapshot.
type VersionRead struct {
	Object *indexpb.Object
	// TimeFloorMs is a whole second. No later write of the key has an earlier time. A store of release 0.4.0 reports zero.
	TimeFloorMs int64
	// ConfigurationVersion is as in WriteResult.
	ConfigurationVersion uint64
}

// ReadVersion is GetVersion, which first calls onPeek, unless that is nil, with a replica's
// unconfirmed copy of the object. onPeek must not block, and is called at most once, possibly after the
// return. Its object may be of any earlier version: it is only a hint for work that the result confirms.
func (c *Client) ReadVersion(ctx context.Context, key Key, selector *indexpb.VersionSelector, onPeek func(*indexpb.Object)) (VersionRead, error) {
	start := time.Now()
	read := &indexpb.Read{Kind: indexpb.Read_GET, Key: key.encode(), Selector: selector}
	op := &operation{key: read.Key, read: read}
	if onPeek != nil {
		var once sync.Once
		op.onPeek = func(object *indexpb.Object) { once.Do(func() { onPeek(object) }) }
	}
	if err := c.execute(ctx, op); err != nil {
		return VersionRead{}, err
	}
	result := op.result
	if err := convertStatus(result.Status); err != nil && len(result.Row) == 0 {
		return VersionRead{}, err
	}
	latency := time.Since(start)
	recordMinimum(&c.fastestGet, latency)
	c.metrics.getSeconds.Observe(latency.Seconds())
	object := new(indexpb.Object)
	if err := indexpb.DecodeRow(result.Row, object); err != nil {
		return VersionRead{}, err
	}
	if selector != nil && !selector.EqualVT(object.Selector()) {
		return VersionRead{}, ErrNotFound // A store of the previous release ignores the selector.
	}
	return VersionRead{Object: object, TimeFloorMs: result.TimeFloorMs, ConfigurationVersion: result.ConfigurationVersion}, nil
}

// GetUpload returns an upload and at most limit of its parts above afterPartNumber, in order, from
// one snapshot. It fails with ErrNoSuchUpload.
func (c *Client) GetUpload(ctx context.Context, key Key, uploadID []byte, afterPartNumber uint32, limit int) (*indexpb.Upload, []*indexpb.Part, error) {
	start := time.Now()
	result, err := c.read(ctx, &indexpb.Read{
		Kind: indexpb.Read_GET_UPLOAD, Key: key.encode(), UploadId: uploadID, AfterPartNumber: afterPartNumber, Limit: uint32(limit),
	})
	if err != nil {
		return nil, nil, err
	}
	recordMinimum(&c.fastestGet, time.Since(start))
	return result.Details.GetUpload(), result.Details.GetParts(), nil
}

// ListQuery selects a page of a bucket's keys in byte order.
type ListQuery struct {
	BucketID  uint64
	Prefix    string
	Delimiter string
	// After excludes every key and common prefix up to and including it. To continue a listing,
	// set it to the key of the last entry.
	After string
	// Limit bounds keys and common prefixes together. A truncated page that crosses many ranges can have fewer.
	Limit int
	// ReadTimeout, if not zero, bounds each read of a range. The number of ranges in a page has no bound.
	ReadTimeout time.Duration
}

// ListEntry is the summary of an object, or a common prefix.
type ListEntry = indexpb.ListEntry

// List returns a page of entries, and whether more follow.
func (c *Client) List(ctx context.Context, query ListQuery) (entries []ListEntry, truncated bool, err error) {
	prefix, cursor := query.findStart()
	entries = make([]ListEntry, 0, min(query.Limit, maxReadLimit)+1)
	limit, err := c.scanPrefix(ctx, query, prefix, cursor, func() int { return len(entries) }, func(key []byte) *indexpb.Read {
		return query.buildRead(indexpb.Read_LIST_OBJECTS, prefix, key, len(entries))
	}, func(_ *indexpb.Read, result *indexpb.Result) (next []byte, err error) {
		if entries, err = indexpb.DecodeListing(entries, result.Row); len(entries) > query.Limit {
			return nil, err
		}
		return result.Details.GetNextKey(), err
	})
	if err != nil {
		return nil, false, err
	}
	return entries[:min(len(entries), limit)], len(entries) > limit, nil
}

// ListUploads is List for incomplete uploads. If afterUploadID is not empty, the page starts with
// the uploads of the key query.After that have a greater ID.
func (c *Client) ListUploads(ctx context.Context, query ListQuery, afterUploadID []byte) (uploads []*indexpb.ListedUpload, truncated bool, err error) {
	prefix, cursor := query.findStart()
	if after := indexkey.Encode(query.BucketID, query.After); len(afterUploadID) > 0 && bytes.Equal(cursor, indexkey.Successor(after)) {
		cursor = after
	} else {
		afterUploadID = nil
	}
	limit, err := c.scanPrefix(ctx, query, prefix, cursor, func() int { return len(uploads) }, func(key []byte) *indexpb.Read {
		read := query.buildRead(indexpb.Read_LIST_UPLOADS, prefix, key, len(uploads))
		if bytes.Equal(key, cursor) {
			read.UploadId = afterUploadID
		}
		return read
	}, func(read *indexpb.Read, result *indexpb.Result) ([]byte, error) {
		page := result.Details.GetUploads()
		if uploads = append(uploads, page...); len(uploads) > query.Limit {
			return nil, nil
		}
		if len(page) < int(read.Limit) {
			return result.Details.GetNextKey(), nil
		}
		last := page[len(page)-1]
		if cursor, afterUploadID = indexkey.Encode(query.BucketID, last.Key), last.Upload.GetUploadId(); last.Upload == nil {
			cursor = indexkey.PrefixEnd(cursor)
		}
		return cursor, nil
	})
	if err != nil {
		return nil, false, err
	}
	return uploads[:min(len(uploads), limit)], len(uploads) > limit, nil
}

// maxReadLimit bounds the entries that one read of a listing asks for.
const maxReadLimit = 4096

// findStart returns the prefix as an index key, and the lowest index key that the page can cover.
func (q ListQuery) findStart() (prefix, cursor []byte) {
	prefix, after := indexkey.Encode(q.BucketID, q.Prefix), indexkey.Encode(q.BucketID, q.After)
	if q.After == "" || q.After < q.Prefix {
		return prefix, prefix
	}
	if bytes.HasPrefix(after, prefix) {
		if commonPrefix := indexkey.CommonPrefix(after, len(prefix), []byte(q.Delimiter)); commonPrefix != nil {
			return prefix, indexkey.PrefixEnd(commonPrefix)
		}
	}
	return prefix, indexkey.Successor(after)
}

// buildRead asks for one entry more than the page lacks, which shows whether it is truncated.
func (q ListQuery) buildRead(kind indexpb.Read_Kind, prefix, cursor []byte, entryCount int) *indexpb.Read {
	return &indexpb.Read{
		Kind: kind, Key: cursor, Prefix: prefix, Delimiter: []byte(q.Delimiter), Limit: uint32(min(q.Limit-entryCount, maxReadLimit-1) + 1),
	}
}
