package health

import (
	"cmp"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func (s *Snapshot) describeVersions() adminapi.VersionStatus {
	status := adminapi.VersionStatus{
		ClusterVersion: uint32(s.ClusterVersion()), Held: s.Settings().HoldClusterVersion, NodeCounts: map[string]int{},
	}
	for _, node := range s.Nodes {
		if node.State != clusterpb.Node_REMOVED {
			status.NodeCounts[cmp.Or(node.Binary.GetRelease(), "unknown")]++
		}
	}
	return status
}
