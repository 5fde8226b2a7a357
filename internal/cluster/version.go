package cluster

import (
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/release"
)

// ClusterVersion returns the newest version whose commands, methods and formats nodes may use.
func (m *Map) ClusterVersion() release.Version {
	return max(m.StoredVersion(), release.Baseline)
}

// StoredVersion returns the cluster version in the header. It is below release.Baseline only in the data of a release
// before 0.4.0, until every node has registered a later binary. Whatever the state machine of control evaluates
// compares this version, so that an old log gives the same rows again.
func (m *Map) StoredVersion() release.Version {
	return max(release.Version(m.Header.ClusterVersion), release.Release020)
}

// Supports reports whether every node understands what version introduced. Once true, it stays true.
func (m *Map) Supports(version release.Version) bool { return m.ClusterVersion() >= version }

// FindCommonVersion returns the newest version that the nodes of m and changedNodes support, and at least the
// stored version. A removed node does not count. One that is down counts with the binary that it last reported.
func (m *Map) FindCommonVersion(changedNodes []*clusterpb.Node) release.Version {
	var newestVersions []uint32
	for _, node := range slices.AppendSeq(slices.Clone(changedNodes), maps.Values(m.Nodes)) {
		if node.State != clusterpb.Node_REMOVED {
			newestVersions = append(newestVersions, node.Binary.GetNewestVersion())
		}
	}
	if len(newestVersions) == 0 {
		return m.StoredVersion()
	}
	return max(release.Version(slices.Min(newestVersions)), m.StoredVersion())
}
