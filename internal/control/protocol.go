// Package control runs the control group, which holds the cluster map and the extent table, and
// provides the client through which every node uses it.
//
// Invariants:
//  1. A node publishes only maps of the cluster that its identity.Resolver accepts, and a control
//     group is created only while that resolver permits it.
//  2. A client's map only advances, and is at least as new as every row that a call has returned.
//  3. Liveness is local to one leader's term and is measured on the monotonic clock. A new or
//     resumed leader gives every node and writer a full timeout before it judges them.
//  4. No decision of the leader is unsafe if it is late or wrong: the state machine checks versions,
//     and drives and index ranges enforce the fences.
package control

import (
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/identity"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	controlGroupID         = 1
	firstReplicationMethod = 200
	// maxExtentsPerAllocation and maxExtentsPerPage bound the work of one request.
	maxExtentsPerAllocation = 64
	maxExtentsPerPage       = 10_000
)

var (
	findLeaderMethod   = rpc.NewMethod[rpc.Empty, controlpb.FindLeaderResponse](500, "control.FindLeader", rpc.AnyCertificate)
	heartbeatMethod    = rpc.NewMethod[controlpb.HeartbeatRequest, controlpb.MapResponse](501, "control.Heartbeat", rpc.AnyCertificate)
	getMapMethod       = rpc.NewMethod[controlpb.MapRequest, controlpb.MapResponse](502, "control.GetMap", rpc.AnyNode)
	getCachedMapMethod = rpc.NewMethod[controlpb.MapRequest, controlpb.MapResponse](503, "control.GetCachedMap", rpc.AnyNode)
	executeMethod      = rpc.NewMethod[controlpb.Command, controlpb.Result](504, "control.Execute", rpc.AnyNode)
	listExtentsMethod  = rpc.NewMethod[controlpb.ExtentsRequest, controlpb.ExtentsResponse](505, "control.ListExtents", rpc.GatewayNodes|rpc.StorageNodes|rpc.ControlNodes)
	getStatusMethod    = rpc.NewMethod[controlpb.StatusRequest, controlpb.Status](506, "control.GetStatus", rpc.AnyNode)
)

var (
	// ErrForeignCluster reports that a node and the control group belong to different clusters.
	ErrForeignCluster = identity.ErrForeignCluster
	// ErrInvalidRequest reports a request that control rejects whenever it is sent.
	ErrInvalidRequest = rpc.NewError(502, "invalid control request")
	// ErrForbidden reports a request that the roles of the caller do not allow.
	ErrForbidden = rpc.NewError(510, "permission denied")
	// ErrWithdrawn reports a caller whose node was removed, or whose certificate was withdrawn.
	ErrWithdrawn = rpc.NewError(511, "certificate withdrawn")
	// ErrUnsupportedVersion reports a binary that cannot run at the cluster version.
	ErrUnsupportedVersion = rpc.NewError(512, "unsupported cluster version")
	// ErrClosed reports a call on a closed Client.
	ErrClosed = errors.New("control client is closed")

	errNotLeader   = rpc.NewError(500, "not the control leader")
	errMapConflict = errors.New("map entity changed concurrently")
)

// convertResult returns the error that result stands for, or nil.
func convertResult(result *controlpb.Result) error {
	var cause error
	switch result.Code {
	case controlpb.Result_OK:
		return nil
	case controlpb.Result_MAP_CONFLICT:
		cause = errMapConflict
	case controlpb.Result_BUCKET_EXISTS:
		cause = cluster.ErrBucketExists
	case controlpb.Result_TOO_MANY_BUCKETS:
		cause = cluster.ErrTooManyBuckets
	case controlpb.Result_EXTENT_NOT_FOUND:
		cause = cluster.ErrExtentNotFound
	case controlpb.Result_REVISION_MISMATCH:
		cause = cluster.ErrRevisionMismatch
	case controlpb.Result_NO_WRITABLE_GROUP:
		cause = cluster.ErrNoWritableGroup
	default:
		cause = ErrInvalidRequest
	}
	return fmt.Errorf("%w: %s", cause, result.Detail)
}

// checkClusterID accepts the cluster's ID, and zero from a node that has none yet.
func checkClusterID(m *cluster.Map, clusterID uint64) error {
	if clusterID != 0 && clusterID != m.Header.ClusterId {
		return fmt.Errorf("the caller has cluster ID %016x, expected %016x: %w", clusterID, m.Header.ClusterId, ErrForeignCluster)
	}
	return nil
}
