package repair

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

const (
	// fenceGracePeriod is how long a sufficient fence waits for the remaining drives.
	fenceGracePeriod = 2 * time.Second
	fenceTimeout     = 15 * time.Second
)

// GroupFencer fences a placement group before control changes one of its slots.
type GroupFencer struct {
	drives *drive.Client
	source cluster.Source
}

// NewGroupFencer returns a GroupFencer, which has no background work.
func NewGroupFencer(drives *drive.Client, source cluster.Source) *GroupFencer {
	return &GroupFencer{drives: drives, source: source}
}

// FenceGroup fences every drive of group whose node is reachable at group.Generation. It returns nil only
// if no append of an older generation can be acknowledged any more, even if one drive is rolled back.
// If the online drives are too few to allow for the loss of a fence, their nodes' maps must hold it too.
func (f *GroupFencer) FenceGroup(ctx context.Context, group *clusterpb.Group) error {
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	type result struct {
		slot int
		err  error
	}
	clusterMap, width := f.source.Map(), len(group.DriveIds)
	results := make(chan result, width)
	fenceDrive, isSufficient := f.drives.FenceGroup, erasure.IsGroupFenced
	if clusterMap.NeedsMapFence(group) {
		fenceDrive, isSufficient = f.drives.FenceGroupInMap, erasure.IsGroupBlocked
	}
	var awaited, fenced erasure.SlotSet
	for slot, driveID := range group.DriveIds {
		address := drive.LocateDrive(clusterMap, driveID)
		if clusterMap.IsDriveOnline(driveID) && f.drives.IsReachable(address.NodeID) {
			awaited = awaited.With(slot)
		}
		go func() { results <- result{slot, fenceDrive(ctx, address, group.Id, group.Generation)} }()
	}
	var lastErr error
	gracePeriod := time.After(fenceGracePeriod)
	for responseCount := 0; !awaited.IsEmpty() || !isSufficient(width, fenced) && !clusterMap.IsFencedApartFromRemoved(group, fenced); {
		if responseCount == width {
			return fmt.Errorf("fence group %d at generation %d: slots %v of %d are too few: %w", group.Id, group.Generation, fenced, width, lastErr)
		}
		select {
		case <-gracePeriod:
			awaited = erasure.SlotSet{}
		case response := <-results:
			responseCount++
			if awaited = awaited.Without(response.slot); response.err == nil {
				fenced = fenced.With(response.slot)
			} else {
				lastErr = response.err
			}
		}
	}
	return nil
}
