package writer

import (
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

// markMissingLocked records that slots lack the unit at firstBlock.
func (e *openExtent) markMissingLocked(slots erasure.SlotSet, firstBlock uint32) {
	for slot := range slots.All() {
		if !e.missing.Contains(slot) || firstBlock < e.gapStarts[slot] {
			e.gapStarts[slot] = firstBlock
		}
	}
	e.missing = e.missing.Union(slots)
}

// listSkippedShardsLocked returns the prefixes that a backfill need not read.
func (e *openExtent) listSkippedShardsLocked() (shards []*clusterpb.SkippedShard) {
	for slot := range e.missing.Subtract(e.damaged).All() {
		if e.gapStarts[slot] > 0 && e.writer.config.Source.Map().Supports(release.SkippedShards) {
			shards = append(shards, &clusterpb.SkippedShard{Slot: uint32(slot), BlockCount: e.gapStarts[slot]})
		}
	}
	return shards
}
