package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

const maxConcurrentFences = 256

// readNewestMap returns the newest among archived and the cached maps of the running nodes.
func (c *Client) readNewestMap(ctx context.Context, archived *cluster.Map, running surveys) (*cluster.Map, error) {
	var sourceID uint32
	for nodeID, survey := range running {
		if survey.ClusterId == archived.Header.ClusterId && survey.MapVersion > max(archived.Version, running[sourceID].GetMapVersion()) {
			sourceID = nodeID
		}
	}
	if sourceID == 0 {
		return archived, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := control.GetCachedMapMethod.Call(ctx, c.transport, sourceID, rpc.LaneMetadata, &controlpb.MapRequest{ClusterId: archived.Header.ClusterId})
	if err != nil {
		return nil, fmt.Errorf("read the map of %s: %w", c.formatNodes([]uint32{sourceID}), err)
	}
	update := &clusterpb.MapUpdate{}
	if err := update.UnmarshalVT(response.MapUpdate); err != nil {
		return nil, err
	}
	return cluster.NewEmptyMap().Apply(update)
}

// fenceWriters ends the appends to every extent that the lost control group has allocated. It precedes the listing of
// the drives, which finds only the extents that have files.
func (c *Client) fenceWriters(ctx context.Context, clusterMap *cluster.Map, running surveys) error {
	c.reportProgress("fencing the data drives; PUTs fail until 'tristore admin recover' succeeds, even if the old voters return")
	var fences errgroup.Group
	fences.SetLimit(maxConcurrentFences)
	for _, group := range clusterMap.Groups {
		fences.Go(func() error { return c.fenceGroup(ctx, clusterMap, group, running) })
	}
	return fences.Wait()
}

// fenceGroup repeats the fences that fail until enough drives have one, because a node may still be opening its drives.
func (c *Client) fenceGroup(ctx context.Context, clusterMap *cluster.Map, group *clusterpb.Group, running surveys) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// A node that awaits the committed map opens no drive before it has that of the recovered group.
	fenced := cluster.SelectSlots(group, func(driveID uint64) bool {
		survey := running[clusterMap.Drives[driveID].GetNodeId()]
		return survey != nil && (survey.AwaitsCommittedMap || survey.MapVersion == 0)
	})
	reachable := cluster.SelectSlots(group, func(driveID uint64) bool { return running[clusterMap.Drives[driveID].GetNodeId()] != nil })
	for {
		pending := reachable.Subtract(fenced)
		slotErrors := make([]error, len(group.DriveIds))
		extent.RunForSlots(pending, func(slot int) {
			callContext, cancel := context.WithTimeout(ctx, surveyTimeout)
			defer cancel()
			slotErrors[slot] = c.drives.FenceGroup(callContext, drive.LocateDrive(clusterMap, group.DriveIds[slot]), group.Id, group.Generation+cluster.RecoveryFenceAdvance)
		})
		var firstErr error
		for slot := range pending.All() {
			firstErr = cmp.Or(firstErr, slotErrors[slot])
			if slotErrors[slot] == nil {
				fenced = fenced.With(slot)
			}
		}
		if erasure.IsGroupFenced(len(group.DriveIds), fenced) {
			return nil
		}
		if firstErr == nil || !timing.Sleep(ctx, pollInterval) {
			return errors.Join(fmt.Errorf("%w: %d of the %d drives of placement group %d accept a fence; start or restart their nodes",
				extent.ErrUnavailable, fenced.Count(), len(group.DriveIds), group.Id), firstErr)
		}
	}
}

// reopenFencedGroups raises the generations of the placement groups above the fences of a recovery that ended before
// it replaced control, and returns the number of those groups. It keeps the fences of a control group that was recovered.
func (c *Client) reopenFencedGroups(ctx context.Context) (int, error) {
	fences := map[uint32]uint64{}
	for _, survey := range c.surveyNodes(ctx, "", c.listNodeIDs((*clusterpb.Roles).GetStorage)) {
		for groupID, generation := range survey.UnmappedFences {
			fences[groupID] = max(fences[groupID], generation)
		}
	}
	isReopened := map[uint32]bool{}
	for isPending := len(fences) > 0; isPending; timing.Sleep(ctx, pollInterval) {
		err := c.control.ChangeMap(ctx, func(clusterMap *cluster.Map) (change *clusterpb.MapUpdate, _ error) {
			isPending = false
			for groupID, group := range clusterMap.Groups {
				if fences[groupID] <= group.Generation || cluster.IsSeparatedByRecovery(group.Generation, fences[groupID]) {
					continue
				}
				isPending, isReopened[groupID] = true, true
				if group.State != clusterpb.Group_FENCING { // A generation rises only when its group enters that state.
					next := group.CloneVT()
					next.State, next.Generation = clusterpb.Group_FENCING, fences[groupID]+1
					change = &clusterpb.MapUpdate{Groups: append(change.GetGroups(), next)}
				}
			}
			return change, ctx.Err()
		})
		if err != nil {
			return 0, err
		}
	}
	return len(isReopened), nil
}
