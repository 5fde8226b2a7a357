package index

// nodeCounts caches the numbers of running nodes in one version of the map.
type nodeCounts struct {
	mapVersion       uint64
	gateways, stores int
}

// countGateways returns the number of clients that share each store.
func (c *Client) countGateways() int { return c.loadNodeCounts().gateways }

func (c *Client) loadNodeCounts() *nodeCounts {
	clusterMap := c.config.Source.Map()
	if cached := c.nodeCounts.Load(); cached != nil && cached.mapVersion == clusterMap.Version {
		return cached
	}
	counts := &nodeCounts{mapVersion: clusterMap.Version}
	for _, node := range clusterMap.Nodes {
		if node.Roles.GetIndex() && !node.Down {
			counts.stores++
		}
		if node.Roles.GetGateway() && !node.Down {
			counts.gateways++
		}
	}
	c.nodeCounts.Store(counts)
	return counts
}
