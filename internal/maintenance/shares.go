package maintenance

import (
	"slices"

	"github.com/tristore/tristore/internal/cluster"
)

// ShareCount is the number of shares into which ranges and buckets are divided. One node works on a share.
const ShareCount = 9

// hashID spreads consecutive IDs over the shares and over a period.
func hashID(id uint64) uint64 { return id * 0x9e3779b97f4a7c15 >> 1 }

// FindShare returns the share of a range or a bucket.
func FindShare(id uint64) int { return int(hashID(id) >> 32 % ShareCount) }

// IsDue reports whether (fromMs, toMs] contains the fixed phase that id has in every period.
func IsDue(id uint64, periodMs, fromMs, toMs int64) bool {
	periodMs = max(periodMs, 1)
	phaseMs := int64(hashID(id) % uint64(periodMs))
	return (fromMs+phaseMs)/periodMs != (toMs+phaseMs)/periodMs
}

// ListOwnShares returns the shares of this node. They go to the maintainers of the first groups in turn.
func (r *Runner) ListOwnShares() []int {
	owners := listShareOwners(r.Source.Map())
	var shares []int
	for share := slices.Index(owners, r.NodeID); share >= 0 && share < ShareCount; share += len(owners) {
		shares = append(shares, share)
	}
	return shares
}

func listShareOwners(clusterMap *cluster.Map) []uint32 {
	var owners []uint32
	for _, groupID := range clusterMap.ListGroupIDs() {
		nodeID := clusterMap.GroupMaintainer(clusterMap.Groups[groupID])
		if nodeID != 0 && !slices.Contains(owners, nodeID) {
			owners = append(owners, nodeID)
		}
		if len(owners) == ShareCount {
			break
		}
	}
	return owners
}
