package object

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// shortSegmentSize is what a large download reads at a time while memory is scarce.
const shortSegmentSize = 256 << 10

// Object is one version of an object. It holds no resources.
type Object struct {
	Info
	address Address
	row     *indexpb.Object
	// prefetchDone, if not nil, is closed when a read of the first record into the cache has ended.
	prefetchDone <-chan struct{}
}

// Get returns the current version, linearizably.
func (s *Store) Get(ctx context.Context, address Address) (*Object, error) {
	var row *indexpb.Object
	err := s.callIndex(ctx, address.BucketID, func(ctx context.Context) (err error) {
		row, err = s.config.Index.Get(ctx, address.toKey())
		return err
	})
	if err != nil {
		return nil, err
	}
	return &Object{Info: decodeInfo(row), address: address, row: row}, nil
}

// WriteRange writes verified bytes of the object to w, in bounded memory. It calls w only with
// verified bytes, so a caller that sends its headers at the first Write can still report an early
// error. It returns ErrConflict if the version was replaced and its bytes were reclaimed.
func (s *Store) WriteRange(ctx context.Context, w io.Writer, object *Object, offset, length int64) error {
	if offset < 0 || length < 0 || offset+length > object.Size {
		return fmt.Errorf("read %d bytes at offset %d of an object of %d bytes", length, offset, object.Size)
	}
	if object.prefetchDone != nil {
		<-object.prefetchDone
	}
	for {
		written, err := s.writeSegments(ctx, w, selectSegments(object.row.Locators, offset, length))
		if !errors.Is(err, extent.ErrExtentDeleted) {
			if err == nil && written != length {
				return fmt.Errorf("locators cover %d of %d requested bytes", written, length)
			}
			return err
		}
		offset, length = offset+written, length-written
		current, getErr := s.Get(ctx, object.address)
		switch {
		case errors.Is(getErr, ErrNoSuchKey) || (getErr == nil && current.row.VersionId != object.row.VersionId):
			return fmt.Errorf("%w: version %016x was reclaimed", ErrConflict, object.row.VersionId)
		case getErr != nil:
			return getErr
		case slices.EqualFunc(current.row.Locators, object.row.Locators, (*clusterpb.Locator).EqualVT):
			return err
		}
		object = current
	}
}

// OpenRange is WriteRange as a reader, for copies.
func (s *Store) OpenRange(ctx context.Context, object *Object, offset, length int64) io.ReadCloser {
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(s.WriteRange(ctx, writer, object, offset, length)) }()
	return reader
}

// segment is a byte range of one record.
type segment struct {
	locator        *clusterpb.Locator
	offset, length int
	cachePolicy    reader.CachePolicy
}

func selectSegments(locators []*clusterpb.Locator, offset, length int64) []segment {
	var segments []segment
	cachePolicy := reader.CacheNever
	if len(locators) == 1 {
		cachePolicy = reader.CacheIfRepeated
	}
	for _, locator := range locators {
		if length == 0 {
			break
		}
		if offset >= int64(locator.Length) {
			offset -= int64(locator.Length)
			continue
		}
		segmentLength := min(length, int64(locator.Length)-offset)
		segments = append(segments, segment{locator, int(offset), int(segmentLength), cachePolicy})
		offset, length = 0, length-segmentLength
	}
	return segments
}

// segmentRead is the outcome of reading a segment, with the memory that it occupies.
type segmentRead struct {
	download *reader.Download
	err      error
	memory   reservation
}

func (r segmentRead) send(ctx context.Context, w io.Writer) (byteCount int, err error) {
	if err = r.err; err == nil {
		byteCount, err = r.download.Send(ctx, w)
	}
	return byteCount, translateError(err)
}

func (r segmentRead) release() {
	r.download.Release()
	r.memory.release()
}

// writeSegments reads segments, the later ones ahead of their use, and writes them to w in order.
func (s *Store) writeSegments(ctx context.Context, w io.Writer, segments []segment) (written int64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var lookahead []chan segmentRead // The reads of the first len(lookahead) segments.
	defer func() {
		cancel()
		for _, result := range lookahead {
			(<-result).release()
		}
	}()
	for ; len(segments) > 0; segments = segments[1:] {
		var read segmentRead
		if len(lookahead) > 0 {
			result := lookahead[0]
			lookahead = s.extendLookahead(ctx, lookahead[1:], segments[1:])
			read = <-result
		} else {
			var memory reservation
			if segments, memory, err = s.reserveFirstSegment(ctx, segments, written); err != nil {
				return written, err
			}
			lookahead = s.extendLookahead(ctx, nil, segments[1:])
			read = s.readSegment(ctx, segments[0], memory)
		}
		byteCount, err := read.send(ctx, w)
		read.release()
		if written += int64(byteCount); err != nil {
			return written, err
		}
	}
	return written, nil
}

// reserveFirstSegment reserves memory for segments[0]. If the response is large and the lookahead
// share is taken, it splits off a short first segment, so that a stalled client, such as a paused
// video player, holds little of the memory that other requests wait for.
func (s *Store) reserveFirstSegment(ctx context.Context, segments []segment, writtenBytes int64) ([]segment, reservation, error) {
	first := segments[0]
	if first.length > shortSegmentSize && (first.length > smallRecordSize || len(segments) > 1 || writtenBytes > 0) {
		if memory, ok := s.downloadMemory.tryReserveLookahead(first.length); ok {
			return segments, memory, nil
		}
		segments = slices.Replace(segments, 0, 1, segment{first.locator, first.offset, shortSegmentSize, first.cachePolicy},
			segment{first.locator, first.offset + shortSegmentSize, first.length - shortSegmentSize, first.cachePolicy})
	}
	memory, err := s.downloadMemory.reserve(ctx, segments[0].length, writtenBytes == 0)
	return segments, memory, err
}

// extendLookahead starts reads of the segments after the first len(lookahead), while memory is free.
func (s *Store) extendLookahead(ctx context.Context, lookahead []chan segmentRead, segments []segment) []chan segmentRead {
	for len(lookahead) < min(len(segments), maxRecordsInFlight-1) {
		next := segments[len(lookahead)]
		memory, ok := s.downloadMemory.tryReserveLookahead(next.length)
		if !ok {
			break
		}
		result := make(chan segmentRead, 1)
		go func() { result <- s.readSegment(ctx, next, memory) }()
		lookahead = append(lookahead, result)
	}
	return lookahead
}

func (s *Store) readSegment(ctx context.Context, segment segment, memory reservation) segmentRead {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	download, err := s.config.Reader.Fetch(ctx, segment.locator, segment.offset, segment.length, segment.cachePolicy)
	return segmentRead{download: download, err: err, memory: memory}
}
