package index

import (
	"math/rand/v2"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// minPeekLatency is the time that every Get must have taken for a peek to be worth its messages.
	// The minimum reflects the distance between the sites, and not the load.
	minPeekLatency = 5 * time.Millisecond
	peekTimeout    = 100 * time.Millisecond
)

func (c *Client) recordGetLatency(latency time.Duration) {
	// A lost update is repeated by a later Get.
	if fastest := c.fastestGet.Load(); fastest == 0 || int64(latency) < fastest {
		c.fastestGet.Store(max(1, int64(latency)))
	}
}

// IsPeekUseful reports whether Peek answers enough earlier than Get, and the index can afford it.
func (c *Client) IsPeekUseful() bool {
	return c.fastestGet.Load() >= int64(minPeekLatency) && !c.isCongested()
}

// Peek asks a replica in this site, once and without blocking, for its copy of the object of key.
// If there is one, it calls onObject, which must not block. The object may be of any earlier
// version: it can only be a hint for work that Get then confirms.
func (c *Client) Peek(key Key, onObject func(*indexpb.Object)) {
	read := &indexpb.Read{Kind: indexpb.Read_GET, Key: key.encode()}
	nodes, replicaIDs := c.config.Source.Map().Nodes, c.routes.find(read.Key).GetNodeIds()
	site, offset := nodes[c.config.Transport.NodeID()].GetSite(), rand.IntN(len(replicaIDs)+1)
	for i := range replicaIDs {
		nodeID := replicaIDs[(offset+i)%len(replicaIDs)]
		if node := nodes[nodeID]; node.GetSite() != site || node.GetDown() || !c.config.Transport.IsReachable(nodeID) {
			continue
		}
		indexpb.PeekMethod.CallAsync(c.config.Transport, nodeID, rpc.LaneMetadata, read, rpc.Payload{}, peekTimeout, func(result *indexpb.Result, _ rpc.Payload, _ error) {
			if object := new(indexpb.Object); len(result.GetRow()) > 0 && indexpb.DecodeRow(result.Row, object) == nil {
				onObject(object)
			}
		})
		return
	}
}
