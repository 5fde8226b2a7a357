package objects

import (
	"bytes"
	"fmt"
	"testing"
	"time"
)

// Two sites cannot reach each other, and both reach the third. The leaders start in site 0. The
// failure outlasts an extent, so every gateway needs control as well as the index.
func TestEveryGatewayServesWithoutOneInterSiteLink(t *testing.T) {
	for _, sites := range [][2]int{{0, 1}, {1, 2}} {
		t.Run(fmt.Sprint(sites), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				data := generateBytes(1, 50_000)
				f.putObject("before", data)
				f.Network.Partition(f.ListNodeIDs(f.ListSite(sites[0])...), f.ListNodeIDs(f.ListSite(sites[1])...))
				for round := range 3 {
					time.Sleep(10 * time.Second)
					keys := []string{"before"}
					for site := range 3 {
						keys = append(keys, fmt.Sprint("key-", round, "-", site))
						requireError(t, f.putThrough(f.Node(f.ListSite(site)[round]).Store, keys[site+1], data), nil)
					}
					for site := range 3 {
						store := f.Node(f.ListSite(site)[round+1]).Store
						for _, key := range keys {
							current, err := store.Get(t.Context(), f.toAddress(key))
							requireError(t, err, nil)
							var actual bytes.Buffer
							requireError(t, store.WriteRange(t.Context(), &actual, current, 0, int64(len(data))), nil)
							if !bytes.Equal(actual.Bytes(), data) {
								t.Fatalf("key %q has other content in site %d", key, site)
							}
						}
					}
				}
			})
		})
	}
}
