package flow

import (
	"testing"
	"time"
)

const recordBytes = 1e6

// scheduleInCongestion schedules a record while small stripes are queueing.
func scheduleInCongestion(pacer *Pacer, now time.Time) time.Duration {
	pacer.RecordQueueDelay(pacer.config.MaxQueueDelay)
	pacer.RecordSmallAppend(now)
	return pacer.ScheduleUpload(now, recordBytes)
}

func TestUploadsArePacedOnlyWhileSmallStripesQueue(t *testing.T) {
	pacer := newTestPolicy().NewPacer()
	now := time.Now()
	recordDuration := computeSendDuration(recordBytes, pacer.config.MinUploadBytesPerSecond)
	for index := range time.Duration(15) {
		if actual := scheduleInCongestion(pacer, now); actual != index*recordDuration {
			t.Fatalf("record %d: delay is %v, expected %v", index, actual, index*recordDuration)
		}
	}
	if delay := pacer.ScheduleUpload(now.Add(pacer.config.Period), recordBytes); delay != 0 {
		t.Errorf("delay without recent small stripes is %v, expected 0", delay)
	}
	pacer.RecordQueueDelay(0)
	if delay := pacer.ScheduleUpload(now, recordBytes); delay != 0 {
		t.Errorf("delay without a queue is %v, expected 0", delay)
	}
}

func TestBurstOfUploadsHasBoundedBacklog(t *testing.T) {
	pacer := newTestPolicy().NewPacer()
	now := time.Now()
	delayedBytes := 0
	for range 1000 {
		if scheduleInCongestion(pacer, now) > 0 {
			delayedBytes += recordBytes
		}
	}
	if limit := pacer.config.MaxQueuedBytes / 4; delayedBytes == 0 || delayedBytes > limit {
		t.Errorf("%d bytes were delayed, expected 1 to %d", delayedBytes, limit)
	}
}

func TestUploadRateGrowsUnderSustainedLoad(t *testing.T) {
	const timeLimit = 10 * time.Second
	pacer := newTestPolicy().NewPacer()
	start := time.Now()
	now := start
	for range 1000 {
		now = now.Add(scheduleInCongestion(pacer, now))
	}
	if elapsed := now.Sub(start); elapsed > timeLimit {
		t.Errorf("1 GB took %v, expected at most %v", elapsed, timeLimit)
	}
}

func TestPacingOfSmallStripesIsNoCongestion(t *testing.T) {
	pacer := newTestPolicy().NewPacer()
	now := time.Now()
	pacer.RecordSmallAppend(now)
	sendDuration := pacer.ScheduleSmallStripe(now, stripeBytes, now.Add(-time.Second))
	for _, queueDelay := range []time.Duration{0, pacer.config.MaxQueueDelay} {
		pacer.RecordQueueDelay(sendDuration/2 + queueDelay)
		pacer.ScheduleUpload(now, recordBytes)
		if delay := pacer.ScheduleUpload(now, recordBytes); (delay > 0) != (queueDelay > 0) {
			t.Errorf("at a queue delay of %v, the second record waits %v", queueDelay, delay)
		}
	}
}
