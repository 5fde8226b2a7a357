package drive

import (
	"time"

	"github.com/tristore/tristore/internal/rpc"
)

// Class is the priority of a request at the drive and on the network.
type Class uint32

// Background work has one order: the three repair classes by margin, and then the others. While a drive serves
// clients, each background class is limited to a share of the drive's time.
const (
	// ClassClient is I/O for which a client waits.
	ClassClient Class = iota
	// ClassRepairCritical restores a stripe that is close to unreadable.
	ClassRepairCritical
	// ClassRepairUrgent restores a stripe that no longer satisfies the durability rule.
	ClassRepairUrgent
	// ClassRepair is other repair.
	ClassRepair
	// ClassScrub is verification.
	ClassScrub
	// ClassRepack is repacking, compaction and re-encoding.
	ClassRepack
	// ClassMove is the copying for drains and rebalancing. It needs release.BackgroundOrder.
	ClassMove

	classCount
)

// String returns the class's metric label.
func (c Class) String() string {
	return [classCount]string{"client", "repair_critical", "repair_urgent", "repair", "scrub", "repack", "move"}[c]
}

func (c Class) isRepair() bool { return c >= ClassRepairCritical && c <= ClassRepair }

// Lane returns the network lane of the class.
func (c Class) Lane() rpc.Lane {
	switch c {
	case ClassClient:
		return rpc.LaneData
	case ClassScrub, ClassRepack, ClassMove:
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

const (
	// Each step of the margin, up to maxOrderedMargin, postpones the deadline of a rebuild's operation by timeoutPerMargin.
	timeoutPerMargin = 400 * time.Millisecond
	maxOrderedMargin = 24
)

// computeTimeout returns the time from the start of an operation to its deadline, which orders the queue of a drive.
// One operation thus overtakes another only for the difference of their timeouts, and none starves.
func (c Class) computeTimeout(margin uint32) time.Duration {
	const ms = time.Millisecond
	return time.Duration(min(margin, maxOrderedMargin))*timeoutPerMargin + [classCount]time.Duration{
		ClassClient: 500 * ms, ClassRepairCritical: 0, ClassRepairUrgent: 250 * ms, ClassRepair: 500 * ms,
		ClassScrub: 12 * time.Second, ClassRepack: 12 * time.Second, ClassMove: 12 * time.Second,
	}[c]
}

// computeLinkTimeout is computeTimeout for a link. Its queue of background transfers is several times as long as a drive's,
// and the wait counts toward no call's timeout.
func (c Class) computeLinkTimeout(margin uint32) time.Duration {
	const backgroundFactor = 5
	if c == ClassClient {
		return c.computeTimeout(margin)
	}
	return backgroundFactor * c.computeTimeout(margin)
}
