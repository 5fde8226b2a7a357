package drive

import (
	"time"

	"github.com/tristore/tristore/internal/rpc"
)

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
	// ClassRepair is other repair, and rebalancing.
	ClassRepair
	// ClassScrub is verification.
	ClassScrub
	// ClassRepack is repacking, compaction and re-encoding.
	ClassRepack

	classCount
)

// String returns the class's metric label.
func (c Class) String() string {
	return [classCount]string{"client", "repair_critical", "repair_urgent", "repair", "scrub", "repack"}[c]
}

// Lane returns the network lane of the class.
func (c Class) Lane() rpc.Lane {
	switch c {
	case ClassClient:
		return rpc.LaneData
	case ClassScrub, ClassRepack:
		return rpc.LaneScrub
	default:
		return rpc.LaneRepair
	}
}

// LinkPriority returns the priority of the class's large transfers.
func (c Class) LinkPriority() rpc.Priority {
	if c == ClassClient {
		return rpc.PriorityLarge
	}
	return rpc.PriorityBackground
}

// computeLinkTimeout returns the time from the start of an operation to its deadline, which orders the queue of a link.
// One operation thus overtakes another only for the difference of their timeouts, and none starves.
func (c Class) computeLinkTimeout() time.Duration {
	const ms = time.Millisecond
	return [classCount]time.Duration{
		ClassClient: 500 * ms, ClassRepairCritical: 0, ClassRepairUrgent: 1250 * ms, ClassRepair: 2500 * ms,
		ClassScrub: 75 * time.Second, ClassRepack: 75 * time.Second,
	}[c]
}
