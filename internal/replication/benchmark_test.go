package replication_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationtest"
	"github.com/tristore/tristore/internal/rpc"
)

var batchInterval = flag.Duration("benchmark.batch-interval", 0, "Config.BatchInterval of the benchmarks")

// socketCluster is nine hosts in one process, with mutual TLS on loopback, a 20 ms round trip between
// sites and synced stores under TMPDIR.
type socketCluster struct {
	b          *testing.B
	configs    []replication.Config
	hosts      []*replication.Host
	registries []prometheus.Gatherer
}

func newSocketCluster(b *testing.B, groupCount int) *socketCluster {
	c, members, certificateDirectory := &socketCluster{b: b}, replicationtest.MakeMembers(1), b.TempDir()
	authority, err := pki.OpenAuthority(certificateDirectory)
	requireNoError(b, err)
	listeners := map[uint32]net.Listener{}
	for _, member := range members {
		listeners[member.NodeID], err = net.Listen("tcp", "127.0.0.1:0")
		requireNoError(b, err)
	}
	for _, member := range members {
		name := fmt.Sprint("node", member.NodeID)
		_, err := authority.IssueCertificate(name, member.NodeID, nil)
		requireNoError(b, err)
		credentials, err := pki.LoadCredentials(certificateDirectory, name, member.NodeID)
		requireNoError(b, err)
		links := map[uint32]*rpc.Link{}
		for _, other := range members {
			if other.Site != member.Site {
				links[other.NodeID] = &rpc.Link{Delay: siteRoundTrip / 2}
			}
		}
		transport := rpc.New(rpc.Config{
			NodeID: member.NodeID, Listener: listeners[member.NodeID], Credentials: credentials, Links: links,
			Resolve: func(nodeID uint32) (string, bool) { return listeners[nodeID].Addr().String(), true },
		})
		b.Cleanup(transport.Close)
		registry := prometheus.NewRegistry()
		c.registries = append(c.registries, registry)
		c.configs = append(c.configs, replication.Config{
			Name: "benchmark", Transport: transport, Directory: b.TempDir(), FirstMethod: 100, Registerer: registry, BatchInterval: *batchInterval,
			Application: &testApplication{desiredVoters: func(*replication.Descriptor) []replication.Member { return members }},
		})
	}
	c.openHosts()
	b.Cleanup(c.closeHosts)
	requireNoError(b, c.hosts[0].Bootstrap(b.Context(), replication.BootstrapSpec{GroupID: rootGroupID, Members: members}))
	c.waitUntilSettled(1)
	// Group g+1 owns the keys that start with makeGroupKey(g), and node g%9+1 leads it.
	const childrenPerSplit = 500
	for end := groupCount; end > 1; end -= childrenPerSplit {
		var children []replication.SplitChild
		for group := max(end-childrenPerSplit, 1); group < end; group++ {
			children = append(children, makeChild(uint64(group)+1, makeGroupKey(group), uint32(group%len(members))+1))
		}
		status, _ := c.hosts[0].Status(rootGroupID)
		requireNoError(b, c.hosts[0].Split(b.Context(), status.Descriptor, children))
		c.waitUntilSettled(groupCount - max(end-childrenPerSplit, 1) + 1)
	}
	return c
}

func makeGroupKey(group int) string { return fmt.Sprintf("%05d/", group) }

func (c *socketCluster) openHosts() {
	c.hosts = make([]*replication.Host, len(c.configs))
	var openings sync.WaitGroup
	for i, config := range c.configs {
		openings.Go(func() {
			var err error
			if c.hosts[i], err = replication.Open(config); err != nil {
				c.b.Error(err)
			}
		})
	}
	openings.Wait()
}

func (c *socketCluster) closeHosts() {
	for _, host := range c.hosts {
		requireNoError(c.b, host.Close())
	}
}

// waitUntilSettled waits until every host has groupCount confirmed replicas that know a leader.
func (c *socketCluster) waitUntilSettled(groupCount int) {
	for _, host := range c.hosts {
		for len(slices.DeleteFunc(host.ListReplicas(), func(s replication.ReplicaStatus) bool { return !s.IsConfirmed || s.LeaderNodeID == 0 })) < groupCount {
			requireNoError(c.b, host.Err())
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func measureProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runOpenLoop starts b.N operations at a fixed rate, and counts latency from their scheduled times.
// The CPU time is that of all nine hosts and of the load generator.
func (c *socketCluster) runOpenLoop(rate int, startOperation func(i int, done func(error))) {
	b, metricNames := c.b, []string{"sent_messages_total", "sent_envelopes_total", "log_sync_seconds", "leaderships_total"}
	startValues := map[string]int{}
	for _, name := range metricNames {
		startValues[name] = sumMetric(b, name, c.registries)
	}
	latencies := make([]time.Duration, b.N)
	var failureCount atomic.Int64
	var operations sync.WaitGroup
	operations.Add(b.N)
	b.ResetTimer()
	startTime, startCPU := time.Now(), measureProcessCPU(b)
	for i := range b.N {
		scheduledTime := startTime.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(scheduledTime))
		startOperation(i, func(err error) {
			if latencies[i] = time.Since(scheduledTime); err != nil {
				failureCount.Add(1)
			}
			operations.Done()
		})
	}
	operations.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64((measureProcessCPU(b)-startCPU).Microseconds())/float64(b.N), "cpu-us/op")
	b.ReportMetric(float64(int64(b.N)-failureCount.Load())/b.Elapsed().Seconds(), "ok/s")
	b.ReportMetric(float64(failureCount.Load()), "failures")
	b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
	for i, unit := range []string{"messages/s", "envelopes/s", "syncs/s", "elections/s"} {
		b.ReportMetric(float64(sumMetric(b, metricNames[i], c.registries)-startValues[metricNames[i]])/b.Elapsed().Seconds(), unit)
	}
}

type loadCase struct{ groupCount, rate int }

func runLoadCases(b *testing.B, cases []loadCase, run func(c *socketCluster, load loadCase)) {
	for _, load := range cases {
		b.Run(fmt.Sprintf("groups=%d/rate=%d", load.groupCount, load.rate), func(b *testing.B) { run(newSocketCluster(b, load.groupCount), load) })
	}
}

// BenchmarkPropose writes rows of 50-byte random keys and 150-byte incompressible values.
func BenchmarkPropose(b *testing.B) {
	cases := []loadCase{{1, 8000}, {1, 80_000}, {18, 8000}, {18, 80_000}, {18, 200_000}}
	runLoadCases(b, cases, func(c *socketCluster, load loadCase) {
		random := rand.NewChaCha8([32]byte{})
		c.runOpenLoop(load.rate, func(i int, done func(error)) {
			group := i % load.groupCount
			command := fmt.Appendf(make([]byte, 0, 201), "%s%044x=", makeGroupKey(group), random.Uint64())[:201]
			_, _ = random.Read(command[51:])
			c.hosts[group%len(c.hosts)].ProposeAsync(uint64(group)+1, command, func(result any, err error) {
				if rejection, isRejected := result.(error); isRejected {
					err = rejection
				}
				done(err)
			})
		})
	})
}

// BenchmarkRead does linearizable point reads, each on its own goroutine with its own view.
func BenchmarkRead(b *testing.B) {
	runLoadCases(b, []loadCase{{1, 100_000}, {18, 100_000}}, func(c *socketCluster, load loadCase) {
		for group := range load.groupCount {
			_, err := proposeCommand(c.b.Context(), c.hosts[group%len(c.hosts)], uint64(group)+1, makeGroupKey(group)+"=value")
			requireNoError(c.b, err)
		}
		c.runOpenLoop(load.rate, func(i int, done func(error)) {
			go func() {
				group := i % load.groupCount
				value, err := readKey(c.b.Context(), c.hosts[group%len(c.hosts)], uint64(group)+1, makeGroupKey(group))
				if err == nil && value != "value" {
					err = fmt.Errorf("read %q", value)
				}
				done(err)
			}()
		})
	})
}

// BenchmarkIdleGroups measures the idle cost of 10,000 groups, and a restart of all their hosts.
func BenchmarkIdleGroups(b *testing.B) {
	const groupCount, idleDuration = 10_000, 5 * time.Second
	c := newSocketCluster(b, groupCount)
	for b.Loop() {
		startTime := time.Now()
		c.closeHosts()
		c.openHosts()
		c.waitUntilSettled(groupCount)
		b.ReportMetric(time.Since(startTime).Seconds(), "restart-s")
		time.Sleep(3 * time.Second)
		startCPU := measureProcessCPU(b)
		time.Sleep(idleDuration)
		b.ReportMetric(100*(measureProcessCPU(b)-startCPU).Seconds()/idleDuration.Seconds()/float64(len(c.hosts)), "idle-core-%/host")
	}
}
