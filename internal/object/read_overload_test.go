package object_test

import (
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestReadsThatOverloadTheDrivesSucceedOrGetSlowDownInTime(t *testing.T) {
	const size, keyCount, secondCount = 64_000, 300, 30
	// The drives of the data slots serve 20 GETs per second.
	const minSuccessCount, maxExpectedLatency = 20 * secondCount * 9 / 10, 6 * time.Second
	for _, rate := range []int{70, 160} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var drives []*drivefs.Throttled
				cluster := testcluster.New(t, testcluster.Options{
					Seed: 1, DrivesPerNode: 1, SiteRTT: 20 * time.Millisecond, Log: io.Discard,
					ModifyConfig: func(file *config.Cluster) { file.Nodes[0].MemoryLimit = 128 << 20 }, // The keys exceed the cache.
					ModifyEnvironment: func(_ int, environment *node.Environment) {
						drives = append(drives, drivefs.NewThrottled(environment.Drives[0]))
						environment.Drives[0] = drives[len(drives)-1]
					},
				})
				client := cluster.NewS3Client(0)
				for i := range keyCount {
					if result := client.Put(fmt.Sprint("key", i), 1, size); result.Outcome != history.OK {
						t.Fatal(result.Err)
					}
				}
				for _, drive := range drives {
					drive.SetSpeed(drivefs.Speed{SeekTime: 50 * time.Millisecond})
				}
				var mutex sync.Mutex
				var requests sync.WaitGroup
				outcomeCounts, maxLatency := map[history.Outcome]int{}, time.Duration(0)
				for i := range rate * secondCount {
					requests.Go(func() {
						startTime := time.Now()
						outcome := client.Get(fmt.Sprint("key", i%keyCount)).Outcome
						mutex.Lock()
						defer mutex.Unlock()
						outcomeCounts[outcome]++
						maxLatency = max(maxLatency, time.Since(startTime))
					})
					time.Sleep(time.Second / time.Duration(rate))
				}
				requests.Wait()
				t.Log(outcomeCounts, maxLatency)
				if outcomeCounts[history.OK]+outcomeCounts[history.Refused] != rate*secondCount || outcomeCounts[history.OK] < minSuccessCount || maxLatency > maxExpectedLatency {
					t.Errorf("the outcomes are %v after up to %v, expected %d successes, otherwise refusals, and at most %v", outcomeCounts, maxLatency, minSuccessCount, maxExpectedLatency)
				}
			})
		})
	}
}
