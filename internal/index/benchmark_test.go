package index_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/rpc"
)

// The benchmarks run a cell and its clients in this process, with real sockets, mutual TLS and
// syncs. Run them with -benchtime=1x; TMPDIR selects the drive.
var (
	basePort      = flag.Int("base-port", 0, "first loopback port of a benchmark; 0 selects any")
	siteRoundTrip = flag.Duration("site-rtt", 20*time.Millisecond, "round trip between sites in a benchmark")
	gatewayCount  = flag.Int("gateways", 12, "number of clients in a benchmark")
	offeredRate   = flag.Int("rate", 40_000, "PUTs per second in a benchmark")
)

type benchmarkCell struct {
	b          *testing.B
	source     *indextest.Source
	transports map[uint32]*rpc.Transport
	servers    map[uint32]*indexserver.Server
	clients    []*index.Client
	directory  string
	fs         *countingFS
	// After a restart, the slowest store opened in openDuration, and all replicas were confirmed after restartDuration.
	openDuration, restartDuration time.Duration
}

// Transports exist for the stores of two cells; the clients have the following node IDs.
const maxBenchmarkStoreID = 2 * indextest.CellSize

func check(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func startTransports(b *testing.B, nodeCount uint32) map[uint32]*rpc.Transport {
	directory := b.TempDir()
	authority, err := pki.OpenAuthority(directory)
	check(b, err)
	listeners, transports := make(map[uint32]net.Listener), make(map[uint32]*rpc.Transport)
	for nodeID := uint32(1); nodeID <= maxBenchmarkStoreID; nodeID++ {
		listeners[nodeID], err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", *basePort+min(*basePort, int(nodeID))))
		check(b, err)
	}
	for nodeID := uint32(1); nodeID <= nodeCount; nodeID++ {
		name := fmt.Sprint("node", nodeID)
		_, err := authority.IssueCertificate(name, nodeID, nil)
		check(b, err)
		credentials, err := pki.LoadCredentials(directory, name, nodeID)
		check(b, err)
		links := make(map[uint32]*rpc.Link)
		for peerID := uint32(1); peerID <= nodeCount && *siteRoundTrip > 0; peerID++ {
			if indextest.GetSite(peerID) != indextest.GetSite(nodeID) {
				links[peerID] = &rpc.Link{Delay: *siteRoundTrip / 2}
			}
		}
		transports[nodeID] = rpc.New(rpc.Config{
			NodeID: nodeID, Listener: listeners[nodeID], Credentials: credentials, Links: links,
			Resolve: func(peerID uint32) (string, bool) { return listeners[peerID].Addr().String(), true },
		})
		b.Cleanup(transports[nodeID].Close)
	}
	return transports
}

func startBenchmarkCell(b *testing.B, modifySettings func(*clusterpb.Settings)) *benchmarkCell {
	debug.SetGCPercent(300) // As in a server.
	cell := &benchmarkCell{
		b: b, source: indextest.NewSource(1), transports: startTransports(b, uint32(maxBenchmarkStoreID+*gatewayCount)),
		servers: make(map[uint32]*indexserver.Server), directory: b.TempDir(), fs: &countingFS{FS: vfs.Default},
	}
	cell.source.ModifyHeader(func(header *clusterpb.Header) { modifySettings(header.Settings) })
	for nodeID, transport := range cell.transports {
		if nodeID > maxBenchmarkStoreID {
			cell.clients = append(cell.clients, index.NewClient(index.ClientConfig{Transport: transport, Source: cell.source, WriterID: uint64(nodeID)}))
		}
	}
	b.Cleanup(cell.closeStores)
	cell.openStores()
	cell.offer(makePhotoNames(0, "warm-up"), 200, time.Second)
	return cell
}

func (c *benchmarkCell) getStoreDirectory(nodeID uint32) string {
	return filepath.Join(c.directory, fmt.Sprint(nodeID))
}

// openStores opens the stores of the map that are closed, and returns the longest time that one took.
func (c *benchmarkCell) openStores() (maxDuration time.Duration) {
	for nodeID := range c.source.Map().Nodes {
		if c.servers[nodeID] != nil {
			continue
		}
		start := time.Now()
		server, err := indexserver.Open(indexserver.Config{
			Transport: c.transports[nodeID], Source: c.source, FS: c.fs, Directory: c.getStoreDirectory(nodeID), MarkBootstrapped: c.source.MarkBootstrapped,
		})
		check(c.b, err)
		c.servers[nodeID], maxDuration = server, max(maxDuration, time.Since(start))
	}
	return maxDuration
}

func (c *benchmarkCell) closeStores() {
	for _, server := range c.servers {
		check(c.b, server.Close())
	}
	clear(c.servers)
}

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (c *benchmarkCell) offer(nextName func() string, rate int, duration time.Duration) *loadReport {
	ctx, cancel := context.WithTimeout(c.b.Context(), duration+time.Minute)
	defer cancel()
	report := runOpenLoop(ctx, c.clients, nextName, rate, duration, time.Millisecond)
	if errorCount := report.errorCount.Load(); errorCount > 0 {
		c.b.Fatalf("%d PUTs failed", errorCount)
	}
	return report
}

// measureLoad reports latency and the CPU time of the whole process, and verifies the listing of prefix.
func (c *benchmarkCell) measureLoad(label, prefix string, nextName func() string, duration time.Duration, earlierNames ...string) {
	cpuTime := measureCPUTime()
	report := c.offer(nextName, *offeredRate, duration)
	c.b.ReportMetric(float64((measureCPUTime()-cpuTime).Microseconds())/float64(len(report.names)), label+"cpu-us/put")
	c.b.ReportMetric(report.measureRecoveryTime().Seconds(), label+"recovery-s")
	slices.Sort(report.latencies)
	for name, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99} {
		c.b.ReportMetric(report.latencies[int(quantile*float64(len(report.latencies)))].Seconds()*1000, label+name)
	}
	report.names = append(report.names, earlierNames...)
	c.b.Cleanup(func() {
		names, err := listAll(context.Background(), c.clients[0], index.ListQuery{BucketID: bucketID, Prefix: prefix, Limit: 50_000})
		if slices.Sort(report.names); err != nil || !slices.Equal(names, report.names) {
			c.b.Errorf("listing of %q has %d keys and error %v, expected the %d written keys", prefix, len(names), err, len(report.names))
		}
	})
}

func (c *benchmarkCell) reportRangeCount() {
	ranges, err := c.clients[0].ListRanges(c.b.Context())
	check(c.b, err)
	c.b.ReportMetric(float64(len(ranges)), "ranges")
}

// BenchmarkHotPrefix is a step to the offered rate on one range, and then a date change.
func BenchmarkHotPrefix(b *testing.B) {
	for _, presplit := range []bool{false, true} {
		b.Run(fmt.Sprint("presplit=", presplit), func(b *testing.B) {
			cell := startBenchmarkCell(b, func(settings *clusterpb.Settings) {
				settings.RangeWriteLimit, settings.DisablePresplit = 4000, !presplit
			})
			cell.measureLoad("step-", "2027/01/08", makePhotoNames(1, "2027/01/08"), 5*time.Second)
			cell.measureLoad("date-", "2027/01/09", makePhotoNames(2, "2027/01/09"), 3*time.Second)
			cell.reportRangeCount()
		})
	}
}

func BenchmarkIncreasingKeys(b *testing.B) {
	cell := startBenchmarkCell(b, func(*clusterpb.Settings) {})
	cell.measureLoad("", "events/", makeIncreasingNames(), 5*time.Second)
	cell.reportRangeCount()
}

// BenchmarkCommit is a steady load, on one range or on those that the write limit has produced.
func BenchmarkCommit(b *testing.B) {
	for _, writeLimit := range []uint32{0, 4000} {
		b.Run(fmt.Sprint("limit=", writeLimit), func(b *testing.B) {
			cell := startBenchmarkCell(b, func(settings *clusterpb.Settings) {
				settings.RangeWriteLimit, settings.DisablePresplit = writeLimit, true
			})
			nextName := makePhotoNames(1, "2027/01/08")
			earlierNames := cell.offer(nextName, *offeredRate, 2*time.Second).names
			cell.measureLoad("", "2027/01/08", nextName, 5*time.Second, earlierNames...)
			cell.reportRangeCount()
		})
	}
}

// runClosedLoop calls operation count times from concurrency goroutines, and reports rate and CPU time.
func (c *benchmarkCell) runClosedLoop(label string, count, concurrency int, newOperation func(client *index.Client) func() error) {
	var workers sync.WaitGroup
	var startedCount atomic.Int64
	start, cpuTime := time.Now(), measureCPUTime()
	for i := range concurrency {
		workers.Go(func() {
			for operation := newOperation(c.clients[i%len(c.clients)]); startedCount.Add(1) <= int64(count); {
				if err := operation(); err != nil {
					c.b.Error(err)
					return
				}
			}
		})
	}
	workers.Wait()
	c.b.ReportMetric(float64(count)/time.Since(start).Seconds(), label+"/s")
	c.b.ReportMetric(float64((measureCPUTime()-cpuTime).Microseconds())/float64(count), "cpu-us/"+label)
}

func (c *benchmarkCell) fill(label, date string, count, concurrency int) {
	c.runClosedLoop(label, count, concurrency, func(client *index.Client) func() error {
		nextName := makePhotoNames(rand.Uint64(), date)
		return func() error {
			_, err := client.Put(c.b.Context(), makeKey(nextName()), epoch, makePhotoObject(), index.Conditions{})
			return err
		}
	})
}

func BenchmarkLonePut(b *testing.B) {
	startBenchmarkCell(b, func(*clusterpb.Settings) {}).fill("put", "2027/01/08", 2000, 1)
}

func BenchmarkReads(b *testing.B) {
	cell := startBenchmarkCell(b, func(*clusterpb.Settings) {})
	names := cell.offer(makePhotoNames(1, "2027/01/08"), 40_000, 5*time.Second).names
	cell.runClosedLoop("get", 500_000, 4096, func(client *index.Client) func() error {
		return func() error {
			_, err := client.Get(b.Context(), makeKey(names[rand.IntN(len(names))]))
			return err
		}
	})
	cell.runClosedLoop("page", 10_000, 128, func(client *index.Client) func() error {
		return func() error {
			entries, _, err := client.List(b.Context(), index.ListQuery{BucketID: bucketID, After: names[rand.IntN(len(names))], Limit: 1000})
			if err == nil && len(entries) == 0 {
				return fmt.Errorf("empty page")
			}
			return err
		}
	})
}

// BenchmarkDeletes deletes existing keys in random order.
func BenchmarkDeletes(b *testing.B) {
	const keyCount, concurrency = 60_000, 256
	cell := startBenchmarkCell(b, func(settings *clusterpb.Settings) { settings.RangeWriteLimit = 0 })
	names := cell.offer(makePhotoNames(1, "2027/01/08"), keyCount/6, 6*time.Second).names
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	var deletedCount atomic.Int64
	cell.runClosedLoop("delete", len(names), concurrency, func(client *index.Client) func() error {
		return func() error {
			_, err := client.Delete(b.Context(), makeKey(names[deletedCount.Add(1)-1]), epoch, index.Conditions{})
			return err
		}
	})
}
