package repack

// maxPlanBytes bounds the memory that describes the records of one output: about 110,000 of them.
const maxPlanBytes = 48 << 20

// Limits bounds the memory of a node's repacker. The node also assesses extents by them, because a
// rewrite gains only what a node can achieve.
type Limits struct {
	payloadBytes int // Of one stripe.
	planBytes    int
	// BatchCount batches are rewritten at once, so that one reads or relocates while another writes.
	BatchCount int
}

// memoryPerBatch is the memory limit that affords one batch with stripes of the full size.
const memoryPerBatch = 512 << 20

// maxBatchCount batches were measured on links of 1 Gbit/s (journal/rewrite-queue.md).
const maxBatchCount = 2

// ComputeLimits gives the stripes of all batches a quarter of memoryLimit, and a plan a sixteenth. A batch takes about four times
// the payload of a stripe: the records of the next one, and units of at most twice their size, in buffers with up to 25% of unused capacity.
func ComputeLimits(memoryLimit int64) Limits {
	batchCount := min(max(memoryLimit/memoryPerBatch, 1), maxBatchCount)
	return Limits{payloadBytes: int(memoryLimit / batchCount / 4 / 4), planBytes: int(min(memoryLimit/16, maxPlanBytes)), BatchCount: int(batchCount)}
}
