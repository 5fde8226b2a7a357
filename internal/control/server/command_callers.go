package server

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/rpc"
)

// getCommandCallers returns who may request command. An operation that is not listed is open to no node.
func getCommandCallers(m *cluster.Map, command *controlpb.Command) rpc.Callers {
	return getOperationCallers(m, command) | getRecoveryExtentCallers(command)
}

// getRecoveryExtentCallers lets the stores write recovery extents, and control end their retention.
func getRecoveryExtentCallers(command *controlpb.Command) rpc.Callers {
	switch {
	case cluster.ExtentKind(command.GetAllocate().GetKind()) != cluster.ObjectExtent, cluster.IsRecoveryExtent(command.GetSeal().GetId()):
		return rpc.IndexNodes | rpc.ControlNodes
	case cluster.IsRecoveryExtent(command.GetUpdate().GetId()):
		return rpc.ControlNodes
	default:
		return rpc.AdminOnly
	}
}

func getOperationCallers(m *cluster.Map, command *controlpb.Command) rpc.Callers {
	switch operation := command.Operation.(type) {
	case *controlpb.Command_ChangeMap:
		return getMapChangeCallers(m, operation.ChangeMap)
	case *controlpb.Command_Allocate, *controlpb.Command_Seal, *controlpb.Command_Renew:
		return rpc.GatewayNodes | rpc.StorageNodes
	case *controlpb.Command_RevokeKeys:
		return rpc.ControlNodes
	case *controlpb.Command_Hints:
		return rpc.GatewayNodes | rpc.StorageNodes | rpc.ControlNodes | rpc.IndexNodes
	case *controlpb.Command_Update:
		// The audit of an index node undoes a quarantine.
		if row := operation.Update; row.GetState() == clusterpb.Extent_SEALED && row.GetMeasuredMs() == 0 {
			return rpc.StorageNodes | rpc.IndexNodes
		}
		return rpc.StorageNodes
	case *controlpb.Command_DeleteExtentId:
		return rpc.StorageNodes
	default:
		return rpc.AdminOnly
	}
}

// getMapChangeCallers lets gateways change buckets, and index nodes record the index's creation and
// audits, as do the storage nodes of release 0.4.0. Every other change needs the control role.
func getMapChangeCallers(m *cluster.Map, change *clusterpb.MapUpdate) rpc.Callers {
	if change.EqualVT(&clusterpb.MapUpdate{Buckets: change.GetBuckets()}) {
		return rpc.ControlNodes | rpc.GatewayNodes
	}
	if header := change.GetHeader(); change.EqualVT(&clusterpb.MapUpdate{Header: header}) {
		return rpc.ControlNodes | getHeaderChangeCallers(m.Header, header)
	}
	return rpc.ControlNodes
}

// getHeaderChangeCallers returns the roles, apart from control, that may replace current with next.
func getHeaderChangeCallers(current, next *clusterpb.Header) rpc.Callers {
	bootstrapped := current.CloneVT()
	bootstrapped.IndexBootstrapped = true
	audited := current.CloneVT()
	audited.AuditedUntilMs = next.AuditedUntilMs
	audited.DanglingEntries = next.DanglingEntries
	switch {
	case next.ModifiedVersion < current.ModifiedVersion:
		// The state machine rejects it as a conflict, after which the caller tries again.
		return rpc.IndexNodes | rpc.StorageNodes
	case bootstrapped.EqualVT(next):
		return rpc.IndexNodes
	case audited.EqualVT(next):
		return rpc.IndexNodes | rpc.StorageNodes
	default:
		return 0
	}
}
