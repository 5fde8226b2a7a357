package objects

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance/repair"
	"github.com/tristore/tristore/internal/object"
)

func (f *fixture) pauseRepair() {
	f.setHook(func(ctx context.Context, _ int, point fault.Point) {
		if point == repair.PointBeforeWrite {
			<-ctx.Done()
		}
	})
}

// getUploadedLocator returns the first locator of the only key.
func (f *fixture) getUploadedLocator() *clusterpb.Locator {
	keys, _, err := f.Node(0).Index.ScanReferences(f.t.Context(), nil, 1)
	requireError(f.t, err, nil)
	return keys[0].Locators[0]
}

// uploadPart starts an upload of the key "video" while repair is paused. complete requires that its completion succeeds.
func (f *fixture) uploadPart() (locator *clusterpb.Locator, complete func()) {
	f.pauseRepair()
	ctx, address, data := f.t.Context(), f.toAddress("video"), generateBytes(1, 100_000)
	uploadID, err := f.store().CreateUpload(ctx, address, object.Upload{})
	requireError(f.t, err, nil)
	part, err := f.store().PutPart(ctx, address, uploadID, 1, newContent(data))
	requireError(f.t, err, nil)
	return f.getUploadedLocator(), func() {
		f.t.Helper()
		_, err := f.store().CompleteUpload(ctx, address, uploadID, object.Completion{Size: -1, Parts: []object.Part{part}})
		requireError(f.t, err, nil)
		f.requireContent(0, "video", data)
	}
}

// damageAndReport corrupts a block in slots, and returns once control has recorded that.
func (f *fixture) damageAndReport(extentID uint64, block uint32, slots ...int) {
	control := f.Node(0).Control
	for _, slot := range slots {
		f.damageBlock(drive.LocateShard(control.Map(), extentID, slot), block, false)
	}
	control.ReportDamage(extentID, erasure.SlotSetOf(slots...))
	requireError(f.t, control.FlushHints(f.t.Context()), nil)
}

// requireDurableFirstRecord requires that the valid shards on the running drives satisfy the durability rule.
func (f *fixture) requireDurableFirstRecord(key string) {
	f.t.Helper()
	locator, clusterMap := f.getFirstLocator(key), f.Node(0).Control.Map()
	geometry := erasure.Geometry(locator.Geometry)
	var valid erasure.SlotSet
	for slot := range geometry.Slots().All() {
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		states, err := f.Node(0).Drives.Verify(ctx, drive.ClassClient, drive.LocateShard(clusterMap, locator.ExtentId, slot), locator.StripeBlock, locator.UnitBlockCount)
		if cancel(); err == nil && states.AllValid() {
			valid = valid.With(slot)
		}
	}
	if !geometry.IsDurable(valid) {
		f.t.Fatalf("the record of %q with geometry %v is valid only in slots %v", key, geometry, valid)
	}
}

func TestCompletionRewritesARecentPartThatIsDamaged(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		locator, complete := f.uploadPart()
		f.damageAndReport(locator.ExtentId, locator.StripeBlock, 0, 1)
		complete()
		f.requireDurableFirstRecord("video")
	}, "collection_interval=1h")
}

func TestCompletionKeepsAPartThatSatisfiesTheRule(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		locator, complete := f.uploadPart()
		f.damageAndReport(locator.ExtentId, locator.StripeBlock, 0)
		complete()
		if current := f.getFirstLocator("video"); !current.EqualVT(locator) {
			t.Errorf("the record is at %v, expected %v", current, locator)
		}
	}, "collection_interval=1h")
}

func TestCompletionRewritesAPartWithMissingSlots(t *testing.T) {
	siteSlots := []int{1, 4, 7, 10}
	for name, test := range map[string]struct{ offlineSlots, missingSlots []int }{
		"on running drives":           {nil, []int{0, 1}},
		"on a running and a stopped":  {[]int{1}, []int{0, 1}},
		"on stopped drives":           {[]int{1, 4}, []int{1, 4}},
		"in an absent site":           {siteSlots, siteSlots},
		"in and beside an absent one": {siteSlots, append([]int{0}, siteSlots...)},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				locator, complete := f.uploadPart()
				f.waitForExtent(locator.ExtentId, func(row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_SEALED })
				f.stopSlots(locator.ExtentId, test.offlineSlots)
				for _, slot := range test.missingSlots {
					if !slices.Contains(test.offlineSlots, slot) {
						f.damageBlock(drive.LocateShard(f.Node(0).Control.Map(), locator.ExtentId, slot), locator.StripeBlock, false)
					}
				}
				f.WaitUntil(func() error {
					row, err := f.Node(0).Control.GetExtent(t.Context(), locator.ExtentId)
					if err == nil {
						row.SetMissingSlots(erasure.SlotSetOf(test.missingSlots...))
						_, err = f.Node(0).Control.UpdateExtent(t.Context(), row)
					}
					return err
				})
				complete()
				f.requireDurableFirstRecord("video")
			}, "collection_interval=1h")
		})
	}
}

// stopSlots kills the nodes of an extent's slots, and waits until the map shows that.
func (f *fixture) stopSlots(extentID uint64, slots []int) {
	control, groupID := f.Node(0).Control, cluster.ExtentGroupID(extentID)
	for _, slot := range slots {
		f.Kill(slices.Index(f.ListNodeIDs(f.ListNodes()...), drive.LocateShard(control.Map(), extentID, slot).NodeID))
	}
	f.WaitUntil(func() error {
		if online := control.Map().FindOnlineSlots(control.Map().Groups[groupID]); online.Count() != 12-len(slots) {
			return fmt.Errorf("slots %v are online, expected all but %v", online, slots)
		}
		return nil
	})
}

func TestCompletionOfAPartBeyondAFinalSealIsInvalid(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		address := f.toAddress("video")
		uploadID, err := f.store().CreateUpload(t.Context(), address, object.Upload{})
		requireError(t, err, nil)
		part, err := f.store().PutPart(t.Context(), address, uploadID, 1, newContent(generateBytes(1, 100_000)))
		requireError(t, err, nil)
		locator := f.getUploadedLocator()
		_, err = f.Node(0).Control.SealExtent(t.Context(), cluster.Seal{ExtentID: locator.ExtentId, Geometry: locator.Geometry, BlockCount: locator.UnitBlockCount - 1})
		requireError(t, err, nil)
		_, err = f.store().CompleteUpload(t.Context(), address, uploadID, object.Completion{Size: -1, Parts: []object.Part{part}})
		requireError(t, err, object.ErrInvalidPart)
	}, "collection_interval=1h")
}

func TestCompletionOfAnUndecodablePartIsInvalid(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		address := f.toAddress("video")
		uploadID, err := f.store().CreateUpload(t.Context(), address, object.Upload{})
		requireError(t, err, nil)
		part, err := f.store().PutPart(t.Context(), address, uploadID, 1, newContent(generateBytes(1, 100_000)))
		requireError(t, err, nil)
		locator := f.getUploadedLocator()
		f.damageAndReport(locator.ExtentId, locator.StripeBlock, slices.Collect(erasure.AllSlots(12).All())...)
		_, err = f.store().CompleteUpload(t.Context(), address, uploadID, object.Completion{Size: -1, Parts: []object.Part{part}})
		requireError(t, err, object.ErrInvalidPart)
	}, "collection_interval=1h")
}

func TestSlowPutRewritesADamagedRecord(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		data := generateBytes(1, 2<<20)
		extentID, finish := f.startSlowUpload(data)
		f.pauseRepair()
		f.damageAndReport(extentID, 0, 0, 1)
		requireError(t, finish(), nil)
		f.requireDurableFirstRecord("slow")
		f.requireContent(0, "slow", data)
	})
}

func TestDamagedOpenExtentIsRepairedBeforeItsWriterSealsIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.putObject("photo", generateBytes(1, 100_000))
		locator := f.getFirstLocator("photo")
		f.damageAndReport(locator.ExtentId, locator.StripeBlock, 0, 1)
		time.Sleep(20 * time.Second)
		f.requireDurableFirstRecord("photo")
	}, "extent_max_age=10m")
}
