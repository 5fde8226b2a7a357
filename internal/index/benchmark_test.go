package index_test

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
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
	entryCount    = flag.Int("entries", 1_000_000, "entries in BenchmarkLargeStore")
)

type benchmarkCell struct {
	b         *testing.B
	clients   []*index.Client
	directory string
}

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
	for nodeID := uint32(1); nodeID <= indextest.CellSize; nodeID++ {
		listeners[nodeID], err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", *basePort+min(*basePort, int(nodeID))))
		check(b, err)
	}
	for nodeID := uint32(1); nodeID <= nodeCount; nodeID++ {
		name := fmt.Sprint("node", nodeID)
		_, err := authority.IssueCertificate(name, nodeID)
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
	cell, source := &benchmarkCell{b: b, directory: b.TempDir()}, indextest.NewSource(1)
	source.ModifyHeader(func(header *clusterpb.Header) { modifySettings(header.Settings) })
	for nodeID, transport := range startTransports(b, uint32(indextest.CellSize+*gatewayCount)) {
		if nodeID > indextest.CellSize {
			cell.clients = append(cell.clients, index.NewClient(index.ClientConfig{Transport: transport, Source: source, WriterID: uint64(nodeID)}))
			continue
		}
		server, err := indexserver.Open(indexserver.Config{
			Transport: transport, Source: source, Directory: filepath.Join(cell.directory, fmt.Sprint(nodeID)), MarkBootstrapped: source.MarkBootstrapped,
		})
		check(b, err)
		b.Cleanup(func() { check(b, server.Close()) })
	}
	cell.offer(makePhotoNames(0, "warm-up"), 200, time.Second)
	return cell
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

func (c *benchmarkCell) splitEvenly(prefix string, rangeCount int) {
	keys := make([]index.Key, rangeCount)
	for i := range keys {
		keys[i] = makeKey(fmt.Sprintf("%s/u%08x", prefix, i<<32/rangeCount))
	}
	check(c.b, c.clients[0].Split(c.b.Context(), keys))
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

// BenchmarkLargeStore compares an empty cell with one that has 10,000 idle ranges and many entries.
func BenchmarkLargeStore(b *testing.B) {
	const measuredCount, concurrency = 500_000, 16384
	cell := startBenchmarkCell(b, func(settings *clusterpb.Settings) { settings.DisablePresplit = true })
	cell.splitEvenly("2027/01/01", 20)
	cell.fill("empty-put", "2027/01/01", measuredCount, concurrency)
	cell.splitEvenly("2027/01/08", 20)
	cell.fill("fill-put", "2027/01/08", *entryCount-2*measuredCount, concurrency)
	cell.splitEvenly("2026/12/31", 10_000)
	cell.fill("large-put", "2027/01/08", measuredCount, concurrency)

	time.Sleep(20 * time.Second) // Compactions and log truncation end.
	const idleDuration = 10 * time.Second
	cpuTime := measureCPUTime()
	time.Sleep(idleDuration)
	b.ReportMetric(100*(measureCPUTime()-cpuTime).Seconds()/idleDuration.Seconds()/indextest.CellSize, "idle-cpu-%/store")
	byteCounts := make(map[string]int64)
	check(b, filepath.WalkDir(cell.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil { // Otherwise a compaction removed the file.
			byteCounts[filepath.Ext(path)] += info.Size()
		}
		return nil
	}))
	b.ReportMetric(float64(byteCounts[".sst"])/float64(*entryCount*indextest.CellSize), "table-bytes/entry")
	b.ReportMetric(float64(byteCounts[".log"]>>20)/indextest.CellSize, "wal-MiB/store")
	cell.reportRangeCount()
}
