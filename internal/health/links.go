package health

import (
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
)

// listFailedLinks names the running stores that share a group and cannot communicate. It gives one example
// for each pair of sites, because the failure of a link between two sites affects all of their stores.
func (s *Snapshot) listFailedLinks() []string {
	var links []string
	isListed := map[[2]uint32]bool{}
	for _, surveyed := range s.listTiers() {
		isRunning := func(nodeID uint32) bool {
			store := surveyed.stores[nodeID]
			return store != nil && !store.IsStopping && s.Nodes[nodeID] != nil && cluster.IsInService(s.Nodes[nodeID])
		}
		sets := surveyed.listServingSets()
		for _, node := range s.listSortedNodes() {
			for _, peerID := range surveyed.stores[node.Id].GetSilentNodeIds() {
				hasBoth := func(set replicaSet) bool { return set.hasMember(node.Id) && set.hasMember(peerID) }
				sites := [2]uint32{node.Site, s.Nodes[peerID].GetSite()}
				if !isListed[sites] && isRunning(node.Id) && isRunning(peerID) && slices.ContainsFunc(sets, hasBoth) {
					isListed[sites] = true
					links = append(links, fmt.Sprintf("%s receives nothing from %s", node.Name, s.Nodes[peerID].Name))
				}
			}
		}
	}
	return links
}

// addSlowSiteFindings names the sites that running gateways avoid.
func (s *Snapshot) addSlowSiteFindings(findings *findingList) {
	for site := range uint32(cluster.SiteCount) {
		gatewayCount := 0
		for nodeID, heartbeat := range s.heartbeats {
			if node := s.Nodes[nodeID]; node != nil && !node.Down && slices.Contains(heartbeat.GetSlowSites(), site) {
				gatewayCount++
			}
		}
		if gatewayCount > 0 {
			findings.add(siteSlow, "%s (gateways that avoid it: %d)", GetSiteName(s.Map, site), gatewayCount)
		}
	}
}
