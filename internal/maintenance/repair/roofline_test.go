package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive/drivefs"
)

// The roofline is one seek for each window, on a drive that is never idle.
func TestRebuildWithoutClientsReachesMostOfTheRateOfItsDrives(t *testing.T) {
	for name, isSiteDown := range map[string]bool{"all sites": false, "a site down": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12, 1, func(f *fixture) {
				var extents []*storedExtent
				for range 8 {
					extents = append(extents, f.writeExtent(1, true, slices.Repeat([]int{4_000_000}, 12)...))
				}
				speed := drivefs.HardDiskSpeed()
				f.replaceSlots(1, 0)
				for _, node := range f.Nodes {
					node.Throttled.SetSpeed(speed)
				}
				f.Network.SetLatency(func(from, to uint32) time.Duration {
					if nodes := f.Source.Map().Nodes; nodes[from].GetSite() != nodes[to].GetSite() {
						return 10 * time.Millisecond
					}
					return 0
				}, 0)
				if isSiteDown {
					f.cutOffSite(2)
				}
				f.pauseAt(PointBeforeWrite)()
				startTime := time.Now()
				for slices.ContainsFunc(extents, func(stored *storedExtent) bool { return !f.getRow(stored).MissingSlots().IsEmpty() }) {
					time.Sleep(10 * time.Millisecond)
				}
				rate := float64(len(extents)*len(extents[0].shards[0])) / time.Since(startTime).Seconds()
				roofline := (1 << 20) / (speed.SeekTime.Seconds() + (1<<20)/float64(speed.BytesPerSecond))
				if t.Logf("%.1f of %.1f MB/s", rate/1e6, roofline/1e6); rate < 0.7*roofline {
					t.Error("the rate is below 70% of the roofline")
				}
			})
		})
	}
}
