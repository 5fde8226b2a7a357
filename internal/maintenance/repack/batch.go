package repack

import (
	"cmp"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// Batch is the inputs whose records share an output.
type Batch struct {
	// Reason is COMPACT, REENCODE, ERASE or PACK. A batch of the last kind also takes inputs with the reason MERGE.
	Reason    clusterpb.RepackReason
	Inputs    []*clusterpb.Extent
	liveBytes uint64
	// OutputGeometry is the result of Outage.ChooseOutputGeometry for every input.
	OutputGeometry erasure.Geometry
}

func countLiveBytes(row *clusterpb.Extent) uint64 {
	return row.RecordBytes - min(row.GarbageBytes, row.RecordBytes)
}

// isFull accepts three quarters of outputBytes, so that a full input gets an output of its own.
func (b *Batch) isFull(outputBytes uint64) bool { return b.liveBytes >= outputBytes/4*3 }

func (b *Batch) addUntilFull(rows []*clusterpb.Extent, outputBytes uint64) {
	for _, row := range rows {
		if b.isFull(outputBytes) {
			return
		}
		b.Inputs = append(b.Inputs, row)
		b.liveBytes += countLiveBytes(row)
	}
}

// GetBatchReason returns the reason of the batches that take row.
func GetBatchReason(row *clusterpb.Extent) clusterpb.RepackReason {
	if row.RepackReason == clusterpb.RepackReason_MERGE {
		return clusterpb.RepackReason_PACK
	}
	return row.RepackReason
}

// SelectBatchReason returns the reason of the next batch from rows. Compaction is first, because it frees the
// space that the others may lack.
func SelectBatchReason(rows []*clusterpb.Extent) clusterpb.RepackReason {
	for _, reason := range []clusterpb.RepackReason{clusterpb.RepackReason_COMPACT, clusterpb.RepackReason_REENCODE, clusterpb.RepackReason_ERASE} {
		if slices.ContainsFunc(rows, func(row *clusterpb.Extent) bool { return row.RepackReason == reason }) {
			return reason
		}
	}
	return clusterpb.RepackReason_PACK
}

// SelectBatch returns the next batch from rows, all of which are due. It has no inputs if the rows
// should wait for others: an output is partly filled only if it is urgent, or if an input is overdue.
func SelectBatch(rows []*clusterpb.Extent, outputBytes uint64, isOverdue func(*clusterpb.Extent) bool) Batch {
	byReason := map[clusterpb.RepackReason][]*clusterpb.Extent{}
	for _, row := range slices.SortedFunc(slices.Values(rows), func(a, b *clusterpb.Extent) int { return cmp.Compare(a.SealedMs, b.SealedMs) }) {
		byReason[row.RepackReason] = append(byReason[row.RepackReason], row)
	}
	batch := Batch{Reason: SelectBatchReason(rows)}
	batch.addUntilFull(byReason[batch.Reason], outputBytes)
	if batch.Reason != clusterpb.RepackReason_PACK {
		return batch
	}

	packCount := len(batch.Inputs)
	small := byReason[clusterpb.RepackReason_MERGE]
	slices.SortStableFunc(small, func(a, b *clusterpb.Extent) int { return cmp.Compare(countLiveBytes(a), countLiveBytes(b)) })
	batch.addUntilFull(small, outputBytes)
	// An extent is merged only if it grows by half, so a byte is copied a logarithmic number of times.
	for len(batch.Inputs) > packCount {
		largestBytes := countLiveBytes(batch.Inputs[len(batch.Inputs)-1])
		if len(batch.Inputs) > 1 && 2*batch.liveBytes >= 3*largestBytes {
			break
		}
		batch.Inputs = batch.Inputs[:len(batch.Inputs)-1]
		batch.liveBytes -= largestBytes
	}
	if !batch.isFull(outputBytes) && !slices.ContainsFunc(batch.Inputs, isOverdue) {
		return Batch{}
	}
	return batch
}
