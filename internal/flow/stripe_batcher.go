package flow

import "time"

// baseLatencyDrift is the number of stripes over which the base latency follows a lasting increase.
const baseLatencyDrift = 1024

// StripeBatcher decides when a stream closes its next stripe. It is not safe for concurrent use.
//
// Every stripe costs a request and a sync on each drive, so small stripes are spaced by an interval that
// grows with congestion, and further while uploads complete well within the latency objective. A stripe closes earlier once it holds enough of the uploads that are likely to
// exist, from half on 6+6 to three quarters on 18+18: a lone upload never waits, and clients that each
// await their response are not kept waiting for each other. Under load, a bulk stripe closes when it is
// full or one of its uploads has no more to add. Beside a steady flow of small stripes, bulk records
// that fill no stripe join those instead or, if those are congested, wait longer for each other.
type StripeBatcher struct {
	config StripeConfig
	isBulk bool
	width  int // Of the last stripe's group.

	inFlightBytes int
	closeTime     time.Time // Of the last stripe.
	// From closing a stripe to its acknowledgment.
	baseLatency, averageLatency time.Duration
	deliveryRate                float64 // In payload bytes per second; zero before the first acknowledgment.

	extension time.Duration // Of the interval.
	// The uploads that have committed since closeTime, and those of them that exceeded TargetLatency.
	commitCount, lateCommitCount int
}

// StripeQueue describes the records that wait for a stripe and do not fill it.
type StripeQueue struct {
	RecordCount      int
	OldestAppendTime time.Time
	ByteCount        int
	// IsAwaited is set if they are bulk records, and one of their uploads has no more to add.
	IsAwaited bool
	// CanJoin is set if the oldest is a bulk record that the next small stripe would take.
	CanJoin bool
	// IsCongested is set if they are bulk records, and the small stream is congested.
	IsCongested bool
}

// NewStripeBatcher returns the batcher of a small or a bulk stream.
func (p *Policy) NewStripeBatcher(isBulk bool) *StripeBatcher {
	return &StripeBatcher{config: p.Stripes, isBulk: isBulk}
}

// InFlightBytes returns the payload of the unfinished stripes.
func (b *StripeBatcher) InFlightBytes() int { return b.inFlightBytes }

// BaseLatency returns the latency of a stripe on idle drives.
func (b *StripeBatcher) BaseLatency() time.Duration { return b.baseLatency }

// QueueDelay returns the time that recent stripes have spent in the queues of links and drives.
func (b *StripeBatcher) QueueDelay() time.Duration { return b.averageLatency - b.baseLatency }

// ComputeWindow returns the InFlightBytes from which no stripe closes. The window of an overload moves the
// queue from the links and drives, where reads would wait in it, to the gateway.
func (b *StripeBatcher) ComputeWindow(isOverloaded bool, bytesPerSecond float64) int {
	windowBytes := b.config.SmallWindowBytes
	if b.isBulk {
		windowBytes = b.config.BulkWindowBytes
	}
	if !isOverloaded {
		return windowBytes
	}
	return min(max(int(bytesPerSecond*b.config.OverloadWindow.Seconds()), b.config.MinWindowBytes), windowBytes)
}

// ComputeLinkWindow returns the payload that the stream has recently delivered in MaxLinkDelay, and at least
// MinWindowBytes. Index requests and heartbeats share the link, and time out behind more.
// It starts at twice MinWindowBytes.
func (b *StripeBatcher) ComputeLinkWindow() int {
	if b.deliveryRate == 0 {
		return 2 * b.config.MinWindowBytes
	}
	return max(int(b.deliveryRate*b.config.MaxLinkDelay.Seconds()), b.config.MinWindowBytes)
}

// RecordDelivery reports that a stripe, and those that were in flight at its closing, took latency for payloadBytes.
func (b *StripeBatcher) RecordDelivery(payloadBytes int, latency time.Duration) {
	b.deliveryRate = float64(payloadBytes) / max(latency, time.Millisecond).Seconds()
}

// ComputeDelay returns how much longer the queued records wait for others.
func (b *StripeBatcher) ComputeDelay(now time.Time, queue StripeQueue, peakUploadCount int) time.Duration {
	config := &b.config
	switch {
	case b.isBulk && peakUploadCount < config.MinBulkSharingUploads:
		return 0
	case queue.CanJoin || queue.IsCongested:
		return queue.OldestAppendTime.Add(config.MaxJoinDelay).Sub(now)
	case queue.IsAwaited:
		return 0
	case b.isBulk:
		return queue.OldestAppendTime.Add(config.MaxBulkDelay).Sub(now)
	case queue.RecordCount*(b.width+config.ReferenceWidth) >= peakUploadCount*b.width:
		return 0
	}
	baseInterval := min(time.Duration(config.BaseLatencyFactor)*b.baseLatency, config.MaxBaseInterval+time.Duration(b.width)*config.MaxIntervalPerSlot)
	interval := min(baseInterval+b.QueueDelay(), config.MaxInterval)
	if queue.ByteCount < config.MaxExtendedBytes {
		interval += b.extension
	}
	return b.closeTime.Add(interval).Sub(now)
}

// PrefersLatency reports whether storage nodes should spend processor time to save a fraction of a millisecond
// on the next stripe. That is worthwhile only for a lone upload, with fast drives and nearby sites.
func (b *StripeBatcher) PrefersLatency(peakUploadCount int) bool {
	return !b.isBulk && peakUploadCount == 1 && b.baseLatency < b.config.MaxBlockingLatency
}

// IsCongested reports whether recent stripes have spent MaxJoinQueueDelay in queues. Additional
// stripes would then lengthen those queues.
func (b *StripeBatcher) IsCongested(now time.Time) bool {
	return now.Sub(b.closeTime) < b.config.MaxJoinDelay && b.QueueDelay() >= b.config.MaxJoinQueueDelay
}

// ComputeJoinLimit returns the bytes of bulk records that the next small stripe may take. It is zero if
// no such stripe is expected, or if links or drives are too slow for small records to wait for more bytes.
func (b *StripeBatcher) ComputeJoinLimit(now time.Time) int {
	if now.Sub(b.closeTime) >= b.config.MaxJoinDelay || b.IsCongested(now) {
		return 0
	}
	return b.config.MaxJoinedBytes
}

// RecordClose accounts for a new stripe on a group of width slots.
func (b *StripeBatcher) RecordClose(now time.Time, width, payloadBytes int) {
	b.updateExtension(now.Sub(b.closeTime))
	b.width = width
	b.inFlightBytes += payloadBytes
	b.closeTime = now
}

// RecordCommit reports the time from the append of an upload's only record to the end of its commit.
func (b *StripeBatcher) RecordCommit(latency time.Duration) {
	b.commitCount++
	if latency > b.config.TargetLatency {
		b.lateCommitCount++
	}
}

// updateExtension applies the commits of the last elapsed time. The extension is steady when LateFraction
// of them are late, so it falls far faster than it grows: if all are late, one stripe removes it.
func (b *StripeBatcher) updateExtension(elapsed time.Duration) {
	if b.commitCount == 0 {
		return
	}
	config := &b.config
	lateFraction := float64(b.lateCommitCount) / float64(b.commitCount)
	growth := float64(config.ExtensionPerSecond) * min(elapsed, config.TargetLatency).Seconds()
	extension := b.extension + time.Duration(growth*(1-lateFraction/config.LateFraction))
	limit := min(config.MaxExtension, time.Duration(config.ExtensionFactor)*(b.baseLatency-config.MinExtendedLatency))
	b.extension = max(0, min(extension, limit))
	b.commitCount = 0
	b.lateCommitCount = 0
}

// RecordFinish accounts for a stripe that was acknowledged or aborted.
func (b *StripeBatcher) RecordFinish(payloadBytes int) { b.inFlightBytes -= payloadBytes }

// RecordLatency reports the time from closing a stripe to its acknowledgment.
func (b *StripeBatcher) RecordLatency(latency time.Duration) {
	b.averageLatency = UpdateAverage(b.averageLatency, latency)
	if b.baseLatency == 0 || latency < b.baseLatency {
		b.baseLatency = latency
	} else {
		b.baseLatency += (latency - b.baseLatency) / baseLatencyDrift
	}
}
