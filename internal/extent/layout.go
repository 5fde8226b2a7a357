package extent

import (
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// blockRange is a half-open range of block indexes.
type blockRange struct{ start, end uint32 }

func (r blockRange) count() uint32 { return r.end - r.start }

func (r blockRange) contains(other blockRange) bool {
	return r.start <= other.start && other.end <= r.end
}

// extend returns the smallest range that contains both ranges. An empty r contributes nothing.
func (r blockRange) extend(other blockRange) blockRange {
	if r.count() == 0 {
		return other
	}
	return blockRange{min(r.start, other.start), max(r.end, other.end)}
}

// blockWindow holds consecutive blocks of one shard file.
type blockWindow struct {
	start uint32
	bytes []byte
}

func (w blockWindow) blocks() blockRange {
	return blockRange{w.start, w.start + uint32(len(w.bytes)/drive.BlockSize)}
}

// slice returns the bytes of blocks, which the window contains.
func (w blockWindow) slice(blocks blockRange) []byte {
	return w.bytes[int(blocks.start-w.start)*drive.BlockSize : int(blocks.end-w.start)*drive.BlockSize]
}

// stripeLayout maps the payload offsets of one stripe to the blocks of its data slots.
type stripeLayout struct {
	geometry erasure.Geometry
	blocks   blockRange
}

// newStripeLayout returns the smallest layout at block start that holds payloadSize bytes.
func newStripeLayout(geometry erasure.Geometry, start uint32, payloadSize int) stripeLayout {
	unitSize := computeHeaderSize(geometry) + (payloadSize+geometry.DataShards()-1)/geometry.DataShards()
	blockCount := (unitSize + drive.BlockPayloadSize - 1) / drive.BlockPayloadSize
	return stripeLayout{geometry, blockRange{start, start + uint32(blockCount)}}
}

func (l stripeLayout) unitCapacity() int {
	return int(l.blocks.count())*drive.BlockPayloadSize - computeHeaderSize(l.geometry)
}

func (l stripeLayout) capacity() int { return l.unitCapacity() * l.geometry.DataShards() }

// locate returns the slot and block of the payload byte at offset, and its index in that block.
func (l stripeLayout) locate(offset int) (slot int, block uint32, index int) {
	unitCapacity := l.unitCapacity()
	position := offset%unitCapacity + computeHeaderSize(l.geometry)
	return l.geometry.DataSlot(offset / unitCapacity), l.blocks.start + uint32(position/drive.BlockPayloadSize), position % drive.BlockPayloadSize
}

// segment is a range of blocks of one slot.
type segment struct {
	slot   int
	blocks blockRange
}

// findSegments returns the blocks that hold length payload bytes from offset, one segment per slot.
func (l stripeLayout) findSegments(offset, length int) []segment {
	var segments []segment
	unitCapacity := l.unitCapacity()
	for end := offset + length; offset < end; {
		next := min(end, (offset/unitCapacity+1)*unitCapacity)
		slot, first, _ := l.locate(offset)
		_, last, _ := l.locate(next - 1)
		segments = append(segments, segment{slot, blockRange{first, last + 1}})
		offset = next
	}
	return segments
}

// payloadCursor copies bytes to or from a stripe's payload, skipping unit headers and block trailers.
type payloadCursor struct {
	layout  stripeLayout
	windows []blockWindow // By slot. They contain every block that the cursor passes.
	offset  int
}

// advance returns the next contiguous payload bytes, at most limit, and moves past them.
func (c *payloadCursor) advance(limit int) []byte {
	slot, block, index := c.layout.locate(c.offset)
	length := min(limit, drive.BlockPayloadSize-index)
	c.offset += length
	return c.windows[slot].slice(blockRange{block, block + 1})[index : index+length]
}

func (c *payloadCursor) write(source []byte) {
	for len(source) > 0 {
		source = source[copy(c.advance(len(source)), source):]
	}
}

func (c *payloadCursor) read(destination []byte) {
	for len(destination) > 0 {
		destination = destination[copy(destination, c.advance(len(destination))):]
	}
}

// clearRemainder zeroes the payload from the cursor to the stripe's capacity.
func (c *payloadCursor) clearRemainder() {
	for capacity := c.layout.capacity(); c.offset < capacity; {
		clear(c.advance(capacity - c.offset))
	}
}
