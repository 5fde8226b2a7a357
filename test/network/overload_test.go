//go:build namespaces

package network

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
)

// maxHealthyMedianMs is several times the median of an idle cluster, and a fraction of that in an overload.
const maxHealthyMedianMs = 300

func requireServed(t *testing.T, step map[string]classResult) {
	t.Helper()
	for _, class := range []string{"PUT", "GET"} {
		if result := step[class]; result.OfferedCount == 0 || result.SuccessCount < result.OfferedCount*98/100 || result.P50Ms > maxHealthyMedianMs {
			t.Errorf("%s has %+v, expected 98%% of successes and a median of at most %d ms", class, result, maxHealthyMedianMs)
		}
	}
}

// The base load takes under half of each link, and the burst five times that.
func TestOverloadOfTheLinksBetweenSitesEndsWithItsLoad(t *testing.T) {
	runInNamespace(t, func(n *network) {
		c := startCluster(n)
		for site := 1; site <= cluster.SiteCount; site++ {
			n.limitSite(site, 60)
		}
		steps := c.runBenchmark(slices.Concat(c.endpoints[:]...), smallSizes, "39:2s,195:10s,39:10s,39:8s")
		requireServed(n.t, steps[3])
	})
}

// The link of site 3 carries half of what three-site stripes would send it.
func TestSlowSiteIsAvoidedAndReported(t *testing.T) {
	runInNamespace(t, func(n *network) {
		c := startCluster(n)
		n.limitSite(3, 12)
		health := make(chan string)
		time.AfterFunc(10*time.Second, func() { health <- c.readHealth() })
		steps := c.runBenchmark(slices.Concat(c.endpoints[:2]...), smallSizes, "32:5s,32:8s")
		requireServed(n.t, steps[1])
		if actual := <-health; !strings.Contains(actual, "SITE_SLOW") || !strings.Contains(actual, "site3 (gateways") {
			n.t.Errorf("health is %q, expected SITE_SLOW for site3", actual)
		}
	})
}

// The large objects of the burst congest single sites, which is no reason to write without one.
func TestOverloadWithLargeObjectsEndsWithItsLoad(t *testing.T) {
	runInNamespace(t, func(n *network) {
		c := startCluster(n)
		for site := 1; site <= cluster.SiteCount; site++ {
			n.limitSite(site, 60)
		}
		steps := c.runBenchmark(slices.Concat(c.endpoints[:]...), photoSizes, "35:2s,175:15s,35:10s,35:10s")
		requireServed(n.t, steps[3])
	})
}
