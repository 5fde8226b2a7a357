package feed

import (
	"context"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/tristore/tristore/internal/feed/feedpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/systembucket"
)

// The keys of a feed in the system bucket. Numbers are inverted, so that a listing starts with the highest.
//
//	feed/BUCKET/FEED/segment/NUMBER
//	feed/BUCKET/FEED/start/NUMBER-WATERMARK  is empty. The segments below NUMBER have expired, and the last had WATERMARK.
const (
	rootPrefix       = "feed/"
	feedPrefixFormat = rootPrefix + "%016x/%016x/"
	segmentFormat    = 1
)

type feedKey struct{ bucketID, feedID uint64 }

func (k feedKey) formatPrefix() string { return fmt.Sprintf(feedPrefixFormat, k.bucketID, k.feedID) }

// segmentStore is the stored form of one feed.
type segmentStore struct {
	bucket                     systembucket.Bucket
	segmentPrefix, startPrefix string
}

// feedStart is the oldest part of a feed that is retained.
type feedStart struct {
	number      uint64
	watermarkMs int64
}

func (s *Service) openStore(key feedKey) segmentStore {
	return segmentStore{s.config.SystemBucket, key.formatPrefix() + "segment/", key.formatPrefix() + "start/"}
}

func (s segmentStore) formatSegmentKey(number uint64) string {
	return fmt.Sprintf("%s%016x", s.segmentPrefix, ^number)
}

func (s segmentStore) parseSegmentKey(key string) (uint64, error) {
	var inverted uint64
	if _, err := fmt.Sscanf(key, s.segmentPrefix+"%16x", &inverted); err != nil {
		return 0, fmt.Errorf("parse segment key %q: %w", key, err)
	}
	return ^inverted, nil
}

func (s segmentStore) formatStartKey(start feedStart) string {
	return fmt.Sprintf("%s%016x-%d", s.startPrefix, ^start.number, start.watermarkMs)
}

// readNewestNumber returns zero for a feed without segments.
func (s segmentStore) readNewestNumber(ctx context.Context) (uint64, error) {
	page, err := s.bucket.List(ctx, s.segmentPrefix, "", 1)
	if len(page.Entries) == 0 {
		return 0, err
	}
	return s.parseSegmentKey(page.Entries[0].Key)
}

func (s segmentStore) readStart(ctx context.Context) (feedStart, error) {
	page, err := s.bucket.List(ctx, s.startPrefix, "", 1)
	if len(page.Entries) == 0 {
		return feedStart{number: 1}, err
	}
	var start feedStart
	if _, err := fmt.Sscanf(page.Entries[0].Key, s.startPrefix+"%16x-%d", &start.number, &start.watermarkMs); err != nil {
		return start, fmt.Errorf("parse start key %q: %w", page.Entries[0].Key, err)
	}
	start.number = ^start.number
	return start, nil
}

// checkRetained fails with ErrCursorExpired if segment number has expired.
func (s segmentStore) checkRetained(ctx context.Context, number uint64) error {
	start, err := s.readStart(ctx)
	if err == nil && number < start.number {
		return ErrCursorExpired
	}
	return err
}

// createSegment fails with object.ErrPreconditionFailed if the segment exists.
func (s segmentStore) createSegment(ctx context.Context, number uint64, segment *feedpb.Segment) error {
	encoded, err := segment.MarshalVT()
	if err != nil {
		return err
	}
	_, err = s.bucket.Put(ctx, s.formatSegmentKey(number), append([]byte{segmentFormat}, s2.Encode(nil, encoded)...), object.Conditions{IfAbsent: true})
	return err
}

// readSegment fails with object.ErrNoSuchKey.
func (s segmentStore) readSegment(ctx context.Context, number uint64) (*feedpb.Segment, error) {
	content, _, err := s.bucket.Get(ctx, s.formatSegmentKey(number))
	if err != nil {
		return nil, fmt.Errorf("read segment %d: %w", number, err)
	}
	if len(content) == 0 || content[0] != segmentFormat {
		return nil, fmt.Errorf("segment %d starts with %x, expected format %d", number, content[:min(1, len(content))], segmentFormat)
	}
	segment := new(feedpb.Segment)
	encoded, err := s2.Decode(nil, content[1:])
	if err == nil {
		err = segment.UnmarshalVT(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("decode segment %d: %w", number, err)
	}
	return segment, nil
}
