package cluster

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func applyUpdate(t *testing.T, base *Map, update *clusterpb.MapUpdate) *Map {
	t.Helper()
	next, err := base.Apply(update)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestDeltaCarriesOnlyModifiedEntitiesAndLeavesTheBaseUnchanged(t *testing.T) {
	first := applyUpdate(t, NewEmptyMap(), &clusterpb.MapUpdate{
		Version: 1,
		Nodes:   []*clusterpb.Node{{Id: 7, ModifiedVersion: 1}},
		Buckets: []*clusterpb.Bucket{{Id: 1, Name: "photos", ModifiedVersion: 1}},
	})
	second := applyUpdate(t, first, &clusterpb.MapUpdate{BaseVersion: 1, Version: 2, Buckets: []*clusterpb.Bucket{
		{Id: 2, Name: "photos", ModifiedVersion: 2},
		{Id: 1, Name: "photos", ModifiedVersion: 2, State: clusterpb.Bucket_DELETED},
	}})
	delta := second.BuildUpdate(1)
	if len(delta.Nodes) != 0 || len(delta.Buckets) != 2 {
		t.Fatalf("delta has %d nodes and %d buckets, expected 0 and 2", len(delta.Nodes), len(delta.Buckets))
	}
	if actual := applyUpdate(t, first, delta).FindBucket("photos").GetId(); actual != 2 {
		t.Errorf("recreated bucket has ID %d, expected 2", actual)
	}
	if actual := first.FindBucket("photos").GetId(); actual != 1 {
		t.Errorf("base map has bucket ID %d, expected 1", actual)
	}
	if _, err := NewEmptyMap().Apply(delta); err == nil {
		t.Error("a delta was applied to a map older than its base")
	}
}

func TestGroupMaintainerSkipsFailedDrivesAndDownNodes(t *testing.T) {
	group := &clusterpb.Group{Id: 3, DriveIds: []uint64{10, 20, 30}}
	clusterMap := applyUpdate(t, NewEmptyMap(), &clusterpb.MapUpdate{
		Version: 1,
		Nodes:   []*clusterpb.Node{{Id: 1}, {Id: 2, Down: true}, {Id: 3}},
		Drives:  []*clusterpb.Drive{{Id: 10, NodeId: 1, State: clusterpb.Drive_FAILED}, {Id: 20, NodeId: 2}, {Id: 30, NodeId: 3}},
	})
	if actual := clusterMap.GroupMaintainer(group); actual != 3 {
		t.Errorf("maintainer is node %d, expected 3", actual)
	}
}
