package outage

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/test/harness"
)

var (
	starvation       = harness.AddStarvationFlags()
	starvedSeconds   = flag.Int("starved-seconds", 0, "duration of TestLatencyOfStarvedMachines, which is skipped without it")
	totalPutRate     = flag.Float64("total-rate", 900, "with -starved-seconds, PUT/s of all gateways together")
	storageNodeCount = flag.Int("storage-nodes", 0, "storage machines of each site; 0 selects the default of the test")
	drivesPerNode    = flag.Int("drives-per-node", 0, "drives of each storage machine; 0 selects the default of the test")
	isSiteDown       = flag.Bool("site-down", false, "with -starved-seconds or -rebuild-seconds, cut off the third site")
)

// A stall occupies the link of its machine, which then neither sends nor receives, and never regains that bandwidth.
func TestLatencyOfStarvedMachines(t *testing.T) {
	if *starvedSeconds <= 0 {
		t.Skip("a measurement that needs -starved-seconds")
	}
	if err := starvation.Validate(); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		const downSite = 2
		const outageSettleTime = 10 * time.Second
		f := newFixture(t, starvedLayout)
		f.splitRanges()
		gatewayIndexes := f.listRole(config.RoleGateway)
		if *isSiteDown {
			f.failNodes(f.ListSite(downSite))
			gatewayIndexes = removeSite(gatewayIndexes, downSite)
			time.Sleep(outageSettleTime)
		}
		l := f.newLoad(warmUpSeconds+*starvedSeconds, *totalPutRate/float64(len(gatewayIndexes)))
		var tasks sync.WaitGroup
		for _, gatewayIndex := range gatewayIndexes {
			tasks.Go(func() { l.runClient(gatewayIndex, true) })
			tasks.Go(func() { l.runHeadClient(gatewayIndex) })
		}
		time.Sleep(warmUpSeconds * time.Second)

		initial := f.sumMetrics()
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(*starvedSeconds)*time.Second)
		defer cancel()
		f.starveMachines(ctx)
		tasks.Wait()
		growth := subtractMetrics(f.sumMetrics(), initial)
		measured := result.Result{Timeline: l.timeline}
		total := measured.SumSeconds(warmUpSeconds, *starvedSeconds)
		gets := &total.Classes[result.SmallGet]
		fmt.Fprintln(t.Output(), harness.FormatLatencyReport(total, growth))
		count := func(name string) float64 { return readClientMetric(growth, name) }
		fmt.Fprintf(t.Output(), "%.2f bytes read per byte returned, %.2f requests and %.2f hedges per GET; %.2f unit bytes per payload byte; %.0f failovers, %.0f extents\n",
			count("shard_read_bytes_total")/float64(gets.ByteCount+total.Classes[result.LargeGet].ByteCount), count("shard_reads_total")/float64(gets.Outcomes[history.OK]), count("hedged_reads_total")/float64(gets.Outcomes[history.OK]),
			count("unit_bytes_total")/count("payload_bytes_total"), count("failovers_total"), count("opened_total"))
	})
}

// starveMachines returns when ctx ends.
func (f *fixture) starveMachines(ctx context.Context) {
	starvation.Run(ctx, *seed, f.Config.Nodes, f.Config.Nodes[f.findLeader()].Name, func(member config.Node, duration time.Duration) {
		f.Network.Stall(member.ID(), duration)
		time.Sleep(duration)
	})
}
