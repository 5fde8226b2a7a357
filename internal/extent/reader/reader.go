// Package reader reads and verifies records, and decodes those whose drives are slow, unreachable or damaged.
package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/peerhealth"
)

// Config configures a Reader.
type Config struct {
	extent.Dependencies
	// CacheBytes bounds the record cache; zero disables it.
	CacheBytes int64
	// Background selects the repair I/O class and disables early hedging.
	Background bool
	// Class, if set, replaces that class.
	Class drive.Class
}

// Reader reads and verifies records. It is safe for concurrent use.
type Reader struct {
	config    Config
	class     drive.Class
	operation peerhealth.Operation
	hedger    *flow.Hedger
	limiter   *flow.Limiter
	cache     *recordCache
	damage    *damageReporter
	metrics   readerMetrics
	// recoveryMemory is taken by readAllSlots.
	recoveryMemory *semaphore.Weighted

	ctx    context.Context // Of background work.
	cancel context.CancelFunc
}

// New returns a Reader.
func New(config Config) *Reader {
	config.Dependencies = config.ApplyDefaults()
	r := &Reader{config: config, cache: newRecordCache(config.CacheBytes)}
	r.hedger = config.Flow.NewHedger()
	r.limiter = config.Flow.NewLimiter(config.Flow.Reads)
	r.class = cmp.Or(config.Class, extent.SelectClass(config.Background))
	if config.Background {
		r.operation = peerhealth.BackgroundRead
	}
	r.metrics = newReaderMetrics(config.Registerer, r.class)
	r.recoveryMemory = semaphore.NewWeighted(maxRecoveryBytes)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.damage = &damageReporter{reader: r, suspects: map[drive.Shard]struct{}{}}
	return r
}

// Admit returns a flow.Refusal if client may not start a download of size bytes.
func (r *Reader) Admit(client flow.Client, size int64) error {
	return r.limiter.Admit(time.Now(), client, flow.ComputeTransferCost(size))
}

// IsCached reports whether a read of the record at locator would need no drive.
func (r *Reader) IsCached(locator *clusterpb.Locator) bool {
	cached := r.cache.get(locator)
	cached.Release()
	return cached != nil
}

// IsOverloaded reports whether Admit limits the rate.
func (r *Reader) IsOverloaded() bool { return r.limiter.IsOverloaded(time.Now()) }

// Close cancels the Reader's background work.
func (r *Reader) Close() { r.cancel() }

// FastestRemoteRead returns the shortest time in which a drive of another site has answered, or zero.
func (r *Reader) FastestRemoteRead() time.Duration {
	return r.config.Peers.FindFastestRemoteRead(r.config.Site)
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

// readPayload gives consume a cursor over length payload bytes from offset. consume verifies them. If
// it fails, or the needed blocks cannot be read, it is called again with the whole recovered stripe.
func (r *Reader) readPayload(ctx context.Context, extentID uint64, layout format.StripeLayout, offset, length int, consume func(*format.PayloadCursor) error) error {
	err := r.readSegments(ctx, extentID, layout.Geometry, layout.FindSegments(offset, length), func(windows []format.BlockWindow) error {
		return consume(&format.PayloadCursor{Layout: layout, Windows: windows, Offset: offset})
	})
	if err == nil || ctx.Err() != nil {
		return err
	}
	return r.recoverPayload(ctx, extentID, layout, offset, length, consume)
}

// recoverPayload is readPayload from the whole stripe.
func (r *Reader) recoverPayload(ctx context.Context, extentID uint64, layout format.StripeLayout, offset, length int, consume func(*format.PayloadCursor) error) error {
	if _, err := r.checkExtentExists(ctx, extentID); err != nil {
		return err
	}
	segments := layout.FindSegments(offset, length)
	consumeWindows := func(windows []format.BlockWindow) error {
		return consume(&format.PayloadCursor{Layout: layout, Windows: windows, Offset: offset})
	}
	err := r.recoverSegments(ctx, extentID, layout, segments, consumeWindows)
	err = r.retryDuringStall(ctx, extentID, layout.Geometry, err, func() error {
		if err := r.readSegments(ctx, extentID, layout.Geometry, segments, consumeWindows); err == nil || ctx.Err() != nil {
			return err
		}
		return r.recoverSegments(ctx, extentID, layout, segments, consumeWindows)
	})
	if err == nil {
		return nil
	}
	// The deletion of the shard files may have begun after the first check.
	isQuarantined, goneErr := r.checkExtentExists(ctx, extentID)
	if goneErr != nil {
		return goneErr
	}
	// A client then resolves its key again. The collector must instead distinguish corruption from an outage.
	if isQuarantined && r.class == drive.ClassClient {
		return fmt.Errorf("read quarantined extent %#x: %w: %s", extentID, extent.ErrExtentDeleted, err.Error())
	}
	r.metrics.failedReads.Inc()
	return fmt.Errorf("read the stripe at block %d of extent %#x: %w", layout.Blocks.Start, extentID, err)
}

// checkExtentExists returns ErrExtentDeleted if control says so, and brings the cached map up to date. If
// control does not answer, the drives are still worth another attempt. A quarantined extent exists: undelete reads it.
func (r *Reader) checkExtentExists(ctx context.Context, extentID uint64) (isQuarantined bool, err error) {
	controlContext, cancel := context.WithTimeout(ctx, extent.ControlTimeout)
	defer cancel()
	row, err := r.config.Table.GetExtent(controlContext, extentID)
	if errors.Is(err, cluster.ErrExtentNotFound) {
		return false, fmt.Errorf("read extent %#x: %w", extentID, extent.ErrExtentDeleted)
	}
	if _, err := r.config.Source.RefreshMap(controlContext); err != nil {
		r.config.Logger.Debug("cluster map was not refreshed after a failed read", "extent", extentID, "error", err)
	}
	return row.GetState() == clusterpb.Extent_QUARANTINED, ctx.Err()
}
