package control

import (
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/identity"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// GroupID is the ID of the control group, in every incarnation.
	GroupID = 1
	// MaxExtentsPerPage bounds the work of one ListExtents request.
	MaxExtentsPerPage = 10_000
	// MaxHeartbeatInterval is the longest time between two heartbeats of a node.
	MaxHeartbeatInterval = time.Second
	// ProbeTimeout bounds a request to a voter that may be unreachable.
	ProbeTimeout = 2 * time.Second
	// RetryInterval separates two searches for the leader, and two attempts of a call.
	RetryInterval = 100 * time.Millisecond
)

// The methods that clients call. GetCachedMapMethod is served by every client, and the others by servers.
var (
	FindLeaderMethod        = rpc.NewMethod[rpc.Empty, controlpb.FindLeaderResponse](500, "control.FindLeader", rpc.AnyCertificate)
	HeartbeatMethod         = rpc.NewMethod[controlpb.HeartbeatRequest, controlpb.MapResponse](501, "control.Heartbeat", rpc.AnyCertificate)
	GetMapMethod            = rpc.NewMethod[controlpb.MapRequest, controlpb.MapResponse](502, "control.GetMap", rpc.AnyNode)
	GetCachedMapMethod      = rpc.NewMethod[controlpb.MapRequest, controlpb.MapResponse](503, "control.GetCachedMap", rpc.AnyNode)
	ExecuteMethod           = rpc.NewMethod[controlpb.Command, controlpb.Result](504, "control.Execute", rpc.AnyNode)
	ListExtentsMethod       = rpc.NewMethod[controlpb.ExtentsRequest, controlpb.ExtentsResponse](505, "control.ListExtents", rpc.GatewayNodes|rpc.StorageNodes|rpc.ControlNodes|rpc.IndexNodes)
	GetStatusMethod         = rpc.NewMethod[controlpb.StatusRequest, controlpb.Status](506, "control.GetStatus", rpc.AnyNode)
	ConfirmArchiveMethod    = rpc.NewMethod[controlpb.StatusRequest, rpc.Empty](540, "control.ConfirmArchive", rpc.AnyNode)
	ResetTimeMethod         = rpc.NewMethod[controlpb.ResetTimeRequest, controlpb.ResetTimeResponse](541, "control.ResetTime", rpc.ControlNodes)
	ReadTimeMethod          = rpc.NewMethod[controlpb.StatusRequest, controlpb.TimeRecord](542, "control.ReadTime", rpc.GatewayNodes)
	LeaseRewriteMethod      = rpc.NewMethod[controlpb.RewriteRequest, controlpb.RewriteLease](530, "control.LeaseRewrite", rpc.StorageNodes)
	ReadDeletionStateMethod = rpc.NewMethod[controlpb.DeletionStateRequest, controlpb.DeletionState](520, "control.ReadDeletionState", rpc.StorageNodes|rpc.IndexNodes)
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
	// ErrOutdated reports a control group whose stores are older than the rest of the cluster.
	ErrOutdated = rpc.NewError(530, "control runs on index directories from before a recovery, or on restored copies; "+
		"mount the current ones, or empty them all and run 'tristore admin recover'")
	// ErrNotArchived reports committed changes that the recovery extents lack.
	ErrNotArchived = rpc.NewError(540, "the change is in effect, but it is not in the recovery points, so a metadata recovery would undo it; "+
		"it is final once health no longer shows RECOVERY_POINT_OLD")

	// ErrNotLeader reports a request that reached a server other than the leader.
	ErrNotLeader = rpc.NewError(500, "not the control leader")
	// ErrMapConflict reports a change that was based on an outdated version of an entity.
	ErrMapConflict = errors.New("map entity changed concurrently")
)

// ConvertResult returns the error that result stands for, or nil.
func ConvertResult(result *controlpb.Result) error {
	var cause error
	switch result.Code {
	case controlpb.Result_OK:
		return nil
	case controlpb.Result_MAP_CONFLICT:
		cause = ErrMapConflict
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

// CheckClusterID accepts the cluster's ID, and zero from a node that has none yet.
func CheckClusterID(m *cluster.Map, clusterID uint64) error {
	if clusterID != 0 && clusterID != m.Header.ClusterId {
		return fmt.Errorf("the caller has cluster ID %016x, expected %016x: %w", clusterID, m.Header.ClusterId, ErrForeignCluster)
	}
	return nil
}
