package gc

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestMovingGroupIsNotWritable(t *testing.T) {
	group := &clusterpb.Group{Id: 1}
	update := &clusterpb.MapUpdate{Version: 1, Groups: []*clusterpb.Group{group}}
	for driveID := range uint64(12) {
		update.Drives, group.DriveIds = append(update.Drives, &clusterpb.Drive{Id: driveID}), append(group.DriveIds, driveID)
	}
	clusterMap, err := cluster.NewEmptyMap().Apply(update)
	if err != nil || !hasWritableGroup(clusterMap) {
		t.Fatalf("a healthy group is not writable; the error is %v", err)
	}
	if group.Move = (&clusterpb.SlotMove{Id: 2}); hasWritableGroup(clusterMap) {
		t.Error("a group with a move is writable, although control allocates no extent in it")
	}
}
