package admin

import (
	"maps"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestRackTargetSelectsItsNodesInOneSite(t *testing.T) {
	m := &cluster.Map{Header: &clusterpb.Header{Sites: []*clusterpb.Site{{Name: "east"}, {Name: "north"}, {Name: "west"}}}, Nodes: map[uint32]*clusterpb.Node{
		1: {Id: 1, Rack: "a"}, 2: {Id: 2, Rack: "a"}, 3: {Id: 3, Rack: "b"}, 4: {Id: 4},
		5: {Id: 5, Rack: "a", Site: 1}, 6: {Id: 6, Rack: "a", State: clusterpb.Node_REMOVED},
	}}
	for name, expected := range map[string][]uint32{"east/a": {1, 2}, "north/a": {5}, "east": {1, 2, 3, 4}, "a": nil, "east/": nil, "west/a": nil} {
		targets, err := resolveTargets(m, []string{name})
		if actual := slices.Sorted(maps.Keys(targets.Nodes)); !slices.Equal(actual, expected) || (err != nil) != (expected == nil) {
			t.Errorf("target %q has the nodes %v and error %v, expected %v", name, actual, err, expected)
		}
	}
}
