package object

import (
	"bytes"
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/checksum/md5batch"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/flow"
)

// The buffer of a record starts at initialRecordCapacity, and grows by a factor when it is full.
const (
	initialRecordCapacity = 2 * flow.ConnectionBufferBytes
	fastGrowthFactor      = 4
	slowGrowthFactor      = 2
)

// maxReadSize is the most that one read takes from a fast client.
const maxReadSize = 16 * encryption.ChunkSize

// contentWriter streams one body into records.
//
// chooseSpanSize divides the body into spans, and a span normally becomes one record. Its buffer grows
// as bytes arrive. If the client is slow and the buffer exceeds its share of memory, the bytes so far are
// written as a short record, and the span continues in another. flow.Transfer describes when
// reclaimMemory may use the fields.
//
// Each read is a whole number of encryption chunks, unless it ends the body. The cipher moves it from the buffer of the
// read into the record, so encryption adds no copy. MD5 needs the plaintext, and keeps that buffer until it is hashed.
type contentWriter struct {
	store     *Store
	upload    *writer.Upload
	transfer  *flow.Transfer
	owner     format.Owner
	md5       *md5batch.Digest
	md5Job    *md5batch.Job         // The last one, or nil.
	encryptor *encryption.Encryptor // Nil if the cluster does not encrypt yet.
	open      openRecord
	// isFast means that the previous span arrived without a delay, so the next buffer starts at its full size.
	isFast   bool
	inFlight []recordInFlight
	locators []*clusterpb.Locator
}

// openRecord is a record that is being received. The zero value has no buffer.
type openRecord struct {
	data   *buffer.Buffer
	length int
	memory *flow.Reservation
	isSlow bool
}

type recordInFlight struct {
	pending *writer.PendingRecord
	memory  *flow.Reservation
	md5Job  *md5batch.Job // That of its last bytes. Nil for the result of mergeRecords.
	// isWatched means that a goroutine releases memory as soon as the record is written.
	isWatched bool
}

func (w *contentWriter) write(ctx context.Context, content Content) (storedContent, error) {
	ctx = flow.WithTransferSize(ctx, content.Size)
	if content.Size > smallRecordSize {
		w.upload.MarkLarge()
	}
	w.transfer = w.store.uploadMemory.StartTransfer(func() { w.reclaimMemory(ctx) })
	defer func() {
		w.transfer.Close()
		if w.md5Job != nil {
			w.md5Job.Wait()
		}
		w.open.data.Release()
		w.open.memory.Release()
		for _, record := range w.inFlight {
			record.release()
		}
	}()
	size, err := w.receiveBody(ctx, content)
	if err != nil {
		return storedContent{}, err
	}
	stored := storedContent{versionID: w.owner.VersionID, size: size}
	// Finish reads the trailer, which the client may delay.
	_, err = w.transfer.WaitForClient(func() (_ int, err error) {
		stored.checksum, err = content.Body.Finish()
		return 0, err
	})
	if err != nil {
		return storedContent{}, fmt.Errorf("verify body: %w", err)
	}
	w.transfer.StopTimer()
	if err := w.waitForRecords(ctx); err != nil {
		return storedContent{}, err
	}
	stored.md5 = w.md5.Sum()
	stored.locators = w.locators
	if content.MD5 != nil && !bytes.Equal(content.MD5, stored.md5) {
		return storedContent{}, fmt.Errorf("%w: digest %x, expected %x", ErrBadDigest, stored.md5, content.MD5)
	}
	// An empty object of the system bucket needs no drive, so that the segments of feeds expire in a full cluster.
	if size == 0 && w.owner.BucketID != cluster.SystemBucketID {
		return stored, translateError(writeEmptyMarker(ctx, w.upload, w.owner))
	}
	return stored, nil
}

// writeEmptyMarker returns once the marker is durable. The content does not refer to it.
func writeEmptyMarker(ctx context.Context, upload *writer.Upload, owner format.Owner) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	marker := format.NewEmptyMarker(owner)
	defer marker.Data.Release()
	_, err := upload.Append(marker).Wait(ctx)
	return err
}

// receiveBody reads the whole body, and returns its size.
func (w *contentWriter) receiveBody(ctx context.Context, content Content) (int64, error) {
	var size int64
	for isLast := content.Size == 0; !isLast; {
		spanSize := chooseSpanSize(content.Size, size, w.encryptor != nil)
		firstRecord := w.countRecords()
		length, err := w.receiveSpan(ctx, content, spanSize)
		size += int64(length)
		switch {
		case err != nil:
			return 0, fmt.Errorf("receive body at offset %d: %w", size, err)
		case length < spanSize && content.Size >= 0:
			return 0, fmt.Errorf("%w: received %d of %d bytes", ErrIncompleteBody, size, content.Size)
		case size > MaxPutSize:
			return 0, fmt.Errorf("%w: limit %d", ErrTooLarge, int64(MaxPutSize))
		case length == 0:
			return size, nil
		}
		isLast = size == content.Size || length < spanSize
		w.isFast = w.open.length == w.computeStoredSize(length) && !w.open.isSlow
		w.closeRecord(isLast)
		if firstRecord == 0 {
			w.store.config.Hook.Reach(PointAfterFirstRecord)
		}
		isLarge := content.isPart || max(content.Size, size) >= largeContentSize
		if isLarge && w.countRecords() > firstRecord+1 {
			if err := w.mergeRecords(ctx, firstRecord); err != nil {
				return 0, err
			}
		}
	}
	return size, nil
}

func (w *contentWriter) countRecords() int { return len(w.locators) + len(w.inFlight) }

// receiveSpan reads spanSize bytes, or fewer if the body ends.
func (w *contentWriter) receiveSpan(ctx context.Context, content Content, spanSize int) (int, error) {
	length := 0
	for length < spanSize {
		count, isAtEnd, err := w.receiveBuffer(ctx, content, spanSize-length)
		length += count
		if err != nil || isAtEnd {
			return length, err
		}
	}
	return length, nil
}

// receiveBuffer waits for a chunk of the span's remainingBytes, and adds it to the open
// record. From a fast client it also takes the further bytes that have arrived. The buffer of that
// read cannot be reclaimed, so it needs a reservation.
func (w *contentWriter) receiveBuffer(ctx context.Context, content Content, remainingBytes int) (count int, isAtEnd bool, err error) {
	size := min(remainingBytes, encryption.ChunkSize)
	if size < remainingBytes && (w.isFast || w.open.data != nil && !w.open.isSlow) {
		largeSize := min(remainingBytes, maxReadSize)
		if memory := w.store.socketMemory.TryReserve(largeSize); memory != nil {
			defer memory.Release()
			size = largeSize
		}
	}
	input := buffer.Get(size)
	defer input.Release()
	count, err = w.transfer.WaitForClient(func() (count int, err error) {
		count, isAtEnd, err = readChunks(content.Body, input.Bytes)
		return count, err
	})
	if err != nil || count == 0 {
		return 0, true, err
	}
	input.Bytes = input.Bytes[:count]
	storedCount := w.computeStoredSize(count)
	if w.open.data == nil || w.open.length+storedCount > len(w.open.data.Bytes) {
		if err := w.ensureCapacity(ctx, storedCount, w.computeStoredSize(remainingBytes)); err != nil {
			return 0, true, err
		}
	}
	if w.encryptor != nil {
		w.encryptor.Encrypt(w.open.data.Bytes[:w.open.length], input.Bytes)
	} else {
		copy(w.open.data.Bytes[w.open.length:], input.Bytes)
	}
	w.open.length += storedCount
	w.addToHash(input, size)
	return count, isAtEnd, nil
}

func (w *contentWriter) computeStoredSize(size int) int {
	if w.encryptor == nil {
		return size
	}
	return int(encryption.ComputeStoredSize(int64(size)))
}

// addToHash takes a buffer of capacity bytes. The job keeps a copy instead of a large buffer that is mostly empty.
func (w *contentWriter) addToHash(input *buffer.Buffer, capacity int) {
	if 2*len(input.Bytes) < capacity {
		compact := buffer.Get(len(input.Bytes))
		defer compact.Release()
		copy(compact.Bytes, input.Bytes)
		input = compact
	}
	w.md5Job = w.md5.Add(input)
	if w.open.isSlow {
		w.md5.Start()
	}
}

// ensureCapacity grows the open record by at least count stored bytes, or starts another. The span has
// remainingBytes of those left, including count.
func (w *contentWriter) ensureCapacity(ctx context.Context, count, remainingBytes int) error {
	if w.open.data != nil {
		hasGrown, err := w.growRecord(ctx, w.open.length+count, w.open.length+remainingBytes)
		if hasGrown || err != nil {
			return err
		}
		w.closeRecord(false)
	}
	capacity := remainingBytes
	if !w.isFast {
		capacity = min(capacity, max(initialRecordCapacity, count))
	}
	memory, err := w.reserveMemory(ctx, capacity)
	if err != nil {
		return err
	}
	w.open = openRecord{data: buffer.Get(capacity), memory: memory}
	w.transfer.StartBuffer()
	return nil
}

func (w *contentWriter) growRecord(ctx context.Context, minCapacity, maxCapacity int) (hasGrown bool, err error) {
	var memory *flow.Reservation
	capacity := min(fastGrowthFactor*max(len(w.open.data.Bytes), minCapacity-w.open.length), maxCapacity)
	if w.open.isSlow {
		capacity = min(max(slowGrowthFactor*len(w.open.data.Bytes), minCapacity), maxCapacity, w.store.uploadMemory.SlowShare())
		if capacity >= minCapacity {
			memory = w.transfer.TryReserveSlow(capacity)
		}
	} else {
		memory = w.store.uploadMemory.TryReserve(ctx, capacity)
		// The request may queue only after its buffer has left the pools that have a queue.
		if memory == nil && w.transfer.TryKeep(w.open.memory) {
			memory, err = w.reserveMemory(ctx, capacity)
		}
	}
	if memory == nil {
		return false, err
	}
	data := buffer.Get(capacity)
	copy(data.Bytes, w.open.data.Bytes[:w.open.length])
	w.open.data.Release()
	w.open.memory.Release()
	w.open.data = data
	w.open.memory = memory
	return true, nil
}

// reclaimMemory runs while the request waits for a slow client.
func (w *contentWriter) reclaimMemory(ctx context.Context) {
	w.upload.MarkSlow()
	w.md5.Start()
	w.isFast = false
	if w.open.data != nil {
		w.open.isSlow = true
		if !w.transfer.TryKeep(w.open.memory) {
			w.closeRecord(false)
		}
	}
	for index, record := range w.inFlight {
		if record.isWatched {
			continue
		}
		w.inFlight[index].isWatched = true
		go func() {
			_, _ = record.pending.Wait(ctx) // waitForOldestRecord reports the error.
			record.release()
		}()
	}
}

// closeRecord starts to write the open record, if there is one. Hashing overlaps the stripe write and
// the read of the next record. Under load, records are instead hashed together with those of other uploads,
// at the latest while the drives sync the last one.
func (w *contentWriter) closeRecord(isLast bool) {
	data := w.open.data
	if data == nil {
		return
	}
	data.Bytes = data.Bytes[:w.open.length]
	record := recordInFlight{md5Job: w.md5Job, memory: w.open.memory}
	w.open = openRecord{}
	if w.store.uploadCount.Load() < minBatchHashUploads || !w.store.md5Queue.CanBatch() {
		w.md5.Start()
	}
	record.pending = w.appendRecord(data)
	data.Release()
	if isLast {
		record.pending.AfterSend(w.md5.Start)
	}
	w.inFlight = append(w.inFlight, record)
	w.transfer.StartBuffer()
}

func (w *contentWriter) appendRecord(data *buffer.Buffer) *writer.PendingRecord {
	return w.upload.Append(format.Record{Owner: w.owner, Data: data, Checksums: format.ComputeChecksums(data.Bytes)})
}

func (r recordInFlight) release() {
	if r.md5Job != nil {
		r.md5Job.Wait()
	}
	r.memory.Release()
}

func (w *contentWriter) reserveMemory(ctx context.Context, size int) (*flow.Reservation, error) {
	for len(w.inFlight) > 0 {
		if len(w.inFlight) < maxRecordsInFlight {
			if memory := w.store.uploadMemory.TryReserveLookahead(size); memory != nil {
				return memory, nil
			}
		}
		if err := w.waitForOldestRecord(ctx); err != nil {
			return nil, err
		}
	}
	return w.store.uploadMemory.Reserve(ctx, size, len(w.locators) == 0)
}

func (w *contentWriter) waitForRecords(ctx context.Context) error {
	for len(w.inFlight) > 0 {
		if err := w.waitForOldestRecord(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (w *contentWriter) waitForOldestRecord(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	record := w.inFlight[0]
	locator, err := record.pending.Wait(ctx)
	if err != nil {
		return translateError(err)
	}
	record.release()
	w.inFlight = w.inFlight[1:]
	w.locators = append(w.locators, locator)
	return nil
}
