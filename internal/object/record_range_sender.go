package object

import (
	"context"
	"io"
	"slices"
	"sync"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/flow"
)

// shortRecordRangeSize is what a large download reads at a time while the lookahead pool is exhausted.
const shortRecordRangeSize = 256 << 10

const (
	// A client that has accepted largeContentSize bytes without a delay is fast. Its download reads up to
	// maxFastReadCount record ranges ahead, within Store.fastWindowBytes.
	maxFastReadCount = 64
	// Up to maxParallelDownloads fast downloads decrypt on the goroutines of their reads, because one processor would limit
	// their rate. More downloads use all processors anyway, and each decrypts into a buffer that stays in the cache.
	maxParallelDownloads = 2
)

// recordRangeSender reads record ranges, the later ones ahead of their use, and writes them to a client in order.
//
// It reads no further ahead than its window: the share of a slow client, or the bytes that this client has
// accepted since its last delay if those are more. flow.Transfer describes when reclaimMemory may use the fields.
type recordRangeSender struct {
	store    *Store
	transfer *flow.Transfer
	decoder  *RangeDecoder
	// The bytes that remain to be sent are those of reads, followed by those of unread.
	reads  []*recordRangeRead
	unread []recordRange
	// promptBytes counts the bytes sent since the client's last delay.
	promptBytes int
	sentBytes   int64
	discards    sync.WaitGroup
	// isCountedFast means that Store.fastDownloadCount includes this download.
	isCountedFast bool
}

// recordRangeRead is a read, with the memory that it occupies.
type recordRangeRead struct {
	unsent recordRange
	memory *flow.Reservation
	// done guards the remaining fields. A read has either a download, or plaintext that was decrypted ahead.
	done      sync.WaitGroup
	download  *reader.Download
	plaintext plaintextQueue
	err       error
}

func (r *recordRangeRead) release() {
	r.done.Wait()
	r.download.Release()
	r.download = nil
	r.plaintext.release()
	r.memory.Release()
}

func (s *Store) fetchRecordRange(ctx context.Context, recordRange recordRange, isFirst bool) (*reader.Download, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if isFirst {
		return s.config.Reader.FetchFirst(ctx, recordRange.locator, recordRange.offset, recordRange.length, recordRange.cachePolicy)
	}
	return s.config.Reader.Fetch(ctx, recordRange.locator, recordRange.offset, recordRange.length, recordRange.cachePolicy)
}

// writeRecordRanges returns the number of bytes that it wrote to w.
func (s *Store) writeRecordRanges(ctx context.Context, w io.Writer, recordRanges []recordRange, decoder *RangeDecoder) (int64, error) {
	ctx, cancel := context.WithCancel(ctx)
	// The initial window lets an object of one small record take one read.
	sender := &recordRangeSender{store: s, decoder: decoder, unread: recordRanges, promptBytes: maxSmallRecordSize}
	sender.transfer = s.downloadMemory.StartTransfer(sender.reclaimMemory)
	defer func() {
		sender.transfer.Close()
		sender.setFast(false)
		cancel()
		for _, read := range sender.reads {
			read.release()
		}
		sender.discards.Wait()
	}()
	for len(sender.reads)+len(sender.unread) > 0 {
		if err := sender.startReads(ctx); err != nil {
			return sender.sentBytes, err
		}
		if err := sender.sendFirstRead(ctx, w); err != nil {
			return sender.sentBytes, translateError(err)
		}
	}
	return sender.sentBytes, nil
}

// startReads ensures that there is a read, and starts more while the window and free memory allow.
func (s *recordRangeSender) startReads(ctx context.Context) error {
	windowBytes := max(s.store.downloadMemory.SlowShare(), s.promptBytes, format.ChunkSize)
	if len(s.reads) == 0 {
		read, err := s.reserveFirstRead(ctx, windowBytes)
		if err != nil {
			return err
		}
		// The first read needs no goroutine, and runs after the others have started.
		defer func() { read.download, read.err = s.store.fetchRecordRange(ctx, read.unsent, s.sentBytes == 0) }()
	}
	pendingBytes := 0
	for _, read := range s.reads {
		pendingBytes += read.unsent.length
	}
	s.setFast(s.promptBytes >= largeContentSize)
	for len(s.unread) > 0 && pendingBytes+s.unread[0].length <= windowBytes {
		next := s.unread[0]
		if len(s.reads) >= maxRecordsInFlight && !s.hasFastWindowFor(pendingBytes+next.length) {
			break
		}
		memory := s.store.downloadMemory.TryReserveLookahead(next.length)
		if memory == nil {
			break
		}
		var decoder *RangeDecoder
		if s.isCountedFast && s.store.fastDownloadCount.Load() <= maxParallelDownloads && next.offset%encryption.StoredChunkSize == 0 {
			decoder = s.decoder.forkChunks(int64(pendingBytes), int64(next.length))
		}
		pendingBytes += next.length
		read := s.addRead(next.length, memory)
		read.done.Go(func() {
			read.download, read.err = s.store.fetchRecordRange(ctx, next, false)
			if read.err == nil && decoder != nil {
				read.plaintext, read.err = decryptDownload(ctx, read.download, next.length, decoder)
				read.download.Release()
				read.download = nil
			}
		})
	}
	return nil
}

func (s *recordRangeSender) setFast(isFast bool) {
	if isFast && !s.isCountedFast {
		s.store.fastDownloadCount.Add(1)
	} else if !isFast && s.isCountedFast {
		s.store.fastDownloadCount.Add(-1)
	}
	s.isCountedFast = isFast
}

// hasFastWindowFor reports whether the download may have pendingBytes in more than maxRecordsInFlight reads.
func (s *recordRangeSender) hasFastWindowFor(pendingBytes int) bool {
	return s.isCountedFast && len(s.reads) < maxFastReadCount &&
		int64(pendingBytes) <= min(int64(s.promptBytes), s.store.fastWindowBytes/s.store.fastDownloadCount.Load())
}

// reserveFirstRead adds a read of at most windowBytes. A large response queues only for a short record range.
func (s *recordRangeSender) reserveFirstRead(ctx context.Context, windowBytes int) (*recordRangeRead, error) {
	length := s.unread[0].limitLength(windowBytes)
	if length > shortRecordRangeSize && (length > maxSmallRecordSize || len(s.unread) > 1 || s.sentBytes > 0) {
		if memory := s.store.downloadMemory.TryReserveLookahead(length); memory != nil {
			return s.addRead(length, memory), nil
		}
		length = s.unread[0].limitLength(shortRecordRangeSize)
	}
	memory, err := s.store.downloadMemory.Reserve(ctx, length, s.sentBytes == 0)
	if err != nil {
		return nil, err
	}
	return s.addRead(length, memory), nil
}

// limitLength returns the length of s or, if that exceeds maxBytes, of a prefix that ends with a chunk.
func (s recordRange) limitLength(maxBytes int) int {
	if s.length <= maxBytes {
		return s.length
	}
	return maxBytes - (s.offset+maxBytes)%format.ChunkSize
}

func (s *recordRange) skipBytes(byteCount int) {
	s.offset += byteCount
	s.length -= byteCount
}

// addRead moves the first length bytes of unread to a new read.
func (s *recordRangeSender) addRead(length int, memory *flow.Reservation) *recordRangeRead {
	read := &recordRangeRead{unsent: s.unread[0], memory: memory}
	read.unsent.length = length
	s.reads = append(s.reads, read)
	s.unread[0].skipBytes(length)
	if s.unread[0].length == 0 {
		s.unread = s.unread[1:]
	}
	return read
}

// sendFirstRead writes the bytes of the first read, until they end or reclaimMemory discards them.
func (s *recordRangeSender) sendFirstRead(ctx context.Context, w io.Writer) error {
	read := s.reads[0]
	read.done.Wait()
	s.transfer.StartBuffer()
	err := read.err
	for err == nil && len(s.reads) > 0 && s.reads[0] == read {
		err = s.sendBuffer(ctx, w, read)
	}
	return err
}

// sendBuffer performs one write. Its buffer cannot be reclaimed, so a large one needs a reservation.
func (s *recordRangeSender) sendBuffer(ctx context.Context, w io.Writer, read *recordRangeRead) error {
	size := min(read.unsent.length, flow.ConnectionBufferBytes)
	if size < read.unsent.length && s.promptBytes >= smallRecordSize {
		largeSize := min(read.unsent.length, reader.WriteSize)
		if memory := s.store.socketMemory.TryReserve(largeSize); memory != nil {
			defer memory.Release()
			size = largeSize
		}
	}
	plaintext, storedCount, err := s.decodeNext(ctx, read, size)
	if err != nil {
		return err
	}
	defer plaintext.Release()
	read.unsent.skipBytes(storedCount)
	if read.unsent.length == 0 {
		read.release()
		s.reads = s.reads[1:]
	}
	s.promptBytes += storedCount
	if len(plaintext.Bytes) == 0 {
		return nil
	}
	byteCount, err := s.transfer.WaitForClient(func() (int, error) { return w.Write(plaintext.Bytes) })
	s.sentBytes += int64(byteCount)
	return err
}

// decodeNext consumes up to size stored bytes of read. The caller releases plaintext.
func (s *recordRangeSender) decodeNext(ctx context.Context, read *recordRangeRead, size int) (plaintext *buffer.Buffer, storedCount int, err error) {
	if read.download == nil {
		plaintext, storedCount = read.plaintext.takeNext(size)
		s.decoder.skipChunks(int64(storedCount))
		return plaintext, storedCount, nil
	}
	return decodeDownload(ctx, read.download, size, s.decoder)
}

// decodeDownload consumes up to size stored bytes of download. The caller releases plaintext.
func decodeDownload(ctx context.Context, download *reader.Download, size int, decoder *RangeDecoder) (plaintext *buffer.Buffer, storedCount int, err error) {
	if decoder.hasCiphertext { // The cipher replaces the copy.
		if verified := download.BorrowNext(size); verified != nil {
			plaintext, err = decoder.Decode(verified)
			return plaintext, len(verified), err
		}
	}
	storage := buffer.Get(size)
	defer storage.Release()
	verified, err := download.CopyNext(ctx, storage.Bytes)
	if err != nil {
		return nil, 0, err
	}
	if !decoder.hasCiphertext {
		storage.Bytes = verified
		return storage.Retain(), len(verified), nil
	}
	plaintext, err = decoder.Decode(verified)
	return plaintext, len(verified), err
}

// reclaimMemory runs while the request waits for a slow client. It discards the reads beyond the client's share.
func (s *recordRangeSender) reclaimMemory() {
	var reservations []*flow.Reservation
	for _, read := range s.reads {
		reservations = append(reservations, read.memory)
	}
	s.promptBytes = 0
	s.setFast(false)
	for !s.transfer.TryKeep(reservations[:len(s.reads)]...) {
		last := s.reads[len(s.reads)-1]
		s.reads = s.reads[:len(s.reads)-1]
		if len(s.unread) > 0 && s.unread[0].locator == last.unsent.locator {
			s.unread[0].skipBytes(-last.unsent.length)
		} else {
			s.unread = slices.Insert(s.unread, 0, last.unsent)
		}
		s.discards.Go(last.release)
	}
}
