package outage

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/index"
)

var (
	faultName        = flag.String("fault", "", "what fails: site, leader, storage, gateway or none; the test is skipped without it")
	isKilled         = flag.Bool("kill", false, "kill and restart the processes, in place of cutting them off")
	failedDriveCount = flag.Int("failed-drives", 0, "drives of the other sites that are emptied 2 s after the fault")
	outageSeconds    = flag.Int("outage-seconds", 8, "duration of the fault")
	returnSeconds    = flag.Int("return-seconds", 6, "duration of the load after the fault")
	putRate          = flag.Float64("rate", 300, "PUT/s of each gateway in two sites")
	siteRTT          = flag.Duration("site-rtt", 20*time.Millisecond, "round trip between sites")
	seekTime         = flag.Duration("seek-time", 2*time.Millisecond, "duration of a drive's read or sync")
	meanStall        = flag.Duration("mean-stall", 20*time.Millisecond, "mean duration of the stalls that each machine has twice a second")
	lossPercent      = flag.Float64("loss-percent", 0, "percentage of the writes between sites that wait for a retransmission timeout")
	seed             = flag.Uint64("seed", 1, "seed of the load, the bandwidths and the stalls")
	hasNodeLog       = flag.Bool("node-log", false, "print the nodes' logs")
)

const warmUpSeconds = 4

func TestLatencyDuringFault(t *testing.T) {
	if *faultName == "" {
		t.Skip("a measurement that needs -fault, and about 15 GB of memory")
	}
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		leaderIndex := f.splitRanges()
		failedSite := leaderIndex % cluster.SiteCount
		failedIndexes := f.selectFailedNodes(leaderIndex)
		l := f.newLoad(warmUpSeconds + *outageSeconds + *returnSeconds)
		t.Logf("the load starts at %v", l.startTime)

		var tasks sync.WaitGroup
		ctx, stopStalls := context.WithCancel(t.Context())
		tasks.Go(func() { f.stallMachines(ctx) })
		for _, gatewayIndex := range removeSite(f.listRole(config.RoleGateway), failedSite) {
			tasks.Go(func() { l.runClient(gatewayIndex, !slices.Contains(failedIndexes, gatewayIndex)) })
		}
		samples := []counterSample{f.sampleCounters()}
		for second := range l.timeline {
			if second == warmUpSeconds {
				f.failNodes(failedIndexes)
			}
			if second == warmUpSeconds+2 {
				f.emptyDrives(failedSite)
			}
			if second == warmUpSeconds+*outageSeconds {
				f.Network.Heal()
				f.Start(failedIndexes...)
			}
			time.Sleep(time.Until(l.startTime.Add(time.Duration(second+1) * time.Second)))
			samples = append(samples, f.sampleCounters())
		}
		stopStalls()
		tasks.Wait()
		l.printReport(samples)
	})
}

// splitRanges returns the index of the node that leads the first range.
func (f *fixture) splitRanges() int {
	var splitKeys []index.Key
	for number := 1; number < rangeCount; number++ {
		splitKeys = append(splitKeys, index.Key{BucketID: f.BucketID, Name: fmt.Sprint(number)})
	}
	if err := f.Node(f.listRole(config.RoleIndex)[0]).Index.Split(f.t.Context(), splitKeys); err != nil {
		f.t.Fatal(err)
	}
	time.Sleep(time.Until(time.Now().Add(2 * time.Second).Truncate(time.Second)))
	route, err := f.Node(0).Index.Locate(f.t.Context(), index.Key{BucketID: f.BucketID, Name: "0"})
	if err != nil {
		f.t.Fatal(err)
	}
	return slices.Index(f.ListNodeIDs(f.ListNodes()...), route.LeaderNodeId)
}

func (f *fixture) selectFailedNodes(leaderIndex int) []int {
	site := leaderIndex % cluster.SiteCount
	indexes, found := map[string][]int{
		"site":    f.ListSite(site),
		"leader":  {leaderIndex},
		"storage": removeSite(f.listRole(config.RoleStorage), site)[:1],
		"gateway": removeSite(f.listRole(config.RoleGateway), site)[:1],
		"none":    nil,
	}[*faultName]
	if !found {
		f.t.Fatalf("unknown -fault %q", *faultName)
	}
	return indexes
}

func (f *fixture) failNodes(indexes []int) {
	if *isKilled {
		f.Kill(indexes...)
		return
	}
	otherIndexes := slices.DeleteFunc(f.ListNodes(), func(index int) bool { return slices.Contains(indexes, index) })
	f.Network.Partition(f.ListNodeIDs(indexes...), f.ListNodeIDs(otherIndexes...))
}

func (f *fixture) emptyDrives(excludedSite int) {
	for _, nodeIndex := range removeSite(f.listRole(config.RoleStorage), excludedSite)[:*failedDriveCount] {
		f.Disks(nodeIndex).Drives[nodeIndex%drivesPerNode].Empty()
	}
}

type counterSample map[config.Role]map[string]float64

func (f *fixture) sampleCounters() counterSample {
	sample := counterSample{}
	for _, role := range []config.Role{config.RoleGateway, config.RoleIndex, config.RoleStorage} {
		sample[role] = f.sumCounters(role)
	}
	return sample
}

// printReport prints each second, and then the worst second and the totals of each period. samples has the
// counters at the start of each second, and at the end.
func (l *load) printReport(samples []counterSample) {
	for second := range l.timeline {
		l.printPeriod(fmt.Sprint("second ", second), samples, second, second+1)
	}
	returnSecond := warmUpSeconds + *outageSeconds
	// Requests of the second before the fault are in flight when it begins.
	l.printPeriod("fault", samples, warmUpSeconds-1, min(warmUpSeconds+2, returnSecond))
	l.printPeriod("outage", samples, warmUpSeconds+2, returnSecond)
	l.printPeriod("return", samples, returnSecond, len(l.timeline))
}

func (l *load) printPeriod(name string, samples []counterSample, firstSecond, endSecond int) {
	if firstSecond >= endSecond {
		return
	}
	var putP99, getP99, largeP99 time.Duration
	var putCount, latePutCount, returnedBytes int64
	for second := firstSecond; second < endSecond; second++ {
		classes := &l.timeline[second].Classes
		putP99 = max(putP99, classes[result.SmallPut].Latency.Quantile(0.99))
		getP99 = max(getP99, classes[result.SmallGet].Latency.Quantile(0.99))
		largeP99 = max(largeP99, classes[result.LargePut].Latency.Quantile(0.99))
		putCount += classes[result.SmallPut].Outcomes[history.OK]
		latePutCount += classes[result.SmallPut].LateCount
		returnedBytes += classes[result.SmallGet].ByteCount + classes[result.LargeGet].ByteCount
	}
	count := func(role config.Role, name string) float64 {
		return samples[endSecond][role][name] - samples[firstSecond][role][name]
	}
	fmt.Fprintf(l.t.Output(), "%-9s p99 PUT %4d GET %4d large %4d ms; in time %6.2f%%; stripes %3.0f, two-site %3.0f, failovers %2.0f; elections %1.0f; read/returned %.2f, hedges %3.0f; repair %3.0f MB\n",
		name, putP99.Milliseconds(), getP99.Milliseconds(), largeP99.Milliseconds(), 100-100*float64(latePutCount)/float64(putCount),
		count(config.RoleGateway, "tristore_extent_stripe_records"), count(config.RoleGateway, "tristore_extent_two_site_stripes_total"),
		count(config.RoleGateway, "tristore_extent_failovers_total"), count(config.RoleIndex, "tristore_replication_leaderships_total"),
		count(config.RoleGateway, "tristore_extent_shard_read_bytes_total")/float64(returnedBytes), count(config.RoleGateway, "tristore_extent_hedged_reads_total"),
		count(config.RoleStorage, "tristore_repair_written_bytes_total")/1e6)
}
