package extent

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// ReaderConfig configures a Reader.
type ReaderConfig struct {
	Dependencies
	// CacheBytes bounds the record cache; zero disables it.
	CacheBytes int64
	// Background selects the repair I/O class and disables early hedging.
	Background bool
}

// Reader reads and verifies records. It is safe for concurrent use.
type Reader struct {
	config  ReaderConfig
	class   drive.Class
	health  *driveHealth
	hedging hedgingPolicy
	cache   *recordCache
	damage  *damageReporter
	metrics readerMetrics
	// fastestRemoteRead is of the drives in other sites, in nanoseconds; zero before the first.
	fastestRemoteRead atomic.Int64

	ctx    context.Context // Of background work.
	cancel context.CancelFunc
}

// NewReader returns a Reader.
func NewReader(config ReaderConfig) *Reader {
	config.Dependencies = config.applyDefaults()
	r := &Reader{config: config, health: newDriveHealth(config.Drives), cache: newRecordCache(config.CacheBytes)}
	r.class = selectClass(config.Background)
	r.metrics = newReaderMetrics(config.Registerer, r.class)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.damage = &damageReporter{reader: r, suspects: map[drive.Shard]struct{}{}}
	return r
}

// Close cancels the Reader's background work.
func (r *Reader) Close() { r.cancel() }

// FastestRemoteRead returns the shortest time in which a drive of another site has answered, or zero.
// Unlike a mean, it shows the distance between the sites under any load.
func (r *Reader) FastestRemoteRead() time.Duration { return time.Duration(r.fastestRemoteRead.Load()) }

func (r *Reader) recordLatency(slot int, latency time.Duration) {
	r.hedging.recordLatency(slot, latency)
	// A lost update is repeated by a later read.
	if fastest := r.FastestRemoteRead(); erasure.SlotSite(slot) != r.config.Site && (fastest == 0 || latency < fastest) {
		r.fastestRemoteRead.Store(max(1, int64(latency)))
	}
}

// Data is a verified byte range of a record. Bytes is read-only, and valid until Release.
type Data struct {
	Bytes []byte
	owner *buffer.Buffer
}

// Release frees the bytes. The zero Data is ignored.
func (d Data) Release() { d.owner.Release() }

// Read returns length object bytes of the record at locator, starting at offset. A whole record enters the cache.
func (r *Reader) Read(ctx context.Context, locator *clusterpb.Locator, offset, length int) (Data, error) {
	download, err := r.Fetch(ctx, locator, offset, length, CacheAlways)
	if err == nil && download.blocks != nil {
		err = download.verifyRemainder(ctx, nil)
	}
	if err != nil {
		return Data{}, err
	}
	return download.verified, nil
}

// ReadRecord returns a whole record with its stored checksums, ready for Upload.Append. The caller
// releases Record.Data.
func (r *Reader) ReadRecord(ctx context.Context, entry DirectoryEntry) (Record, error) {
	locator := entry.Locator
	layout, err := parseLocator(locator)
	if err != nil {
		return Record{}, err
	}
	data, checksums := buffer.Get(int(locator.Length)), make([]uint32, countChunks(int(locator.Length)))
	payloadOffset, payloadLength := locateChunks(locator, 0, len(checksums))
	err = r.readPayload(ctx, locator.ExtentId, layout, payloadOffset, payloadLength, func(cursor *payloadCursor) error {
		return copyChunks(data.Bytes, cursor, locator, 0, checksums)
	})
	if err != nil {
		data.Release()
		return Record{}, err
	}
	return Record{entry.Owner, data, Checksums{locator.ChecksumSeed, checksums}}, nil
}

// measureChunks returns the number of object bytes in the chunks from firstChunk to before endChunk.
func measureChunks(locator *clusterpb.Locator, firstChunk, endChunk int) int {
	return min(endChunk*ChunkSize, int(locator.Length)) - firstChunk*ChunkSize
}

// locateChunks returns the part of the stripe's payload that holds those chunks with their checksums.
func locateChunks(locator *clusterpb.Locator, firstChunk, endChunk int) (payloadOffset, payloadLength int) {
	return int(locator.Offset) + firstChunk*storedChunkSize, computeStoredSize(measureChunks(locator, firstChunk, endChunk))
}

// copyChunks fills output with the verified chunks from firstChunk on, at which cursor is. If checksums
// is not nil, it receives their checksums by chunk index.
func copyChunks(output []byte, cursor *payloadCursor, locator *clusterpb.Locator, firstChunk int, checksums []uint32) error {
	var stored [checksumSize]byte
	for index := firstChunk; index < firstChunk+countChunks(len(output)); index++ {
		chunk := getChunk(output, index-firstChunk)
		cursor.read(chunk)
		cursor.read(stored[:])
		actual, expected := computeChunkChecksum(locator.ChecksumSeed, index, chunk), binary.LittleEndian.Uint32(stored[:])
		if actual != expected {
			return fmt.Errorf("%w: chunk %d of the record at offset %d has checksum %08x, expected %08x", ErrCorrupt, index, locator.Offset, actual, expected)
		}
		if checksums != nil {
			checksums[index] = expected
		}
	}
	return nil
}

func parseLocator(locator *clusterpb.Locator) (stripeLayout, error) {
	layout := stripeLayout{erasure.Geometry(locator.Geometry), blockRange{locator.StripeBlock, locator.StripeBlock + locator.UnitBlockCount}}
	err := layout.validate()
	if length := int(locator.Length); err == nil && (length == 0 || length > MaxRecordSize || int(locator.Offset)+computeStoredSize(length) > layout.capacity()) {
		err = fmt.Errorf("%d bytes at offset %d do not fit capacity %d", length, locator.Offset, layout.capacity())
	}
	if err != nil {
		return layout, fmt.Errorf("%w: locator in extent %#x: %w", ErrCorrupt, locator.ExtentId, err)
	}
	return layout, nil
}

// readPayload gives consume a cursor over length payload bytes from offset. consume verifies them. If
// it fails, or the needed blocks cannot be read, it is called again with the whole recovered stripe.
func (r *Reader) readPayload(ctx context.Context, extentID uint64, layout stripeLayout, offset, length int, consume func(*payloadCursor) error) error {
	err := r.readSegments(ctx, extentID, layout.geometry, layout.findSegments(offset, length), func(windows []blockWindow) error {
		return consume(&payloadCursor{layout, windows, offset})
	})
	if err == nil || ctx.Err() != nil {
		return err
	}
	return r.recoverPayload(ctx, extentID, layout, offset, length, consume)
}

// recoverPayload is readPayload from the whole stripe.
func (r *Reader) recoverPayload(ctx context.Context, extentID uint64, layout stripeLayout, offset, length int, consume func(*payloadCursor) error) error {
	if err := r.checkExtentExists(ctx, extentID); err != nil {
		return err
	}
	err := r.recoverSegments(ctx, extentID, layout, layout.findSegments(offset, length), func(windows []blockWindow) error {
		return consume(&payloadCursor{layout, windows, offset})
	})
	if err == nil {
		return nil
	}
	// The deletion of the shard files may have begun after the first check.
	if goneErr := r.checkExtentExists(ctx, extentID); goneErr != nil {
		return goneErr
	}
	r.metrics.failedReads.Inc()
	return fmt.Errorf("read the stripe at block %d of extent %#x: %w", layout.blocks.start, extentID, err)
}

// checkExtentExists returns ErrExtentDeleted if control says so, and brings the cached map up to date. If
// control does not answer, the drives are still worth another attempt.
func (r *Reader) checkExtentExists(ctx context.Context, extentID uint64) error {
	controlContext, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	row, err := r.config.Table.GetExtent(controlContext, extentID)
	if errors.Is(err, cluster.ErrExtentNotFound) || row.GetState() == clusterpb.Extent_QUARANTINED {
		return fmt.Errorf("read extent %#x: %w", extentID, ErrExtentDeleted)
	}
	if _, err := r.config.Source.RefreshMap(controlContext); err != nil {
		r.config.Logger.Debug("cluster map was not refreshed after a failed read", "extent", extentID, "error", err)
	}
	return ctx.Err()
}
