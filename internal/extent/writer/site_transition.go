package writer

import (
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/extent"
)

const (
	// transitionTimePerNode is negligible in a small cluster, where a change of group opens few connections.
	transitionTimePerNode = 30 * time.Millisecond
	// maxTransitionDownTimeouts of node_down_timeout suffice for control to record an outage, even after an election.
	maxTransitionDownTimeouts = 2
)

// siteTransition detects that a site is failing or returning, during which a Writer stays in its groups.
//
// Until control records an outage, every group of nodes that the Writer has never contacted looks healthy. While
// a site returns node by node, some group is always healthier than those of the Writer. In both cases all Writers
// would change groups several times, and open connections to most nodes of each new group.
//
// A transition starts, or is extended, when the map changes the availability of a site, or when the number of
// unavailable slots changes while a spare cannot be written in three sites. The failure of one node starts none.
type siteTransition struct {
	unavailableSlotCount int
	lacksSite            bool
	unavailableSites     [cluster.SiteCount]bool
	endTime              time.Time
}

// observeSpares takes the worst spare, because the nodes of the others may not have been contacted since they failed.
func (t *siteTransition) observeSpares(clusterMap *cluster.Map, config *Config, spares []allocation) {
	unavailableSlotCount := 0
	lacksSite := false
	for _, spare := range spares {
		unavailable := config.assessGroup(clusterMap, spare.driveIDs).Unavailable
		unavailableSlotCount = max(unavailableSlotCount, unavailable.Count())
		_, penalty := config.selectGeometry(clusterMap, spare.driveIDs)
		lacksSite = lacksSite || penalty >= extent.TwoSitePenalty
	}
	unavailableSites := clusterMap.FindUnavailableSites()
	switch {
	case unavailableSlotCount == 0:
		t.endTime = time.Time{}
	case unavailableSlotCount != t.unavailableSlotCount && (lacksSite || t.lacksSite), unavailableSites != t.unavailableSites:
		maxDuration := maxTransitionDownTimeouts * cluster.Duration(clusterMap.Settings().NodeDownTimeoutMs)
		t.endTime = time.Now().Add(min(time.Duration(len(clusterMap.Nodes))*transitionTimePerNode, maxDuration))
	}
	t.unavailableSlotCount = unavailableSlotCount
	t.lacksSite = lacksSite
	t.unavailableSites = unavailableSites
}

// isSiteInTransition reports whether the spares' groups are still losing or regaining a site.
func (p *extentPool) isSiteInTransition() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Now().Before(p.transition.endTime)
}

// isAcceptablePenalty reports whether the pool need not search for a group with a lower penalty.
func (p *extentPool) isAcceptablePenalty(clusterMap *cluster.Map, penalty int) bool {
	return extent.IsLowestPenalty(clusterMap, penalty) || penalty < extent.UnwritablePenalty && p.isSiteInTransition()
}
