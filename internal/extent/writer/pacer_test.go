package writer

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
)

func TestBulkStripesAreNotPacedWithoutRecentSmallStripes(t *testing.T) {
	var pacer bulkPacer
	now := time.Now()
	extenttest.RequireEqual(t, "send duration of the first stripe", pacer.scheduleBulkStripe(now, format.MaxRecordSize, 0), 0)
	pacer.recordSmallStripe(now, 100)
	extenttest.RequireEqual(t, "send duration after pacingPeriod", pacer.scheduleBulkStripe(now.Add(pacingPeriod), format.MaxRecordSize, 0), 0)
}

func TestPacingRateGrowsUnderSustainedLoad(t *testing.T) {
	const targetRate = 1e9
	for queueingDelay, timeLimit := range map[time.Duration]time.Duration{0: 3 * time.Second, time.Second: 20 * time.Second} {
		var pacer bulkPacer
		start := time.Now()
		for now := start; pacer.averageRate < targetRate; now = now.Add(pacer.computeDelay(now)) {
			if now.Sub(start) > timeLimit {
				t.Fatalf("rate is %.0f bytes/s after %v with a queueing delay of %v, expected %.0f", pacer.averageRate, timeLimit, queueingDelay, targetRate)
			}
			pacer.recordSmallStripe(now, 100)
			pacer.scheduleBulkStripe(now, format.MaxRecordSize, queueingDelay)
		}
	}
}
