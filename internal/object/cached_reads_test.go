package object_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestCachedObjectNeitherHidesNorSharesAnOverloadOfTheDrives(t *testing.T) {
	const size, keyCount, rate, settlingSecondCount, secondCount = 200_000, 400, 50, 15, 10
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var drives []*drivefs.Throttled
		cluster := testcluster.New(t, testcluster.Options{
			Seed: 1, DrivesPerNode: 1, Log: io.Discard,
			ModifyConfig: func(file *config.Cluster) { file.Nodes[0].MemoryLimit = 128 << 20 }, // The keys exceed the cache.
			ModifyEnvironment: func(_ int, environment *node.Environment) {
				drives = append(drives, drivefs.NewThrottled(environment.Drives[0]))
				environment.Drives[0] = drives[len(drives)-1]
			},
		})
		client := cluster.NewS3Client(0)
		for i := range keyCount + 1 {
			if result := client.Put(fmt.Sprint("key", i), 1, size); result.Outcome != history.OK {
				t.Fatal(result.Err)
			}
		}
		popularKey := fmt.Sprint("key", keyCount)
		client.Get(popularKey)
		for _, drive := range drives {
			drive.SetSpeed(drivefs.Speed{SeekTime: 50 * time.Millisecond})
		}
		var requests sync.WaitGroup
		var popularFailureCount, admissionRefusalCount, otherFailureCount atomic.Int64
		for i := range rate * (settlingSecondCount + secondCount) {
			requests.Go(func() {
				// The waiting reads can exhaust the buffer memory, which is another limit.
				if err := client.Get(popularKey).Err; err != nil && !strings.Contains(err.Error(), "memory_exhausted") {
					popularFailureCount.Add(1)
				}
				startTime := time.Now()
				switch result := client.Get(fmt.Sprint("key", rand.IntN(keyCount))); {
				case result.Outcome == history.OK || i < rate*settlingSecondCount:
				case time.Since(startTime) < time.Second && strings.Contains(result.Err.Error(), flow.ErrReadsOverloaded.Error()):
					admissionRefusalCount.Add(1)
				default:
					otherFailureCount.Add(1)
				}
			})
			time.Sleep(time.Second / rate)
		}
		requests.Wait()
		if popularFailureCount.Load() > 0 || admissionRefusalCount.Load() <= 4*otherFailureCount.Load() {
			t.Errorf("%d GETs of the cached object failed; of the others, %d were refused at admission and %d otherwise; expected none, and four fifths at admission",
				popularFailureCount.Load(), admissionRefusalCount.Load(), otherFailureCount.Load())
		}
	})
}
