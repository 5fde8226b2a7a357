package reader

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/flow"
)

// chunksPerWrite is the number of chunks that a Download copies, verifies and writes at a time. They
// stay in the processor's L2 cache through all three steps. See journal/read-path.md.
const chunksPerWrite = 4

// WriteSize is the most efficient size of the storage of CopyNext.
const WriteSize = chunksPerWrite * format.ChunkSize

// Download is a byte range of a record that is in memory, and is verified while it is written.
type Download struct {
	reader  *Reader
	locator *clusterpb.Locator
	layout  format.StripeLayout
	// The object bytes from offset to before end are not yet written.
	offset, end int
	// blocks holds those bytes unverified. If it is nil, verified holds them.
	blocks   *segmentRead
	verified Data
}

// Fetch obtains length object bytes of the record at locator, starting at offset. The caller releases
// the Download, which holds about that many bytes, and the chunks of one write during Send.
func (r *Reader) Fetch(ctx context.Context, locator *clusterpb.Locator, offset, length int, policy CachePolicy) (*Download, error) {
	return r.fetch(ctx, locator, offset, length, policy, false)
}

// FetchFirst is Fetch for a response that has sent nothing. It returns a flow.Refusal once it has waited too long for overloaded drives.
func (r *Reader) FetchFirst(ctx context.Context, locator *clusterpb.Locator, offset, length int, policy CachePolicy) (*Download, error) {
	return r.fetch(ctx, locator, offset, length, policy, true)
}

func (r *Reader) fetch(ctx context.Context, locator *clusterpb.Locator, offset, length int, policy CachePolicy, isRefusable bool) (*Download, error) {
	if offset < 0 || length < 0 || offset+length > int(locator.Length) {
		return nil, fmt.Errorf("read %d bytes at offset %d of a record of %d bytes", length, offset, locator.Length)
	}
	d := &Download{reader: r, locator: locator, offset: offset, end: offset + length}
	if length == 0 {
		return d, nil
	}
	r.metrics.reads.Inc()
	if cached := r.cache.get(locator); cached != nil {
		r.metrics.cacheHits.Inc()
		d.verified = Data{cached.Bytes[offset:d.end], cached}
		return d, nil
	}
	var err error
	if d.layout, err = format.ParseLocator(locator); err != nil {
		return nil, err
	}
	segments := d.layout.FindSegments(format.LocateChunks(locator, offset/format.ChunkSize, format.CountChunks(d.end)))
	startTime := r.startTransfer(length)
	d.blocks, err = r.fetchSegments(ctx, locator.ExtentId, d.layout.Geometry, segments, isRefusable)
	r.finishTransfer(length, startTime, err)
	if errors.Is(err, flow.ErrReadsOverloaded) {
		return nil, err
	}
	isAdmitted := length == int(locator.Length) && r.cache.admit(locator, policy)
	// A slow client must not keep in memory the sources of a decoding, or a short range twice.
	if err != nil || isAdmitted || d.blocks.isDegraded || length <= WriteSize {
		if err := d.verifyRemainder(ctx, err); err != nil {
			return nil, err
		}
		if isAdmitted {
			r.cache.add(locator, d.verified.owner)
		}
	}
	return d, nil
}

// verifyRemainder replaces d.blocks with verified bytes. If fetchErr is not nil or the blocks are wrong,
// it recovers the bytes from the whole stripe.
func (d *Download) verifyRemainder(ctx context.Context, fetchErr error) error {
	firstChunk, endChunk := d.offset/format.ChunkSize, format.CountChunks(d.end)
	output := buffer.Get(format.MeasureChunks(d.locator, firstChunk, endChunk))
	verify := func(cursor *format.PayloadCursor) error {
		return format.CopyChunks(output.Bytes, cursor, d.locator, firstChunk, nil)
	}
	payloadOffset, payloadLength := format.LocateChunks(d.locator, firstChunk, endChunk)
	err := fetchErr
	if err == nil {
		err = verify(&format.PayloadCursor{Layout: d.layout, Windows: d.blocks.windows, Offset: payloadOffset})
		d.blocks.release()
		d.blocks = nil
	}
	if err != nil && ctx.Err() == nil {
		err = d.reader.recoverPayload(ctx, d.locator.ExtentId, d.layout, payloadOffset, payloadLength, verify)
	}
	if err != nil {
		output.Release()
		return err
	}
	d.verified = Data{output.Bytes[d.offset-firstChunk*format.ChunkSize:][:d.end-d.offset], output}
	return nil
}

// Send writes the remaining bytes to w, each after it is verified, and returns their number.
func (d *Download) Send(ctx context.Context, w io.Writer) (int, error) {
	storage := buffer.Get(min(WriteSize, d.end-d.offset))
	defer storage.Release()
	sentBytes := 0
	for d.offset < d.end {
		verified, err := d.CopyNext(ctx, storage.Bytes)
		if err != nil {
			return sentBytes, err
		}
		byteCount, err := w.Write(verified)
		sentBytes += byteCount
		if err != nil {
			return sentBytes, err
		}
	}
	return sentBytes, nil
}

// CopyNext consumes the next bytes, and returns them verified in a part of storage. It uses the drives
// again, for up to readTimeout, only if a checksum fails.
func (d *Download) CopyNext(ctx context.Context, storage []byte) ([]byte, error) {
	if d.blocks != nil {
		if verified := d.copyFromBlocks(storage); verified != nil {
			d.offset += len(verified)
			return verified, nil
		}
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		if err := d.verifyRemainder(ctx, nil); err != nil {
			return nil, err
		}
	}
	return storage[:copy(storage, d.BorrowNext(len(storage)))], nil
}

// BorrowNext is CopyNext of up to maxBytes without a copy. The result is read-only, and valid until Release.
// It returns nil, and consumes nothing, if the bytes are not verified yet.
func (d *Download) BorrowNext(maxBytes int) []byte {
	if d.blocks != nil {
		return nil
	}
	verified := d.verified.Bytes[:min(maxBytes, len(d.verified.Bytes))]
	d.verified.Bytes = d.verified.Bytes[len(verified):]
	d.offset += len(verified)
	return verified
}

// copyFromBlocks returns nil if storage is smaller than a chunk, or if a chunk is wrong.
func (d *Download) copyFromBlocks(storage []byte) []byte {
	firstChunk := d.offset / format.ChunkSize
	endChunk := min(firstChunk+len(storage)/format.ChunkSize, format.CountChunks(d.end))
	if endChunk == firstChunk {
		return nil
	}
	chunks := storage[:format.MeasureChunks(d.locator, firstChunk, endChunk)]
	payloadOffset, _ := format.LocateChunks(d.locator, firstChunk, endChunk)
	if format.CopyChunks(chunks, &format.PayloadCursor{Layout: d.layout, Windows: d.blocks.windows, Offset: payloadOffset}, d.locator, firstChunk, nil) != nil {
		return nil
	}
	return chunks[d.offset-firstChunk*format.ChunkSize : min(len(chunks), d.end-firstChunk*format.ChunkSize)]
}

// CountHeldBytes returns the length of the buffers that d keeps in memory.
func (d *Download) CountHeldBytes() (byteCount int) {
	if d.verified.owner != nil {
		byteCount = len(d.verified.owner.Bytes)
	}
	if d.blocks != nil {
		for _, started := range d.blocks.fetches {
			byteCount += int(started.Blocks.Count()) * drive.BlockSize
		}
	}
	return byteCount
}

// Release frees the bytes. A nil Download is ignored.
func (d *Download) Release() {
	if d == nil {
		return
	}
	if d.blocks != nil {
		d.blocks.release()
	}
	d.verified.Release()
}
