package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index"
)

const (
	// Content below largeContentSize is cut into small records, so that its transfer, hashing and
	// stripe writes overlap. Larger content uses format.MaxRecordSize, to keep its index row small.
	smallRecordSize  = 1 << 20
	largeContentSize = 16 << 20
	// maxRecordsInFlight bounds the records that one request writes or reads at a time.
	maxRecordsInFlight = 8
	// From minBatchHashUploads concurrent uploads on, their last records are hashed together.
	minBatchHashUploads = 12
)

// storedContent is content that is durable and not yet referenced by the index.
type storedContent struct {
	versionID uint64
	size      int64
	md5       []byte
	checksum  checksum.Value
	locators  []*clusterpb.Locator
}

// storeAndCommit writes content to extents, verifies it, and then calls commit once.
func (s *Store) storeAndCommit(ctx context.Context, address Address, content Content,
	commit func(ctx context.Context, epoch uint64, stored storedContent) (index.Released, error),
) error {
	if content.Size > MaxPutSize {
		return fmt.Errorf("%w: size %d, limit %d", ErrTooLarge, content.Size, int64(MaxPutSize))
	}
	if err := s.admitUpload(address, content); err != nil {
		return err
	}
	startTime := time.Now()
	s.uploadCount.Add(1)
	defer s.uploadCount.Add(-1)
	writer := contentWriter{
		store:  s,
		upload: s.config.Writer.NewUpload(),
		owner:  format.Owner{BucketID: address.BucketID, Key: address.Key, VersionID: cmp.Or(content.VersionID, rand.Uint64())},
		md5:    s.md5Queue.NewDigest(),
	}
	defer writer.upload.Release()
	stored, err := writer.write(ctx, content)
	if err != nil {
		return err
	}
	s.config.Hook.Reach(PointAfterData)
	stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
	epoch, err := writer.upload.PrepareCommit(stepContext)
	cancel()
	if err != nil {
		return translateError(err)
	}
	defer s.metrics.recordUpload(startTime, writer.upload)
	s.config.Hook.Reach(PointBeforeCommit)
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: before the commit: %w", flow.ErrTimeout, err)
	}
	return s.callIndex(ctx, address.BucketID, func(ctx context.Context) error {
		released, err := commit(ctx, epoch, stored)
		s.config.Hook.Reach(PointAfterCommit)
		s.reportGarbage(released)
		return err
	})
}

// chooseRecordSize returns the size of the record at offset; contentSize is -1 if unknown.
func chooseRecordSize(contentSize, offset int64) int {
	recordSize := int64(smallRecordSize)
	if max(contentSize, offset) >= largeContentSize {
		recordSize = format.MaxRecordSize
	}
	if contentSize >= 0 {
		recordSize = min(recordSize, contentSize-offset)
	}
	return int(recordSize)
}

// readAtLeast reads until it has minLength bytes or body ends. Unlike io.ReadAtLeast, it keeps a body's own
// io.ErrUnexpectedEOF distinct from a clean end, and reports an error that accompanies the last bytes.
func readAtLeast(body io.Reader, output []byte, minLength int) (int, error) {
	length := 0
	for length < minLength {
		count, err := body.Read(output[length:])
		length += count
		switch {
		case err == io.EOF:
			return length, nil
		case errors.Is(err, io.ErrUnexpectedEOF):
			return length, fmt.Errorf("%w: %w", ErrIncompleteBody, err)
		case err != nil:
			return length, err
		}
	}
	return length, nil
}
