package flow

import (
	"testing"
	"time"
)

const stripeBytes = 4 << 20

func TestBulkStripesAreNotPacedWithoutRecentSmallStripes(t *testing.T) {
	pacer := newTestPolicy().NewPacer()
	now := time.Now()
	for range 2 {
		if duration := pacer.ScheduleBulkStripe(now, stripeBytes, 0, now); duration != 0 {
			t.Fatalf("send duration is %v, expected 0", duration)
		}
		pacer.RecordSmallAppend(now)
		now = now.Add(pacer.config.Period)
	}
}

func TestPacingRateGrowsUnderSustainedLoad(t *testing.T) {
	const targetRate = 1e9
	for queueDelay, timeLimit := range map[time.Duration]time.Duration{0: 3 * time.Second, time.Second: 20 * time.Second} {
		pacer := newTestPolicy().NewPacer()
		pacer.RecordQueueDelay(queueDelay)
		start := time.Now()
		for now := start; pacer.average.bytesPerSecond < targetRate; now = now.Add(pacer.ComputeDelay(now, stripeBytes)) {
			if now.Sub(start) > timeLimit {
				t.Fatalf("rate is %.0f bytes/s after %v, expected %.0f", pacer.average.bytesPerSecond, timeLimit, targetRate)
			}
			pacer.RecordSmallAppend(now)
			pacer.ScheduleBulkStripe(now, stripeBytes, 0, now)
		}
	}
}

func TestBacklogSlowsOnlyRecentBulkRecords(t *testing.T) {
	computeDuration := func(hasBacklog bool, age time.Duration) time.Duration {
		pacer, now := newTestPolicy().NewPacer(), time.Now()
		pacer.ScheduleSmallStripe(now, 10*stripeBytes, now)
		pacer.RecordSmallAppend(now)
		pacer.SetBacklog(hasBacklog)
		return pacer.ScheduleBulkStripe(now, stripeBytes, 0, now.Add(-age))
	}
	for age, isSlower := range map[time.Duration]bool{0: true, time.Second: false} {
		if normal, actual := computeDuration(false, age), computeDuration(true, age); (actual > normal) != isSlower {
			t.Errorf("a record of age %v is sent in %v with a backlog, and in %v without", age, actual, normal)
		}
	}
}

func TestPacingDelaysABurstOfAnySizeByAtMostMaxDelay(t *testing.T) {
	for _, stripeCount := range []int{1, 10, 1000} {
		pacer := newTestPolicy().NewPacer()
		start := time.Now()
		now := start
		for queuedCount := stripeCount - 1; queuedCount >= 0; queuedCount-- {
			pacer.RecordSmallAppend(now)
			now = now.Add(pacer.ScheduleBulkStripe(now, stripeBytes, queuedCount*stripeBytes, start))
		}
		if elapsed := now.Sub(start); elapsed == 0 || elapsed > pacer.config.MaxDelay {
			t.Errorf("%d stripes took %v, expected a positive time of at most %v", stripeCount, elapsed, pacer.config.MaxDelay)
		}
	}
}

func TestSmallStripeIsPacedOnlyAfterALongInterval(t *testing.T) {
	const ms = time.Millisecond
	for interval, expected := range map[time.Duration]time.Duration{ms: 0, 30 * ms: 0, 75 * ms: 25 * ms, time.Second: 35 * ms} {
		pacer := newTestPolicy().NewPacer()
		appendTime := time.Now()
		var actual time.Duration
		for range 100 {
			actual = pacer.ScheduleSmallStripe(appendTime.Add(interval), stripeBytes, appendTime)
			appendTime = appendTime.Add(interval)
		}
		if actual.Round(ms) != expected {
			t.Errorf("at an interval of %v, the send duration is %v, expected %v", interval, actual, expected)
		}
	}
}
