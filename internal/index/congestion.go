package index

import (
	"time"
)

// congestionMemory is how long a sign of congestion suspends optional requests.
const congestionMemory = 2 * time.Second

// gatewayCount caches the number of gateways in one version of the map.
type gatewayCount struct {
	mapVersion uint64
	// inOwnSite of the total are in the client's site.
	total, inOwnSite int
}

// countGateways returns the number of clients that share each store.
func (c *Client) countGateways() int { return c.loadGatewayCount().total }

func (c *Client) loadGatewayCount() *gatewayCount {
	clusterMap := c.config.Source.Map()
	if cached := c.gateways.Load(); cached != nil && cached.mapVersion == clusterMap.Version {
		return cached
	}
	count := &gatewayCount{mapVersion: clusterMap.Version}
	ownSite := clusterMap.Nodes[c.config.Transport.NodeID()].GetSite()
	for _, node := range clusterMap.Nodes {
		if !node.Roles.GetGateway() || node.Down {
			continue
		}
		count.total++
		if node.Site == ownSite {
			count.inOwnSite++
		}
	}
	c.gateways.Store(count)
	return count
}

func (c *Client) recordCongestion() { c.lastCongestion.Store(new(time.Now())) }

func (c *Client) isCongested() bool {
	last := c.lastCongestion.Load()
	return last != nil && time.Since(*last) < congestionMemory
}
