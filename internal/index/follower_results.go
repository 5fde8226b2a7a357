package index

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// minFollowerResultLatency is the time that every commit at a leader in another site must have taken, for a follower's
	// result to be worth its messages.
	minFollowerResultLatency = 12 * time.Millisecond
	// While commits take maxSubscribingLatencyFactor times as long as the fastest, a subscription would only lengthen a queue.
	maxSubscribingLatencyFactor = 3
	subscriptionRenewalInterval = indexpb.SubscriptionPeriod / 2
)

// areFollowerResultsUseful reports whether a follower answers enough earlier than a leader in another site, and the index can afford it.
func (c *Client) areFollowerResultsUseful() bool {
	fastest := c.fastestRemoteCommit.Load()
	return fastest >= int64(minFollowerResultLatency) && c.lastRemoteCommit.Load() <= maxSubscribingLatencyFactor*fastest && !c.isCongested()
}

func (c *Client) isInOtherSite(nodeID uint32) bool {
	nodes := c.config.Source.Map().Nodes
	return nodes[nodeID].GetSite() != nodes[c.config.Transport.NodeID()].GetSite()
}

// recordCommit notes a batch that the leader on nodeID has committed.
func (c *Client) recordCommit(nodeID uint32, latency time.Duration) {
	c.localStores.recordCommit(nodeID)
	if c.isInOtherSite(nodeID) {
		recordMinimum(&c.fastestRemoteCommit, latency)
		c.lastRemoteCommit.Store(int64(latency))
		c.lastRemoteCommitTime.Store(time.Now().UnixNano())
	}
}

// subscribeToResults makes a follower in this site send the results of the mutations that operations take to leaderID, if that is
// in another site. The follower has them one round trip before the leader's response arrives. That response still ends the batch,
// and decides every mutation for which the follower has sent no stored result. See journal/follower-commit.md.
func (c *Client) subscribeToResults(leaderID uint32, operations []*operation) {
	if operations[0].classify() != classMutation || !c.isInOtherSite(leaderID) {
		return
	}
	c.metrics.remoteMutations.Add(float64(len(operations)))
	clusterMap := c.config.Source.Map()
	if !clusterMap.Supports(release.FollowerCommits) || !c.areFollowerResultsUseful() || operations[0].mutation.Retry {
		return
	}
	followerID := c.chooseReadReplica(operations[0], 0, true)
	if followerID == 0 {
		return
	}
	var rangeIDs []uint64
	for _, op := range operations {
		if rangeID := c.routes.find(op.key).GetRangeId(); !slices.Contains(rangeIDs, rangeID) {
			rangeIDs = append(rangeIDs, rangeID)
		}
	}
	if rangeIDs = c.subscriptions.recordWrites(followerID, rangeIDs); len(rangeIDs) > 0 {
		request := &indexpb.ResultSubscription{WriterId: c.config.WriterID, RangeIds: rangeIDs, FencedIncarnation: clusterMap.GetFencedIncarnation()}
		indexpb.SubscribeToResultsMethod.Subscribe(c.config.Transport, followerID, rpc.LaneMetadata, request, indexpb.SubscriptionPeriod,
			func(message *indexpb.FollowerResults) { c.handleFollowerResults(request.FencedIncarnation, message) })
	}
}

// subscriptionTable lets one message per subscriptionRenewalInterval renew all subscriptions at a follower.
type subscriptionTable struct {
	mutex    sync.Mutex
	byNodeID map[uint32]*followerSubscriptions
}

type followerSubscriptions struct {
	renewalTime time.Time
	// isWrittenByRangeID has the subscribed ranges, and whether each has had a mutation since the last renewal.
	isWrittenByRangeID map[uint64]bool
}

// recordWrites returns the ranges to which the client must now subscribe at followerID, so that writtenIDs are covered.
func (t *subscriptionTable) recordWrites(followerID uint32, writtenIDs []uint64) (dueIDs []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, subscriptions := time.Now(), t.byNodeID[followerID]
	if subscriptions == nil || now.Sub(subscriptions.renewalTime) > subscriptionRenewalInterval {
		subscriptions = &followerSubscriptions{renewalTime: now.Add(subscriptionRenewalInterval), isWrittenByRangeID: map[uint64]bool{}}
		t.byNodeID[followerID] = subscriptions
	}
	if now.After(subscriptions.renewalTime) {
		subscriptions.renewalTime = now.Add(subscriptionRenewalInterval)
		maps.DeleteFunc(subscriptions.isWrittenByRangeID, func(_ uint64, isWritten bool) bool { return !isWritten })
		for rangeID := range subscriptions.isWrittenByRangeID {
			subscriptions.isWrittenByRangeID[rangeID] = false
			dueIDs = append(dueIDs, rangeID)
		}
	}
	for _, rangeID := range writtenIDs {
		if _, isSubscribed := subscriptions.isWrittenByRangeID[rangeID]; !isSubscribed {
			dueIDs = append(dueIDs, rangeID)
		}
		subscriptions.isWrittenByRangeID[rangeID] = true
	}
	return dueIDs
}

// handleFollowerResults ignores a subscription from before the client's latest fence, which its store may not have applied.
func (c *Client) handleFollowerResults(fencedIncarnation uint64, message *indexpb.FollowerResults) {
	if fencedIncarnation < c.config.Source.Map().GetFencedIncarnation() || len(message.Results) != len(message.Sequences) {
		return
	}
	c.config.Counters.RecordCounters(message.SyncCounters)
	if monitor, found := c.monitors.Load(message.LeaderNodeId); found {
		monitor.(*storeMonitor).completeMutations(message)
	}
}

// completeMutations ends each mutation that is still in a batch, and for which message has a result with the correct digest.
func (m *storeMonitor) completeMutations(message *indexpb.FollowerResults) {
	resultsBySequence := make(map[uint64]*indexpb.Result, len(message.Results))
	for i, result := range message.Results {
		resultsBySequence[message.Sequences[i]] = result
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for pending := range m.batches {
		for i, op := range pending.operations {
			if op == nil || op.mutation == nil || !op.mutation.Kind.HasIdentity() {
				continue
			}
			result := resultsBySequence[op.mutation.Sequence]
			if result != nil && result.Status.NeedsDigest() && result.Digest == m.client.computeDigest(op, result) {
				pending.operations[i] = nil
				pending.completed = append(pending.completed, op)
				op.endAttempt(result, false)
				m.client.metrics.followerResults.Inc()
			}
		}
	}
}
