package objects

import (
	"context"
	"fmt"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/maintenance/repair"
	"github.com/tristore/tristore/internal/object"
)

func TestCompletionWaitsForTheRepairOfItsParts(t *testing.T) {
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
		f.WaitUntil(func() error {
			row, err := f.Node(0).Control.GetExtent(t.Context(), extentID)
			if row.GetState() != clusterpb.Extent_SEALED {
				return fmt.Errorf("the extent's row is %v with error %w, expected a sealed one", row, err)
			}
			row.SetMissingSlots(erasure.SlotSetOf(0, 1))
			_, err = f.Node(0).Control.UpdateExtent(t.Context(), row)
			return err
		})
		completeUpload := func() error {
			_, err := f.store().CompleteUpload(t.Context(), address, uploadID, object.Completion{Size: -1, Parts: []object.Part{part}})
			return err
		}

		requireError(t, completeUpload(), flow.ErrDrivesUnavailable)
		f.requireAbsent("video")
		close(repairResumed)
		f.WaitUntil(completeUpload)
		f.requireContent(1, "video", data)
	}, "collection_interval=1h")
}
