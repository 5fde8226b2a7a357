package correctness

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

// TestOldStoresThatReturnAfterARecoveryServeNothing, with many spans and a release of the hold.
func TestOldStoresServeNothingAfterTheReleaseOf17Spans(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const spanCount = 17
		f := newFixture(t, testcluster.Options{Seed: 8, IndexCells: 2})
		keys := f.putObjects(0, "a", 1)
		startKeys := []string{"a"}
		for number := range 2 * (spanCount - 1) {
			startKeys = append(startKeys, fmt.Sprintf("b%02d", number))
		}
		f.splitAt(startKeys[1:]...)
		time.Sleep(3 * time.Second)
		for position := 0; position < len(startKeys); position += 2 {
			f.moveRangeToCell(startKeys[position], 2)
		}
		time.Sleep(2 * maxLostWrites)
		const idleGatewayIndex = 1
		f.requireKeys(idleGatewayIndex, keys, nil)
		voters := f.listReplicaHolders(node.IndexStoreDirectory)
		f.Crash(voters...)
		oldDisks := map[int]testcluster.Disks{}
		for _, nodeIndex := range voters {
			oldDisks[nodeIndex] = testcluster.Disks{Index: f.Disks(nodeIndex).Index}
		}
		f.loseAndRecoverMetadata(voters...)
		t.Logf("the header lists %d spans", len(f.Node(0).Control.Map().Header.RecoveredSpans))
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.ReleaseHold(t.Context())
		requireNoError(t, err)
		f.deleteKeys(keys)

		for nodeIndex, disks := range oldDisks {
			f.ReplaceDisks(nodeIndex, disks)
		}
		f.Start(voters...)
		time.Sleep(maxLostWrites)
		if result := f.readObjects(idleGatewayIndex, keys); result.IntactCount > 0 {
			t.Error("the old stores returned an object that was deleted after the recovery")
		}
	})
}

// The checkpoint names the first cell, whose removed replicas still wait for a proof from the lost one.
func TestRecoveryOfARangeThatHasJustMoved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, IndexCells: 2, SiteRTT: 20 * time.Millisecond})
		keys := f.putObjects(0, "photo", 3)
		time.Sleep(maxLostWrites)
		leaderIndex, _ := f.findLeader(node.IndexStoreDirectory)
		cells := f.Node(leaderIndex).Control.Map().Cells
		f.moveRangeToCell(keys[0], 2)
		firstHost := f.findHost(f.findNodeIndex(cells[1].NodeIds[0]), node.IndexStoreDirectory)
		for len(firstHost.ListReplicas()) > 0 {
			time.Sleep(time.Millisecond)
		}
		var wiped []int
		for _, nodeID := range slices.Concat(cells[1].NodeIds[1:], cells[2].NodeIds) {
			wiped = append(wiped, f.findNodeIndex(nodeID))
		}
		f.loseAndRecoverMetadata(wiped...)
		f.WaitUntilReady()
		f.requireKeys(0, keys, nil)
	})
}
