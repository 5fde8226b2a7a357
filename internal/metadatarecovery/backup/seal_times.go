package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// findWrongSealTimes returns the extents that were sealed after nowMs, or long before an allocation that must
// have preceded the seal. The cluster time was then wrong, because the clocks of two sites were.
func findWrongSealTimes(rows map[uint64]*clusterpb.Extent, nowMs int64) (wrong []*clusterpb.Extent) {
	compareSequences := func(a, b *clusterpb.Extent) int {
		return cmp.Compare(cluster.GetExtentSequence(a.Id), cluster.GetExtentSequence(b.Id))
	}
	var allocatedMs int64
	for _, row := range slices.SortedFunc(maps.Values(rows), compareSequences) {
		allocatedMs = max(allocatedMs, cluster.DiscardFutureTime(row.ErasedBeforeMs, nowMs))
		if row.State == clusterpb.Extent_SEALED && (isFutureTime(row.SealedMs, nowMs) || isFutureTime(allocatedMs, row.SealedMs)) {
			wrong = append(wrong, row)
		}
	}
	return wrong
}

func isFutureTime(storedMs, nowMs int64) bool {
	return cluster.DiscardFutureTime(storedMs, nowMs) != storedMs
}

// resetSealTimes dates the seals of rows now, which keeps them for as long as they can be needed, and requests
// the checkpoints that replace them.
func (r *retention) resetSealTimes(ctx context.Context, rows []*clusterpb.Extent) error {
	if err := r.config.RequestCheckpoints(ctx); err != nil {
		return err
	}
	var updates errgroup.Group
	updates.SetLimit(concurrentExtentCount)
	nowMs := r.config.Clock.Now().UnixMilli()
	for _, row := range rows {
		updates.Go(func() error {
			_, err := cluster.ModifyExtent(ctx, r.config.Table, row, func(current *clusterpb.Extent) bool {
				current.SealedMs = nowMs
				return current.State == clusterpb.Extent_SEALED
			})
			return err
		})
	}
	return updates.Wait()
}
