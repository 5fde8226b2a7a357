// Package archive stores labeled messages in recovery extents, and reads them back without control.
//
// A message is consecutive stripes of one extent, each with one record. The record's key is the label, and its
// version ID holds the index of the fragment and their count.
//
// Invariants:
//  1. Append returns only after every stripe of the message satisfies the durability rule.
//  2. A stripe is sent only after the previous one of its extent satisfies that rule. Only the last stripe of an
//     extent can therefore be incomplete, and a reader needs no seal to find the end.
package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/seal"
)

const (
	appendTimeout = 3 * time.Second
	// stragglerTimeout is how long a durable stripe waits for its remaining slots, which otherwise need repair.
	stragglerTimeout = time.Second
	// maxAppendAttempts lets a message pass through the failure of a site, which the first attempt discovers.
	maxAppendAttempts = 3
)

// WriterConfig configures a Writer.
type WriterConfig struct {
	extent.Dependencies
	// WriterID is that of the node's heartbeats.
	WriterID uint64
	// IsControlConnected reports whether control is likely to answer.
	IsControlConnected func() bool
	// IsErasureDue, if set, selects further extents that SealDueExtents seals.
	IsErasureDue func(row *clusterpb.Extent) bool
}

// Location addresses a message.
type Location struct {
	ExtentID uint64
	Block    uint32
}

// Writer appends messages to extents of one kind. It allocates an extent only when it has a message. It is not
// safe for concurrent use. The extents of a Writer that is dropped are sealed by recovery once the process ends.
type Writer struct {
	// MayUseReserve admits full drives while no placement group is writable without them.
	MayUseReserve bool

	config WriterConfig
	kind   cluster.ExtentKind
	health *extent.DriveHealth
	// current is nil without an extent that takes appends. The retired extents wait for their seals.
	current         *openExtent
	retired         []*openExtent
	preferredGroups []uint32
	oldestDataMs    int64
}

type openExtent struct {
	row      *clusterpb.Extent
	geometry erasure.Geometry
	encoder  *erasure.Encoder
	appender extent.Appender
	openTime time.Time
	// unavailable holds the slots that were so at openTime, and missing those that lack a stripe.
	unavailable, missing erasure.SlotSet
	blockCount           uint32
	usesReserve          bool
}

// NewWriter returns a Writer of extents of kind.
func NewWriter(config WriterConfig, kind cluster.ExtentKind) *Writer {
	config.Dependencies = config.ApplyDefaults()
	return &Writer{config: config, kind: kind, health: extent.NewDriveHealth(config.Dependencies)}
}

// SetOldestDataTime declares that the following messages can hold objects that were deleted since the cluster time
// timeMs. They go to an extent that a later erasure covers.
func (w *Writer) SetOldestDataTime(timeMs int64) {
	w.oldestDataMs = timeMs
	if w.current != nil && w.current.row.ErasedBeforeMs > timeMs {
		w.retireExtent()
	}
}

// Append compresses and stores message. After an error it may have been stored, and otherwise more than once.
func (w *Writer) Append(ctx context.Context, label string, message []byte) (location Location, err error) {
	fragments := slices.Collect(slices.Chunk(s2.Encode(nil, message), format.MaxRecordSize))
	for range maxAppendAttempts {
		if w.current == nil {
			if err := w.openExtent(ctx); err != nil {
				return Location{}, err
			}
		}
		location = Location{ExtentID: w.current.row.Id, Block: w.current.blockCount}
		err = w.appendFragments(ctx, label, fragments)
		if err == nil {
			return location, nil
		}
		w.retireExtent()
	}
	return Location{}, err
}

func (w *Writer) appendFragments(ctx context.Context, label string, fragments [][]byte) error {
	for index, fragment := range fragments {
		record := format.Record{
			Owner:     format.Owner{Key: label, VersionID: uint64(index)<<32 | uint64(len(fragments))},
			Data:      buffer.Get(len(fragment)),
			Checksums: format.ComputeChecksums(fragment),
		}
		copy(record.Data.Bytes, fragment)
		err := w.appendStripe(ctx, record)
		record.Data.Release()
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) appendStripe(ctx context.Context, record format.Record) error {
	e := w.current
	records := []format.Record{record}
	header, entries := format.PlanStripe(e.row.Id, e.geometry, e.blockCount, records)
	units := format.EncodeStripe(e.encoder, header, entries, records)
	synced, err := e.appender.AppendStripe(ctx, e.blockCount, units, e.geometry.Slots().Subtract(e.missing))
	if !e.geometry.CanAcknowledge(synced) {
		return fmt.Errorf("append the stripe at block %d of extent %#x: %w: only slots %v synced it: %w", e.blockCount, e.row.Id, extent.ErrUnavailable, synced, err)
	}
	e.missing = e.geometry.Slots().Subtract(synced)
	e.blockCount += header.BlockCount
	return nil
}

// selectGeometry returns the preferred geometry that group can take now, or zero, and its unavailable slots.
// With usesReserve, a drive counts as full only after it has refused an append.
func (w *Writer) selectGeometry(clusterMap *cluster.Map, group *clusterpb.Group, usesReserve bool) (erasure.Geometry, erasure.SlotSet) {
	width := len(group.DriveIds)
	unavailable, full := w.health.AssessGroup(clusterMap, group.DriveIds)
	if usesReserve {
		unavailable, full = w.health.AssessSlots(clusterMap, group.DriveIds, erasure.AllSlots(width))
	}
	geometry, _ := extent.SelectGeometryForSlots(clusterMap, width, unavailable, full)
	return geometry, unavailable
}

func (w *Writer) openExtent(ctx context.Context) error {
	err := w.allocateExtent(ctx, false)
	if w.MayUseReserve && errors.Is(err, cluster.ErrNoWritableGroup) {
		return w.allocateExtent(ctx, true)
	}
	return err
}

func (w *Writer) allocateExtent(ctx context.Context, usesReserve bool) error {
	request := cluster.AllocationRequest{
		WriterID: w.config.WriterID, Count: 1, Kind: w.kind, PreferredGroups: w.preferredGroups, OldestDataMs: w.oldestDataMs, UseReserve: usesReserve,
	}
	clusterMap := w.config.Source.Map()
	for _, group := range clusterMap.Groups {
		if geometry, _ := w.selectGeometry(clusterMap, group, usesReserve); geometry == 0 || cluster.IsWideGroup(group) {
			request.AvoidedGroups = append(request.AvoidedGroups, group.Id)
		}
	}
	if len(request.AvoidedGroups) == len(clusterMap.Groups) {
		return cluster.ErrNoWritableGroup
	}
	ctx, cancel := context.WithTimeout(ctx, extent.ControlTimeout)
	defer cancel()
	rows, err := w.config.Table.AllocateExtents(ctx, request)
	if err != nil {
		return fmt.Errorf("allocate a recovery extent: %w", err)
	}
	// If a slot was replaced since the allocation, the group's fence rejects the appends.
	clusterMap = w.config.Source.Map()
	group := clusterMap.Groups[cluster.ExtentGroupID(rows[0].Id)]
	e := &openExtent{row: rows[0], openTime: time.Now(), usesReserve: usesReserve}
	e.geometry, e.unavailable = w.selectGeometry(clusterMap, group, usesReserve)
	e.missing = e.geometry.Slots().Intersect(e.unavailable)
	e.appender = extent.Appender{
		Drives: w.config.Drives, Health: w.health, Timeout: appendTimeout, StragglerTimeout: stragglerTimeout,
		Geometry: e.geometry, Shards: extent.LocateShards(clusterMap, e.row.Id), GroupGeneration: e.row.GroupGeneration,
		Class: drive.ClassClient,
	}
	w.current = e
	if e.geometry == 0 {
		w.retireExtent()
		return fmt.Errorf("%w: slots %v of group %d are unavailable", extent.ErrUnavailable, e.unavailable, group.Id)
	}
	w.preferredGroups = []uint32{group.Id}
	e.encoder, err = erasure.NewEncoder(e.geometry)
	if err != nil {
		w.retireExtent()
	}
	return err
}

func (w *Writer) retireExtent() {
	w.retired = append(w.retired, w.current)
	w.current = nil
}

// isSealDue reports whether the current extent is old or full, needs repair, or has lost or regained a drive.
func (w *Writer) isSealDue(maxAge time.Duration) bool {
	e := w.current
	clusterMap := w.config.Source.Map()
	group := clusterMap.Groups[cluster.ExtentGroupID(e.row.Id)]
	geometry, unavailable := w.selectGeometry(clusterMap, group, e.usesReserve)
	payloadBytes := uint64(e.blockCount) * uint64(e.geometry.DataShards()) * drive.BlockSize
	return time.Since(e.openTime) >= maxAge || e.usesReserve && !w.MayUseReserve ||
		w.config.IsErasureDue != nil && w.config.IsErasureDue(e.row) ||
		payloadBytes >= clusterMap.Settings().ExtentMaxBytes ||
		group.Generation != e.row.GroupGeneration ||
		geometry != e.geometry || unavailable != e.unavailable || !e.missing.Subtract(e.unavailable).IsEmpty()
}

// SealDueExtents seals the extents that should take no more appends. Call it every few seconds. While control is
// unreachable, the current extent stays in use, because no other one could be allocated.
func (w *Writer) SealDueExtents(ctx context.Context, maxAge time.Duration) error {
	if !w.config.IsControlConnected() {
		return nil
	}
	if w.current != nil && w.isSealDue(maxAge) {
		w.retireExtent()
	}
	for len(w.retired) > 0 {
		e := w.retired[0]
		shape := cluster.Seal{ExtentID: e.row.Id, Geometry: uint32(e.geometry), BlockCount: e.blockCount, MissingSlots: e.missing}
		// The drives release their preallocated space unaided.
		if _, err := seal.RecordSeal(ctx, w.config.Dependencies, shape, nil); err != nil && !errors.Is(err, cluster.ErrExtentNotFound) {
			return err
		}
		w.retired = w.retired[1:]
	}
	return nil
}
