package object

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/index"
)

const (
	// Content below largeContentSize is cut into small records, so that its transfer, hashing and
	// stripe writes overlap. Larger content uses format.MaxRecordSize, to keep its index row small.
	smallRecordSize  = 1 << 20
	largeContentSize = 16 << 20
	// maxRecordsInFlight bounds the records that one request writes or reads at a time.
	maxRecordsInFlight = 8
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
	writer := contentWriter{
		store:  s,
		upload: s.config.Writer.NewUpload(),
		owner:  format.Owner{BucketID: address.BucketID, Key: address.Key, VersionID: rand.Uint64()},
		md5:    md5.New(),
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
	s.config.Hook.Reach(PointBeforeCommit)
	return s.callIndex(ctx, address.BucketID, func(ctx context.Context) error {
		released, err := commit(ctx, epoch, stored)
		s.config.Hook.Reach(PointAfterCommit)
		s.reportGarbage(released)
		return err
	})
}

// contentWriter streams one body into records.
type contentWriter struct {
	store    *Store
	upload   *writer.Upload
	owner    format.Owner
	md5      hash.Hash
	hashed   chan struct{} // Closed when the last record given to a goroutine is hashed; initially nil.
	inFlight []recordInFlight
	locators []*clusterpb.Locator
}

type recordInFlight struct {
	pending *writer.PendingRecord
	memory  reservation
	hashed  chan struct{} // Nil if the record was hashed synchronously.
}

func (w *contentWriter) write(ctx context.Context, content Content) (storedContent, error) {
	defer func() {
		for _, record := range w.inFlight {
			waitUntilHashed(record.hashed)
			record.memory.release()
		}
	}()
	size, err := w.appendRecords(ctx, content)
	if err != nil {
		return storedContent{}, err
	}
	value, err := content.Body.Finish()
	if err != nil {
		return storedContent{}, fmt.Errorf("verify body: %w", err)
	}
	for len(w.inFlight) > 0 {
		if err := w.waitForOldestRecord(ctx); err != nil {
			return storedContent{}, err
		}
	}
	digest := w.md5.Sum(nil)
	if content.MD5 != nil && !bytes.Equal(content.MD5, digest) {
		return storedContent{}, fmt.Errorf("%w: digest %x, expected %x", ErrBadDigest, digest, content.MD5)
	}
	return storedContent{versionID: w.owner.VersionID, size: size, md5: digest, checksum: value, locators: w.locators}, nil
}

// appendRecords reads the whole body, and returns its size.
func (w *contentWriter) appendRecords(ctx context.Context, content Content) (int64, error) {
	var size int64
	for size != content.Size {
		recordSize := chooseRecordSize(content.Size, size)
		memory, err := w.reserveMemory(ctx, recordSize)
		if err != nil {
			return 0, err
		}
		data := buffer.Get(recordSize)
		length, err := fillRecord(content.Body, data.Bytes)
		size += int64(length)
		switch {
		case err != nil:
			err = fmt.Errorf("read body at offset %d: %w", size, err)
		case length < recordSize && content.Size >= 0:
			err = fmt.Errorf("%w: received %d of %d bytes", ErrIncompleteBody, size, content.Size)
		case size > MaxPutSize:
			err = fmt.Errorf("%w: limit %d", ErrTooLarge, int64(MaxPutSize))
		}
		if err != nil || length == 0 {
			data.Release()
			memory.release()
			return size, err
		}
		data.Bytes = data.Bytes[:length]
		isLast := size == content.Size || length < recordSize
		w.appendRecord(data, memory, isLast)
		if size == int64(length) {
			w.store.config.Hook.Reach(PointAfterFirstRecord)
		}
		if isLast {
			break
		}
	}
	return size, nil
}

// appendRecord takes over data and memory. Hashing overlaps the stripe write and, unless the
// record is the last, the read of the next record.
func (w *contentWriter) appendRecord(data *buffer.Buffer, memory reservation, isLast bool) {
	record := recordInFlight{
		pending: w.upload.Append(format.Record{Owner: w.owner, Data: data, Checksums: format.ComputeChecksums(data.Bytes)}),
		memory:  memory,
	}
	if isLast {
		hashRecord(w.md5, data, w.hashed)
	} else {
		digest, previous, hashed := w.md5, w.hashed, make(chan struct{})
		w.hashed, record.hashed = hashed, hashed
		go func() {
			hashRecord(digest, data, previous)
			close(hashed)
		}()
	}
	w.inFlight = append(w.inFlight, record)
}

func hashRecord(digest hash.Hash, data *buffer.Buffer, previous chan struct{}) {
	waitUntilHashed(previous)
	digest.Write(data.Bytes)
	data.Release()
}

func waitUntilHashed(hashed chan struct{}) {
	if hashed != nil {
		<-hashed
	}
}

func (w *contentWriter) reserveMemory(ctx context.Context, size int) (reservation, error) {
	for len(w.inFlight) > 0 {
		if len(w.inFlight) < maxRecordsInFlight {
			if memory, ok := w.store.uploadMemory.tryReserveLookahead(size); ok {
				return memory, nil
			}
		}
		if err := w.waitForOldestRecord(ctx); err != nil {
			return reservation{}, err
		}
	}
	return w.store.uploadMemory.reserve(ctx, size, len(w.locators) == 0)
}

func (w *contentWriter) waitForOldestRecord(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	record := w.inFlight[0]
	locator, err := record.pending.Wait(ctx)
	if err != nil {
		return translateError(err)
	}
	waitUntilHashed(record.hashed)
	record.memory.release()
	w.inFlight = w.inFlight[1:]
	w.locators = append(w.locators, locator)
	return nil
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

// fillRecord reads until record is full or body ends. Unlike io.ReadFull, it keeps a body's own
// io.ErrUnexpectedEOF distinct from a clean end, and reports an error that accompanies the last bytes.
func fillRecord(body io.Reader, record []byte) (int, error) {
	length := 0
	for length < len(record) {
		count, err := body.Read(record[length:])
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
