package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// The next peer is asked after hedgeLatencyFactor times the average latency, and that delay doubles with each peer.
	hedgeLatencyFactor = 4
	// minHedgeDelay leaves a secondary follower the time to receive its deferred entries.
	minHedgeDelay = secondaryInterval + 12*time.Millisecond
	// maxHedgeDelay lets a check pass both peers of its site within one attempt of a client. The average latency includes
	// the hedge delays, so without a limit it would grow for as long as the first peer is late.
	maxHedgeDelay = 4 * minHedgeDelay
	// peerFailureRetention is how long a peer that has failed is the last choice in its site.
	peerFailureRetention = 5 * time.Second
	crossCheckTimeout    = 5 * time.Second
)

var errSameOrigin = errors.New("the rows of both replicas descend from one snapshot, and have matched no majority since")

// peerHistory is what a CrossChecker has observed of one peer.
type peerHistory struct {
	// failureTime is when the peer last failed or was late.
	failureTime atomic.Pointer[time.Time]
	// overdueCount is the number of late requests that are still in flight.
	overdueCount atomic.Int32
}

func (c *CrossChecker) findHistory(nodeID uint32) *peerHistory {
	history, found := c.histories.Load(nodeID)
	if !found {
		history, _ = c.histories.LoadOrStore(nodeID, new(peerHistory))
	}
	return history.(*peerHistory)
}

// peerRequest counts as overdue from markOverdue until finish, which can run concurrently.
type peerRequest struct {
	history *peerHistory
	// isClaimed is set by the first of the two calls.
	isClaimed atomic.Bool
}

func (r *peerRequest) markOverdue() {
	if !r.isClaimed.Swap(true) {
		r.history.overdueCount.Add(1)
		r.history.failureTime.Store(new(time.Now()))
	}
}

func (r *peerRequest) finish() {
	if r.isClaimed.Swap(true) {
		r.history.overdueCount.Add(-1)
	}
}

// askPeers returns the first answer to request from another replica that is not on one of excludedIDs, and its node.
//
// A replica of the same origin has any wrong row of this one. Its answer counts only if every voter that is up has that
// origin, because no later comparison could then find such a row either.
func (c *CrossChecker) askPeers(
	ctx context.Context, descriptor *Descriptor, request *pb.CrossCheckRequest, excludedIDs []uint32,
) (*pb.CrossCheckResponse, uint32, error) {
	type answer struct {
		nodeID   uint32
		response *pb.CrossCheckResponse
		err      error
	}
	candidates := c.rankPeers(descriptor, excludedIDs)
	answers := make(chan answer, len(candidates))
	failures := []error{fmt.Errorf("no other replica of group %d answered at index %d", descriptor.GroupId, request.Applied.Index)}
	hedgeDelay := min(max(minHedgeDelay, hedgeLatencyFactor*time.Duration(c.averageLatency.Load())), maxHedgeDelay)
	startTime := time.Now()
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	var lastRequest *peerRequest
	status, _ := c.host.Status(descriptor.GroupId)
	originNodeID := cmp.Or(status.OriginNodeID, c.host.nodeID)
	sameOriginIDs := []uint32{c.host.nodeID}
	for pendingCount := 0; pendingCount+len(candidates) > 0; {
		if len(candidates) > 0 {
			nodeID := candidates[0].NodeId
			sent := &peerRequest{history: c.findHistory(nodeID)}
			request.StoreId = candidates[0].StoreId
			c.method.CallAsync(c.host.config.Transport, nodeID, rpc.LaneMetadata, request, rpc.Payload{}, crossCheckTimeout,
				func(response *pb.CrossCheckResponse, _ rpc.Payload, err error) {
					sent.finish()
					answers <- answer{nodeID, response, err}
				})
			candidates = candidates[1:]
			lastRequest = sent
			pendingCount++
			hedgeTimer.Reset(hedgeDelay)
		}
		select {
		case received := <-answers:
			if received.err == nil && cmp.Or(received.response.OriginNodeId, received.nodeID) == originNodeID {
				if sameOriginIDs = append(sameOriginIDs, received.nodeID); len(excludedIDs) > 0 || c.hasOtherLiveVoter(descriptor, sameOriginIDs) {
					received.err = errSameOrigin
				}
			}
			if received.err == nil {
				c.averageLatency.Add((int64(time.Since(startTime)) - c.averageLatency.Load()) / 16)
				return received.response, received.nodeID, nil
			}
			pendingCount--
			failures = append(failures, received.err)
			c.findHistory(received.nodeID).failureTime.Store(new(time.Now()))
		case <-hedgeTimer.C:
			hedgeDelay *= 2
			lastRequest.markOverdue()
		case <-ctx.Done():
			lastRequest.markOverdue()
			return nil, 0, errors.Join(append(failures, ctx.Err())...)
		}
	}
	return nil, 0, errors.Join(failures...)
}

func (c *CrossChecker) isSilent(nodeID uint32) bool {
	return c.host.peerTable.isListedAsSilent(nodeID) || !c.host.config.Transport.IsReachable(nodeID)
}

func (c *CrossChecker) hasOtherLiveVoter(descriptor *Descriptor, nodeIDs []uint32) bool {
	return slices.ContainsFunc(descriptor.Replicas, func(member *pb.Replica) bool {
		return member.Role != pb.Role_ROLE_LEARNER && !slices.Contains(nodeIDs, member.NodeId) && !c.isSilent(member.NodeId)
	})
}

// rankPeers returns the other replicas in the order in which they are asked: responsive ones in this site, responsive
// ones in other sites, and then the rest. Among equals, each store starts with the next higher node ID, which spreads the work.
func (c *CrossChecker) rankPeers(descriptor *Descriptor, excludedIDs []uint32) []*pb.Replica {
	const remoteFollowerPenalty, recentFailurePenalty, otherSitePenalty, overduePenalty, silencePenalty = 1, 2, 4, 8, 16
	type rankedPeer struct {
		*pb.Replica
		penalty int
	}
	h := c.host
	status, _ := h.Status(descriptor.GroupId)
	ownIndex := slices.IndexFunc(descriptor.Replicas, func(member *pb.Replica) bool { return member.NodeId == h.nodeID })
	ranked := make([]rankedPeer, 0, len(descriptor.Replicas))
	for _, member := range descriptor.Replicas {
		if member.NodeId == h.nodeID || slices.Contains(excludedIDs, member.NodeId) {
			continue
		}
		peer := rankedPeer{Replica: member}
		history := c.findHistory(member.NodeId)
		if failureTime := history.failureTime.Load(); failureTime != nil && time.Since(*failureTime) < peerFailureRetention {
			peer.penalty += recentFailurePenalty
		}
		if history.overdueCount.Load() > 0 {
			peer.penalty += overduePenalty
		}
		if ownIndex < 0 || member.Site != descriptor.Replicas[ownIndex].Site {
			peer.penalty += otherSitePenalty
			if member.NodeId != status.LeaderNodeID { // The leader never waits for an entry.
				peer.penalty += remoteFollowerPenalty
			}
		}
		if c.isSilent(member.NodeId) {
			peer.penalty += silencePenalty
		}
		ranked = append(ranked, peer)
	}
	slices.SortFunc(ranked, func(a, b rankedPeer) int {
		return cmp.Or(cmp.Compare(a.penalty, b.penalty), cmp.Compare(a.NodeId-h.nodeID, b.NodeId-h.nodeID))
	})
	members := make([]*pb.Replica, len(ranked))
	for i, peer := range ranked {
		members[i] = peer.Replica
	}
	return members
}

// isListedAsSilent is isPeerSilent for any goroutine.
func (t *peerTable) isListedAsSilent(nodeID uint32) bool {
	return slices.ContainsFunc(t.host.ListPeers(), func(p PeerStatus) bool { return p.NodeID == nodeID && p.IsSilent })
}
