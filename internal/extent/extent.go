// Package extent has the errors, dependencies and choice of geometry that its subpackages share: format encodes
// stripes, writer stores records in them, reader reads and verifies them, and seal ends extents.
// The tests in this directory run those packages together on simulated drives.
//
// Invariants:
//  1. A record is acknowledged only after its stripe, and every earlier stripe of its extent,
//     satisfies the durability rule with at most two slots skipped in each site.
//  2. A block of a shard file is written with one content only. A stripe that fails is written again
//     in another extent, and nothing more is acknowledged in its own.
//  3. A seal keeps every stripe that may have been acknowledged. A recovery seal fences the writer first.
//  4. A read returns only bytes that match the checksums computed when the record arrived.
//  5. Timeouts choose where to write and read. They never decide what is durable.
package extent

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/peerhealth"
)

var (
	// ErrUnavailable reports that the durability rule cannot be met, or that too few drives answer a
	// read. The request may be retried later: it maps to SlowDown.
	ErrUnavailable = errors.New("too few drives are available")
	// ErrDrivesOffline wraps ErrUnavailable for a read that no node can complete until an offline drive returns.
	ErrDrivesOffline = fmt.Errorf("%w: needed drives are offline", ErrUnavailable)
	// ErrNoSpace reports that the drives are full. It maps to SlowDown.
	ErrNoSpace = errors.New("drives are full")
	// ErrExtentDeleted reports that the extent was deleted. The caller resolves the key again.
	ErrExtentDeleted = errors.New("extent was deleted")
	// ErrSealUndecided reports that a recovery seal must wait for unreachable drives.
	ErrSealUndecided = errors.New("extent cannot be sealed until more drives answer")
	// ErrSealProvisional accompanies ErrSealUndecided if a provisional seal covers the known stripes meanwhile.
	ErrSealProvisional = errors.New("the seal is provisional")
	// ErrClosed reports a call on a closed Writer or a released Upload.
	ErrClosed = errors.New("extent writer is closed")
)

// The steps at which a test can crash or pause a node.
const (
	PointBeforeAppend       fault.Point = "stripe.before_append"
	PointDuringAppend       fault.Point = "stripe.during_append" // After half of the units were sent.
	PointBeforeSeal         fault.Point = "seal.before_record"
	PointAfterSeal          fault.Point = "seal.after_record"
	PointRecoveryAfterFence fault.Point = "seal.recovery_after_fence"
)

// FaultPoints lists the package's fault points.
var FaultPoints = []fault.Point{PointBeforeAppend, PointDuringAppend, PointBeforeSeal, PointAfterSeal, PointRecoveryAfterFence}

// ControlTimeout bounds one call to control, which is then retried or given up.
const ControlTimeout = 5 * time.Second

// Dependencies are shared by Writer, Reader and Sealer.
type Dependencies struct {
	Source cluster.Source
	Table  cluster.ExtentTable
	Drives *drive.Client
	Site   int // Of this node.
	Logger *slog.Logger
	// Registerer may be nil. Any number of Writers and Readers may share one.
	Registerer prometheus.Registerer
	Hook       fault.Hook
	// Flow may be nil, for the default.
	Flow *flow.Policy
	// Peers may be nil, for a view that is not shared.
	Peers *peerhealth.View
}

func (d Dependencies) ApplyDefaults() Dependencies {
	if d.Logger == nil {
		d.Logger = slog.New(slog.DiscardHandler)
	}
	d.Flow = d.Flow.OrDefault()
	if d.Peers == nil {
		d.Peers = peerhealth.NewView(d.Drives.IsReachable)
	}
	return d
}

// SelectClass returns the I/O class of client or background work.
func SelectClass(background bool) drive.Class {
	if background {
		return drive.ClassRepair
	}
	return drive.ClassClient
}

// LocateShards returns the shards of an extent by slot, or nil if clusterMap lacks its group.
func LocateShards(clusterMap *cluster.Map, extentID uint64) []drive.Shard {
	var shards []drive.Shard
	for slot := range clusterMap.Groups[cluster.ExtentGroupID(extentID)].GetDriveIds() {
		shards = append(shards, drive.LocateShard(clusterMap, extentID, slot))
	}
	return shards
}

// RunForSlots calls function for all slots concurrently and waits for the calls.
func RunForSlots(slots erasure.SlotSet, function func(slot int)) {
	var calls sync.WaitGroup
	for slot := range slots.All() {
		calls.Go(func() { function(slot) })
	}
	calls.Wait()
}
