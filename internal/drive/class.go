package drive

import "github.com/tristore/tristore/internal/rpc"

// Class is the priority of a request at the drive and on the network.
type Class uint32

// While a drive serves clients, each background class is limited to a share of the drive's time.
const (
	// ClassClient is I/O for which a client waits.
	ClassClient Class = iota
	// ClassRepairCritical restores a stripe that is close to unreadable.
	ClassRepairCritical
	// ClassRepairUrgent restores a stripe that no longer satisfies the durability rule.
	ClassRepairUrgent
	// ClassRepair is other repair, rebalancing and rewriting.
	ClassRepair
	// ClassScrub is verification.
	ClassScrub

	classCount
)

// String returns the class's metric label.
func (c Class) String() string {
	return [classCount]string{"client", "repair_critical", "repair_urgent", "repair", "scrub"}[c]
}

// Lane returns the network lane of the class.
func (c Class) Lane() rpc.Lane {
	switch c {
	case ClassClient:
		return rpc.LaneData
	case ClassScrub:
		return rpc.LaneScrub
	default:
		return rpc.LaneRepair
	}
}
