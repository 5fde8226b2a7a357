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
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index"
)

const (
	// Content below largeContentSize is cut into small records, so that its transfer, hashing and
	// stripe writes overlap. Larger content uses format.MaxRecordSize, to keep its index row small.
	smallRecordSize  = 1 << 20
	largeContentSize = 16 << 20
	// maxSmallRecordSize bounds the stored form of smallRecordSize bytes.
	maxSmallRecordSize = flow.MaxSmallReservation
	// maxRecordsInFlight bounds the records that one request writes, or at first reads, at a time. It holds an encrypted part of 8 MiB.
	maxRecordsInFlight = 9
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
	dataKey   *encryption.DataKey // Nil if the content is in clear text.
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
	dataKey, err := s.generateDataKey(ctx)
	if err != nil {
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
	if dataKey != nil {
		writer.encryptor = dataKey.NewEncryptor()
	}
	stored, err := writer.write(ctx, content)
	if err != nil {
		return err
	}
	stored.dataKey = dataKey
	s.config.Hook.Reach(PointAfterData)
	epoch, err := s.prepareCommit(ctx, writer.upload, writer.owner, stored.locators)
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

// chooseSpanSize returns the plaintext of the record at offset; contentSize is -1 if unknown. Unless it ends the content,
// its stored form is a full record. Small content needs no second record for the tags of encryption.
func chooseSpanSize(contentSize, offset int64, isEncrypted bool) int {
	spanSize := int64(smallRecordSize)
	if max(contentSize, offset) >= largeContentSize {
		spanSize = format.MaxRecordSize
	}
	if isEncrypted {
		spanSize = spanSize / encryption.StoredChunkSize * encryption.ChunkSize
	}
	if contentSize >= 0 && contentSize-offset <= max(spanSize, smallRecordSize) {
		return int(contentSize - offset)
	}
	return int(spanSize)
}

// readChunks fills at least one chunk of output, or all of it, and continues to the end of the last chunk that it has begun.
func readChunks(body io.Reader, output []byte) (length int, isAtEnd bool, err error) {
	minLength := min(len(output), encryption.ChunkSize)
	length, err = readAtLeast(body, output, minLength)
	if err != nil || length < minLength {
		return length, true, err
	}
	remainder := output[length:min((length+encryption.ChunkSize-1)/encryption.ChunkSize*encryption.ChunkSize, len(output))]
	count, err := readAtLeast(body, remainder, len(remainder))
	return length + count, count < len(remainder), err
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
