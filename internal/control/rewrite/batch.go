package rewrite

import (
	"cmp"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// maxUrgentInputCount spreads a backlog of small extents over the nodes, because each input costs several round trips to scan and
// to collect, whatever its size. The small outputs are merged later.
const maxUrgentInputCount = 32

// minSharedBatchBytes bounds the division of a backlog, because the outputs of small batches are copied again by a merge.
const minSharedBatchBytes = 64 << 20

// batch is the inputs whose records share an output.
type batch struct {
	// reason is COMPACT, REENCODE, ERASE or PACK. A batch of the last kind also takes inputs with the reason MERGE.
	reason    clusterpb.RepackReason
	inputs    []*clusterpb.Extent
	liveBytes uint64
}

func countLiveBytes(row *clusterpb.Extent) uint64 {
	return row.RecordBytes - min(row.GarbageBytes, row.RecordBytes)
}

// isFull accepts three quarters of outputBytes, so that a full input gets an output of its own.
func (b *batch) isFull(outputBytes uint64) bool { return b.liveBytes >= outputBytes/4*3 }

func (b *batch) addUntilFull(rows []*clusterpb.Extent, outputBytes uint64) {
	for _, row := range rows {
		if b.isFull(outputBytes) {
			return
		}
		b.inputs = append(b.inputs, row)
		b.liveBytes += countLiveBytes(row)
	}
}

// getBatchReason returns the reason of the batches that take an extent with reason.
func getBatchReason(reason clusterpb.RepackReason) clusterpb.RepackReason {
	if reason == clusterpb.RepackReason_MERGE {
		return clusterpb.RepackReason_PACK
	}
	return reason
}

// limitBatchBytes lowers outputBytes to a worker's part of rows, for the reasons whose backlog delays full redundancy or
// an erasure. A few workers would otherwise take the end of a backlog in full batches, while the others are idle.
func limitBatchBytes(reason clusterpb.RepackReason, rows []*clusterpb.Extent, outputBytes uint64, workerCount float64) uint64 {
	if reason != clusterpb.RepackReason_REENCODE && reason != clusterpb.RepackReason_ERASE {
		return outputBytes
	}
	var backlogBytes uint64
	for _, row := range rows {
		backlogBytes += countLiveBytes(row)
	}
	return min(outputBytes, max(uint64(float64(backlogBytes)/workerCount), minSharedBatchBytes))
}

// selectBatch returns the next batch from rows, which are due and have one batch reason. It has no inputs if the rows
// should wait for others: an output is partly filled only if it is urgent, or if an input is overdue.
func selectBatch(reason clusterpb.RepackReason, rows []*clusterpb.Extent, outputBytes uint64, isOverdue func(*clusterpb.Extent) bool) batch {
	byReason := map[clusterpb.RepackReason][]*clusterpb.Extent{}
	for _, row := range slices.SortedFunc(slices.Values(rows), func(a, b *clusterpb.Extent) int { return cmp.Compare(a.SealedMs, b.SealedMs) }) {
		byReason[row.RepackReason] = append(byReason[row.RepackReason], row)
	}
	selected := batch{reason: reason}
	due := byReason[reason]
	if reason != clusterpb.RepackReason_PACK {
		selected.addUntilFull(due[:min(len(due), maxUrgentInputCount)], outputBytes)
		return selected
	}

	selected.addUntilFull(due, outputBytes)
	packCount := len(selected.inputs)
	small := byReason[clusterpb.RepackReason_MERGE]
	slices.SortStableFunc(small, func(a, b *clusterpb.Extent) int { return cmp.Compare(countLiveBytes(a), countLiveBytes(b)) })
	selected.addUntilFull(small, outputBytes)
	// An extent is merged only if it grows by half, so a byte is copied a logarithmic number of times.
	for len(selected.inputs) > packCount {
		largestBytes := countLiveBytes(selected.inputs[len(selected.inputs)-1])
		if len(selected.inputs) > 1 && 2*selected.liveBytes >= 3*largestBytes {
			break
		}
		selected.inputs = selected.inputs[:len(selected.inputs)-1]
		selected.liveBytes -= largestBytes
	}
	if !selected.isFull(outputBytes) && !slices.ContainsFunc(selected.inputs, isOverdue) {
		return batch{}
	}
	return selected
}
