package index

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// maxLocalAttempts of a read go to replicas that need not lead. The later ones go to the leader.
	maxLocalAttempts = 2
	// A store gets no reads for failureExclusion after it has been unreachable or has left a read unserved.
	failureExclusion = 2 * time.Second
	// A store is the last choice for slownessRetention after it has been unreachable, has reported itself slow,
	// or has left a read late or unserved. A batch that it serves ends that time.
	slownessRetention = 5 * time.Second
	// A store counts as a busy leader for leaderRetention after it has committed a mutation of this client.
	leaderRetention = 2 * time.Second
)

// localStores chooses a replica in the client's site for a linearizable read.
//
// Such a replica answers in one round trip between sites, where a leader in another site needs two, and it
// needs no leader. Reads prefer it where sites are far apart, and use it everywhere when the leader is silent.
// Its polls cost no packets if its store runs Raft rounds anyway, so gateways prefer a busy leader. All
// gateways of a site choose the same one for a range. Reads leave a store that they overload,
// because they become late there. See journal/quorum-reads.md.
type localStores struct {
	mutex    sync.Mutex
	byNodeID map[uint32]*storeHistory
}

type storeHistory struct {
	commitTime  time.Time
	failureTime time.Time
	slowTime    time.Time
	// servedSendTime is the latest send time of a batch that the store has served in full.
	servedSendTime time.Time
}

func (h *storeHistory) recordFailure(now time.Time) {
	h.failureTime = now
	h.slowTime = now
}

func (s *localStores) findHistoryLocked(nodeID uint32) *storeHistory {
	if s.byNodeID[nodeID] == nil {
		s.byNodeID[nodeID] = new(storeHistory)
	}
	return s.byNodeID[nodeID]
}

func (s *localStores) recordCommit(nodeID uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.findHistoryLocked(nodeID).commitTime = time.Now()
}

// recordBatch counts an unserved batch as a failure unless the store has served a later one: a single
// batch may only have waited for a write of one of its keys.
func (s *localStores) recordBatch(nodeID uint32, sendTime time.Time, isServed, isSlow bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	history := s.findHistoryLocked(nodeID)
	if isSlow {
		history.slowTime = time.Now()
	} else if isServed {
		history.slowTime = time.Time{}
	}
	switch {
	case history.servedSendTime.After(sendTime):
	case isServed:
		history.servedSendTime = sendTime
	default:
		history.recordFailure(time.Now())
	}
}

// recordLateRead ignores a read from sendTime if the store has served a later batch, as recordBatch does.
func (s *localStores) recordLateRead(nodeID uint32, sendTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if history := s.findHistoryLocked(nodeID); !history.servedSendTime.After(sendTime) {
		history.slowTime = time.Now()
	}
}

// storeRank orders the stores of a site. The lowest is the best.
type storeRank struct {
	remainingSlownessRetention time.Duration
	idlePenalty                int
	offsetFromLeader           int
}

func (r storeRank) compare(other storeRank) int {
	return cmp.Or(cmp.Compare(r.remainingSlownessRetention, other.remainingSlownessRetention), cmp.Compare(r.idlePenalty, other.idlePenalty),
		cmp.Compare(r.offsetFromLeader, other.offsetFromLeader))
}

// findIndexInSite returns the number of the route's nodes in the site of nodeID that have a lower ID.
func findIndexInSite(route *indexpb.Route, nodes map[uint32]*clusterpb.Node, nodeID uint32) (index int) {
	site := nodes[nodeID].GetSite()
	for _, otherID := range route.NodeIds {
		if otherID < nodeID && nodes[otherID].GetSite() == site {
			index++
		}
	}
	return index
}

// chooseReplica returns the best reachable node of route other than excludedID, or 0. It is in this site
// if isLocal is set, and otherwise in another. Among equals it has the same index in its site as the
// leader, so that reads are spread over the stores as evenly as leaderships are.
func (c *Client) chooseReplica(route *indexpb.Route, excludedID uint32, isLocal bool) uint32 {
	nodes := c.config.Source.Map().Nodes
	site := nodes[c.config.Transport.NodeID()].GetSite()
	leaderIndex := findIndexInSite(route, nodes, route.LeaderNodeId)
	now := time.Now()
	c.localStores.mutex.Lock()
	defer c.localStores.mutex.Unlock()
	var best storeRank
	var bestID uint32
	for _, nodeID := range route.GetNodeIds() {
		if nodeID == excludedID || (nodes[nodeID].GetSite() == site) != isLocal {
			continue
		}
		history := c.localStores.findHistoryLocked(nodeID)
		if nodes[nodeID].GetDown() || !c.config.Transport.IsReachable(nodeID) {
			history.recordFailure(now) // It will have a backlog when it returns.
		}
		if now.Sub(history.failureTime) < failureExclusion {
			continue
		}
		rank := storeRank{remainingSlownessRetention: slownessRetention - min(slownessRetention, now.Sub(history.slowTime))}
		rank.offsetFromLeader = (findIndexInSite(route, nodes, nodeID) - leaderIndex + len(route.NodeIds)) % len(route.NodeIds)
		if now.Sub(history.commitTime) > leaderRetention {
			rank.idlePenalty = 1
		}
		if bestID == 0 || rank.compare(best) < 0 {
			best = rank
			bestID = nodeID
		}
	}
	return bestID
}

// chooseReadReplica is chooseReplica for the range of op. It returns 0 if that range is unknown.
func (c *Client) chooseReadReplica(op *operation, excludedID uint32, isLocal bool) uint32 {
	route := c.routes.find(op.key)
	if route == nil || !getRouteSpan(route).Contains(op.key) {
		return 0
	}
	return c.chooseReplica(route, excludedID, isLocal)
}

// sendToLocalReplica returns false if the next attempt of op is for the leader.
func (c *Client) sendToLocalReplica(op *operation) bool {
	if !op.read.GetKind().AllowsFollower() || op.localAttemptCount >= maxLocalAttempts || !op.hasNoLeader && !c.hasDistantSites() {
		return false
	}
	nodeID := c.chooseReadReplica(op, 0, true)
	if nodeID == 0 {
		return false
	}
	op.localAttemptCount++
	c.enqueue(queueKey{nodeID: nodeID, class: op.classify(), isLocalRead: true}, op)
	return true
}

// sendLocalBatch sends reads to a replica in this site. A read has no effect, so the timeout is short.
func (c *Client) sendLocalBatch(nodeID uint32, operations []*operation, finish flow.Finish) {
	operations = slices.DeleteFunc(operations, func(op *operation) bool { return !op.beginAttempt() })
	if len(operations) == 0 {
		finish()
		return
	}
	request := c.buildReadBatch(operations)
	request.AllowsFollower = true
	c.metrics.localReads.Add(float64(len(operations)))
	timeout := min(minSilence+silenceLatencyFactor*time.Duration(c.fastestGet.Load()), attemptTimeout)
	sendTime := time.Now()
	c.sendPeeks(nodeID, takePeeks(operations...)...) // Both requests usually share a packet.
	indexpb.ReadMethod.CallAsync(c.config.Transport, nodeID, rpc.LaneMetadata, request, rpc.Payload{}, timeout, func(response *indexpb.Response, _ rpc.Payload, _ error) {
		c.recordStoreState(response)
		results := response.GetResults()
		if len(results) != len(operations) {
			results = slices.Repeat([]*indexpb.Result{{Status: indexpb.Status_UNKNOWN}}, len(operations))
		}
		c.voidDamagedResults(operations, results)
		var unserved []*operation
		for i, op := range operations {
			if c.endAttempt(op, results[i], false) {
				unserved = append(unserved, op)
			}
		}
		c.localStores.recordBatch(nodeID, sendTime, len(unserved) == 0 && response != nil, response.GetIsStoreSlow())
		for _, op := range unserved {
			c.dispatch(op)
		}
		finish()
	})
}
