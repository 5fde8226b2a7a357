package flow

import (
	"testing"
	"time"
)

// runStripes returns a small stream's batcher after 20 s of stripes and commits with the given latencies.
func runStripes(stripeLatency, commitLatency time.Duration) *StripeBatcher {
	batcher := newTestPolicy().NewStripeBatcher(false)
	batcher.RecordLatency(25 * time.Millisecond)
	now := time.Now()
	for range 200 {
		now = now.Add(100 * time.Millisecond)
		batcher.RecordLatency(stripeLatency)
		batcher.RecordCommit(commitLatency)
		batcher.RecordClose(now, 36, 0)
	}
	return batcher
}

func TestStripeIntervalFollowsCommitLatencyAndStripeSize(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		stripeLatency, commitLatency time.Duration
		byteCount                    int
		expected                     time.Duration
	}{
		"early commits":                  {50 * ms, 150 * ms, 1 << 20, 140 * ms},
		"early commits, large stripe":    {50 * ms, 150 * ms, 2 << 20, 80 * ms},
		"late commits":                   {50 * ms, 220 * ms, 1 << 20, 80 * ms},
		"late commits, congested drives": {200 * ms, 300 * ms, 1 << 20, 80 * ms},
	} {
		batcher := runStripes(test.stripeLatency, test.commitLatency)
		queue := StripeQueue{RecordCount: 1, ByteCount: test.byteCount}
		if actual := batcher.ComputeDelay(batcher.closeTime, queue, 100); actual != test.expected {
			t.Errorf("%s: interval is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestAwaitedBulkRecordsWaitForOthersInCongestion(t *testing.T) {
	small := runStripes(200*time.Millisecond, time.Second)
	bulk := newTestPolicy().NewStripeBatcher(true)
	maxDelay := bulk.config.MaxJoinDelay
	for idleDuration, expected := range map[time.Duration]time.Duration{0: maxDelay, maxDelay: 0} {
		now := small.closeTime.Add(idleDuration)
		queue := StripeQueue{RecordCount: 1, OldestAppendTime: now, IsAwaited: true, IsCongested: small.IsCongested(now)}
		if actual := bulk.ComputeDelay(now, queue, 100); actual != expected {
			t.Errorf("%v after the last small stripe, the delay is %v, expected %v", idleDuration, actual, expected)
		}
	}
}

func TestOnlyALoneUploadWithFastStripesPrefersLatency(t *testing.T) {
	for _, test := range []struct {
		uploadCount int
		latency     time.Duration
		expected    bool
	}{{1, 2 * time.Millisecond, true}, {2, 2 * time.Millisecond, false}, {1, 22 * time.Millisecond, false}} {
		batcher := newTestPolicy().NewStripeBatcher(false)
		batcher.RecordLatency(test.latency)
		if actual := batcher.PrefersLatency(test.uploadCount); actual != test.expected {
			t.Errorf("%+v: PrefersLatency is %t", test, actual)
		}
	}
}
