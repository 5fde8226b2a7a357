package index

import (
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// minPeekLatency is the time that every Get must have taken for a peek to be worth its messages.
	minPeekLatency = 5 * time.Millisecond
	peekTimeout    = 250 * time.Millisecond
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

// Peek asks a replica in this site, without blocking, for its copy of the object of key. If that has
// none, as after a recent write, and Get uses the leader, it asks the leader, which answers a round trip
// before it confirms a Get. It calls onObject, which must not block, at most once. The object may be of any earlier version:
// it can only be a hint for work that Get then confirms.
func (c *Client) Peek(key Key, onObject func(*indexpb.Object)) {
	read := &indexpb.Read{Kind: indexpb.Read_GET, Key: key.encode()}
	route := c.routes.find(read.Key)
	localID, leaderID := c.chooseLocalReplica(route, 0), route.GetLeaderNodeId()
	peekAtLeader := func() {
		if leaderID != 0 && leaderID != localID && (localID == 0 || !c.prefersLocalReplica(0)) {
			c.peekAtNode(leaderID, read, onObject, func() {})
		}
	}
	if localID == 0 {
		peekAtLeader()
	} else {
		c.peekAtNode(localID, read, onObject, peekAtLeader)
	}
}

// peekAtNode calls onAbsent if the node answers without an object, and nothing if the call fails.
func (c *Client) peekAtNode(nodeID uint32, read *indexpb.Read, onObject func(*indexpb.Object), onAbsent func()) {
	indexpb.PeekMethod.CallAsync(c.config.Transport, nodeID, rpc.LaneMetadata, read, rpc.Payload{}, peekTimeout, func(result *indexpb.Result, _ rpc.Payload, err error) {
		switch object := new(indexpb.Object); {
		case err != nil:
		case len(result.Row) == 0:
			onAbsent()
		case indexpb.DecodeRow(result.Row, object) == nil:
			onObject(object)
		}
	})
}
