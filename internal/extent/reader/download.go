package reader

import (
	"context"
	"fmt"
	"io"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/format"
)

// WriteSize is the number of bytes that stay in the processor's L2 cache from their verification until
// they are written to a socket. See journal/read-path.md.
const WriteSize = 4 * format.ChunkSize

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
// the Download, which holds about that many bytes, and one more chunk during Send.
func (r *Reader) Fetch(ctx context.Context, locator *clusterpb.Locator, offset, length int, policy CachePolicy) (*Download, error) {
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
		r.limiter.RecordCompletion(length)
		d.verified = Data{cached.Bytes[offset:d.end], cached}
		return d, nil
	}
	var err error
	if d.layout, err = format.ParseLocator(locator); err != nil {
		return nil, err
	}
	segments := d.layout.FindSegments(format.LocateChunks(locator, offset/format.ChunkSize, format.CountChunks(d.end)))
	startTime := r.startTransfer(length)
	d.blocks, err = r.fetchSegments(ctx, locator.ExtentId, d.layout.Geometry, segments)
	r.finishTransfer(length, startTime, err)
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

// Send writes the next length bytes to w, each after it is verified. It uses the drives again, for up to
// readTimeout, only if a checksum fails. A call that ends within a chunk verifies all remaining bytes.
func (d *Download) Send(ctx context.Context, w io.Writer, length int) error {
	end := d.offset + length
	if d.blocks != nil {
		if err := d.sendFromBlocks(w, end); err != nil || d.offset == end {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		if err := d.verifyRemainder(ctx, nil); err != nil {
			return err
		}
	}
	piece := d.verified.Bytes[:end-d.offset]
	d.verified.Bytes = d.verified.Bytes[len(piece):]
	d.offset = end
	_, err := w.Write(piece)
	return err
}

// sendFromBlocks stops before a chunk that is wrong, or that has requested bytes after end.
func (d *Download) sendFromBlocks(w io.Writer, end int) error {
	storage := buffer.Get(format.ChunkSize)
	defer storage.Release()
	for d.offset < end {
		index := d.offset / format.ChunkSize
		pieceEnd := min((index+1)*format.ChunkSize, d.end)
		chunk := storage.Bytes[:format.MeasureChunks(d.locator, index, index+1)]
		payloadOffset, _ := format.LocateChunks(d.locator, index, index+1)
		cursor := format.PayloadCursor{Layout: d.layout, Windows: d.blocks.windows, Offset: payloadOffset}
		if pieceEnd > end || format.CopyChunks(chunk, &cursor, d.locator, index, nil) != nil {
			break
		}
		piece := chunk[d.offset%format.ChunkSize:][:pieceEnd-d.offset]
		d.offset = pieceEnd
		if _, err := w.Write(piece); err != nil {
			return err
		}
	}
	return nil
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
