package simulation

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

const (
	driveSampleInterval = 2 * time.Second
	// maxScrubTimeError covers the error of the cluster time, and the interval between a survey and its seal.
	maxScrubTimeError = time.Second
	// marginDetectionTimeout exceeds node_down_timeout with an election of control and the heartbeats on either side.
	marginDetectionTimeout = 10 * time.Second
)

// bitFlip is one corrupt block.
type bitFlip struct {
	shardFile
	block uint32
	// visibleSince is the time since which the block has been corrupt on an online drive.
	visibleSince time.Time
}

func (f *bitFlip) String() string {
	return fmt.Sprintf("the bit flip of %s in block %d of slot %d of extent %d", f.visibleSince.UTC().Format(time.StampMilli), f.block, f.slot, f.extentID)
}

// driveOracle flips bits during a prolonged fault, and compares the reported margins and scrub ages with the drives' bytes.
// A margin may ignore a corrupt block only while the reported scrub age says that no scrub has read it.
type driveOracle struct {
	*simulation
	prolongedFault

	// The last sample. rows has the extents with a final or a provisional seal.
	status     adminapi.Status
	clusterMap *cluster.Map
	rows       map[uint64]*clusterpb.Extent

	undetectedFlips  []*bitFlip
	scrubRequestTime time.Time
	// overstatedSince has the extents whose margin is below the reported minimum.
	overstatedSince map[uint64]time.Time
}

// compareReportsWithDrives fails the test for a false report, and returns an error if it gets none. It reads the status,
// then the rows, and then the bytes, so that a repair between those steps cannot look like undetected damage.
func (o *driveOracle) compareReportsWithDrives() (err error) {
	ctx, cancel := newCheckContext()
	defer cancel()
	o.status, err = adminapi.GetStatus.Call(ctx, o.cluster.NewAdminClient(o.observerIndex), adminapi.Empty{})
	if err != nil || !o.status.Control.Reachable {
		return errors.Join(errors.New("control is unreachable"), err)
	}
	control := o.cluster.Node(o.observerIndex).Control
	o.rows = map[uint64]*clusterpb.Extent{}
	err = cluster.VisitExtents(ctx, control, cluster.ExtentQuery{GroupIDs: control.Map().ListGroupIDs()}, func(row *clusterpb.Extent) error {
		if cluster.IsSealedData(row) && !row.Unrecoverable {
			o.rows[row.Id] = row
		}
		return nil
	})
	if err != nil {
		return err
	}
	o.clusterMap, err = control.RefreshMap(ctx)
	if err != nil {
		return err
	}
	o.compareScrubAges()
	o.compareMargins()
	return nil
}

func (o *driveOracle) compareScrubAges() {
	o.undetectedFlips = slices.DeleteFunc(o.undetectedFlips, func(flip *bitFlip) bool {
		row := o.rows[flip.extentID]
		return row == nil || row.MissingSlots().Contains(flip.slot) || flip.block >= row.BlockCount ||
			o.locateShardFile(o.clusterMap, flip.extentID, flip.slot) != flip.shardFile || flip.readValidBlocks(flip.block, 1) != nil
	})
	oldestScrubTime := o.status.Time.Add(-time.Duration(o.status.Scrub.OldestSeconds * float64(time.Second)))
	for _, flip := range o.undetectedFlips {
		if !o.clusterMap.IsDriveOnline(drive.LocateShard(o.clusterMap, flip.extentID, flip.slot).DriveID) {
			flip.visibleSince = time.Now().Add(driveSampleInterval)
		}
		row := o.rows[flip.extentID]
		latest := flip.visibleSince.Add(maxScrubTimeError)
		isRequestComplete := o.scrubRequestTime.After(latest) && !o.status.Scrub.RequestPending
		if time.UnixMilli(row.ScrubbedMs).After(latest) || oldestScrubTime.After(latest) || isRequestComplete {
			o.t.Fatalf("FAILURE: a reported scrub missed %v; the status has %+v, and the row is {%v}", flip, o.status.Scrub, row)
		}
	}
}

func (o *driveOracle) compareMargins() {
	previous := o.overstatedSince
	o.overstatedSince = map[uint64]time.Time{}
	for extentID, row := range o.rows {
		slots := o.findValidSlots(row)
		for _, flip := range o.undetectedFlips {
			if flip.extentID == extentID {
				slots = slots.With(flip.slot)
			}
		}
		// Former drives, which findValidSlots ignores, raise a reported margin to zero at most.
		actual := max(erasure.Geometry(row.Geometry).Margin(slots), 0)
		if actual >= o.status.Redundancy.MinimumMargin {
			continue
		}
		since, found := previous[extentID]
		if !found {
			since = time.Now()
		}
		o.overstatedSince[extentID] = since
		if time.Since(since) > marginDetectionTimeout {
			o.t.Fatalf("FAILURE: the reported minimum margin is %d, but extent {%v} has margin %d in slots %v", o.status.Redundancy.MinimumMargin, row, actual, slots)
		}
	}
}

// findValidSlots returns the slots outside absentNodes whose drives hold every block of row.
func (o *driveOracle) findValidSlots(row *clusterpb.Extent) (slots erasure.SlotSet) {
	for slot := range erasure.Geometry(row.Geometry).Slots().All() {
		file := o.locateShardFile(o.clusterMap, row.Id, slot)
		if !slices.Contains(o.absentNodes, file.nodeIndex) && file.readValidBlocks(0, row.BlockCount) != nil {
			slots = slots.With(slot)
		}
	}
	return slots
}

// flipBit corrupts a block of an extent that stays decodable without impairedSite. It favors provisional seals.
func (o *driveOracle) flipBit(random *rand.Rand) {
	extentIDs := slices.Sorted(maps.Keys(o.rows))
	provisionalIDs := slices.DeleteFunc(slices.Clone(extentIDs), func(extentID uint64) bool { return !o.rows[extentID].HasProvisionalSeal })
	if len(provisionalIDs) > 0 && random.IntN(2) == 0 {
		extentIDs = provisionalIDs
	}
	if len(extentIDs) == 0 {
		return
	}
	row := o.rows[choose(random, extentIDs...)]
	slots := o.findValidSlots(row).Subtract(row.MissingSlots())
	if erasure.Geometry(row.Geometry).Margin(slots.OutsideSite(o.impairedSite)) < 1 {
		return
	}
	flip := &bitFlip{
		shardFile: o.locateShardFile(o.clusterMap, row.Id, choose(random, slices.Collect(slots.All())...)),
		block:     random.Uint32N(row.BlockCount), visibleSince: time.Now(),
	}
	// It fails if the node has just deleted the file.
	if flip.filesystem.FlipBit(drive.ShardFilePath(row.Id, flip.slot), int64(flip.block)*drive.BlockSize+random.Int64N(drive.BlockSize)) == nil {
		logEvent(o.t, "inject %v", flip)
		o.undetectedFlips = append(o.undetectedFlips, flip)
	}
}

func (o *driveOracle) requestScrub() {
	ctx, cancel := newCheckContext()
	defer cancel()
	start := time.Now()
	_, err := adminapi.StartScrub.Call(ctx, o.cluster.NewAdminClient(o.observerIndex), adminapi.Empty{})
	logEvent(o.t, "command scrub: error %v", err)
	if err == nil {
		o.scrubRequestTime = start
	}
}
