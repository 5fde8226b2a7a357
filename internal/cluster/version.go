package cluster

import (
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/release"
)

// ClusterVersion returns the newest version whose commands, methods and formats nodes may use.
func (m *Map) ClusterVersion() release.Version {
	return max(release.Version(m.Header.ClusterVersion), release.Baseline)
}

// PredatesBaseline reports that the stored header is still that of a release before 0.3.0.
func (m *Map) PredatesBaseline() bool {
	return release.Version(m.Header.ClusterVersion) < release.Baseline
}

// Supports reports whether every node understands what version introduced. Once true, it stays true.
func (m *Map) Supports(version release.Version) bool { return m.ClusterVersion() >= version }

// FindCommonVersion returns the newest version that the nodes of m and changedNodes support, and at least the
// one in the header. A removed node does not count. One that is down counts with the binary that it last reported.
func (m *Map) FindCommonVersion(changedNodes []*clusterpb.Node) release.Version {
	var newestVersions []uint32
	for _, node := range slices.AppendSeq(slices.Clone(changedNodes), maps.Values(m.Nodes)) {
		if node.State != clusterpb.Node_REMOVED {
			newestVersions = append(newestVersions, node.Binary.GetNewestVersion())
		}
	}
	if len(newestVersions) == 0 {
		return release.Version(m.Header.ClusterVersion)
	}
	return release.Version(max(slices.Min(newestVersions), m.Header.ClusterVersion))
}
