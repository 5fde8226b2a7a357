package replication_test

import (
	"slices"

	"github.com/tristore/tristore/internal/replication"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// continueFrom abandons the root group on nodeIDs, and creates its next incarnation on builderID from the rows of sourceID.
func (c *testCluster) continueFrom(sourceID, builderID uint32, nodeIDs []uint32) {
	for _, nodeID := range nodeIDs {
		requireNoError(c.t, c.Host(nodeID).AbandonReplicas(func(descriptor *replication.Descriptor) bool { return descriptor.GroupId == rootGroupID }))
	}
	view, err := c.Host(sourceID).ReadSurvivor(rootGroupID)
	requireNoError(c.t, err)
	defer view.Close()
	descriptor := view.Descriptor().CloneVT()
	for _, member := range descriptor.Replicas {
		member.StoreId = c.Host(member.NodeId).StoreID()
	}
	first := slices.IndexFunc(descriptor.Replicas, func(member *pb.Replica) bool { return member.NodeId == builderID })
	descriptor.Replicas = slices.Concat(descriptor.Replicas[first:], descriptor.Replicas[:first])
	replication.AssignIncarnation(descriptor, 1)
	requireNoError(c.t, c.Host(builderID).RestoreGroup(replication.RestoreSpec{
		Descriptor: descriptor,
		ScanRows: func(span replication.Span, set func(key, value []byte)) error {
			return view.ScanPortable(span, func(key, value []byte) error {
				set(key, value)
				return nil
			})
		},
		Finish: func(*replication.Batch) error { return nil },
	}))
}
