package index_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
)

// offerLargePuts offers PUTs with rows of 2 KB, whose callers wait for 10 s. It calls recordCommit for each one that commits.
func (f *fixture) offerLargePuts(clients []*index.Client, nextName func() string, rate int, duration time.Duration, recordCommit func(latency time.Duration)) {
	runOperations(nextName, rate, duration, 10*time.Millisecond, func(_ int, name string) error {
		client := clients[rand.IntN(len(clients))]
		if client.AdmitWrite(makeKey(name)) != nil {
			return nil
		}
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		object := makePhotoObject()
		object.ContentType = strings.Repeat("x", 2000)
		startTime := time.Now()
		if _, err := client.Put(ctx, makeKey(name), epoch, object, index.Conditions{}); err == nil {
			recordCommit(time.Since(startTime))
		}
		return nil
	})
}

// Every store has the same link, so whichever leads is saturated by its own appends.
func TestOverloadOfTheLeadersLinkEnds(t *testing.T) {
	const bytesPerSecond, capacity, burstSeconds, recoverySeconds, checkSeconds = 5_600_000, 280, 12, 10, 2
	const minCommitRate = capacity * 8 / 10
	for _, factor := range []int{2, 10} {
		t.Run(fmt.Sprint("factor=", factor), func(t *testing.T) {
			options := limitWrites(0, true)
			options.Configure = useFastStore
			runFixture(t, options, func(f *fixture) {
				clients, nextName := f.addGateways(3), makeIncreasingNames()
				f.offerAdmittedPuts(clients, nextName, 100, 0, 2*time.Second)
				f.Network.SetBandwidth(bytesPerSecond, f.ListNodeIDs()...)
				var burstCount, timelyCount atomic.Int64
				var tasks sync.WaitGroup
				tasks.Go(func() {
					f.offerLargePuts(clients, nextName, factor*capacity, burstSeconds*time.Second, func(time.Duration) { burstCount.Add(1) })
				})
				time.Sleep(burstSeconds * time.Second)
				commitRate := burstCount.Load() / burstSeconds
				tasks.Go(func() {
					f.offerLargePuts(clients, nextName, capacity/2, recoverySeconds*time.Second, func(time.Duration) {})
				})
				time.Sleep(recoverySeconds * time.Second)
				f.offerLargePuts(clients, nextName, capacity/2, checkSeconds*time.Second, func(latency time.Duration) {
					if latency <= latencyObjective-dataPathLatency {
						timelyCount.Add(1)
					}
				})
				tasks.Wait()
				timelyRate := timelyCount.Load() / checkSeconds
				t.Logf("%d PUT/s during the burst, and %d within the objective after it", commitRate, timelyRate)
				if commitRate < minCommitRate || timelyRate < capacity/2*97/100 {
					t.Errorf("expected at least %d and %d PUT/s", minCommitRate, capacity/2*97/100)
				}
			})
		})
	}
}
