package objects

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/maintenance/repair"
	"github.com/tristore/tristore/internal/object"
)

func TestCompletionWaitsForTheRepairOfItsParts(t *testing.T) {
	completeWithMissingSlots(t, nil, []int{0, 1}, flow.ErrDrivesUnavailable)
}

func TestCompletionCountsNoMissingOfflineSlotBesideALoss(t *testing.T) {
	completeWithMissingSlots(t, []int{1}, []int{0, 1}, flow.ErrDrivesUnavailable)
}

func TestCompletionContinuesAfterASealInASiteOutage(t *testing.T) {
	siteSlots := []int{1, 4, 7, 10}
	completeWithMissingSlots(t, siteSlots, siteSlots, nil)
}

// completeWithMissingSlots requires the result expected while the repair of the part's extent is paused, and a success afterwards.
func completeWithMissingSlots(t *testing.T, offlineSlots, missingSlots []int, expected error) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		repairResumed := make(chan struct{})
		f.setHook(func(ctx context.Context, _ int, point fault.Point) {
			if point == repair.PointBeforeWrite {
				select {
				case <-repairResumed:
				case <-ctx.Done():
				}
			}
		})
		address, data := f.toAddress("video"), generateBytes(1, 100_000)
		uploadID, err := f.store().CreateUpload(t.Context(), address, object.Upload{})
		requireError(t, err, nil)
		part, err := f.store().PutPart(t.Context(), address, uploadID, 1, newContent(data))
		requireError(t, err, nil)
		keys, _, err := f.Node(0).Index.ScanReferences(t.Context(), nil, 1)
		requireError(t, err, nil)
		extentID := keys[0].Locators[0].ExtentId
		time.Sleep(15 * time.Second) // The writer seals the extent.
		clusterMap := f.Node(0).Control.Map()
		for _, slot := range offlineSlots {
			driveID := clusterMap.Groups[cluster.ExtentGroupID(extentID)].DriveIds[slot]
			f.Kill(slices.Index(f.ListNodeIDs(f.ListNodes()...), clusterMap.Drives[driveID].NodeId))
		}
		f.WaitUntil(func() error {
			clusterMap := f.Node(0).Control.Map()
			if online := clusterMap.FindOnlineSlots(clusterMap.Groups[cluster.ExtentGroupID(extentID)]); online.Count() != 12-len(offlineSlots) {
				return fmt.Errorf("slots %v are online, expected all but %v", online, offlineSlots)
			}
			row, err := f.Node(0).Control.GetExtent(t.Context(), extentID)
			if row.GetState() != clusterpb.Extent_SEALED {
				return fmt.Errorf("the extent's row is %v with error %w, expected a sealed one", row, err)
			}
			row.SetMissingSlots(erasure.SlotSetOf(missingSlots...))
			_, err = f.Node(0).Control.UpdateExtent(t.Context(), row)
			return err
		})
		completeUpload := func() error {
			_, err := f.store().CompleteUpload(t.Context(), address, uploadID, object.Completion{Size: -1, Parts: []object.Part{part}})
			return err
		}

		requireError(t, completeUpload(), expected)
		if expected != nil {
			f.requireAbsent("video")
		}
		close(repairResumed)
		f.WaitUntil(completeUpload)
		f.requireContent(0, "video", data)
	}, "collection_interval=1h")
}
