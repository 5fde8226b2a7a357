package repack

// maxPlanBytes bounds the memory that describes the records of one output: about 110,000 of them.
const maxPlanBytes = 48 << 20

// Limits bounds the memory of a node's repacker. The node also assesses extents by them, because a
// rewrite gains only what the node that executes it can achieve.
type Limits struct {
	payloadBytes int // Of one stripe.
	planBytes    int
}

// ComputeLimits gives a stripe a quarter of memoryLimit, and a plan a sixteenth. A stripe takes up to four times
// its payload: the records, and units of at most twice their size, in buffers with up to 25% of unused capacity.
func ComputeLimits(memoryLimit int64) Limits {
	return Limits{payloadBytes: int(memoryLimit / 4 / 4), planBytes: int(min(memoryLimit/16, maxPlanBytes))}
}
