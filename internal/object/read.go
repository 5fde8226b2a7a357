package object

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// Object is one version of an object. It holds no resources.
type Object struct {
	Info
	address Address
	row     *indexpb.Object
	dataKey *encryption.DataKey // That of row.Envelope, or nil.
	// prefetch, if not nil, is a read of the first record into the cache.
	prefetch *prefetch
}

// Get returns the version that address names, linearizably. For a delete marker it returns a *DeleteMarkerError.
func (s *Store) Get(ctx context.Context, address Address) (*Object, error) {
	return s.getWithPeek(ctx, address, nil)
}

func (s *Store) getWithPeek(ctx context.Context, address Address, onPeek func(*indexpb.Object)) (*Object, error) {
	read, err := s.readVersion(ctx, address, onPeek)
	if err != nil {
		return nil, err
	}
	return s.newReadResult(ctx, address, read)
}

// newReadResult is newObject with a *DeleteMarkerError for a delete marker.
func (s *Store) newReadResult(ctx context.Context, address Address, read index.VersionRead) (*Object, error) {
	version, err := s.newObject(ctx, address, read)
	if err != nil {
		return nil, err
	}
	if read.Object.IsDeleteMarker {
		return nil, &DeleteMarkerError{version}
	}
	return version, nil
}

func (s *Store) readVersion(ctx context.Context, address Address, onPeek func(*indexpb.Object)) (read index.VersionRead, err error) {
	err = s.callIndex(ctx, address.BucketID, func(ctx context.Context) (err error) {
		read, err = s.config.Index.ReadVersion(ctx, address.toKey(), address.toSelector(), onPeek)
		return err
	})
	return read, err
}

func (s *Store) newObject(ctx context.Context, address Address, read index.VersionRead) (*Object, error) {
	row := read.Object
	dataKey, headers, err := s.openHeaders(ctx, row.Envelope, row.Headers)
	if err != nil {
		return nil, err
	}
	version := &Object{Info: decodeInfo(row, headers, read.ConfigurationVersion), address: address, row: row, dataKey: dataKey}
	version.IsSecondClosed = s.isSecondClosed(read)
	// A version ID other than null names the same bytes forever.
	if row.RestoredMs != 0 && !address.toSelector().GetHasVersionId() {
		version.Restored = time.UnixMilli(row.RestoredMs)
		version.HasAmbiguousTime = row.HasAmbiguousTime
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
	if err := checkStoredSize(object.row); err != nil {
		return err
	}
	if err := object.prefetch.wait(); err != nil {
		return translateError(err)
	}
	ctx = flow.WithTransferSize(ctx, length)
	for {
		decoder := NewRangeDecoder(object.row.ListStreams(), offset, length, func(envelope []byte) (*encryption.DataKey, error) {
			if len(object.row.Parts) == 0 {
				return object.dataKey, nil
			}
			dataKey, _, err := s.config.Keys.OpenEnvelope(ctx, envelope)
			return dataKey, err
		})
		written, err := s.writeRecordRanges(ctx, w, selectRecordRanges(object.row.Locators, decoder.StoredOffset, decoder.StoredLength), decoder)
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

// checkStoredSize keeps a row that lacks an envelope from returning ciphertext.
func checkStoredSize(row *indexpb.Object) error {
	var actual, expected int64
	for _, locator := range row.Locators {
		actual += int64(locator.Length)
	}
	for _, stream := range row.ListStreams() {
		expected += ComputeStoredSize(stream)
	}
	if actual != expected {
		return fmt.Errorf("the records of version %016x have %d bytes, expected %d", row.VersionId, actual, expected)
	}
	return nil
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
