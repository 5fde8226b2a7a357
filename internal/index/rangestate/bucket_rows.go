package rangestate

import (
	"bytes"
	"slices"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/replication"
)

// makeBucketRowSpan returns the keys of the group-local rows of one kind whose buckets overlap keys.
func makeBucketRowSpan(kind byte, keys indexkey.Span) replication.Span {
	firstBucket := keys.Start[:min(len(keys.Start), indexkey.BucketIDSize)]
	span := replication.Span{Start: append([]byte{kind}, firstBucket...), End: []byte{kind + 1}}
	if len(keys.End) > 0 {
		span.End = append([]byte{kind}, keys.End...)
	}
	return span
}

// overlapsBucket reports whether makeBucketRowSpan includes the bucket whose encoded ID is bucketPrefix.
func overlapsBucket(keys indexkey.Span, bucketPrefix []byte) bool {
	return keys.Contains(bucketPrefix) || bytes.HasPrefix(keys.Start, bucketPrefix)
}

// ListForeignLocalSpans returns the group-local rows of the buckets that do not overlap the range. No result depends on them.
func ListForeignLocalSpans(descriptor *replication.Descriptor) (spans []replication.Span) {
	keys := GetSpan(descriptor)
	for _, kind := range []byte{localBucketMarker, localOutbox, localConfiguration} {
		owned := makeBucketRowSpan(kind, keys)
		if len(keys.Start) > 0 {
			spans = append(spans, replication.Span{Start: []byte{kind}, End: owned.Start})
		}
		if len(keys.End) > 0 {
			spans = append(spans, replication.Span{Start: owned.End, End: []byte{kind + 1}})
		}
	}
	return spans
}

// scanBucketRows visits the group-local rows of one kind whose buckets overlap the range.
func scanBucketRows(view View, kind byte, visit func(bucketID uint64, row []byte) error) error {
	return view.ScanLocalSpan(makeBucketRowSpan(kind, GetSpan(view.Descriptor())), func(rowKey, row []byte) error {
		return visit(indexkey.BucketID(rowKey[1:]), row)
	})
}

// ListBucketsWithState returns the buckets of the range that have a marker or a configuration, in ascending order.
func ListBucketsWithState(view View) (bucketIDs []uint64, err error) {
	for _, kind := range []byte{localBucketMarker, localConfiguration} {
		err := scanBucketRows(view, kind, func(bucketID uint64, _ []byte) error {
			bucketIDs = append(bucketIDs, bucketID)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(bucketIDs)
	return slices.Compact(bucketIDs), nil
}
