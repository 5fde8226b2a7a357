package flow

import "time"

// baseLatencyDrift is the number of stripes over which the base latency follows a lasting increase.
const baseLatencyDrift = 1024

// averagedStripeCount is the inverse of the weight of one stripe in the mean payload.
const averagedStripeCount = 16

// StripeBatcher decides when a stream closes its next stripe. It is not safe for concurrent use.
//
// Every stripe costs a request and a sync on each drive, so small stripes are spaced by an interval.
// It is short while processors, links and drives answer without a queue, and drives need no seeks (journal/stripe-interval.md).
// A stripe closes earlier once it holds enough of the uploads that are likely to
// exist, from half on 6+6 to three quarters on 18+18: a lone upload never waits, and clients that each
// await their response are not kept waiting for each other.
//
// A bulk stripe closes when it is full or one of its uploads has no more to add. While small stripes are about as
// large as a bulk record, those records instead fill them. That saves stripes, and spreads a video over time.
type StripeBatcher struct {
	config StripeConfig
	isBulk bool
	width  int // Of the last stripe's group.

	inFlightCount int
	inFlightBytes int
	closeTime     time.Time // Of the last stripe.
	averageBytes  int       // Of the payload of a stripe.
	// From closing a stripe to its acknowledgment.
	baseLatency, averageLatency time.Duration
	// Of the slowest unit that a stripe waits for.
	baseSyncTime, averageSyncTime     time.Duration
	averageDriveTime                  time.Duration
	baseMedianTime, averageMedianTime time.Duration // Of StripeTimes.MedianNetworkTime.
}

// StripeQueue describes the records that wait for a stripe.
type StripeQueue struct {
	RecordCount      int
	OldestAppendTime time.Time
	// IsFull is set if they fill a stripe.
	IsFull bool
	// IsLinkLimited is set if the LinkWindow keeps some of them out of the next stripe.
	IsLinkLimited bool
	// IsAwaited is set if they are bulk records, and one of their uploads has no more to add.
	IsAwaited bool
	// Small is the batcher of the small stream if they are bulk records, and should fill its stripes.
	Small *StripeBatcher
}

// NewStripeBatcher returns the batcher of a small or a bulk stream.
func (p *Policy) NewStripeBatcher(isBulk bool) *StripeBatcher {
	return &StripeBatcher{config: p.Stripes, isBulk: isBulk}
}

// InFlightBytes returns the payload of the unfinished stripes.
func (b *StripeBatcher) InFlightBytes() int { return b.inFlightBytes }

// BaseLatency returns the latency of a stripe on idle drives.
func (b *StripeBatcher) BaseLatency() time.Duration { return b.baseLatency }

// IsFast reports whether the drives are fast and the sites nearby.
func (b *StripeBatcher) IsFast() bool { return b.baseLatency < b.config.MaxFastLatency }

// IsWindowFull reports whether no stripe may close. The window counts stripes, so that drives which are limited by
// seeks get larger ones. It also counts bytes, which keeps a long queue in the gateway and out of the links and
// drives, where reads would wait in it.
func (b *StripeBatcher) IsWindowFull(isOverloaded bool, bytesPerSecond float64) bool {
	maxStripes := b.config.MaxSmallStripes
	if b.isBulk {
		maxStripes = b.config.MaxBulkStripes
	}
	minBytes := b.config.MinWindowBytes
	if isOverloaded {
		minBytes /= 2
	}
	return b.inFlightCount >= maxStripes || b.inFlightBytes >= max(int(bytesPerSecond*b.config.WindowDuration.Seconds()), minBytes)
}

// ComputeDelay returns how much longer the queued records wait for others.
func (b *StripeBatcher) ComputeDelay(now time.Time, queue StripeQueue, peakUploadCount int) time.Duration {
	config := &b.config
	switch {
	case queue.Small != nil:
		interval := queue.Small.computeInterval()
		waitTime := now.Sub(queue.OldestAppendTime)
		delay := time.Duration(config.MaxFillIntervals)*interval - waitTime
		if queue.IsFull {
			delay = min(delay, time.Duration(config.BulkIntervals)*interval-min(waitTime, now.Sub(b.closeTime)))
		}
		return delay
	case queue.IsLinkLimited && b.inFlightCount > 0:
		// The two stripes of that window would otherwise travel together, and the links would idle for a round trip after them.
		return b.closeTime.Add(config.MinInterval).Sub(now)
	case queue.IsFull, b.isBulk && (queue.IsAwaited || peakUploadCount < config.MinBulkSharingUploads):
		return 0
	case b.isBulk:
		return queue.OldestAppendTime.Add(config.MaxInterval).Sub(now)
	case queue.RecordCount*(b.width+config.ReferenceWidth) >= peakUploadCount*b.width:
		return 0
	}
	return b.closeTime.Add(b.computeInterval()).Sub(now)
}

func (b *StripeBatcher) computeInterval() time.Duration {
	config := &b.config
	affordableInterval := max(time.Duration(config.QueueDelayFactor)*(b.averageSyncTime-b.baseSyncTime), time.Duration(config.DriveTimeFactor)*b.averageDriveTime, config.MinInterval)
	return min(time.Duration(config.BaseLatencyFactor)*b.baseLatency, affordableInterval, config.MaxInterval)
}

// FillLimit returns the payload up to which bulk records fill a small stripe. It is zero while small stripes
// are queueing: bulk records then use their own stripes, which the link's scheduler holds back.
func (b *StripeBatcher) FillLimit() int {
	if b.averageLatency-b.baseLatency > b.config.MaxFillQueueDelay {
		return 0
	}
	return b.averageBytes * b.config.FillPercent / 100
}

// CanCarry reports whether an average small stripe leaves payloadBytes of its FillLimit.
func (b *StripeBatcher) CanCarry(payloadBytes int) bool {
	return b.averageBytes+payloadBytes <= b.FillLimit()
}

// ComputeBurstInterval returns the time between the bursts of a stripe whose oldest record has waited for waitTime.
// Reads and commits pass between the bursts. That helps only if the gateway's own link has a queue, which delays most
// units of a stripe. A few slow machines delay only their own (journal/stripe-interval.md).
func (b *StripeBatcher) ComputeBurstInterval(waitTime time.Duration) time.Duration {
	if b.isBulk {
		return 0 // Its units wait for the link's scheduler.
	}
	linkDelay := b.averageMedianTime - b.baseMedianTime
	return min(waitTime, b.computeInterval(), time.Duration(b.config.LinkDelayFactor)*max(linkDelay, 0)) / time.Duration(b.config.BurstsPerInterval)
}

// PrefersLatency reports whether storage nodes should spend processor time to save a fraction of a millisecond
// on the next stripe. That is worthwhile only for a lone upload, with fast drives and nearby sites.
func (b *StripeBatcher) PrefersLatency(peakUploadCount int) bool {
	return !b.isBulk && peakUploadCount == 1 && b.IsFast()
}

// RecordClose accounts for a new stripe on a group of width slots. payloadBytes excludes the bulk records in a small stripe.
func (b *StripeBatcher) RecordClose(now time.Time, width, payloadBytes int) {
	b.width = width
	b.inFlightCount++
	b.inFlightBytes += payloadBytes
	b.averageBytes += (payloadBytes - b.averageBytes) / averagedStripeCount
	b.closeTime = now
}

// RecordFinish accounts for a stripe that was acknowledged or aborted.
func (b *StripeBatcher) RecordFinish(payloadBytes int) {
	b.inFlightCount--
	b.inFlightBytes -= payloadBytes
}

// StripeTimes are the durations of an acknowledged stripe.
type StripeTimes struct {
	// Latency begins when it closed. SyncTime is that of its slowest synced unit, from the append to the response.
	Latency, SyncTime time.Duration
	// DriveTime is the mean time of its units at their drives.
	DriveTime time.Duration
	// MedianNetworkTime is the time in the network of the median unit of the most distant site.
	MedianNetworkTime time.Duration
}

// RecordTimes accounts for an acknowledged stripe.
func (b *StripeBatcher) RecordTimes(times StripeTimes) {
	b.averageLatency = UpdateAverage(b.averageLatency, times.Latency)
	b.baseLatency = updateBase(b.baseLatency, times.Latency)
	b.averageSyncTime = UpdateAverage(b.averageSyncTime, times.SyncTime)
	b.baseSyncTime = updateBase(b.baseSyncTime, times.SyncTime)
	b.averageDriveTime = UpdateAverage(b.averageDriveTime, times.DriveTime)
	b.averageMedianTime = UpdateAverage(b.averageMedianTime, times.MedianNetworkTime)
	b.baseMedianTime = updateBase(b.baseMedianTime, times.MedianNetworkTime)
}

func updateBase(base, sample time.Duration) time.Duration {
	if base == 0 || sample < base {
		return sample
	}
	return base + (sample-base)/baseLatencyDrift
}
