package repack

// maxPlanBytes bounds the memory that describes the records of one output: about 110,000 of them.
const maxPlanBytes = 48 << 20

// Limits bounds the memory of a node's repacker. The node also assesses extents by them, because a
// rewrite gains only what a node can achieve.
type Limits struct {
	payloadBytes int // Of one stripe.
	planBytes    int
}

// ComputeLimits gives the stripes of a rewrite a quarter of memoryLimit, and its plan a sixteenth. A rewrite takes about four times
// the payload of a stripe: the records of the next one, and units of at most twice their size, in buffers with up to 25% of unused capacity.
func ComputeLimits(memoryLimit int64) Limits {
	return Limits{payloadBytes: int(memoryLimit / 4 / 4), planBytes: int(min(memoryLimit/16, maxPlanBytes))}
}
