package objects

import (
	"fmt"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/object"
)

func TestPutSucceedsIfThreeDrivesAreEmptiedBeforeItsCommit(t *testing.T) {
	for _, size := range []int{0, 100_000} {
		t.Run(fmt.Sprint("size=", size), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				reached, resume := f.pauseAt(object.PointAfterData)
				data, result := generateBytes(1, size), make(chan error, 1)
				go func() { result <- f.putThrough(f.store(), "key", data) }()
				<-reached
				for _, nodeIndex := range f.ListSite(1)[:3] {
					f.Disks(nodeIndex).Drives[0].Empty()
				}
				f.WaitUntil(func() error {
					clusterMap, unusableCount := f.Node(0).Control.Map(), 0
					for driveID := range clusterMap.Drives {
						if !clusterMap.IsDriveUsable(driveID) {
							unusableCount++
						}
					}
					if unusableCount < 3 {
						return fmt.Errorf("%d drives are unusable, expected 3", unusableCount)
					}
					return nil
				})
				resume()
				requireError(t, <-result, nil)
				f.requireContent(1, "key", data)
				if size > 0 {
					f.requireDurableFirstRecord("key")
				}
			})
		})
	}
}

// A request that begins during the isolation has the epoch of the gateway's old map.
func TestGatewayRefusesWritesOnlyBrieflyAfterItsLeaseHasExpired(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		data := generateBytes(1, 1000)
		f.putObject("kept", data)
		f.expireLease()
		header := f.Node(0).Control.Map().Header
		if oldEpoch := f.Node(slowGateway).Control.Map().Header.Epoch; header.CollectableEpoch < oldEpoch {
			t.Fatalf("the collectable epoch is %d, expected at least the isolated gateway's %d", header.CollectableEpoch, oldEpoch)
		}
		requireError(t, f.Node(0).Index.RaiseEpochFloorEverywhere(t.Context(), header.CollectableEpoch+1), nil)

		store, result := f.Node(slowGateway).Store, make(chan error, 1)
		go func() { result <- store.Delete(t.Context(), f.toAddress("kept"), object.Conditions{}) }()
		time.Sleep(time.Second)
		f.Network.Heal()
		time.Sleep(time.Second)
		requireError(t, <-result, flow.ErrLeaseExpired)
		requireError(t, f.putThrough(store, "new", data), nil)
		f.requireContent(0, "kept", data)
		requireError(t, store.Delete(t.Context(), f.toAddress("kept"), object.Conditions{}), nil)
	})
}
