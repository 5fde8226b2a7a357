package flow

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Pacer spreads the units of bulk stripes over time while small records are being written. A large
// object would otherwise enter the network and the drives as one burst, and delay every request behind it.
// Without a backlog its rate exceeds the average, so it does not limit a steady load. It is not safe for concurrent use.
type Pacer struct {
	config       PacingConfig
	pacedStripes prometheus.Counter

	uploads           uploadPacer
	average           rateAverage // Of the payload of both streams.
	smallAppendTime   time.Time
	smallSendDuration time.Duration // The average of small stripes.
	isCongested       bool
	hasBacklog        bool
	idleTime          time.Time // When the last unit of the last bulk stripe is due.
}

// NewPacer returns the Pacer of one writer.
func (p *Policy) NewPacer() *Pacer {
	return &Pacer{
		config:       p.Pacing,
		pacedStripes: p.decisions.WithLabelValues(p.BulkWrites.Name, "pace"),
		uploads:      uploadPacer{config: p.Pacing, pacedRecords: p.decisions.WithLabelValues(p.BulkWrites.Name, "pace_body")},
	}
}

// ComputeDelay returns how long the next bulk stripe must wait while queuedBytes are queued.
func (p *Pacer) ComputeDelay(now time.Time, queuedBytes int) time.Duration {
	if queuedBytes >= p.config.MaxQueuedBytes {
		return 0
	}
	return p.idleTime.Sub(now)
}

// RecordSmallAppend starts or prolongs the pacing of large uploads.
func (p *Pacer) RecordSmallAppend(now time.Time) { p.smallAppendTime = now }

// SmallAppendTime returns the time of the last RecordSmallAppend.
func (p *Pacer) SmallAppendTime() time.Time { return p.smallAppendTime }

// ScheduleSmallStripe returns the time over which to send a small stripe whose first record was appended at
// appendTime. A stripe that has collected records for a long interval would otherwise occupy the link in one
// burst, behind which reads wait.
func (p *Pacer) ScheduleSmallStripe(now time.Time, payloadBytes int, appendTime time.Time) time.Duration {
	rate := p.config.SmallRateFactor * max(p.average.addBytes(now, payloadBytes, p.config.RateWindow), p.config.MinBytesPerSecond)
	limit := min(now.Sub(appendTime)-p.config.MaxSmallDelay, p.config.MaxSmallDelay)
	sendDuration := max(0, min(computeSendDuration(payloadBytes, rate), limit))
	p.smallSendDuration = UpdateAverage(p.smallSendDuration, sendDuration)
	return sendDuration
}

func computeSendDuration(payloadBytes int, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(payloadBytes) / bytesPerSecond * float64(time.Second))
}

// RecordQueueDelay reports how much longer than on an idle cluster small stripes now take. Their own pacing
// is no congestion. It adds at least half of its duration, in which the units for other sites are sent.
func (p *Pacer) RecordQueueDelay(delay time.Duration) {
	p.isCongested = delay-p.smallSendDuration/2 >= p.config.MaxQueueDelay
}

// SetBacklog reports whether small records have a backlog that a failure has caused.
func (p *Pacer) SetBacklog(hasBacklog bool) { p.hasBacklog = hasBacklog }

// ScheduleBulkStripe returns the time over which to send a stripe whose first record was appended at
// appendTime. queuedBytes remain behind it.
func (p *Pacer) ScheduleBulkStripe(now time.Time, payloadBytes, queuedBytes int, appendTime time.Time) time.Duration {
	averageRate := p.average.addBytes(now, payloadBytes, p.config.RateWindow)
	remainingTime := p.config.MaxDelay - now.Sub(appendTime)
	if now.Sub(p.smallAppendTime) >= p.config.Period || remainingTime <= 0 || payloadBytes+queuedBytes >= p.config.MaxQueuedBytes {
		return 0
	}
	drainRate := float64(payloadBytes+queuedBytes) / remainingTime.Seconds()
	factor := p.config.RateFactor
	if p.isCongested {
		factor = p.config.CongestedRateFactor
	}
	if p.hasBacklog && remainingTime > p.config.MaxDelay/2 {
		factor = p.config.BacklogRateFactor
	}
	rate := max(factor*averageRate, p.config.MinBytesPerSecond, drainRate)
	sendDuration := computeSendDuration(payloadBytes, rate)
	p.idleTime = now.Add(sendDuration)
	p.pacedStripes.Inc()
	return sendDuration
}

// ScheduleUpload returns how long a large upload waits before it receives a record of byteCount bytes.
func (p *Pacer) ScheduleUpload(now time.Time, byteCount int) time.Duration {
	return p.uploads.scheduleRecord(now, byteCount, p.isCongested && now.Sub(p.smallAppendTime) < p.config.Period)
}

// rateAverage is an exponentially weighted average of a rate.
type rateAverage struct {
	bytesPerSecond float64 // At updateTime.
	updateTime     time.Time
}

// addBytes adds to the average, whose time constant is window. It returns the mean of its values before and after that.
func (a *rateAverage) addBytes(now time.Time, byteCount int, window time.Duration) float64 {
	previousRate := a.bytesPerSecond * math.Exp(-float64(now.Sub(a.updateTime))/float64(window))
	a.bytesPerSecond = previousRate + float64(byteCount)/window.Seconds()
	a.updateTime = now
	return (previousRate + a.bytesPerSecond) / 2
}
