package outage

import (
	"flag"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/test/harness"
)

var (
	rebuildSeconds = flag.Int("rebuild-seconds", 0, "duration of the load after the drives of TestLatencyDuringRebuild are emptied; it is skipped without it")
	preloadSeconds = flag.Int("preload-seconds", 20, "with -rebuild-seconds, duration of the load before that")
)

// TestLatencyDuringRebuild empties -failed-drives that hold enough data for a rebuild of many seconds.
func TestLatencyDuringRebuild(t *testing.T) {
	if *rebuildSeconds == 0 {
		t.Skip("a measurement that needs -rebuild-seconds")
	}
	synctest.Test(t, func(t *testing.T) {
		const thirdSite, settleSeconds = 2, 8
		f := newFixture(t, faultLayout)
		f.splitRanges()
		if err := f.Node(f.listRole(config.RoleControl)[0]).Control.ModifyHeader(t.Context(), func(header *clusterpb.Header) { header.Settings.ExtentMaxBytes = 48 << 20 }); err != nil {
			t.Fatal(err)
		}
		failureSecond := *preloadSeconds + settleSeconds
		l := f.newLoad(failureSecond+*rebuildSeconds, *putRate)
		var tasks sync.WaitGroup
		for _, gatewayIndex := range removeSite(f.listRole(config.RoleGateway), thirdSite) {
			tasks.Go(func() { l.runClient(gatewayIndex, true) })
		}
		samples := []map[string]float64{f.sumMetrics()}
		for second := range l.timeline {
			if second == *preloadSeconds && *isSiteDown {
				f.failNodes(f.ListSite(thirdSite))
			}
			if second == failureSecond {
				f.emptyDrives(thirdSite)
			}
			time.Sleep(time.Until(l.startTime.Add(time.Duration(second+1) * time.Second)))
			samples = append(samples, f.sumMetrics())
		}
		tasks.Wait()
		l.printPeriod(samples, harness.Period{Name: "before", FirstSecond: failureSecond - settleSeconds/2, EndSecond: failureSecond})
		l.printSeconds(samples, failureSecond)
		l.printPeriod(samples, harness.Period{Name: "rebuild", FirstSecond: failureSecond, EndSecond: len(l.timeline)})
	})
}
