package index

import (
	"testing"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

func TestRecoveredRouteReplacesOlderRoutesInItsSpan(t *testing.T) {
	newRoute := func(startKey, endKey string, incarnation, term uint64, leaderID uint32) *indexpb.Route {
		descriptor := &replication.Descriptor{}
		replication.AssignIncarnation(descriptor, incarnation)
		return &indexpb.Route{
			StartKey: []byte(startKey), EndKey: []byte(endKey), Generation: descriptor.Generation,
			NodeIds: []uint32{1, 2}, LeaderNodeId: leaderID, Term: term,
		}
	}
	old := []*indexpb.Route{newRoute("", "b", 0, 9, 1), newRoute("b", "c", 0, 9, 1), newRoute("c", "d", 0, 9, 1), newRoute("d", "", 0, 9, 1)}
	recovered := []*indexpb.Route{newRoute("b", "d", 1, 2, 2)}
	for name, updates := range map[string][][]*indexpb.Route{"cached routes": {old, recovered}, "routes from an old replica": {recovered, old}} {
		var cache routeCache
		for _, routes := range updates {
			cache.update(routes)
		}
		for key, expected := range map[string]uint32{"a": 1, "b": 2, "c": 2, "d": 1} {
			if actual := cache.find([]byte(key)).LeaderNodeId; actual != expected {
				t.Errorf("%s: key %q has leader %d, expected %d", name, key, actual, expected)
			}
		}
	}
}
