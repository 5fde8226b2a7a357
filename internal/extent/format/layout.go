package format

import (
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// BlockRange is a half-open range of block indexes.
type BlockRange struct{ Start, End uint32 }

func (r BlockRange) Count() uint32 { return r.End - r.Start }

func (r BlockRange) Contains(other BlockRange) bool {
	return r.Start <= other.Start && other.End <= r.End
}

// Touches reports whether the ranges overlap or are adjacent.
func (r BlockRange) Touches(other BlockRange) bool {
	return r.Start <= other.End && other.Start <= r.End
}

// Extend returns the smallest range that contains both ranges. An empty r contributes nothing.
func (r BlockRange) Extend(other BlockRange) BlockRange {
	if r.Count() == 0 {
		return other
	}
	return BlockRange{min(r.Start, other.Start), max(r.End, other.End)}
}

// BlockWindow holds consecutive blocks of one shard file.
type BlockWindow struct {
	Start uint32
	Bytes []byte
}

func (w BlockWindow) Blocks() BlockRange {
	return BlockRange{w.Start, w.Start + uint32(len(w.Bytes)/drive.BlockSize)}
}

// Slice returns the bytes of blocks, which the window contains.
func (w BlockWindow) Slice(blocks BlockRange) []byte {
	return w.Bytes[int(blocks.Start-w.Start)*drive.BlockSize : int(blocks.End-w.Start)*drive.BlockSize]
}

// StripeLayout maps the payload offsets of one stripe to the blocks of its data slots.
type StripeLayout struct {
	Geometry erasure.Geometry
	Blocks   BlockRange
}

// newStripeLayout returns the smallest layout at block start that holds payloadSize bytes.
func newStripeLayout(geometry erasure.Geometry, start uint32, payloadSize int) StripeLayout {
	unitSize := computeHeaderSize(geometry) + (payloadSize+geometry.DataShards()-1)/geometry.DataShards()
	blockCount := (unitSize + drive.BlockPayloadSize - 1) / drive.BlockPayloadSize
	return StripeLayout{geometry, BlockRange{start, start + uint32(blockCount)}}
}

func (l StripeLayout) unitCapacity() int {
	return int(l.Blocks.Count())*drive.BlockPayloadSize - computeHeaderSize(l.Geometry)
}

func (l StripeLayout) capacity() int { return l.unitCapacity() * l.Geometry.DataShards() }

// locate returns the slot and block of the payload byte at offset, and its index in that block.
func (l StripeLayout) locate(offset int) (slot int, block uint32, index int) {
	unitCapacity := l.unitCapacity()
	position := offset%unitCapacity + computeHeaderSize(l.Geometry)
	return l.Geometry.DataSlot(offset / unitCapacity), l.Blocks.Start + uint32(position/drive.BlockPayloadSize), position % drive.BlockPayloadSize
}

// Segment is a range of blocks of one slot.
type Segment struct {
	Slot   int
	Blocks BlockRange
}

// FindSegments returns the blocks that hold length payload bytes from offset, one segment per slot.
func (l StripeLayout) FindSegments(offset, length int) []Segment {
	var segments []Segment
	unitCapacity := l.unitCapacity()
	for end := offset + length; offset < end; {
		next := min(end, (offset/unitCapacity+1)*unitCapacity)
		slot, first, _ := l.locate(offset)
		_, last, _ := l.locate(next - 1)
		segments = append(segments, Segment{slot, BlockRange{first, last + 1}})
		offset = next
	}
	return segments
}

// PayloadCursor copies bytes to or from a stripe's payload, skipping unit headers and block trailers.
type PayloadCursor struct {
	Layout  StripeLayout
	Windows []BlockWindow // By slot. They contain every block that the cursor passes.
	Offset  int
}

// advance returns the next contiguous payload bytes, at most limit, and moves past them.
func (c *PayloadCursor) advance(limit int) []byte {
	slot, block, index := c.Layout.locate(c.Offset)
	length := min(limit, drive.BlockPayloadSize-index)
	c.Offset += length
	return c.Windows[slot].Slice(BlockRange{block, block + 1})[index : index+length]
}

func (c *PayloadCursor) write(source []byte) {
	for len(source) > 0 {
		source = source[copy(c.advance(len(source)), source):]
	}
}

func (c *PayloadCursor) Read(destination []byte) {
	for len(destination) > 0 {
		destination = destination[copy(destination, c.advance(len(destination))):]
	}
}

// clearRemainder zeroes the payload from the cursor to the stripe's capacity.
func (c *PayloadCursor) clearRemainder() {
	for capacity := c.Layout.capacity(); c.Offset < capacity; {
		clear(c.advance(capacity - c.Offset))
	}
}
