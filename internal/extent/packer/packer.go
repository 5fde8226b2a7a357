// Package packer writes the extents of the repacker. Unlike those of package writer, they have large
// stripes, are complete on every slot, and are sealed and read back before any row refers to them.
package packer

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/seal"
)

// driveTimeout allows for the wait behind all other classes.
const driveTimeout = 30 * time.Second

// maxStateAge bounds the calls to control during the relocations of one extent.
const maxStateAge = 2 * time.Second

// Packer opens extents, and holds their epoch leases. It is safe for concurrent use.
type Packer struct {
	dependencies extent.Dependencies
	writerID     uint64

	mutex  sync.Mutex
	leases map[*Extent]uint64 // The map's epoch before each allocation.
}

// New returns a Packer. The heartbeats of writerID must report MinimumEpoch.
func New(dependencies extent.Dependencies, writerID uint64) *Packer {
	return &Packer{dependencies: dependencies.ApplyDefaults(), writerID: writerID, leases: map[*Extent]uint64{}}
}

// MinimumEpoch returns the lowest epoch with which a relocation may still be committed.
func (p *Packer) MinimumEpoch() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	epoch := p.dependencies.Source.Map().Header.Epoch
	for _, leased := range p.leases {
		epoch = min(epoch, leased)
	}
	return epoch
}

// Extent is one output. Its owner calls AppendStripe, Seal and Verify in that order, stops at the first
// error, and always calls Close. It is not safe for concurrent use.
type Extent struct {
	extent.Dependencies
	packer   *Packer
	row      *clusterpb.Extent
	geometry erasure.Geometry
	encoder  *erasure.Encoder
	shards   []drive.Shard
	headers  []format.UnitHeader // Of the stripes that every slot has synced.

	missingSlots erasure.SlotSet // Of the row that refreshState began to read at refreshTime.
	refreshTime  time.Time
}

// Open allocates an extent in a group of width request.RepackWidth.
func (p *Packer) Open(ctx context.Context, request cluster.AllocationRequest) (*Extent, error) {
	geometry := cmp.Or(request.Geometry, erasure.DefaultGeometry(request.RepackWidth))
	encoder, err := erasure.NewEncoder(geometry)
	if err != nil {
		return nil, err
	}
	e := &Extent{Dependencies: p.dependencies, packer: p, geometry: geometry, encoder: encoder}
	p.mutex.Lock()
	p.leases[e] = e.Source.Map().Header.Epoch
	p.mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, extent.ControlTimeout)
	defer cancel()
	request.WriterID = p.writerID
	request.Count = 1
	rows, err := e.Table.AllocateExtents(ctx, request)
	if err != nil {
		e.Close(ctx)
		return nil, fmt.Errorf("allocate an extent of width %d: %w", request.RepackWidth, err)
	}
	// If a slot was replaced since the allocation, its fence rejects the appends and the row lists it as missing.
	e.row = rows[0]
	e.shards = extent.LocateShards(e.Source.Map(), e.row.Id)
	return e, nil
}

// ID returns the extent's ID.
func (e *Extent) ID() uint64 { return e.row.Id }

// Geometry returns the extent's code.
func (e *Extent) Geometry() erasure.Geometry { return e.geometry }

func (e *Extent) countBlocks() uint32 {
	if len(e.headers) == 0 {
		return 0
	}
	return e.headers[len(e.headers)-1].Layout().Blocks.End
}

// AppendStripe writes records as one stripe, and returns once every slot has synced it. It releases their data.
func (e *Extent) AppendStripe(ctx context.Context, records []format.Record) error {
	header, entries := format.PlanStripe(e.row.Id, e.geometry, e.countBlocks(), records)
	units := format.EncodeStripe(e.encoder, header, entries, records)
	for _, record := range records {
		record.Data.Release()
	}
	header, err := format.ParseUnitHeader(units[e.geometry.DataSlot(0)].Bytes, e.row.Id, header.StripeBlock) // Now with the unit checksums.
	if err != nil {
		return err
	}
	appender := extent.Appender{
		Drives: e.Drives, Class: drive.ClassRepack, Timeout: driveTimeout, StragglerTimeout: driveTimeout,
		Geometry: e.geometry, Shards: e.shards, GroupGeneration: e.row.GroupGeneration,
	}
	if _, err := appender.AppendStripe(ctx, header.StripeBlock, units, e.geometry.Slots()); err != nil {
		return fmt.Errorf("append the stripe at block %d: %w", header.StripeBlock, err)
	}
	e.headers = append(e.headers, header)
	return nil
}

// Seal ends the extent after its last stripe. It fails if a recovery seal has chosen another length.
func (e *Extent) Seal(ctx context.Context) error {
	row, err := seal.RecordSeal(ctx, e.Dependencies, cluster.Seal{ExtentID: e.row.Id, Geometry: uint32(e.geometry), BlockCount: e.countBlocks()}, e.shards)
	if err != nil {
		return err
	}
	e.row = row
	return e.checkRow(row)
}

func (e *Extent) checkRow(row *clusterpb.Extent) error {
	if row.GetState() != clusterpb.Extent_SEALED || row.BlockCount != e.countBlocks() || row.Geometry != uint32(e.geometry) || !row.MissingSlots().IsEmpty() {
		return fmt.Errorf("%w: extent %#x has the row {%v}, expected %d sealed blocks on every slot", extent.ErrUnavailable, e.row.Id, row, e.countBlocks())
	}
	return nil
}

// refreshState returns once the cached map and missingSlots have every change that is maxStateAge old. It repeats a slow
// read, because control can change while it waits.
func (e *Extent) refreshState(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, driveTimeout)
	defer cancel()
	for time.Since(e.refreshTime) >= maxStateAge {
		startTime := time.Now()
		var row *clusterpb.Extent
		var reads errgroup.Group
		reads.Go(func() (err error) {
			row, err = e.Table.GetExtent(ctx, e.row.Id)
			return err
		})
		reads.Go(func() error {
			_, err := e.Source.RefreshMap(ctx)
			return err
		})
		if err := cmp.Or(reads.Wait(), ctx.Err()); err != nil {
			return fmt.Errorf("read the map and the row of extent %#x: %w", e.row.Id, err)
		}
		e.missingSlots, e.refreshTime = row.MissingSlots(), startTime
	}
	return nil
}

// PrepareCommit evaluates the durability rule against the current map and the damage that control has recorded, and
// returns the epoch of the commit. It fails without a recent answer of control, so the cached map is current afterwards.
func (e *Extent) PrepareCommit(ctx context.Context) (epoch uint64, err error) {
	if err := e.refreshState(ctx); err != nil {
		return 0, err
	}
	clusterMap := e.Source.Map()
	var intact erasure.SlotSet
	for slot, shard := range extent.LocateShards(clusterMap, e.row.Id) {
		if shard.DriveID == e.shards[slot].DriveID && clusterMap.IsDriveUsable(shard.DriveID) && !e.missingSlots.Contains(slot) {
			intact = intact.With(slot)
		}
	}
	if !e.geometry.CanAcknowledge(intact) {
		return 0, fmt.Errorf("%w: extent %#x with geometry %v remains only in slots %v", extent.ErrUnavailable, e.row.Id, e.geometry, intact)
	}
	return e.row.Epoch, nil
}

// Close ends the lease. It seals an unsealed extent as empty, or else leaves it to a recovery seal.
func (e *Extent) Close(ctx context.Context) {
	if e.row != nil && e.row.State == clusterpb.Extent_OPEN {
		if _, err := seal.RecordSeal(ctx, e.Dependencies, cluster.Seal{ExtentID: e.row.Id}, nil); err != nil {
			e.Logger.Debug("an abandoned output of the repacker was not sealed", "error", err)
		}
	}
	e.packer.mutex.Lock()
	defer e.packer.mutex.Unlock()
	delete(e.packer.leases, e)
}
