package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/seal"
	"github.com/tristore/tristore/internal/release"
)

const (
	// spareCount is the number of new extents that a Writer can open in one outage of control.
	spareCount = 3
	// spareCheckInterval separates the reads that find the spares which control has sealed after the writer's lease ended.
	spareCheckInterval = 15 * time.Second
	// A spare's messages can be older than its allocation by its maximum age divided by backdatingDivisor.
	backdatingDivisor = 4
)

// sparePool holds allocated extents without a stripe.
//
// Two goroutines use it: one appends, and one allocates and seals, so that no append waits for those calls. Whichever
// removes a row from rows owns its extent. An extent that is sealed as empty has therefore never been written.
type sparePool struct {
	mutex sync.Mutex
	rows  []*clusterpb.Extent

	// Only RefillSpares and SealSpares use the following fields.
	unsealed  []*clusterpb.Extent
	checkTime time.Time
}

func (p *sparePool) listRows() []*clusterpb.Extent {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.rows)
}

func (p *sparePool) addRows(rows []*clusterpb.Extent) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.rows = append(p.rows, rows...)
}

// takeRow removes row, and reports whether the pool had it.
func (p *sparePool) takeRow(row *clusterpb.Extent) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.rows, row)
	if index >= 0 {
		p.rows = slices.Delete(p.rows, index, index+1)
	}
	return index >= 0
}

// discardRows moves those of rows that the pool still has to p.unsealed.
func (p *sparePool) discardRows(rows []*clusterpb.Extent) {
	for _, row := range rows {
		if p.takeRow(row) {
			p.unsealed = append(p.unsealed, row)
		}
	}
}

// RefillSpares keeps spareCount recent extents in writable groups, for the time in which control is unavailable. Call it
// every few seconds with the cluster time. It may run concurrently with every method except SealSpares.
func (w *Writer) RefillSpares(ctx context.Context, now time.Time) error {
	clusterMap := w.config.Source.Map()
	if !clusterMap.Supports(release.SpareLogExtents) || !clusterMap.HasErasurePeriod() || !w.config.IsControlConnected() {
		return nil
	}
	if time.Since(w.spares.checkTime) >= spareCheckInterval {
		rows := w.spares.listRows()
		isOpen, err := w.findOpenSpares(ctx, rows)
		if err != nil {
			return err
		}
		w.spares.discardRows(slices.DeleteFunc(rows, func(row *clusterpb.Extent) bool { return isOpen[row.Id] }))
		w.spares.checkTime = time.Now()
	}
	var obsolete, unwritable, useful []*clusterpb.Extent
	for _, row := range w.spares.listRows() {
		switch {
		case clusterMap.IsSpareObsolete(row, now.UnixMilli(), clusterMap.ComputeMaxSpareAge()):
			obsolete = append(obsolete, row)
		case !w.canStartExtent(clusterMap, row, nil):
			unwritable = append(unwritable, row)
		default:
			useful = append(useful, row)
		}
	}
	// The replacements come first, because control may be failing.
	allocated, err := w.allocateSpares(ctx, clusterMap, useful, now)
	if err != nil && !errors.Is(err, cluster.ErrNoWritableGroup) {
		return fmt.Errorf("allocate %d spare recovery extents: %w", spareCount-len(useful), err)
	}
	w.spares.addRows(allocated)
	w.spares.discardRows(obsolete)
	w.spares.discardRows(unwritable[:min(len(unwritable), len(allocated))])
	return w.sealDiscardedSpares(ctx)
}

// SealSpares gives up all spares. It must not run concurrently with RefillSpares.
func (w *Writer) SealSpares(ctx context.Context) error {
	if !w.config.IsControlConnected() {
		return nil
	}
	w.spares.discardRows(w.spares.listRows())
	return w.sealDiscardedSpares(ctx)
}

// allocateSpares returns the extents that complete useful to spareCount, in other groups as far as possible.
func (w *Writer) allocateSpares(ctx context.Context, clusterMap *cluster.Map, useful []*clusterpb.Extent, now time.Time) ([]*clusterpb.Extent, error) {
	if len(useful) >= spareCount {
		return nil, nil
	}
	// A new leader also writes the changes that its predecessor has left, and an erasure must cover those.
	backdatingMs := clusterMap.ComputeMaxSpareAge().Milliseconds() / backdatingDivisor
	request := cluster.AllocationRequest{
		WriterID: w.config.WriterID, Count: spareCount - len(useful), Kind: w.kind, IsSpare: true, UseReserve: w.MayUseReserve,
		OldestDataMs:  max(now.UnixMilli()-backdatingMs, clusterMap.ComputeErasureCutoff(now.UnixMilli())),
		AvoidedGroups: w.listUnwritableGroups(clusterMap, w.MayUseReserve),
	}
	if len(request.AvoidedGroups) == len(clusterMap.Groups) {
		return nil, cluster.ErrNoWritableGroup
	}
	if len(request.AvoidedGroups)+len(useful) < len(clusterMap.Groups) {
		for _, row := range useful {
			request.AvoidedGroups = append(request.AvoidedGroups, cluster.ExtentGroupID(row.Id))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, extent.ControlTimeout)
	defer cancel()
	return w.config.Table.AllocateExtents(ctx, request)
}

// findOpenSpares returns the IDs of those of rows that control still has as spares of this writer.
func (w *Writer) findOpenSpares(ctx context.Context, rows []*clusterpb.Extent) (map[uint64]bool, error) {
	var extentIDs []uint64
	for _, row := range rows {
		extentIDs = append(extentIDs, row.Id)
	}
	ctx, cancel := context.WithTimeout(ctx, extent.ControlTimeout)
	defer cancel()
	current, err := w.config.Table.GetExtents(ctx, extentIDs)
	if err != nil {
		return nil, fmt.Errorf("read the rows of %d spare recovery extents: %w", len(rows), err)
	}
	isOpen := map[uint64]bool{}
	for _, row := range current {
		isOpen[row.Id] = row.IsSpare && row.WriterId == w.config.WriterID
	}
	return isOpen, nil
}

// sealDiscardedSpares reads the rows first, because a control group that was restored from copies may have issued their IDs again.
func (w *Writer) sealDiscardedSpares(ctx context.Context) error {
	isOpen, err := w.findOpenSpares(ctx, w.spares.unsealed)
	if err != nil {
		return err
	}
	for len(w.spares.unsealed) > 0 {
		if extentID := w.spares.unsealed[0].Id; isOpen[extentID] {
			if _, err := seal.RecordSeal(ctx, w.config.Dependencies, cluster.Seal{ExtentID: extentID}, nil); err != nil {
				return err
			}
		}
		w.spares.unsealed = w.spares.unsealed[1:]
	}
	return nil
}
