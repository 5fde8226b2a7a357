package controlpb

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// ComputeChecksum returns the nonzero checksum of the fields of c that its sender sets.
func (c *Command) ComputeChecksum() uint64 {
	sent := c.CloneVT()
	sent.Checksum = 0
	sent.FormatVersion = 0
	sent.NowMs = 0
	sent.BucketIdIncrement = 0
	if allocation := sent.GetAllocate(); allocation != nil {
		allocation.Count = 0
		allocation.GroupIds = nil
	}
	encoded, err := sent.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode control command %T: %v", c.Operation, err))
	}
	return max(xxhash.Sum64(encoded), 1)
}

// IsDamaged reports whether c has a checksum that does not match.
func (c *Command) IsDamaged() bool { return c.Checksum != 0 && c.Checksum != c.ComputeChecksum() }
