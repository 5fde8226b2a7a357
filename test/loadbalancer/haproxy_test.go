//go:build haproxy

package loadbalancer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

// startLoad writes, reads and deletes objects through HAProxy without retries. Any failure fails the test.
func (c *balancedCluster) startLoad() (stop func()) {
	const workerCount, objectBytes = 24, 40_000
	transport, err := harness.NewTransport(c.CertificateFile)
	c.requireSuccess(err)
	client, err := s3client.New(s3client.Config{
		Endpoints: []string{c.endpoint}, Region: c.Region, Bucket: c.Bucket, AccessKey: c.AccessKey, SecretKey: c.SecretKey,
		TLS: transport.TLSClientConfig, Timeout: 15 * time.Second,
	})
	c.requireSuccess(err)
	ctx, cancel := context.WithCancel(c.t.Context())
	var workers sync.WaitGroup
	var objectCount atomic.Uint64
	for range workerCount {
		workers.Go(func() {
			for timing.Sleep(ctx, 50*time.Millisecond) {
				seed := objectCount.Add(1)
				key := fmt.Sprint("photo", seed)
				written := client.Put(key, seed, objectBytes)
				read := client.Get(key)
				err := errors.Join(written.Err, read.Err, client.Delete(key).Err)
				if err != nil || read.Outcome != history.OK || read.Version != written.Version {
					c.t.Errorf("key %s: wrote %+v, read %+v, error %v", key, written, read, err)
					return
				}
			}
		})
	}
	return func() {
		cancel()
		workers.Wait()
		client.Close()
		c.t.Logf("%d objects were written, read and deleted", objectCount.Load())
	}
}

// requireTraffic checks which gateways have answered a request.
func (c *balancedCluster) requireTraffic(names []string, isExpected bool) {
	c.t.Helper()
	counts, err := c.readStatistic("hrsp_2xx")
	c.requireSuccess(err)
	for _, name := range names {
		if (counts[name] != "0") != isExpected {
			c.t.Errorf("gateway %s has served %s requests; expected any: %t", name, counts[name], isExpected)
		}
	}
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	c := startBalancedCluster(t)
	defer c.startLoad()()
	for _, name := range c.listNames(0, 1, 2) {
		c.requireSuccess(c.StopNode(name, syscall.SIGTERM))
		c.requireSuccess(c.StartNode(name))
		c.waitForRotation(c.listNames(0, 1, 2))
	}
	c.requireTraffic(c.listNames(0), true)
	c.requireTraffic(c.listNames(1, 2), false)
}

func TestSiteThatIsCutOffLeavesRotation(t *testing.T) {
	const maxFailoverTime = 5 * time.Second
	c := startBalancedCluster(t)
	localNames, remoteNames := c.listNames(0), c.listNames(1, 2)
	blockPeers := func(names, peers []string) {
		for _, name := range names {
			c.requireSuccess(c.SetFaults(t.Context(), name, node.Faults{BlockedPeers: peers}))
		}
	}
	start := time.Now()
	blockPeers(localNames, remoteNames)
	blockPeers(remoteNames, localNames)
	c.waitForRotation(remoteNames)
	failoverTime := time.Since(start)
	t.Logf("the site left the rotation after %v", failoverTime)
	if failoverTime > maxFailoverTime {
		t.Errorf("the failover took %v, expected at most %v", failoverTime, maxFailoverTime)
	}

	defer c.startLoad()()
	time.Sleep(8 * time.Second)
	c.requireTraffic(localNames, false)
	c.requireTraffic(remoteNames, true)
	blockPeers(c.listNames(0, 1, 2), nil)
	c.waitForRotation(c.listNames(0, 1, 2))
	time.Sleep(5 * time.Second)
	c.requireTraffic(localNames, true)
}
