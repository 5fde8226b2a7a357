package rangestate

import (
	"bytes"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// UsageScan sums the rows of a span of keys by bucket. Each page can come from another view.
type UsageScan struct {
	Buckets  map[uint64]*indexpb.BucketUsage
	RowCount int

	remainingSpans []replication.Span
}

// NewUsageScan returns a scan of the objects, noncurrent versions, delete markers and parts of keys.
func NewUsageScan(keys indexkey.Span) *UsageScan {
	scan := &UsageScan{Buckets: map[uint64]*indexpb.BucketUsage{}}
	for _, kind := range locatorRowKinds {
		scan.remainingSpans = append(scan.remainingSpans, kind.makeSpan(keys))
	}
	return scan
}

// IsComplete reports whether every row has been added.
func (s *UsageScan) IsComplete() bool { return len(s.remainingSpans) == 0 }

// AddPage adds at most rowLimit rows of view, which must own the scan's keys, to an incomplete scan.
func (s *UsageScan) AddPage(view View, rowLimit int) error {
	iterator, err := view.NewIterator(s.remainingSpans[0])
	if err != nil {
		return err
	}
	defer iterator.Close()
	endRowCount := s.RowCount + rowLimit
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if s.RowCount == endRowCount {
			s.remainingSpans[0].Start = bytes.Clone(iterator.Key())
			return nil
		}
		row, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if err := s.addRow(iterator.Key(), row); err != nil {
			return err
		}
		s.RowCount++
	}
	s.remainingSpans = s.remainingSpans[1:]
	return iterator.Error()
}

func (s *UsageScan) addRow(rowKey, row []byte) error {
	switch rowKey[0] {
	case prefixObject:
		size, err := indexpb.DecodeObjectSize(row)
		if err != nil {
			return err
		}
		usage := s.findBucket(rowKey[1:])
		usage.ObjectCount++
		usage.ObjectBytes += size
	case prefixHistory:
		var version indexpb.Object
		if err := indexpb.DecodeRow(row, &version); err != nil {
			return err
		}
		usage := s.findBucket(parseTerminatedKey(rowKey))
		if version.IsDeleteMarker {
			usage.DeleteMarkerCount++
			return nil
		}
		usage.NoncurrentCount++
		usage.NoncurrentBytes += version.Size
	case prefixUpload:
		key, isPart := parseUploadKey(rowKey)
		if !isPart {
			return nil
		}
		var part indexpb.Part
		if err := indexpb.DecodeRow(row, &part); err != nil {
			return err
		}
		s.findBucket(key).PartBytes += part.Size
	}
	return nil
}

func (s *UsageScan) findBucket(key []byte) *indexpb.BucketUsage {
	bucketID := indexkey.BucketID(key)
	if s.Buckets[bucketID] == nil {
		s.Buckets[bucketID] = new(indexpb.BucketUsage)
	}
	return s.Buckets[bucketID]
}
