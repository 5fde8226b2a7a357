package control

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

var readDeletionStateMethod = rpc.NewMethod[controlpb.DeletionStateRequest, controlpb.DeletionState](520, "control.ReadDeletionState", rpc.StorageNodes|rpc.IndexNodes)

type deletionStateReader = replication.TwoSiteReader[*controlpb.DeletionStateRequest, *controlpb.DeletionState]

var deletionStateQuery = replication.TwoSiteQuery[*controlpb.DeletionStateRequest, *controlpb.DeletionState]{
	Method:    rpc.NewMethod[replicationpb.SecondReadRequest, replicationpb.SecondReadResponse](521, "control.SecondRead", rpc.ControlNodes),
	NewQuery:  func() *controlpb.DeletionStateRequest { return &controlpb.DeletionStateRequest{} },
	NewResult: func() *controlpb.DeletionState { return &controlpb.DeletionState{} },
	Evaluate: func(view *replication.View, request *controlpb.DeletionStateRequest) (*controlpb.DeletionState, error) {
		return state.ReadDeletionState(view, request)
	},
	Reconcile: func(first, second *controlpb.DeletionState) (*controlpb.DeletionState, bool) {
		return first, first.EqualVT(second)
	},
}

func (l *leader) readDeletionState(ctx context.Context, request *controlpb.DeletionStateRequest) (*controlpb.DeletionState, error) {
	if len(request.ExtentIds) > cluster.MaxDeletionStateExtents {
		return nil, fmt.Errorf("read the deletion state of %d extents, expected at most %d: %w", len(request.ExtentIds), cluster.MaxDeletionStateExtents, ErrInvalidRequest)
	}
	return l.deletionStateReader.Load().Read(ctx, controlGroupID, request)
}

// ReadDeletionState implements cluster.ExtentTable.
func (c *Client) ReadDeletionState(ctx context.Context, groupID uint32, extentIDs []uint64) (cluster.DeletionState, error) {
	request := &controlpb.DeletionStateRequest{ClusterId: c.config.Identity.ClusterID(), GroupId: groupID, ExtentIds: extentIDs}
	response, err := callLeader(ctx, c, readDeletionStateMethod, request)
	switch {
	case err != nil:
		return cluster.DeletionState{}, fmt.Errorf("read %d extents of group %d in two sites: %w", len(extentIDs), groupID, err)
	case response.DeletionsSuspendedReason != "":
		return cluster.DeletionState{}, fmt.Errorf("%w: %s", cluster.ErrDeletionsSuspended, response.DeletionsSuspendedReason)
	case response.Group == nil:
		return cluster.DeletionState{}, fmt.Errorf("group %d does not exist: %w", groupID, ErrInvalidRequest)
	}
	if err := cluster.CheckGeneration(response.Group.Generation, c.Map().Groups[groupID].GetGeneration()); err != nil {
		return cluster.DeletionState{}, err
	}
	return cluster.NewDeletionState(response.Group, response.Extents, response.QuarantinePeriodMs), nil
}
