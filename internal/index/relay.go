package index

import (
	"math/rand/v2"
	"time"
)

// relayDelay lets the other stores notice a failed leader too. A request that one of them relayed to
// it would wait for its timeout, and have an unknown outcome.
const relayDelay = time.Second

// chooseRelay returns a store of the range of key that may reach leaderID, which this node cannot
// reach, or 0. The store is in neither node's site, in case the link between those two has failed.
func (c *Client) chooseRelay(leaderID uint32, key []byte) uint32 {
	if since, _ := c.unreachableSince.LoadOrStore(leaderID, time.Now()); time.Since(since.(time.Time)) < relayDelay {
		return 0
	}
	nodes, candidates := c.config.Source.Map().Nodes, c.routes.find(key).GetNodeIds()
	ownSite, leaderSite := nodes[c.config.Transport.NodeID()].GetSite(), nodes[leaderID].GetSite()
	for _, i := range rand.Perm(len(candidates)) {
		if site := nodes[candidates[i]].GetSite(); site != ownSite && site != leaderSite && c.config.Transport.IsReachable(candidates[i]) {
			return candidates[i]
		}
	}
	return 0
}
