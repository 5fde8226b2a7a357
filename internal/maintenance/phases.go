package maintenance

// IsDue reports whether (fromMs, toMs] contains the fixed phase that id has in every period.
func IsDue(id uint64, periodMs, fromMs, toMs int64) bool {
	periodMs = max(periodMs, 1)
	phaseMs := int64(id * 0x9e3779b97f4a7c15 >> 1 % uint64(periodMs)) // The factor spreads consecutive IDs.
	return (fromMs+phaseMs)/periodMs != (toMs+phaseMs)/periodMs
}

// IsFirstMaintainer reports whether this node maintains the first placement group that has a maintainer.
func (r *Runner) IsFirstMaintainer() bool {
	clusterMap := r.Source.Map()
	for _, groupID := range clusterMap.ListGroupIDs() {
		if nodeID := clusterMap.GroupMaintainer(clusterMap.Groups[groupID]); nodeID != 0 {
			return nodeID == r.NodeID
		}
	}
	return false
}
