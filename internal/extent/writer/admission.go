package writer

import (
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
)

// journal/admission.md has the measurements behind these values.
const (
	// A Writer is overloaded if every small stripe of an overloadPeriod took overloadDelay from the append
	// of its last record. A stall acknowledges nothing, so requests outlast a failover.
	overloadPeriod  = 500 * time.Millisecond
	overloadDelay   = 500 * time.Millisecond
	ratePeriodCount = 4
	// An overloaded Writer admits the small records that it can write in maxBacklogDuration more than the
	// latency of idle drives, and at least minBacklogBytes.
	maxBacklogDuration = time.Second
	minBacklogBytes    = format.MaxRecordSize
	// maxOverloadedQueueDelay ends the wait of small records that were admitted before the overload was known.
	maxOverloadedQueueDelay = 1500 * time.Millisecond
	// overloadedBulkWindowBytes replaces bulkWindowBytes, because small stripes queue behind those bytes.
	overloadedBulkWindowBytes = 2 * format.MaxRecordSize
)

// overloadDetector finds a standing queue of small records, and the backlog that keeps its delay bounded.
// A memory limit alone does not: it can take longer to drain than clients wait, and then every write is wasted.
type overloadDetector struct {
	periodStart       time.Time
	minDelay          time.Duration // Of the stripes since periodStart, including the one at that time.
	acknowledgedBytes int           // After periodStart.
	bytesPerSecond    float64       // The moving average over ratePeriodCount periods.
	backlogLimit      int           // In payload bytes; zero unless the Writer is overloaded.
}

func (d *overloadDetector) isOverloaded() bool { return d.backlogLimit > 0 }

func (d *overloadDetector) recordAcknowledgment(now time.Time, payloadBytes int, delay, baseLatency time.Duration) {
	d.minDelay = min(d.minDelay, delay)
	d.acknowledgedBytes += payloadBytes
	elapsed := now.Sub(d.periodStart)
	if elapsed < overloadPeriod {
		return
	}
	// Stripes are acknowledged in bursts, so one period says little about the rate.
	bytesPerSecond := d.bytesPerSecond + (float64(d.acknowledgedBytes)/elapsed.Seconds()-d.bytesPerSecond)/ratePeriodCount
	backlogLimit := 0
	if d.minDelay >= overloadDelay {
		backlogLimit = max(int(bytesPerSecond*(maxBacklogDuration+baseLatency).Seconds()), minBacklogBytes)
	}
	*d = overloadDetector{periodStart: now, minDelay: delay, bytesPerSecond: bytesPerSecond, backlogLimit: backlogLimit}
}

// CheckAdmission returns ErrOverloaded if a new upload of size bytes, or of -1 for an unknown size, would
// only lengthen a standing queue.
func (w *Writer) CheckAdmission(size int64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.small.isIdle() && w.overload.isOverloaded() {
		w.overload = overloadDetector{}
	}
	if !w.overload.isOverloaded() {
		return nil
	}
	backlogBytes, limit := w.small.countBacklogBytes(), w.overload.backlogLimit
	if size < 0 || size >= MinBulkRecordSize {
		backlogBytes, limit = w.bulk.countBacklogBytes(), 2*overloadedBulkWindowBytes
	}
	if backlogBytes >= limit {
		return fmt.Errorf("%w: %d bytes await their stripes, limit %d", extent.ErrOverloaded, backlogBytes, limit)
	}
	return nil
}

// shedBacklogLocked fails the small records that have waited too long for a stripe, before their clients time out.
func (w *Writer) shedBacklogLocked() {
	if !w.overload.isOverloaded() {
		return
	}
	failedCount := w.small.failOlderThanLocked(maxOverloadedQueueDelay, fmt.Errorf("%w: the record waited %v for a stripe", extent.ErrOverloaded, maxOverloadedQueueDelay))
	w.metrics.failedRecords.Add(float64(failedCount))
}
