package index_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indextest"
)

var (
	entryCount        = flag.Int("entries", 2_000_000, "entries of the large store")
	templateDirectory = flag.String("template", "", "directory, on the filesystem of TMPDIR, that keeps the large store's rows between runs")
	measuredPutCount  = flag.Int("puts", 2_000_000, "PUTs in each measurement of BenchmarkLargeStore")
)

const (
	idleRangeCount = 10_000
	busyRangeCount = 20
	putConcurrency = 16384
)

// BenchmarkLargeStore compares an empty cell with one that has 10,000 idle ranges and many entries.
func BenchmarkLargeStore(b *testing.B) {
	directory := filepath.Join(cmp.Or(*templateDirectory, b.TempDir()), fmt.Sprint("entries-", *entryCount))
	currentDate := formatDate(pastDateCount)
	b.Run("template", func(b *testing.B) {
		template := openTemplate(b, directory, *entryCount)
		defer template.Close()
		b.ReportMetric(float64(template.Metrics().Total().TablesSize)/float64(*entryCount), "table-bytes/entry")
	})
	b.Run("empty", func(b *testing.B) {
		startSplitCell(b).measurePuts(currentDate)
	})
	b.Run("large", func(b *testing.B) {
		cell, nextDate := startSplitCell(b), formatDate(pastDateCount+1)
		cell.splitEvenly(nextDate, busyRangeCount)
		cell.addIdleRangesAndRows(directory)
		cell.run("idle", cell.measureIdleCost)
		cell.run("old-gets", cell.measureOldGets)
		cell.run("old-pages", cell.measureOldPages)
		cell.run("next-date", func() { cell.measurePuts(nextDate) })
		cell.run("current-date", func() { cell.measurePuts(currentDate) })
		cell.run("move", func() { cell.measureMove(currentDate + "/u08") })
	})
}

// run runs measure as a sub-benchmark.
func (c *benchmarkCell) run(name string, measure func()) {
	parent := c.b
	defer func() { c.b = parent }()
	parent.Run(name, func(b *testing.B) {
		c.b = b
		measure()
	})
}

func (c *benchmarkCell) splitEvenly(date string, rangeCount int) {
	keys := make([]index.Key, rangeCount)
	for i := range keys {
		keys[i] = makeKey(fmt.Sprintf("%s/u%08x", date, i<<32/rangeCount))
	}
	check(c.b, c.clients[0].Split(c.b.Context(), keys))
}

// startSplitCell returns an empty cell in which the current date has busyRangeCount ranges.
func startSplitCell(b *testing.B) *benchmarkCell {
	cell := startBenchmarkCell(b, func(settings *clusterpb.Settings) {
		settings.DisablePresplit, settings.RangeMaxBytes = true, 1<<40 // Only the benchmark moves ranges.
	})
	cell.splitEvenly(formatDate(pastDateCount), busyRangeCount)
	return cell
}

// addIdleRangesAndRows restarts all stores with the rows of the template.
func (c *benchmarkCell) addIdleRangesAndRows(templateDirectory string) {
	for dateIndex := range pastDateCount {
		c.splitEvenly(formatDate(dateIndex), idleRangeCount/pastDateCount+1)
	}
	time.Sleep(time.Second) // All replicas apply the splits.
	c.closeStores()
	template := openTemplate(c.b, templateDirectory, *entryCount)
	for nodeID := range c.source.Map().Nodes {
		addTemplateRows(c.b, template, c.getStoreDirectory(nodeID))
	}
	check(c.b, template.Close())
	start := time.Now()
	c.openDuration = c.openStores()
	for !c.areAllReplicasReady() {
		time.Sleep(100 * time.Millisecond)
	}
	c.restartDuration = time.Since(start)
	time.Sleep(3 * time.Second) // The ranges become quiescent.
}

func (c *benchmarkCell) areAllReplicasReady() bool {
	for _, server := range c.servers {
		for _, status := range server.Host().ListReplicas() {
			if !status.IsConfirmed || !status.IsVerified {
				return false
			}
		}
	}
	return true
}

func (c *benchmarkCell) measurePuts(date string) {
	c.fill("warm-up", date, *measuredPutCount/5, putConcurrency) // The leaders spread.
	writtenBytes, readBytes := c.fs.writtenBytes.Load(), c.fs.readBytes.Load()
	c.fill("put", date, *measuredPutCount, putConcurrency)
	replicaPutCount := float64(*measuredPutCount * indextest.CellSize)
	c.b.ReportMetric(float64(c.fs.writtenBytes.Load()-writtenBytes)/replicaPutCount, "table-bytes-written/replica-put")
	c.b.ReportMetric(float64(c.fs.readBytes.Load()-readBytes)/replicaPutCount, "table-bytes-read/replica-put")
	c.reportMemory()
}

// reportMemory divides the live heap of the process, which includes block caches, among the stores.
func (c *benchmarkCell) reportMemory() {
	debug.FreeOSMemory() // Otherwise the runtime does that while the idle cost is measured.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	c.b.ReportMetric(float64(statistics.HeapAlloc>>20)/indextest.CellSize, "heap-MiB/store")
}

func (c *benchmarkCell) measureIdleCost() {
	const idleDuration = 10 * time.Second
	c.b.ReportMetric(c.openDuration.Seconds(), "open-s")
	c.b.ReportMetric(c.restartDuration.Seconds(), "restart-s")
	c.reportMemory()
	cpuTime := measureCPUTime()
	time.Sleep(idleDuration)
	c.b.ReportMetric(100*(measureCPUTime()-cpuTime).Seconds()/idleDuration.Seconds()/indextest.CellSize, "idle-cpu-%/store")
	c.reportRangeCount()
}

// sampleOldNames returns names of the template that are spread evenly over the past dates.
func sampleOldNames() (names []string) {
	for dateIndex := range pastDateCount {
		names = append(names, listTemplateNames(dateIndex, min(*entryCount/entryShareDivisor, 5000))...)
	}
	return names
}

func (c *benchmarkCell) measureOldGets() {
	const getCount = 200_000
	names := sampleOldNames()
	getRandomKey := func(client *index.Client) func() error {
		return func() error {
			name := names[rand.IntN(len(names))]
			object, err := client.Get(c.b.Context(), makeKey(name))
			if expected := computeTemplateVersion(name); err == nil && object.VersionId != expected {
				return fmt.Errorf("key %q has version %d, expected %d", name, object.VersionId, expected)
			}
			return err
		}
	}
	c.runClosedLoop("first-get", getCount, 4096, getRandomKey) // The clients learn the routes.
	readCount, readBytes := c.fs.readCount.Load(), c.fs.readBytes.Load()
	c.runClosedLoop("get", getCount, 4096, getRandomKey)
	c.b.ReportMetric(float64(c.fs.readCount.Load()-readCount)/getCount, "table-reads/get")
	c.b.ReportMetric(float64(c.fs.readBytes.Load()-readBytes)/getCount, "table-bytes-read/get")
}

func (c *benchmarkCell) measureOldPages() {
	const pageCount, pageLength = 5000, 1000
	names := sampleOldNames()
	c.runClosedLoop("page", pageCount, 128, func(client *index.Client) func() error {
		return func() error {
			entries, _, err := client.List(c.b.Context(), index.ListQuery{BucketID: bucketID, After: names[rand.IntN(len(names))], Limit: pageLength})
			if err == nil && len(entries) != pageLength {
				return fmt.Errorf("page has %d entries, expected %d", len(entries), pageLength)
			}
			return err
		}
	})
}

// measureMove moves the range of name to a new cell, and then writes to it there.
func (c *benchmarkCell) measureMove(name string) {
	ctx, key, client := c.b.Context(), makeKey(name), c.clients[0]
	status, _ := c.servers[1].Host().Lookup(indexkey.Encode(bucketID, name))
	sizeBytes, err := c.servers[1].Host().EstimateDiskUsage(status.Descriptor)
	check(c.b, err)
	cell := c.source.AddCell()
	c.openStores()
	start, cpuTime := time.Now(), measureCPUTime()
	check(c.b, client.Move(ctx, key, cell.Id))
	var slowestPut time.Duration
	for isMoved := false; !isMoved; {
		putStart := time.Now()
		_, err := client.Put(ctx, key, epoch, makePhotoObject(), index.Conditions{})
		check(c.b, err)
		slowestPut = max(slowestPut, time.Since(putStart))
		route, err := client.Locate(ctx, key)
		check(c.b, err)
		isMoved = slices.Min(route.NodeIds) == cell.NodeIds[0]
	}
	c.b.ReportMetric(float64(sizeBytes)/1e6, "range-MB")
	c.b.ReportMetric(time.Since(start).Seconds(), "move-s")
	c.b.ReportMetric((measureCPUTime() - cpuTime).Seconds(), "move-cpu-s")
	c.b.ReportMetric(slowestPut.Seconds()*1000, "slowest-put-ms")
	c.fill("put", name, *measuredPutCount/10, putConcurrency/4)
}
