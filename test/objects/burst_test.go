package objects

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Paced records stay in memory. If pacing continued while requests wait for that memory, an idle
// cluster would refuse them, the small ones too.
func TestBurstOfLargeObjectsBesideSmallOnesIsNotRefused(t *testing.T) {
	const burstBytes, burstDuration = 320 << 20, 1600 * time.Millisecond
	// The records of the two large sizes use different shares of the memory. In the last case, they fill small stripes.
	for _, test := range []struct{ largeSize, smallSize, smallCount int }{{4 << 20, 10_000, 200}, {16 << 20, 10_000, 200}, {4 << 20, 100_000, 1400}} {
		t.Run(fmt.Sprint(test.largeSize, "_", test.smallSize), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				f.putObject("first", generateBytes(1, 1000))
				var requests sync.WaitGroup
				var failureCount atomic.Int64
				offerPuts := func(size, count int, duration time.Duration) {
					data := generateBytes(2, size)
					for i := range count {
						requests.Go(func() {
							if f.putThrough(f.store(), fmt.Sprint(size, "/", i), data) != nil {
								failureCount.Add(1)
							}
						})
						time.Sleep(duration / time.Duration(count))
					}
				}
				requests.Go(func() { offerPuts(test.smallSize, test.smallCount, 4*time.Second) })
				time.Sleep(time.Second)
				offerPuts(test.largeSize, burstBytes/test.largeSize, burstDuration)
				if requests.Wait(); failureCount.Load() > 0 {
					t.Errorf("%d PUTs failed, expected none", failureCount.Load())
				}
			})
		})
	}
}
