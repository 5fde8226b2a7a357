package flow

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// uploadPacer spaces the records of all large uploads. A client with a fast link would
// otherwise saturate the gateway's link and processors for the duration of a video. Its rate exceeds the
// average, so it does not limit a steady load.
type uploadPacer struct {
	config       PacingConfig
	pacedRecords prometheus.Counter

	average  rateAverage
	idleTime time.Time // When the next record is due.
}

// scheduleRecord returns the delay before the reception of a record of byteCount bytes. It only
// measures the rate unless isEnabled is set.
func (p *uploadPacer) scheduleRecord(now time.Time, byteCount int, isEnabled bool) time.Duration {
	config := &p.config
	rate := max(config.UploadRateFactor*p.average.addBytes(now, byteCount, config.UploadRateWindow), config.MinUploadBytesPerSecond)
	delay := max(0, p.idleTime.Sub(now))
	// A delayed request holds buffer memory, so a record that would exceed this backlog is not delayed.
	maxDelay := min(computeSendDuration(config.MaxQueuedBytes/4, rate), config.MaxDelay)
	if !isEnabled || delay > maxDelay {
		return 0
	}
	p.idleTime = now.Add(delay + computeSendDuration(byteCount, rate))
	if delay > 0 {
		p.pacedRecords.Inc()
	}
	return delay
}
