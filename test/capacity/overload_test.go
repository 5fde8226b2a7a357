package capacity_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/harness"
	"github.com/tristore/tristore/test/knownissue"
)

// raiseMemoryLimits lets a gateway start many requests at once. The smallest limit bounds its queues by itself.
func raiseMemoryLimits(file *config.Cluster) {
	for nodeIndex := range file.Nodes {
		file.Nodes[nodeIndex].MemoryLimit = 2 << 30
	}
}

// The manual promises each access key an equal share, and about a second for an admitted PUT.
func TestListingsOfOneAccessKeyDelayNoPutOfAnotherOwner(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `beside the listings, \d+ of \d+ PUTs`})
	const connectionCount, putCount, maxLatency = 40, 5, 2 * time.Second
	runWithCluster(t, testcluster.Options{NodesPerSite: 4, ModifyConfig: raiseMemoryLimits}, func(t *testing.T, c client) {
		c.requireSuccesses("PUT", generateLongTargets(1, 100))
		c = c.useGateway(c.listGatewaysWithoutReplica()[0])
		other := c.createKey("other")
		other.requireSuccess("PUT", "other", "")
		c.Network.SetBandwidth(200_000, c.ListNodeIDs(c.listOtherNodes()...)...)
		other.requireSuccess("PUT", "other/key", "")

		var isFinished atomic.Bool
		var listers sync.WaitGroup
		for range connectionCount {
			listers.Go(func() {
				for !isFinished.Load() {
					if c.send("GET", bucketName+"?list-type=2", "").status != http.StatusOK {
						time.Sleep(time.Second)
					}
				}
			})
		}
		time.Sleep(10 * time.Second) // The overload becomes known.
		timelyCount := 0
		for range putCount {
			startTime := time.Now()
			status := other.send("PUT", "other/key", "").status
			t.Logf("status %d after %v", status, time.Since(startTime))
			if status == http.StatusOK && time.Since(startTime) <= maxLatency {
				timelyCount++
			}
		}
		isFinished.Store(true)
		c.Network.SetBandwidth(0, c.ListNodeIDs(c.ListNodes()...)...)
		listers.Wait()
		if timelyCount <= putCount/2 {
			t.Errorf("beside the listings, %d of %d PUTs of another owner succeeded within %v, expected most", timelyCount, putCount, maxLatency)
		}
	})
}

// The keys increase, so no split relieves the range. The second access key offers a fifth of its equal share.
func TestOverloadedRangeIsSharedBetweenAccessKeys(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `\d+ of \d+ PUTs of the second access key succeeded`})
	const writeLimit, busyRate, otherRate, settlingSeconds, measuredSeconds = 50, 200, 5, 8, 8
	options := testcluster.Options{SiteRTT: 20 * time.Millisecond, Settings: map[string]string{"range_write_limit": fmt.Sprint(writeLimit)}}
	runWithCluster(t, options, func(t *testing.T, c client) {
		other := c.createKey("root")
		random := rand.New(rand.NewPCG(1, 1)) // A fixed interval could match that of the limiter.
		var offeredCount int64
		var successCount atomic.Int64
		var requests sync.WaitGroup
		for index := range busyRate * (settlingSeconds + measuredSeconds) {
			target := fmt.Sprintf("%s/2027/%08d", bucketName, index)
			isOther, isMeasured := random.IntN(busyRate) < otherRate, index >= busyRate*settlingSeconds
			if isOther && isMeasured {
				offeredCount++
			}
			requests.Go(func() {
				if !isOther {
					c.send("PUT", target, "")
				} else if other.send("PUT", target, "").status == http.StatusOK && isMeasured {
					successCount.Add(1)
				}
			})
			time.Sleep(time.Second / busyRate)
		}
		requests.Wait()
		if successCount.Load() < offeredCount*9/10 {
			t.Errorf("%d of %d PUTs of the second access key succeeded, expected 90%%", successCount.Load(), offeredCount)
		}
	})
}

// These links serve one download at a time without a timeout.
func TestBurstOfDownloadsAbortsNoAdmittedOne(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `\d+ of \d+ downloads with status 200 were aborted`, IsIntermittent: true})
	const videoBytes, downloadCount = 14_000_000, 20
	runWithCluster(t, testcluster.Options{ModifyConfig: raiseMemoryLimits}, func(t *testing.T, c client) {
		c.requireSuccess("PUT", bucketName+"/video", string(harness.GenerateBytes(1, videoBytes)))
		c = c.useGateway(1)
		c.Network.SetBandwidth(600_000, c.ListNodeIDs(c.listOtherNodes()...)...)
		var admittedCount, abortedCount atomic.Int64
		var downloads sync.WaitGroup
		for range downloadCount {
			downloads.Go(func() {
				if received := c.send("GET", bucketName+"/video", ""); received.status == http.StatusOK {
					admittedCount.Add(1)
					if received.err != nil {
						abortedCount.Add(1)
					}
				}
			})
			time.Sleep(500 * time.Millisecond)
		}
		downloads.Wait()
		if admittedCount.Load() == 0 {
			t.Error("no download was admitted")
		}
		if abortedCount.Load() > 0 {
			t.Errorf("%d of %d downloads with status 200 were aborted within their body", abortedCount.Load(), admittedCount.Load())
		}
	})
}
