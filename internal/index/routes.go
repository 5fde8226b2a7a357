package index

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// routeCache holds the newest known route for each start key. Ranges never merge and a split keeps
// the parent's start key, so a start key names one range until a metadata recovery. That can lose splits
// and restarts the terms, so a route of a later incarnation replaces all those that start in its span.
type routeCache struct {
	mutex  sync.RWMutex
	routes []*indexpb.Route // Immutable, and sorted by start key.
	// updateCount tells a queued operation whether its route may have changed.
	updateCount atomic.Uint64
	// forkVersion is the highest argument of resetAfterFork.
	forkVersion atomic.Uint64
}

func getRouteSpan(route *indexpb.Route) indexkey.Span {
	return indexkey.Span{Start: route.StartKey, End: route.EndKey}
}

func containsRoute(routes []*indexpb.Route, key []byte) bool {
	return slices.ContainsFunc(routes, func(route *indexpb.Route) bool { return getRouteSpan(route).Contains(key) })
}

// search returns the index of the last route that starts at or below key, or -1.
func (c *routeCache) search(key []byte) int {
	i, found := slices.BinarySearchFunc(c.routes, key, func(route *indexpb.Route, key []byte) int {
		return bytes.Compare(route.StartKey, key)
	})
	if found {
		return i
	}
	return i - 1
}

// find returns the route of key or, failing that, of the nearest range below it, whose stores are
// likely to know the route. It returns nil if there is none.
func (c *routeCache) find(key []byte) *indexpb.Route {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if i := c.search(key); i >= 0 {
		return c.routes[i]
	}
	return nil
}

// update takes ownership of routes.
func (c *routeCache) update(routes []*indexpb.Route) {
	if len(routes) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateCount.Add(1)
	for _, route := range routes {
		if len(route.NodeIds) > 0 {
			c.addRouteLocked(route)
		}
	}
}

func (c *routeCache) addRouteLocked(route *indexpb.Route) {
	i := c.search(route.StartKey)
	switch {
	case i >= 0 && isSuperseded(route, c.routes[i]):
		return
	case i < 0 || !bytes.Equal(c.routes[i].StartKey, route.StartKey):
		i++
		c.routes = slices.Insert(c.routes, i, route)
	case isSuperseded(c.routes[i], route):
		c.routes[i] = route
	default:
		c.routes[i] = mergeRoutes(c.routes[i], route)
	}
	end := i + 1
	for end < len(c.routes) && isSuperseded(c.routes[end], route) {
		end++
	}
	c.routes = slices.Delete(c.routes, i+1, end)
}

// isSuperseded reports whether route starts in the span of successor, and precedes the recovery that created it.
func isSuperseded(route, successor *indexpb.Route) bool {
	isOlder := replication.GetIncarnation(route.Generation) < replication.GetIncarnation(successor.Generation)
	return isOlder && getRouteSpan(successor).Contains(route.StartKey)
}

// mergeRoutes returns the newer descriptor with the newer leader of two routes of one range.
func mergeRoutes(known, received *indexpb.Route) *indexpb.Route {
	descriptor, leader := known, known
	if received.Generation > known.Generation {
		descriptor = received
	}
	// A replica that is cut off can name no leader, and must not hide the one that others name.
	if received.LeaderNodeId != 0 && (received.Term >= known.Term || known.LeaderNodeId == 0) {
		leader = received
	}
	return copyRoute(descriptor, leader.LeaderNodeId, leader.Term)
}

func copyRoute(route *indexpb.Route, leaderID uint32, term uint64) *indexpb.Route {
	return &indexpb.Route{
		RangeId: route.RangeId, Generation: route.Generation, StartKey: route.StartKey, EndKey: route.EndKey,
		NodeIds: route.NodeIds, LeaderNodeId: leaderID, Term: term,
	}
}

// resetAfterFork forgets the routes once for each new Header.ForkVersion, because those of a discarded history can have
// higher generations and further splits. The first route stays without its versions, so that find never reverts to nil.
func (c *routeCache) resetAfterFork(forkVersion uint64) {
	if forkVersion <= c.forkVersion.Load() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if forkVersion <= c.forkVersion.Load() {
		return
	}
	c.forkVersion.Store(forkVersion)
	c.updateCount.Add(1)
	if len(c.routes) > 0 {
		first := copyRoute(c.routes[0], 0, 0)
		first.Generation = 0
		c.routes = []*indexpb.Route{first}
	}
}

// forgetLeader notes that nodeID did not serve key.
func (c *routeCache) forgetLeader(key []byte, nodeID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if i := c.search(key); i >= 0 && c.routes[i].LeaderNodeId == nodeID && getRouteSpan(c.routes[i]).Contains(key) {
		c.routes[i] = copyRoute(c.routes[i], 0, c.routes[i].Term)
	}
}

// divideSpan divides span at the first known range boundaries, into at most maxCount pieces.
func (c *routeCache) divideSpan(span indexkey.Span, maxCount int) []indexkey.Span {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	var pieces []indexkey.Span
	for _, route := range c.routes[c.search(span.Start)+1:] {
		if len(pieces) == maxCount-1 || !span.Contains(route.StartKey) {
			break
		}
		pieces = append(pieces, indexkey.Span{Start: span.Start, End: route.StartKey})
		span.Start = route.StartKey
	}
	return append(pieces, span)
}
