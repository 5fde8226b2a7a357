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

const (
	// fenceAdvance exceeds the generations that no known map has, and is below those of the recovered map.
	fenceAdvance        = cluster.RecoveryAdvance / 4
	maxConcurrentFences = 256
)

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
			slotErrors[slot] = c.drives.FenceGroup(callContext, drive.LocateDrive(clusterMap, group.DriveIds[slot]), group.Id, group.Generation+fenceAdvance)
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
