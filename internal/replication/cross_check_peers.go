package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// The next peer is asked after hedgeLatencyFactor times the average latency, and that delay doubles with each peer.
	hedgeLatencyFactor = 4
	// minHedgeDelay leaves a secondary follower the time to receive its deferred entries.
	minHedgeDelay = secondaryInterval + 12*time.Millisecond
	// peerFailureRetention is how long a peer that has failed is the last choice in its site.
	peerFailureRetention = 5 * time.Second
	crossCheckTimeout    = 5 * time.Second
)

// askPeers returns the first answer to request from another replica that is not on one of excludedIDs, and its node.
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
	hedgeDelay := max(minHedgeDelay, hedgeLatencyFactor*time.Duration(c.averageLatency.Load()))
	startTime := time.Now()
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	var lastID uint32
	for pendingCount := 0; pendingCount+len(candidates) > 0; {
		if len(candidates) > 0 {
			nodeID := candidates[0].NodeId
			request.StoreId = candidates[0].StoreId
			c.method.CallAsync(c.host.config.Transport, nodeID, rpc.LaneMetadata, request, rpc.Payload{}, crossCheckTimeout,
				func(response *pb.CrossCheckResponse, _ rpc.Payload, err error) {
					answers <- answer{nodeID, response, err}
				})
			candidates = candidates[1:]
			lastID = nodeID
			pendingCount++
			hedgeTimer.Reset(hedgeDelay)
		}
		select {
		case received := <-answers:
			if received.err == nil {
				c.averageLatency.Add((int64(time.Since(startTime)) - c.averageLatency.Load()) / 16)
				return received.response, received.nodeID, nil
			}
			pendingCount--
			failures = append(failures, received.err)
			c.failureTimes.Store(received.nodeID, time.Now())
		case <-hedgeTimer.C:
			hedgeDelay *= 2
			c.failureTimes.Store(lastID, time.Now())
		case <-ctx.Done():
			return nil, 0, errors.Join(append(failures, ctx.Err())...)
		}
	}
	return nil, 0, errors.Join(failures...)
}

// rankPeers returns the other replicas in the order in which they are asked: responsive ones in this site, responsive
// ones in other sites, and then the rest. Among equals, each store starts with the next higher node ID, which spreads the work.
func (c *CrossChecker) rankPeers(descriptor *Descriptor, excludedIDs []uint32) []*pb.Replica {
	const remoteFollowerPenalty, recentFailurePenalty, otherSitePenalty, silencePenalty = 1, 2, 4, 8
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
		if failureTime, found := c.failureTimes.Load(member.NodeId); found && time.Since(failureTime.(time.Time)) < peerFailureRetention {
			peer.penalty += recentFailurePenalty
		}
		if ownIndex < 0 || member.Site != descriptor.Replicas[ownIndex].Site {
			peer.penalty += otherSitePenalty
			if member.NodeId != status.LeaderNodeID { // The leader never waits for an entry.
				peer.penalty += remoteFollowerPenalty
			}
		}
		if h.isListedAsSilent(member.NodeId) || !h.config.Transport.IsReachable(member.NodeId) {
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
func (h *Host) isListedAsSilent(nodeID uint32) bool {
	return slices.ContainsFunc(h.ListPeers(), func(p PeerStatus) bool { return p.NodeID == nodeID && p.IsSilent })
}
