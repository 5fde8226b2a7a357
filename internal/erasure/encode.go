package erasure

import (
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"
)

const (
	// maxTileShards is the largest input and output count of the library's GFNI and AVX2 kernels. With
	// one goroutine the library uses GFNI only for calls within this limit (journal/erasure-codec.md).
	maxTileShards = 10
	// encodeChunkBytes is the number of columns that pass through all tiles together, which keeps the
	// shards in the L2 cache between tiles.
	encodeChunkBytes = 16 << 10
)

// Encoder computes the parity of one geometry on the calling goroutine. It is safe for concurrent use.
// Creating one takes tens of microseconds, so keep it.
type Encoder struct {
	geometry Geometry
	tiles    []tile
}

// tile multiplies a submatrix of the parity matrix by the corresponding data shards.
type tile struct {
	inputs, outputs []int // slots
	kernel          reedsolomon.Encoder
	// isInput is nil for the first tile of a set of outputs, which overwrites them. Later tiles add to them.
	isInput []bool
}

// NewEncoder returns an encoder for geometry, or ErrInvalidGeometry.
func NewEncoder(geometry Geometry) (*Encoder, error) {
	if err := geometry.Validate(); err != nil {
		return nil, err
	}
	encoder := &Encoder{geometry: geometry}
	for _, outputs := range splitIntoTiles(geometry.ParitySlots()) {
		for inputIndex, inputs := range splitIntoTiles(geometry.DataSlots()) {
			matrix := make([][]byte, len(outputs))
			for row, output := range outputs {
				for _, input := range inputs {
					matrix[row] = append(matrix[row], computeCoefficient(geometry.DataSlots(), input, output))
				}
			}
			kernel, err := reedsolomon.New(len(inputs), len(outputs), reedsolomon.WithCustomMatrix(matrix), reedsolomon.WithMaxGoroutines(1))
			if err != nil {
				return nil, fmt.Errorf("create kernel for geometry %v: %w", geometry, err)
			}
			next := tile{inputs: inputs, outputs: outputs, kernel: kernel}
			if inputIndex > 0 {
				next.isInput = append(slices.Repeat([]bool{true}, len(inputs)), make([]bool, len(outputs))...)
			}
			encoder.tiles = append(encoder.tiles, next)
		}
	}
	return encoder, nil
}

// splitIntoTiles divides slots into the fewest runs of nearly equal length that a kernel accepts.
func splitIntoTiles(slots SlotSet) [][]int {
	tileCount := (slots.Count() + maxTileShards - 1) / maxTileShards
	return slices.Collect(slices.Chunk(slices.Collect(slots.All()), (slots.Count()+tileCount-1)/tileCount))
}

// Encode overwrites the parity shards. shards is indexed by slot; the entries of Geometry.Slots must
// have equal lengths, and those of an excluded site are ignored.
func (e *Encoder) Encode(shards [][]byte) error {
	if len(shards) != e.geometry.Width() {
		return fmt.Errorf("geometry %v needs %d shards, received %d", e.geometry, e.geometry.Width(), len(shards))
	}
	shardBytes := len(shards[e.geometry.DataSlot(0)])
	if err := checkShardLengths(shards, e.geometry.Slots(), shardBytes); err != nil {
		return err
	}
	scratch := make([][]byte, 4*maxTileShards)
	for start := 0; start < shardBytes; start += encodeChunkBytes {
		for index := range e.tiles {
			if err := e.tiles[index].apply(shards, start, min(start+encodeChunkBytes, shardBytes), scratch); err != nil {
				return fmt.Errorf("encode geometry %v: %w", e.geometry, err)
			}
		}
	}
	return nil
}

func (t *tile) apply(shards [][]byte, start, end int, scratch [][]byte) error {
	shardCount := len(t.inputs) + len(t.outputs)
	clear(scratch)
	inputs, outputs := scratch[:shardCount], scratch[shardCount:2*shardCount]
	if t.isInput == nil {
		outputs = inputs
	}
	for index, slot := range t.inputs {
		inputs[index] = shards[slot][start:end]
	}
	for index, slot := range t.outputs {
		outputs[len(t.inputs)+index] = shards[slot][start:end]
	}
	if t.isInput == nil {
		return t.kernel.Encode(inputs)
	}
	// DecodeIdx is the library's only entry to the kernels that add several inputs to several outputs.
	return t.kernel.(reedsolomon.Extensions).DecodeIdx(outputs, t.isInput, inputs)
}
