package index

import (
	"slices"
	"time"

	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// minFollowerResultLatency is the time that every commit at a leader in another site must have taken, for a follower's
	// result to be worth its messages.
	minFollowerResultLatency = 12 * time.Millisecond
	// After a busy store has declined, the client asks no follower for about busyStorePause.
	busyStorePause = 3 * time.Second
)

// areFollowerResultsUseful reports whether a follower answers enough earlier than the leader on leaderID, and the index can afford it.
func (c *Client) areFollowerResultsUseful(leaderID uint32) bool {
	resumeTime := c.followerResultsResumeTime.Load()
	isPaused := c.isCongested() || resumeTime != nil && time.Now().Before(*resumeTime)
	return c.fastestRemoteCommit.Load() >= int64(minFollowerResultLatency) && !isPaused && c.isInOtherSite(leaderID)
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
	}
}

// awaitFollowerResults asks a follower in this site for the results of the mutations that sent takes to a leader in another
// site. The follower has them one round trip before the leader's response arrives. That response still ends the batch, and
// decides every mutation for which the follower has no stored result. See journal/follower-commit.md.
func (c *Client) awaitFollowerResults(monitor *storeMonitor, sent *batch) {
	clusterMap := c.config.Source.Map()
	if sent.operations[0].classify() != classMutation || !clusterMap.Supports(release.FollowerCommits) || !c.areFollowerResultsUseful(monitor.nodeID) {
		return
	}
	request := &indexpb.AwaitResultsRequest{WriterId: c.config.WriterID, FencedIncarnation: clusterMap.GetFencedIncarnation()}
	var operationIndexes []int
	for i, op := range sent.operations {
		if !op.mutation.Kind.HasIdentity() || !op.needsDigest {
			continue
		}
		operationIndexes = append(operationIndexes, i)
		request.Sequences = append(request.Sequences, op.mutation.Sequence)
		if rangeID := c.routes.find(op.key).GetRangeId(); !slices.Contains(request.RangeIds, rangeID) {
			request.RangeIds = append(request.RangeIds, rangeID)
		}
	}
	followerID := c.chooseReadReplica(sent.operations[0], 0, true)
	if followerID == 0 || len(operationIndexes) == 0 {
		return
	}
	timeout := min(minSilence+silenceLatencyFactor*time.Duration(c.fastestRemoteCommit.Load()), attemptTimeout)
	indexpb.AwaitResultsMethod.CallAsync(c.config.Transport, followerID, rpc.LaneMetadata, request, rpc.Payload{}, timeout, func(response *indexpb.Response, _ rpc.Payload, _ error) {
		if response.GetIsBusy() {
			c.followerResultsResumeTime.Store(new(time.Now().Add(flow.AddJitter(busyStorePause))))
		} else if len(response.GetResults()) == len(operationIndexes) {
			monitor.completeMutations(sent, operationIndexes, response.Results)
		}
	})
}

// completeMutations ends each operation of pending at operationIndexes with its element of results, if that is
// from the rows and the operation is still in the batch.
func (m *storeMonitor) completeMutations(pending *batch, operationIndexes []int, results []*indexpb.Result) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, found := m.batches[pending]; !found {
		return
	}
	for j, i := range operationIndexes {
		op, result := pending.operations[i], results[j]
		if op != nil && result.Status.NeedsDigest() && result.Digest == m.client.computeDigest(op, result) {
			pending.operations[i] = nil
			pending.completed = append(pending.completed, op)
			op.endAttempt(result, false)
		}
	}
	m.client.followerResults.Add(float64(len(pending.completed)))
}
