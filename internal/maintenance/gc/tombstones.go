package gc

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/release"
)

// needsTombstones reports whether a recovery could restore index rows that refer to the extent of quarantined. That happens
// when the log has no space until extents are deleted.
func needsTombstones(clusterMap *cluster.Map, quarantined *clusterpb.Extent, state cluster.DeletionState) bool {
	isUnarchived := state.UnarchivedSinceMs != 0 && quarantined.QuarantinedMs > state.UnarchivedSinceMs
	return isUnarchived && quarantined.BlockCount > 0 && !cluster.IsRecoveryExtent(quarantined.Id) && clusterMap.Supports(release.ExtentTombstones)
}
