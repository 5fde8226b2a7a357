package client

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// ReadDeletionState implements cluster.ExtentTable.
func (c *Client) ReadDeletionState(ctx context.Context, groupID uint32, extentIDs []uint64) (cluster.DeletionState, error) {
	request := &controlpb.DeletionStateRequest{ClusterId: c.config.Identity.ClusterID(), GroupId: groupID, ExtentIds: extentIDs}
	response, err := callLeader(ctx, c, control.ReadDeletionStateMethod, request)
	switch {
	case err != nil:
		return cluster.DeletionState{}, fmt.Errorf("read %d extents of group %d in two sites: %w", len(extentIDs), groupID, err)
	case response.DeletionsSuspendedReason != "":
		return cluster.DeletionState{}, fmt.Errorf("%w: %s", cluster.ErrDeletionsSuspended, response.DeletionsSuspendedReason)
	case response.Group == nil:
		return cluster.DeletionState{}, fmt.Errorf("group %d does not exist: %w", groupID, control.ErrInvalidRequest)
	}
	if err := cluster.CheckGeneration(response.Group.Generation, c.Map().Groups[groupID].GetGeneration()); err != nil {
		return cluster.DeletionState{}, err
	}
	state := cluster.NewDeletionState(response.Group, response.Extents, response.QuarantinePeriodMs, response.ClockHistory)
	state.RecoveryPointAge = cluster.Duration(response.RecoveryPointAgeMs)
	state.UnarchivedSinceMs = response.UnarchivedSinceMs
	state.IsOutOfSpace = response.IsOutOfSpace
	state.ClusterKeyIDs = response.ClusterKeyIds
	return state, nil
}
