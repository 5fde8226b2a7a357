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

// Object is one version of an object. It holds no resources.
type Object struct {
	Info
	address Address
	row     *indexpb.Object
	// prefetch, if not nil, is a read of the first record into the cache.
	prefetch *prefetch
}

// Get returns the version that address names, linearizably. For a delete marker it returns a *DeleteMarkerError.
func (s *Store) Get(ctx context.Context, address Address) (*Object, error) {
	return s.getWithPeek(ctx, address, nil)
}

func (s *Store) getWithPeek(ctx context.Context, address Address, onPeek func(*indexpb.Object)) (*Object, error) {
	var row *indexpb.Object
	err := s.callIndex(ctx, address.BucketID, func(ctx context.Context) (err error) {
		row, err = s.config.Index.GetVersionWithPeek(ctx, address.toKey(), address.toSelector(), onPeek)
		if err == nil {
			row, err = s.readConfirmedRow(ctx, address, row)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	version := &Object{Info: decodeInfo(row), address: address, row: row}
	if row.IsDeleteMarker {
		return nil, &DeleteMarkerError{version}
	}
	return version, nil
}

// WriteRange writes verified bytes of the object to w, in bounded memory. It calls w only with
// verified bytes, so a caller that sends its headers at the first Write can still report an early
// error. It returns ErrConflict if the version was replaced and its bytes were reclaimed.
func (s *Store) WriteRange(ctx context.Context, w io.Writer, object *Object, offset, length int64) error {
	if offset < 0 || length < 0 || offset+length > object.Size {
		return fmt.Errorf("read %d bytes at offset %d of an object of %d bytes", length, offset, object.Size)
	}
	if err := object.prefetch.wait(); err != nil {
		return translateError(err)
	}
	for {
		written, err := s.writeRecordRanges(ctx, w, selectRecordRanges(object.row.Locators, offset, length))
		if !errors.Is(err, extent.ErrExtentDeleted) {
			if err == nil && written != length {
				return fmt.Errorf("locators cover %d of %d requested bytes", written, length)
			}
			return err
		}
		offset, length = offset+written, length-written
		address := object.address
		address.VersionID = object.VersionID // The version may have become noncurrent.
		current, getErr := s.Get(ctx, address)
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

// recordRange is a byte range of one record.
type recordRange struct {
	locator        *clusterpb.Locator
	offset, length int
	cachePolicy    reader.CachePolicy
}

func selectRecordRanges(locators []*clusterpb.Locator, offset, length int64) []recordRange {
	var recordRanges []recordRange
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
		recordRangeLength := min(length, int64(locator.Length)-offset)
		recordRanges = append(recordRanges, recordRange{locator, int(offset), int(recordRangeLength), cachePolicy})
		offset, length = 0, length-recordRangeLength
	}
	return recordRanges
}
