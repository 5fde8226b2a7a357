package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

var errLogUnavailable = rpc.NewError(712, "needs storage nodes that do not answer; start them, or name those that will not return with --lost")

// extentGetter is cluster.ExtentTable.GetExtent.
type extentGetter func(ctx context.Context, extentID uint64) (*clusterpb.Extent, error)

// rereadUndecodableExtents reads the extents with an acknowledged, undecodable stripe again if the storage nodes have more of their
// files now. A listing is not atomic, so it can find only some files of an extent that a running store has just opened.
func (h *history) rereadUndecodableExtents(ctx context.Context) error {
	if len(h.storageNodeIDs) == 0 || !slices.ContainsFunc(h.undecodable, func(stripe archive.UndecodableStripe) bool { return stripe.IsAcknowledged }) {
		return nil
	}
	current := archive.ListInventory(ctx, drive.NewClient(h.transport), h.storageNodeIDs, h.clusterID, 0, h.schema.LogKind)
	extended := archive.Inventory{Shards: map[uint64][]drive.Shard{}}
	for _, stripe := range h.undecodable {
		known := h.inventory.Shards[stripe.ExtentID]
		added := slices.DeleteFunc(current.Shards[stripe.ExtentID], func(shard drive.Shard) bool { return slices.Contains(known, shard) })
		if len(added) > 0 {
			extended.Shards[stripe.ExtentID] = slices.Concat(known, added)
		}
	}
	h.undecodable = slices.DeleteFunc(h.undecodable, func(stripe archive.UndecodableStripe) bool { return extended.Shards[stripe.ExtentID] != nil })
	return h.readLog(ctx, extended)
}

// listNeededStripes returns the first undecodable stripe of each extent that can hold changes from sinceMs on.
// The rows tell those from the files of a deleted extent, which remain on the drives that were offline.
func (h *history) listNeededStripes(ctx context.Context, sinceMs int64, getExtent extentGetter) (needed []archive.UndecodableStripe, err error) {
	for _, stripe := range h.undecodable {
		row, err := getExtent(ctx, stripe.ExtentID)
		switch {
		case errors.Is(err, cluster.ErrExtentNotFound):
		case err != nil:
			return nil, fmt.Errorf("read the row of the undecodable log extent %#x: %w", stripe.ExtentID, err)
		case row.State == clusterpb.Extent_OPEN || stripe.Block < row.BlockCount && row.SealedMs >= sinceMs:
			needed = append(needed, stripe)
		}
	}
	return needed, nil
}

// checkUndecodableStripes adds the stripes that may hold changes after the recovery point to the response. It fails
// if an acknowledged one is only unavailable.
func (r *restoration) checkUndecodableStripes(ctx context.Context, h *history) error {
	getExtent := r.config.Source.GetExtent
	if r.request.Store == backup.ControlStore {
		getExtent = h.getArchivedExtent
	}
	stripes, err := h.listNeededStripes(ctx, r.response.PointMs, getExtent)
	isAwaited := func(driveID uint64) bool { return slices.Contains(r.request.AwaitedDriveIds, driveID) }
	isUnlisted := func(driveID uint64) bool { return !h.inventory.DriveIDs[driveID] }
	for _, stripe := range stripes {
		if stripe.IsAcknowledged && r.canDecodeWith(stripe, isAwaited) {
			return fmt.Errorf("the log's %s %w", stripe, errLogUnavailable)
		}
		// A crash of the writer leaves an incomplete last stripe too, so that must not prevent a recovery without one site.
		if stripe.IsAcknowledged || r.canDecodeWith(stripe, isUnlisted) {
			r.response.UndecodableStripes = append(r.response.UndecodableStripes, stripe.String())
		}
	}
	return err
}

// canDecodeWith reports whether stripe is decodable if the selected drives of its placement group have it.
func (r *restoration) canDecodeWith(stripe archive.UndecodableStripe, isSelected func(driveID uint64) bool) bool {
	return slices.ContainsFunc(r.request.PlacementGroups, func(group *clusterpb.Group) bool {
		return group.Id == cluster.ExtentGroupID(stripe.ExtentID) && stripe.Geometry.IsDecodable(stripe.Available.Union(cluster.SelectSlots(group, isSelected)))
	})
}

// getArchivedExtent is the extentGetter of a history of control.
func (h *history) getArchivedExtent(ctx context.Context, extentID uint64) (*clusterpb.Extent, error) {
	return state.ReadArchivedExtent(extentID, func(key []byte) (value []byte, err error) {
		span := replication.Span{Start: key, End: append(slices.Clip(key), 0)}
		err = h.scanLatest(ctx, h.bases[0], nil, span, func(_, row []byte) { value = bytes.Clone(row) })
		return value, err
	})
}

// reportUndecodableStripes adds a gap for each extent whose acknowledged stripes may hide deletions to undo.
func (u *undeletion) reportUndecodableStripes(ctx context.Context, h *history) error {
	stripes, err := h.listNeededStripes(ctx, u.request.Since.UnixMilli(), u.control.GetExtent)
	for _, stripe := range stripes {
		if stripe.IsAcknowledged {
			u.reportGap("that are in the undecodable " + stripe.String())
		}
	}
	return err
}
