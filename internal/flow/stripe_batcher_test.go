package flow

import (
	"testing"
	"time"
)

// runStripes returns a small stream's batcher after 20 s of stripes that take stripeLatency.
func runStripes(stripeLatency time.Duration) *StripeBatcher {
	batcher := newTestPolicy().NewStripeBatcher(false)
	batcher.RecordTimes(StripeTimes{Latency: 25 * time.Millisecond, SyncTime: 25 * time.Millisecond, MedianNetworkTime: 25 * time.Millisecond})
	now := time.Now()
	for range 200 {
		now = now.Add(100 * time.Millisecond)
		batcher.RecordTimes(StripeTimes{Latency: stripeLatency, SyncTime: stripeLatency, MedianNetworkTime: stripeLatency})
		batcher.RecordClose(now, 36, 0)
	}
	return batcher
}

func TestStripeIntervalGrowsWithTheQueueDelay(t *testing.T) {
	const ms = time.Millisecond
	for stripeLatency, expected := range map[time.Duration]time.Duration{25 * ms: 28 * ms, 33 * ms: 33 * ms, 200 * ms: 45 * ms} {
		batcher := runStripes(stripeLatency)
		if actual := batcher.ComputeDelay(batcher.closeTime, StripeQueue{RecordCount: 1}, 100); actual.Round(ms) != expected {
			t.Errorf("stripe latency %v: interval is %v, expected %v", stripeLatency, actual, expected)
		}
	}
}

func TestDrivesThatSeekGetTheLongestInterval(t *testing.T) {
	const ms = time.Millisecond
	batcher := newTestPolicy().NewStripeBatcher(false)
	batcher.RecordTimes(StripeTimes{Latency: 28 * ms, SyncTime: 28 * ms, DriveTime: 8 * ms})
	if actual := batcher.computeInterval(); actual != 45*ms {
		t.Errorf("the interval is %v, expected 45ms", actual)
	}
}

func TestLargeRecordsDoNotFillSmallStripesThatAreQueueing(t *testing.T) {
	for stripeLatency, expected := range map[time.Duration]bool{25 * time.Millisecond: true, 200 * time.Millisecond: false} {
		batcher := runStripes(stripeLatency)
		for range 100 {
			batcher.RecordClose(time.Now(), 36, 2<<20)
		}
		if actual := batcher.CanCarry(1 << 20); actual != expected {
			t.Errorf("stripe latency %v: CanCarry is %t, expected %t", stripeLatency, actual, expected)
		}
	}
}

func TestLargeRecordsWaitForSmallStripesThatCanCarryThem(t *testing.T) {
	const ms = time.Millisecond
	batcher, now := newTestPolicy().NewStripeBatcher(true), time.Now()
	for _, test := range []struct {
		isFull                         bool
		waitTime, sinceClose, expected time.Duration
	}{
		{false, 0, time.Hour, 540 * ms}, {true, 0, time.Hour, 90 * ms}, {true, 200 * ms, 30 * ms, 60 * ms}, {true, 540 * ms, 0, 0},
	} {
		batcher.RecordClose(now.Add(-test.sinceClose), 36, 0)
		queue := StripeQueue{RecordCount: 1, OldestAppendTime: now.Add(-test.waitTime), IsFull: test.isFull, IsAwaited: true, Small: runStripes(50 * ms)}
		if actual := batcher.ComputeDelay(now, queue, 100); actual != test.expected {
			t.Errorf("%+v: the records wait for %v", test, actual)
		}
	}
}

func TestBurstIntervalFollowsTheWaitUpToTheStripeInterval(t *testing.T) {
	const ms = time.Millisecond
	for waitTime, expected := range map[time.Duration]time.Duration{0: 0, 16 * ms: ms, time.Second: 45 * ms / 16} {
		if actual := runStripes(50 * ms).ComputeBurstInterval(waitTime); actual != expected {
			t.Errorf("wait of %v: burst interval is %v, expected %v", waitTime, actual, expected)
		}
	}
}

func TestStripesThatTheLinksLimitDoNotCloseTogether(t *testing.T) {
	batcher, now := newTestPolicy().NewStripeBatcher(false), time.Now()
	queue := StripeQueue{RecordCount: 100, IsFull: true, IsLinkLimited: true}
	batcher.RecordClose(now, 12, 1000)
	if actual := batcher.ComputeDelay(now, queue, 100); actual != batcher.config.MinInterval {
		t.Errorf("with a stripe in flight, the delay is %v, expected %v", actual, batcher.config.MinInterval)
	}
	batcher.RecordFinish(1000)
	if actual := batcher.ComputeDelay(now, queue, 100); actual != 0 {
		t.Errorf("with no stripe in flight, the delay is %v, expected 0", actual)
	}
}

func TestAFewSlowUnitsCauseNoPacing(t *testing.T) {
	const ms = time.Millisecond
	batcher := runStripes(25 * ms)
	for range 100 {
		batcher.RecordTimes(StripeTimes{Latency: 60 * ms, SyncTime: 60 * ms, MedianNetworkTime: 25 * ms})
	}
	if actual := batcher.ComputeBurstInterval(time.Second); actual != 0 {
		t.Errorf("the burst interval is %v, expected 0", actual)
	}
}

func TestOnlyALoneUploadWithFastStripesPrefersLatency(t *testing.T) {
	for _, test := range []struct {
		uploadCount int
		latency     time.Duration
		expected    bool
	}{{1, 2 * time.Millisecond, true}, {2, 2 * time.Millisecond, false}, {1, 22 * time.Millisecond, false}} {
		batcher := newTestPolicy().NewStripeBatcher(false)
		batcher.RecordTimes(StripeTimes{Latency: test.latency})
		if actual := batcher.PrefersLatency(test.uploadCount); actual != test.expected {
			t.Errorf("%+v: PrefersLatency is %t", test, actual)
		}
	}
}
