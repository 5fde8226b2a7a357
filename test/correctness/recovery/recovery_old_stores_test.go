package recovery

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// TestOldStoresThatReturnAfterARecoveryServeNothing, with many spans and a release of the hold.
func TestOldStoresServeNothingAfterTheReleaseOf17Spans(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const spanCount = 17
		f := fixture.New(t, testcluster.Options{Seed: 8, IndexCells: 2})
		keys := f.PutObjects(0, "a", 1)
		startKeys := []string{"a"}
		for number := range 2 * (spanCount - 1) {
			startKeys = append(startKeys, fmt.Sprintf("b%02d", number))
		}
		f.SplitAt(startKeys[1:]...)
		time.Sleep(3 * time.Second)
		for position := 0; position < len(startKeys); position += 2 {
			moveRangeToCell(f, startKeys[position], 2)
		}
		time.Sleep(2 * fixture.MaxLostWrites)
		const idleGatewayIndex = 1
		f.RequireKeys(idleGatewayIndex, keys, nil)
		voters := f.ListReplicaHolders(node.IndexStoreDirectory)
		f.Crash(voters...)
		oldDisks := map[int]testcluster.Disks{}
		for _, nodeIndex := range voters {
			oldDisks[nodeIndex] = testcluster.Disks{Index: f.Disks(nodeIndex).Index}
		}
		f.LoseAndRecoverMetadata(voters...)
		t.Logf("the header lists %d spans", len(f.Node(0).Control.Map().Header.RecoveredSpans))
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.ReleaseHold(t.Context())
		fixture.RequireNoError(t, err)
		f.DeleteKeys(keys)

		for nodeIndex, disks := range oldDisks {
			f.ReplaceDisks(nodeIndex, disks)
		}
		f.Start(voters...)
		time.Sleep(fixture.MaxLostWrites)
		if result := f.ReadObjects(idleGatewayIndex, keys); result.IntactCount > 0 {
			t.Error("the old stores returned an object that was deleted after the recovery")
		}
	})
}

// The checkpoint names the first cell, whose removed replicas still wait for a proof from the lost one.
func TestRecoveryOfARangeThatHasJustMoved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, IndexCells: 2, SiteRTT: 20 * time.Millisecond})
		keys := f.PutObjects(0, "photo", 3)
		time.Sleep(fixture.MaxLostWrites)
		leaderIndex, _ := f.FindLeader(node.IndexStoreDirectory)
		cells := f.Node(leaderIndex).Control.Map().Cells
		moveRangeToCell(f, keys[0], 2)
		firstHost := f.FindHost(f.FindNodeIndex(cells[1].NodeIds[0]), node.IndexStoreDirectory)
		for len(firstHost.ListReplicas()) > 0 {
			time.Sleep(time.Millisecond)
		}
		var wiped []int
		for _, nodeID := range slices.Concat(cells[1].NodeIds[1:], cells[2].NodeIds) {
			wiped = append(wiped, f.FindNodeIndex(nodeID))
		}
		f.LoseAndRecoverMetadata(wiped...)
		f.WaitUntilReady()
		f.RequireKeys(0, keys, nil)
	})
}
