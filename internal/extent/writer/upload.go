package writer

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
)

// Upload holds the epoch lease of the records of one index commit. It is safe for concurrent use.
type Upload struct {
	writer *Writer

	// Guarded by writer.mutex.
	stripes      []*stripe // Those that hold its acknowledged records.
	epoch        uint64    // The minimum of their extents.
	appendTime   time.Time // Of its last record.
	isCounted    bool      // It is included in writer.uploads.
	isSlow       bool      // MarkSlow was called.
	isLarge      bool      // MarkLarge was called.
	isBulk       bool      // It has appended a large record. The rest of the object follows that one.
	isAwaited    bool      // Its last record was a short tail, or Wait was called since: no further piece is about to follow.
	hasStripe    bool      // One of its records was sent to the drives.
	isCommitting bool      // PrepareCommit has succeeded, so epoch is final.
	isReleased   bool
	pendingCount int // Records that are queued or in flight.
	// excludedStripes has those of stripes to which the commit will not refer.
	excludedStripes WeakStripes
}

// PendingRecord is a record that was appended to an Upload.
type PendingRecord struct {
	record       format.Record
	objectBytes  int
	payloadShare int
	upload       *Upload
	appendTime   time.Time
	isBulk       bool
	isRequeued   bool   // An earlier stripe with this record was aborted.
	afterSend    func() // May be nil.

	done    chan struct{}
	locator *clusterpb.Locator
	err     error
}

// NewUpload returns the handle for the records of one index commit.
func (w *Writer) NewUpload() *Upload { return &Upload{writer: w} }

// Append queues record and returns at once. It takes its own reference to record.Data, which must not
// be modified or resliced afterwards. The caller bounds the memory of its unacknowledged records.
func (u *Upload) Append(record format.Record) *PendingRecord {
	size := len(record.Data.Bytes)
	if size == 0 || size > format.MaxRecordSize || len(record.Checksums.Chunks) != format.CountChunks(size) || len(record.Key) > format.MaxKeySize {
		panic(fmt.Sprintf("extent: record of %d bytes with %d checksums and a key of %d bytes", size, len(record.Checksums.Chunks), len(record.Key)))
	}
	record.Data.Retain()
	pending := &PendingRecord{record: record, objectBytes: size, payloadShare: format.ComputePayloadShare(record), upload: u, appendTime: time.Now(), done: make(chan struct{})}

	w := u.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	u.pendingCount++
	u.appendTime = pending.appendTime
	if w.isClosed || u.isReleased {
		pending.complete(nil, extent.ErrClosed)
		return pending
	}
	if !u.isCounted {
		u.isCounted = true
		w.uploads.Add(pending.appendTime)
	}
	u.isBulk = u.isBulk || size >= MinBulkRecordSize || u.isLarge && !u.isSlow
	if u.isBulk {
		pending.isBulk = true
		u.isAwaited = size < MinBulkRecordSize
		w.bulk.enqueueLocked(pending)
	} else {
		w.small.enqueueLocked(pending)
	}
	return pending
}

// MarkLarge reports that the object is large, so that its records yield to small objects even if a lack of
// memory shortens them. The short records of a slow client still share the stripes of small objects.
func (u *Upload) MarkLarge() {
	u.writer.mutex.Lock()
	defer u.writer.mutex.Unlock()
	u.isLarge = true
}

// MarkSlow reports that the upload's client is slow, so that no stripe should wait for its next record.
// The upload then counts as concurrency only while it has a record queued or in flight.
func (u *Upload) MarkSlow() {
	u.writer.mutex.Lock()
	defer u.writer.mutex.Unlock()
	u.isSlow = true
	u.updateCountLocked()
}

func (u *Upload) updateCountLocked() {
	if u.isSlow && u.pendingCount == 0 && u.isCounted && !u.isReleased {
		u.isCounted = false
		u.writer.uploads.Remove()
	}
}

// AfterSend offers work that can overlap the wait for the drives. The goroutine of the record's stripe calls
// task after it has sent the units. It does not if it has sent them already, if the stripe is finished by
// then, or if the drives would respond before it ends. After a failover, the next stripe calls task again.
func (p *PendingRecord) AfterSend(task func()) {
	p.upload.writer.mutex.Lock()
	defer p.upload.writer.mutex.Unlock()
	p.afterSend = task
}

// Wait returns the record's locator once its stripe satisfies the durability rule. The pieces of a large
// object share stripes if they are appended before the first of them is awaited.
func (p *PendingRecord) Wait(ctx context.Context) (*clusterpb.Locator, error) {
	if w := p.upload.writer; p.isBulk {
		w.mutex.Lock()
		p.upload.isAwaited = true
		w.bulk.dispatchLocked()
		w.mutex.Unlock()
	}
	select {
	case <-p.done:
		return p.locator, p.err
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for a stripe: %w", ctx.Err())
	}
}

func (p *PendingRecord) complete(locator *clusterpb.Locator, err error) {
	p.upload.pendingCount--
	p.upload.updateCountLocked()
	p.record.Data.Release()
	p.record, p.locator, p.err = format.Record{}, locator, err
	close(p.done)
}

// addStripeLocked extends the lease to an acknowledged stripe. Until then the open extent holds its epoch.
func (u *Upload) addStripeLocked(acknowledged *stripe) {
	if u.isReleased {
		return
	}
	if epoch := acknowledged.extent.getEpochLocked(); len(u.stripes) == 0 || epoch < u.epoch {
		u.epoch = epoch
		u.writer.leaseHolders[u] = struct{}{}
	}
	u.stripes = append(u.stripes, acknowledged)
}

// RecordTimes has the times at which a record passed each step of its write, in ascending order.
type RecordTimes struct {
	Appended, StripeClosed, StripeSent, Acknowledged time.Time
}

// SmallRecordTimes returns the times of an upload whose only record is small and acknowledged. For any
// other upload, and after Release, it returns false.
func (u *Upload) SmallRecordTimes() (RecordTimes, bool) {
	u.writer.mutex.Lock()
	defer u.writer.mutex.Unlock()
	if u.isBulk || len(u.stripes) != 1 || u.pendingCount > 0 {
		return RecordTimes{}, false
	}
	stripe := u.stripes[0]
	return RecordTimes{u.appendTime, stripe.closeTime, stripe.sentTime, stripe.acknowledgmentTime}, true
}

// Release ends the lease, once the commit has an outcome or is abandoned. Records that are still
// queued fail with ErrClosed, because the caller no longer accounts for their memory. It is idempotent.
func (u *Upload) Release() {
	u.writer.mutex.Lock()
	defer u.writer.mutex.Unlock()
	delete(u.writer.leaseHolders, u)
	if u.isCounted && !u.isReleased {
		u.writer.uploads.Remove()
	}
	u.stripes = nil
	u.isReleased = true
	if u.pendingCount > 0 {
		for _, stream := range u.writer.listStreams() {
			stream.failReleasedLocked()
		}
	}
}
