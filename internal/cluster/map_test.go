package cluster

import (
	"fmt"
	"maps"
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

func TestEveryBaseVersionReachesTheSameMapAfterTombstonesAreDropped(t *testing.T) {
	history := []*Map{NewEmptyMap()}
	current := history[0]
	commit := func(update *clusterpb.MapUpdate) {
		update.BaseVersion, update.Version = current.Version, current.Version+1
		current = applyUpdate(t, current, update)
		history = append(history, current)
	}
	for id := range uint64(5 * retainedTombstoneCount) {
		for _, isDeleted := range []bool{false, id%10 != 0} {
			bucket := &clusterpb.Bucket{Id: id, Name: fmt.Sprint(id), ModifiedVersion: current.Version + 1}
			if isDeleted {
				bucket.State = clusterpb.Bucket_DELETED
			}
			key := &clusterpb.AccessKey{Id: bucket.Name, Revoked: isDeleted, ModifiedVersion: bucket.ModifiedVersion}
			commit(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket}, AccessKeys: []*clusterpb.AccessKey{key}})
		}
		commit(&clusterpb.MapUpdate{Header: &clusterpb.Header{ModifiedVersion: current.Version + 1, TombstoneFloor: current.ChooseTombstoneFloor()}})
	}
	const liveCount = retainedTombstoneCount / 2
	if count := len(current.Buckets) + len(current.AccessKeys); current.CountBuckets() != liveCount || count >= 2*liveCount+2*retainedTombstoneCount {
		t.Fatalf("the map has %d buckets and keys, and %d live buckets, expected %d", count, current.CountBuckets(), liveCount)
	}
	for _, base := range history {
		actual := applyUpdate(t, base, current.BuildUpdate(base.Version))
		if !maps.Equal(actual.Buckets, current.Buckets) || !maps.Equal(actual.AccessKeys, current.AccessKeys) || !maps.Equal(actual.bucketsByName, current.bucketsByName) {
			t.Fatalf("from version %d, the map has %d buckets and %d keys, expected %d and %d",
				base.Version, len(actual.Buckets), len(actual.AccessKeys), len(current.Buckets), len(current.AccessKeys))
		}
	}
}

func TestMaintainerIsNotPartitionedUnlessAllCandidatesAre(t *testing.T) {
	m := &Map{
		Nodes:  map[uint32]*clusterpb.Node{1: {Partitioned: true}, 2: {Down: true}, 3: {}},
		Drives: map[uint64]*clusterpb.Drive{},
	}
	for nodeID := range m.Nodes {
		m.Drives[uint64(nodeID)] = &clusterpb.Drive{NodeId: nodeID, State: clusterpb.Drive_ACTIVE}
	}
	group := &clusterpb.Group{Id: 3, DriveIds: []uint64{1, 2, 3}}
	if nodeID := m.GroupMaintainer(group); nodeID != 3 {
		t.Errorf("the maintainer is node %d, expected 3", nodeID)
	}
	m.Nodes[3].Partitioned = true
	if nodeID := m.GroupMaintainer(group); nodeID != 1 {
		t.Errorf("the maintainer among partitioned nodes is node %d, expected 1", nodeID)
	}
}
