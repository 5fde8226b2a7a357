package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
)

// probeTimeout is the time after which a drive is left out of an extent that is opened without control.
const probeTimeout = 2 * time.Second

// HasWritableExtent reports whether the next message would need no allocation, as of the last call of Append or
// SealDueExtents. It is safe for concurrent use.
func (w *Writer) HasWritableExtent() bool { return w.hasWritableExtent.Load() }

// HasWrittenSpare reports whether an extent that control takes for an empty spare may have a stripe. It is safe for concurrent use.
func (w *Writer) HasWrittenSpare() bool { return w.hasWrittenSpare.Load() }

func (w *Writer) assessExtents() {
	isSpare := func(e *openExtent) bool { return e != nil && e.row.IsSpare }
	w.hasWrittenSpare.Store(isSpare(w.current) || slices.ContainsFunc(w.retired, isSpare))
	clusterMap := w.config.Source.Map()
	w.hasWritableExtent.Store(w.current != nil ||
		slices.ContainsFunc(w.retired, func(e *openExtent) bool { return w.canResumeExtent(clusterMap, e, nil) }) ||
		slices.ContainsFunc(w.spares.listRows(), func(row *clusterpb.Extent) bool { return w.canStartExtent(clusterMap, row, nil) }))
}

// openWithoutControl sets w.current to a retired extent that has no seal yet or else to a spare, and reports whether one
// was writable. A failure that passes therefore costs no extent.
func (w *Writer) openWithoutControl(ctx context.Context) bool {
	isTooRecent := func(row *clusterpb.Extent) bool { return w.oldestDataMs != 0 && row.ErasedBeforeMs > w.oldestDataMs }
	spares := slices.DeleteFunc(w.spares.listRows(), isTooRecent)
	retired := slices.DeleteFunc(slices.Clone(w.retired), func(e *openExtent) bool { return e.isFinal || isTooRecent(e.row) })
	candidates := slices.Clone(spares)
	for _, e := range retired {
		candidates = append(candidates, e.row)
	}
	clusterMap := w.config.Source.Map()
	silent := w.findSilentSlots(ctx, clusterMap, candidates)
	for _, e := range retired {
		if w.canResumeExtent(clusterMap, e, silent) {
			w.retired = slices.DeleteFunc(w.retired, func(other *openExtent) bool { return other == e })
			w.current = e
			return true
		}
	}
	for _, row := range spares {
		if w.canStartExtent(clusterMap, row, silent) && w.spares.takeRow(row) && w.startExtent(row, w.MayUseReserve, silent[row.Id]) == nil {
			w.hasWrittenSpare.Store(true)
			return true
		}
	}
	return false
}

// findSilentSlots returns, by extent ID, the slots of rows whose drives do not answer a read. Without control the map shows
// no new failure, and the first stripe fixes the geometry of an extent.
func (w *Writer) findSilentSlots(ctx context.Context, clusterMap *cluster.Map, rows []*clusterpb.Extent) map[uint64]erasure.SlotSet {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	silent := map[uint64]erasure.SlotSet{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, row := range rows {
		for _, shard := range extent.LocateShards(clusterMap, row.Id) {
			probes.Go(func() {
				if _, err := w.config.Drives.ReadRecovery(ctx, shard, 0, 1); err != nil {
					mutex.Lock()
					defer mutex.Unlock()
					silent[row.Id] = silent[row.Id].With(shard.Slot)
				}
			})
		}
	}
	probes.Wait()
	return silent
}

// findCurrentGroup returns the group of row, or nil if it has fenced that extent.
func findCurrentGroup(clusterMap *cluster.Map, row *clusterpb.Extent) *clusterpb.Group {
	if group := clusterMap.Groups[cluster.ExtentGroupID(row.Id)]; group.GetGeneration() == row.GroupGeneration {
		return group
	}
	return nil
}

// canStartExtent reports whether some geometry fits the unwritten extent of row. silent is nil or a result of findSilentSlots.
func (w *Writer) canStartExtent(clusterMap *cluster.Map, row *clusterpb.Extent, silent map[uint64]erasure.SlotSet) bool {
	group := findCurrentGroup(clusterMap, row)
	if group == nil {
		return false
	}
	geometry, _ := w.selectGeometry(clusterMap, group, w.MayUseReserve, silent[row.Id])
	return geometry != 0
}

// canResumeExtent reports whether a stripe of the retired extent e can satisfy the durability rule.
func (w *Writer) canResumeExtent(clusterMap *cluster.Map, e *openExtent, silent map[uint64]erasure.SlotSet) bool {
	group := findCurrentGroup(clusterMap, e.row)
	if e.isFinal || group == nil {
		return false
	}
	_, unavailable := w.selectGeometry(clusterMap, group, e.usesReserve, silent[e.row.Id])
	return e.geometry.CanAcknowledge(e.geometry.Slots().Subtract(e.missing).Subtract(unavailable))
}
