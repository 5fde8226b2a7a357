package objects

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/timing"
)

const slowGateway = 11

// startSlowUpload returns once the first record of the key "slow" is in a sealed extent. finish sends the rest.
func (f *fixture) startSlowUpload(data []byte) (extentID uint64, finish func() error) {
	reached, resume := f.pauseAt(object.PointAfterFirstRecord)
	result := make(chan error, 1)
	go func() { result <- f.putThrough(f.Node(slowGateway).Store, "slow", data) }()
	<-reached
	f.WaitUntil(func() error {
		rows := f.listExtents()
		for _, row := range rows {
			if row.BlockCount > 0 {
				extentID = row.Id
				return nil
			}
		}
		return fmt.Errorf("none of %d extents is sealed with a stripe", len(rows))
	})
	return extentID, func() error {
		resume()
		return <-result
	}
}

func (f *fixture) waitForExtent(extentID uint64, isExpected func(*clusterpb.Extent) bool) {
	f.t.Helper()
	f.WaitUntil(func() error {
		row, err := f.Node(0).Control.GetExtent(f.t.Context(), extentID)
		if err == nil && !isExpected(row) {
			return fmt.Errorf("extent has the row %v", row)
		}
		return err
	})
}

// expireLease cuts the slow gateway off until the collectable epoch has passed its extents.
func (f *fixture) expireLease() {
	f.Network.Isolate(f.ListNodeIDs(slowGateway)...)
	time.Sleep(30 * time.Second)
}

func TestSlowUploadHoldsBackOnlyItsOwnExtent(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		data := generateBytes(1, 2<<20)
		_, finish := f.startSlowUpload(data)
		// Each deletion raises the floor of the upload's range above the epoch that the upload had before.
		for range 2 {
			requireError(t, f.putThrough(f.Node(slowGateway).Store, "garbage", generateBytes(2, 100_000)), nil)
			extentID := f.getFirstLocator("garbage").ExtentId
			f.deleteObject("garbage")
			f.waitUntilDeleted(extentID)
		}
		requireError(t, finish(), nil)
		f.waitUntilCollected()
		f.requireContent(1, "slow", data)
	})
}

func TestRenewalVoidsProofOfPausedCollector(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		data := generateBytes(1, 2<<20)
		extentID, finish := f.startSlowUpload(data)
		reached, resumed := make(chan struct{}, 1), make(chan struct{})
		// Only the upload's extent has a record, so no other raises a floor.
		var isFloorRaised atomic.Bool
		f.setHook(func(ctx context.Context, _ int, point fault.Point) {
			if point == gc.PointAfterFloor {
				isFloorRaised.Store(true)
			}
			if point == gc.PointBeforeQuarantine && isFloorRaised.Load() {
				timing.Notify(reached)
				timing.WaitForWakeup(ctx, time.Hour, resumed)
			}
		})
		f.expireLease()
		<-reached
		provedEpoch := f.Node(0).Control.Map().Header.CollectableEpoch
		f.Network.Heal()
		f.waitForExtent(extentID, func(row *clusterpb.Extent) bool { return row.Epoch > provedEpoch })
		close(resumed)
		time.Sleep(30 * time.Second)
		requireError(t, finish(), nil)
		f.requireNoDanglingEntry()
		f.requireContent(1, "slow", data)
	})
}

func TestQuarantinedExtentIsNotRenewed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		extentID, finish := f.startSlowUpload(generateBytes(1, 2<<20))
		f.expireLease()
		f.waitForExtent(extentID, func(row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_QUARANTINED })
		f.Network.Heal()
		time.Sleep(30 * time.Second)
		requireError(t, finish(), index.ErrBelowEpochFloor)
		f.requireAbsent("slow")
	}, "quarantine_period=1h")
}
