package writer

import (
	"context"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/extent"
)

const (
	// renewalAge is the number of epochs after which the sealed extents of an unfinished upload are renewed.
	renewalAge = 10
	// maxExtentsPerRenewal bounds the size of one command to control.
	maxExtentsPerRenewal = 256
)

// getEpochLocked returns an epoch that is at most that of the extent's row in control.
func (e *openExtent) getEpochLocked() uint64 { return max(e.row.Epoch, e.renewedEpoch) }

// runRenewals keeps slow uploads from holding back MinimumEpoch, and with it all garbage collection.
//
// Once per epoch, control moves their old extents to the current epoch, and the uploads then commit with
// that. The collector quarantines an extent only by a compare-and-swap on the epoch for which it has a
// proof. If the renewal comes first, that proof is void. If the quarantine comes first, the upload keeps
// its old epoch, which the floor of its range rejects (I4). An upload's epoch is final from PrepareCommit
// on, so all attempts of its commit have one identity (I7). See journal/slow-uploads.md.
func (w *Writer) runRenewals(ctx context.Context) {
	for lastEpoch := uint64(0); ; {
		mapChanged := w.config.Source.MapChanged()
		if epoch := w.config.Source.Map().Header.Epoch; epoch > lastEpoch {
			lastEpoch = epoch
			w.renewExtents(ctx, w.listExtentsToRenew(epoch))
		}
		select {
		case <-mapChanged:
		case <-ctx.Done():
			return
		}
	}
}

func (w *Writer) listExtentsToRenew(currentEpoch uint64) map[uint64]*openExtent {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	dueExtents := map[uint64]*openExtent{}
	for upload := range w.leaseHolders {
		if upload.isCommitting || upload.epoch+renewalAge > currentEpoch {
			continue
		}
		for _, stripe := range upload.stripes {
			if stripe.extent.isRetired && stripe.extent.getEpochLocked()+renewalAge <= currentEpoch {
				dueExtents[stripe.extent.row.Id] = stripe.extent
			}
		}
	}
	return dueExtents
}

func (w *Writer) renewExtents(ctx context.Context, extents map[uint64]*openExtent) {
	for extentIDs := range slices.Chunk(slices.Sorted(maps.Keys(extents)), maxExtentsPerRenewal) {
		callContext, cancel := context.WithTimeout(ctx, extent.ControlTimeout)
		rows, err := w.config.Table.RenewExtents(callContext, w.config.WriterID, extentIDs)
		cancel()
		if err != nil {
			w.config.Logger.Warn("extents of slow uploads were not renewed; the next epoch tries again", "extent_count", len(extentIDs), "error", err)
			return
		}
		w.mutex.Lock()
		for _, row := range rows {
			extents[row.Id].renewedEpoch = row.Epoch
		}
		for upload := range w.leaseHolders {
			upload.advanceEpochLocked()
		}
		w.mutex.Unlock()
	}
}

// advanceEpochLocked requires an upload with a stripe.
func (u *Upload) advanceEpochLocked() {
	if u.isCommitting {
		return
	}
	u.epoch = u.stripes[0].extent.getEpochLocked()
	for _, stripe := range u.stripes {
		u.epoch = min(u.epoch, stripe.extent.getEpochLocked())
	}
}
