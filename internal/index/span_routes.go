package index

import (
	"bytes"
	"context"
	"sync/atomic"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

// maxSpanLookupCount bounds the routes that one lookup asks a store for.
const maxSpanLookupCount = 32768

// hasRoutes reports whether the first rangeCount ranges of span are known without a gap, each with a leader that isUsable accepts.
func (c *routeCache) hasRoutes(span indexkey.Span, rangeCount int, isUsable func(nodeID uint32) bool) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	key, usableLeaders := span.Start, map[uint32]bool{}
	for _, route := range c.routes[max(0, c.search(key)):] {
		if bytes.Compare(route.StartKey, key) > 0 || !usableLeaders[route.LeaderNodeId] && !isUsable(route.LeaderNodeId) {
			return false
		}
		usableLeaders[route.LeaderNodeId] = true
		key = route.EndKey
		if rangeCount--; rangeCount == 0 || len(key) == 0 || len(span.End) > 0 && bytes.Compare(key, span.End) >= 0 {
			return true
		}
	}
	return false
}

// loadRoutes caches the routes of the first rangeCount ranges of span in one round trip, unless they seem to be
// cached and isStale is false. A failure only costs time, because each operation can look up its own route.
func (c *Client) loadRoutes(ctx context.Context, span indexkey.Span, rangeCount int, isStale bool) {
	clusterMap := c.config.Source.Map()
	isUsable := func(nodeID uint32) bool { return nodeID != 0 && c.config.Transport.IsReachable(nodeID) }
	if !clusterMap.Supports(release.SpanLookups) || !isStale && c.routes.hasRoutes(span, rangeCount, isUsable) {
		return
	}
	request := &indexpb.LookupRequest{SpanStartKey: span.Start, SpanEndKey: span.End, SpanRouteLimit: uint32(min(rangeCount, maxSpanLookupCount))}
	// A cell is complete with its first answer, so that a silent store costs no timeout.
	completedCells, cellCount := make(chan struct{}, len(clusterMap.Cells)), 0
	for _, cell := range clusterMap.Cells {
		nodeIDs := c.addLookupNodes(nil, cell.NodeIds)
		cellCount += min(1, len(nodeIDs))
		var replyCount atomic.Int32
		var isComplete atomic.Bool
		for _, nodeID := range nodeIDs {
			indexpb.LookupMethod.CallAsync(c.config.Transport, nodeID, rpc.LaneMetadata, request, rpc.Payload{}, attemptTimeout, func(response *indexpb.Response, _ rpc.Payload, err error) {
				c.routes.update(response.GetRoutes())
				if isLastReply := int(replyCount.Add(1)) == len(nodeIDs); (err == nil || isLastReply) && !isComplete.Swap(true) {
					completedCells <- struct{}{}
				}
			})
		}
	}
	for range cellCount {
		select {
		case <-completedCells:
		case <-ctx.Done():
			return
		}
	}
}
