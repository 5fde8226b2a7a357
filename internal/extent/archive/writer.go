// Package archive stores labeled messages in recovery extents, and reads them back without control.
//
// A message is consecutive stripes of one extent, each with one record. The record's key is the label, and its
// version ID holds the index of the fragment and their count.
//
// Invariants:
//  1. Append returns only after every stripe of the message satisfies the durability rule.
//  2. A stripe is sent only after the previous one of its extent satisfies that rule. Only the last stripe of an
//     extent can therefore be incomplete, and a reader needs no seal to find the end.
//  3. A block is only ever written with one content. A writer that continues an extent after a failed append first
//     repeats that stripe and completes its message.
package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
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
	"github.com/tristore/tristore/internal/peerhealth"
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

// Writer appends messages to extents of one kind. Apart from spares, it allocates an extent only when it has a message.
// It is not safe for concurrent use, except where a method says so.
// The extents of a Writer that is dropped are sealed by recovery once the process ends.
type Writer struct {
	// MayUseReserve admits full drives while no placement group is writable without them.
	MayUseReserve bool

	config WriterConfig
	kind   cluster.ExtentKind
	// current is nil without an extent that takes appends. The retired extents wait for their seals.
	current         *openExtent
	retired         []*openExtent
	preferredGroups []uint32
	oldestDataMs    int64

	spares            sparePool
	hasWritableExtent atomic.Bool
	hasWrittenSpare   atomic.Bool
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
	// unwritten holds the fragments of the last message that do not satisfy the durability rule yet.
	unwritten []fragment
	// isFinal forbids further appends: the extent is fenced, or control may have recorded its seal.
	isFinal bool
}

// fragment is the record of one stripe. It keeps its checksums, whose seed is random, so that every attempt writes the same bytes.
type fragment struct {
	owner     format.Owner
	data      []byte
	checksums format.Checksums
}

// NewWriter returns a Writer of extents of kind.
func NewWriter(config WriterConfig, kind cluster.ExtentKind) *Writer {
	config.Dependencies = config.ApplyDefaults()
	return &Writer{config: config, kind: kind}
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
	defer w.assessExtents()
	chunks := slices.Collect(slices.Chunk(s2.Encode(nil, message), format.MaxRecordSize))
	for range maxAppendAttempts {
		if w.current == nil {
			if err := w.openExtent(ctx); err != nil {
				return Location{}, err
			}
		}
		if location, err = w.appendChunks(ctx, label, chunks); err == nil {
			return location, nil
		}
		w.current.isFinal = errors.Is(err, drive.ErrFenced)
		w.retireExtent()
	}
	return Location{}, err
}

func (w *Writer) appendChunks(ctx context.Context, label string, chunks [][]byte) (Location, error) {
	e := w.current
	if err := w.appendUnwritten(ctx); err != nil {
		return Location{}, err
	}
	location := Location{ExtentID: e.row.Id, Block: e.blockCount}
	for index, chunk := range chunks {
		owner := format.Owner{Key: label, VersionID: uint64(index)<<32 | uint64(len(chunks))}
		e.unwritten = append(e.unwritten, fragment{owner, chunk, format.ComputeChecksums(chunk)})
	}
	return location, w.appendUnwritten(ctx)
}

func (w *Writer) appendUnwritten(ctx context.Context) error {
	e := w.current
	for len(e.unwritten) > 0 {
		next := e.unwritten[0]
		record := format.Record{Owner: next.owner, Data: buffer.Get(len(next.data)), Checksums: next.checksums}
		copy(record.Data.Bytes, next.data)
		err := w.appendStripe(ctx, record)
		record.Data.Release()
		if err != nil {
			return err
		}
		e.unwritten = slices.Delete(e.unwritten, 0, 1)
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

// selectGeometry returns the preferred geometry that group can take now without the slots in silent, or zero, and its
// unavailable slots. With usesReserve, a drive counts as full only after it has refused an append.
func (w *Writer) selectGeometry(clusterMap *cluster.Map, group *clusterpb.Group, usesReserve bool, silent erasure.SlotSet) (erasure.Geometry, erasure.SlotSet) {
	health := w.config.Peers.AssessGroup(peerhealth.BackgroundAppend, clusterMap, group.DriveIds)
	if usesReserve {
		health.Full = health.Full.Intersect(health.Unavailable)
	}
	health.Unavailable = health.Unavailable.Union(silent)
	geometry, _ := extent.SelectGeometry(clusterMap, len(group.DriveIds), health)
	return geometry, health.Unavailable
}

// listUnwritableGroups returns the groups of clusterMap that can take no new extent.
func (w *Writer) listUnwritableGroups(clusterMap *cluster.Map, usesReserve bool) (groupIDs []uint32) {
	for _, group := range clusterMap.Groups {
		if geometry, _ := w.selectGeometry(clusterMap, group, usesReserve, erasure.SlotSet{}); geometry == 0 || cluster.IsWideGroup(group) {
			groupIDs = append(groupIDs, group.Id)
		}
	}
	return groupIDs
}

// openExtent sets w.current. It uses an earlier allocation only if control does not answer.
func (w *Writer) openExtent(ctx context.Context) error {
	isConnected := w.config.IsControlConnected()
	if !isConnected && w.openWithoutControl(ctx) {
		return nil
	}
	err := w.allocateExtent(ctx, false)
	if w.MayUseReserve && errors.Is(err, cluster.ErrNoWritableGroup) {
		err = w.allocateExtent(ctx, true)
	}
	if err != nil && isConnected && !w.config.IsControlConnected() && w.openWithoutControl(ctx) {
		return nil
	}
	return err
}

func (w *Writer) allocateExtent(ctx context.Context, usesReserve bool) error {
	clusterMap := w.config.Source.Map()
	request := cluster.AllocationRequest{
		WriterID: w.config.WriterID, Count: 1, Kind: w.kind, OldestDataMs: w.oldestDataMs, UseReserve: usesReserve,
		PreferredGroups: w.preferredGroups, AvoidedGroups: w.listUnwritableGroups(clusterMap, usesReserve),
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
	return w.startExtent(rows[0], usesReserve, erasure.SlotSet{})
}

// startExtent makes the unwritten extent of row the current one, or retires it. It omits the slots in silent.
func (w *Writer) startExtent(row *clusterpb.Extent, usesReserve bool, silent erasure.SlotSet) (err error) {
	// If a slot was replaced since the allocation, the group's fence rejects the appends.
	clusterMap := w.config.Source.Map()
	group := clusterMap.Groups[cluster.ExtentGroupID(row.Id)]
	e := &openExtent{row: row, openTime: time.Now(), usesReserve: usesReserve}
	e.geometry, e.unavailable = w.selectGeometry(clusterMap, group, usesReserve, silent)
	e.missing = e.geometry.Slots().Intersect(e.unavailable)
	e.appender = extent.Appender{
		Drives: w.config.Drives, Peers: w.config.Peers, Timeout: appendTimeout, StragglerTimeout: stragglerTimeout,
		Geometry: e.geometry, Shards: extent.LocateShards(clusterMap, e.row.Id), GroupGeneration: e.row.GroupGeneration,
		Class: drive.ClassClient,
	}
	w.current = e
	if e.geometry == 0 {
		err = fmt.Errorf("%w: slots %v of group %d are unavailable", extent.ErrUnavailable, e.unavailable, group.Id)
	} else {
		w.preferredGroups = []uint32{group.Id}
		e.encoder, err = erasure.NewEncoder(e.geometry)
	}
	if err != nil {
		e.isFinal = true
		w.retireExtent()
	}
	return err
}

func (w *Writer) retireExtent() {
	w.retired = append(w.retired, w.current)
	w.current = nil
}

// isSealDue reports whether the current extent is a spare, old or full, needs repair, or has lost or regained a drive.
func (w *Writer) isSealDue(maxAge time.Duration) bool {
	e := w.current
	clusterMap := w.config.Source.Map()
	group := clusterMap.Groups[cluster.ExtentGroupID(e.row.Id)]
	geometry, unavailable := w.selectGeometry(clusterMap, group, e.usesReserve, erasure.SlotSet{})
	payloadBytes := uint64(e.blockCount) * uint64(e.geometry.DataShards()) * drive.BlockSize
	return e.row.IsSpare || time.Since(e.openTime) >= maxAge || e.usesReserve && !w.MayUseReserve ||
		w.config.IsErasureDue != nil && w.config.IsErasureDue(e.row) ||
		payloadBytes >= clusterMap.Settings().ExtentMaxBytes ||
		group.Generation != e.row.GroupGeneration ||
		geometry != e.geometry || unavailable != e.unavailable || !e.missing.Subtract(e.unavailable).IsEmpty()
}

// SealDueExtents seals the extents that should take no more appends. Call it every few seconds. While control is
// unreachable, the current extent stays in use, because no other one could be allocated.
func (w *Writer) SealDueExtents(ctx context.Context, maxAge time.Duration) error {
	defer w.assessExtents()
	if !w.config.IsControlConnected() {
		return nil
	}
	if w.current != nil && w.isSealDue(maxAge) {
		w.retireExtent()
	}
	for len(w.retired) > 0 {
		e := w.retired[0]
		e.isFinal = true
		shape := cluster.Seal{ExtentID: e.row.Id, Geometry: uint32(e.geometry), BlockCount: e.blockCount, MissingSlots: e.missing}
		// The drives release their preallocated space unaided.
		if _, err := seal.RecordSeal(ctx, w.config.Dependencies, shape, nil); err != nil && !errors.Is(err, cluster.ErrExtentNotFound) {
			return err
		}
		w.retired = w.retired[1:]
	}
	return nil
}
