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
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/test/harness"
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
	journalSeekCount = flag.Int("journal-seeks", 0, "further seeks of each synced write: 1 models XFS, and 2 ext4")
	messageCost      = flag.Duration("message-cost", 0, "processor time of a storage machine for each write that it receives")
	meanStall        = flag.Duration("mean-stall", 20*time.Millisecond, "mean duration of the stalls that each machine has twice a second")
	lossPercent      = flag.Float64("loss-percent", 0, "percentage of the writes between sites that wait for a retransmission timeout")
	bandwidthFactor  = flag.Float64("bandwidth-factor", 1, "factor applied to the bandwidth of every machine")
	storageFactor    = flag.Float64("storage-factor", 1, "further factor applied to the bandwidth of the storage machines")
	slowShare        = flag.Float64("slow-share", 0, "share of each site's storage machines whose bandwidth is multiplied by -slow-factor")
	slowFactor       = flag.Float64("slow-factor", 0.4, "factor applied to the bandwidth of the slow storage machines")
	gatewaysPerSite  = flag.Int("gateways", 2, "gateways of each site")
	groupWidth       = flag.Int("group-width", 36, "slots of a placement group")
	seed             = flag.Uint64("seed", 1, "seed of the load, the bandwidths and the stalls")
	isStarved        = flag.Bool("starved", false, "with -fault, also starve machines as -starved-seconds does")
	hasNodeLog       = flag.Bool("node-log", false, "print the nodes' logs")
)

const warmUpSeconds = 4

func TestLatencyDuringFault(t *testing.T) {
	if *faultName == "" {
		t.Skip("a measurement that needs -fault")
	}
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, faultLayout)
		f.splitRanges()
		leaderIndex := f.findLeader()
		failedSite := leaderIndex % cluster.SiteCount
		failedIndexes := f.selectFailedNodes(leaderIndex)
		l := f.newLoad(warmUpSeconds+*outageSeconds+*returnSeconds, *putRate)
		t.Logf("the load starts at %v", l.startTime)

		var tasks sync.WaitGroup
		ctx, stopStalls := context.WithCancel(t.Context())
		tasks.Go(func() { f.stallMachines(ctx) })
		if *isStarved {
			tasks.Go(func() { f.starveMachines(ctx) })
		}
		for _, gatewayIndex := range removeSite(f.listRole(config.RoleGateway), failedSite) {
			tasks.Go(func() { l.runClient(gatewayIndex, !slices.Contains(failedIndexes, gatewayIndex)) })
			if !slices.Contains(failedIndexes, gatewayIndex) {
				tasks.Go(func() { l.runHeadClient(gatewayIndex) })
			}
		}
		samples := []map[string]float64{f.sumMetrics()}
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
			samples = append(samples, f.sumMetrics())
		}
		stopStalls()
		tasks.Wait()
		l.printReport(samples)
	})
}

func (f *fixture) splitRanges() {
	var splitKeys []index.Key
	for number := 1; number < rangeCount; number++ {
		splitKeys = append(splitKeys, index.Key{BucketID: f.BucketID, Name: fmt.Sprint(number)})
	}
	if err := f.Node(f.listRole(config.RoleIndex)[0]).Index.Split(f.t.Context(), splitKeys); err != nil {
		f.t.Fatal(err)
	}
	time.Sleep(time.Until(time.Now().Add(2 * time.Second).Truncate(time.Second)))
}

// findLeader returns the index of the node that leads the first range.
func (f *fixture) findLeader() int {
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
		drives := f.Disks(nodeIndex).Drives
		drives[nodeIndex%len(drives)].Empty()
	}
}

// printReport prints each second, and then the worst second and the totals of each period. samples has the
// counters at the start of each second, and at the end.
func (l *load) printReport(samples []map[string]float64) {
	l.printSeconds(samples, 0)
	for _, period := range harness.ListFaultPeriods(warmUpSeconds, *outageSeconds, len(l.timeline)) {
		l.printPeriod(samples, period)
	}
}

func (l *load) printSeconds(samples []map[string]float64, firstSecond int) {
	for second := firstSecond; second < len(l.timeline); second++ {
		l.printPeriod(samples, harness.Period{Name: fmt.Sprint("second ", second), FirstSecond: second, EndSecond: second + 1})
	}
}

func (l *load) printPeriod(samples []map[string]float64, period harness.Period) {
	var returnedBytes int64
	for second := period.FirstSecond; second < period.EndSecond; second++ {
		classes := &l.timeline[second].Classes
		returnedBytes += classes[result.SmallGet].ByteCount + classes[result.LargeGet].ByteCount
	}
	growth := subtractMetrics(samples[period.EndSecond], samples[period.FirstSecond])
	count := func(name string) float64 { return readClientMetric(growth, name) }
	fmt.Fprintf(l.t.Output(), "%s\n    stripes %3.0f, two-site %3.0f, bytes %.2f, extents %2.0f, failovers %1.0f; elections %1.0f; read/returned %.2f, hedges %3.0f; repair %3.0f MB; %s\n",
		harness.FormatPeriod(l.timeline, period),
		count("stripe_records_count"), count("two_site_stripes_total"), count("unit_bytes_total")/count("payload_bytes_total"), count("opened_total"), count("failovers_total"),
		growth[`tristore_replication_leaderships_total{store="index"}`],
		count("shard_read_bytes_total")/float64(returnedBytes), count("hedged_reads_total"),
		growth["tristore_repair_written_bytes_total"]/1e6, harness.FormatStages(growth))
}

// readClientMetric returns the metric tristore_extent_name of the gateways' readers and writers.
func readClientMetric(metrics map[string]float64, name string) float64 {
	return metrics["tristore_extent_"+name+`{class="client",origin="client"}`]
}

func subtractMetrics(final, initial map[string]float64) map[string]float64 {
	growth := map[string]float64{}
	for name, value := range final {
		growth[name] = value - initial[name]
	}
	return growth
}
