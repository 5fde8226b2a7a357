package index

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// minPeekLatency is the time that every Get must have taken for a peek to be worth its messages.
	minPeekLatency = 5 * time.Millisecond
	peekTimeout    = 250 * time.Millisecond
	// While commits in other sites take maxPeekingLatencyFactor times as long as the fastest, a peek would only lengthen a queue.
	maxPeekingLatencyFactor = 6
	// uploadPeekTimeout bounds the delay of a completion by a stalled store.
	uploadPeekTimeout = 60 * time.Millisecond
)

// recordMinimum takes zero for no latency so far. A lost update is repeated by a later call.
func recordMinimum(fastest *atomic.Int64, latency time.Duration) {
	if previous := fastest.Load(); previous == 0 || int64(latency) < previous {
		fastest.Store(max(1, int64(latency)))
	}
}

// IsPeekUseful reports whether a peek answers enough earlier than Get, and the index can afford it.
func (c *Client) IsPeekUseful() bool {
	return c.hasDistantSites() && !c.isCongested() && !c.hasQueuedCommits()
}

// hasQueuedCommits is the sign of an overload for one of many gateways, whose few batches never fill its window.
func (c *Client) hasQueuedCommits() bool {
	return c.lastRemoteCommit.Load() > maxPeekingLatencyFactor*c.fastestRemoteCommit.Load() &&
		time.Since(time.Unix(0, c.lastRemoteCommitTime.Load())) < congestionMemory
}

func (c *Client) hasDistantSites() bool {
	return c.fastestGet.Load() >= int64(minPeekLatency)
}

// peek is a read of whatever row a replica has applied.
type peek struct {
	read     *indexpb.Read
	onObject func(*indexpb.Object)
	// onAbsent may be nil. Neither function is called if the call fails.
	onAbsent func()
}

// takePeeks returns the peeks that operations have not sent yet.
func takePeeks(operations ...*operation) (peeks []peek) {
	for _, op := range operations {
		if op.onPeek != nil && !op.hasSentPeek {
			peeks = append(peeks, peek{read: op.read, onObject: op.onPeek})
			op.hasSentPeek = true
		}
	}
	return peeks
}

// peekBeforeLeaderRead asks a replica in this site. If that has no row, as after a recent write, it asks
// the leader, which answers a round trip before it confirms a Get.
func (c *Client) peekBeforeLeaderRead(request peek) {
	route := c.routes.find(request.read.Key)
	localID := c.chooseRandomLocalReplica(route)
	leaderID := route.GetLeaderNodeId()
	first := request
	if localID != 0 && localID != leaderID {
		first.onAbsent = func() { c.sendPeeks(leaderID, request) }
	}
	c.sendPeeks(cmp.Or(localID, leaderID), first)
}

// chooseRandomLocalReplica returns a random reachable node of route in this site, or 0.
func (c *Client) chooseRandomLocalReplica(route *indexpb.Route) uint32 {
	nodes, replicaIDs := c.config.Source.Map().Nodes, route.GetNodeIds()
	site, offset := nodes[c.config.Transport.NodeID()].GetSite(), rand.IntN(len(replicaIDs)+1)
	for i := range replicaIDs {
		nodeID := replicaIDs[(offset+i)%len(replicaIDs)]
		if node := nodes[nodeID]; node.GetSite() == site && !node.GetDown() && c.config.Transport.IsReachable(nodeID) {
			return nodeID
		}
	}
	return 0
}

func (c *Client) sendPeeks(nodeID uint32, peeks ...peek) {
	if nodeID == 0 || len(peeks) == 0 {
		return
	}
	request := &indexpb.ReadBatch{Reads: make([]*indexpb.Read, len(peeks))}
	for i := range peeks {
		request.Reads[i] = peeks[i].read
	}
	indexpb.PeekMethod.CallAsync(c.config.Transport, nodeID, rpc.LaneMetadata, request, rpc.Payload{}, peekTimeout, func(response *indexpb.Response, _ rpc.Payload, _ error) {
		if len(response.GetResults()) != len(peeks) {
			return
		}
		for i, result := range response.Results {
			object := new(indexpb.Object)
			if len(result.Row) > 0 && indexpb.DecodeRow(result.Row, object) == nil {
				peeks[i].onObject(object)
			} else if peeks[i].onAbsent != nil {
				peeks[i].onAbsent()
			}
		}
	})
}

// PeekUpload is GetUpload from a replica in this site, whose result a second replica has confirmed. It takes no round trip between
// sites, and can be any earlier state of the upload. It returns a nil upload if that replica has none, or after any failure.
func (c *Client) PeekUpload(ctx context.Context, key Key, uploadID []byte, limit int) (*indexpb.Upload, []*indexpb.Part) {
	read := &indexpb.Read{Kind: indexpb.Read_GET_UPLOAD, Key: key.encode(), UploadId: uploadID, Limit: uint32(limit)}
	attempt := []*operation{{key: read.Key, read: read}}
	nodeID, request := c.chooseReadReplica(attempt[0], 0, true), c.buildReadBatch(attempt)
	if nodeID == 0 || !request.NeedsDigests {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, uploadPeekTimeout)
	defer cancel()
	response, err := indexpb.PeekMethod.Call(ctx, c.config.Transport, nodeID, rpc.LaneMetadata, request)
	if err != nil || len(response.Results) != 1 {
		return nil, nil
	}
	if c.voidDamagedResults(attempt, response.Results); response.Results[0].Status != indexpb.Status_OK {
		return nil, nil
	}
	return response.Results[0].Details.GetUpload(), response.Results[0].Details.GetParts()
}
