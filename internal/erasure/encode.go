package erasure

import (
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// maxTileShards is the largest input and output count of the library's GFNI and AVX2 kernels. With one
// goroutine the library uses GFNI only for calls within this limit (journal/erasure-codec.md).
const maxTileShards = 10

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
	if err := checkShardLengths(shards, e.geometry.Slots(), len(shards[e.geometry.DataSlot(0)])); err != nil {
		return err
	}
	scratch := make([][]byte, 2*(len(e.tiles[0].inputs)+len(e.tiles[0].outputs))) // The first tile is the largest.
	for index := range e.tiles {
		if err := e.tiles[index].apply(shards, scratch); err != nil {
			return fmt.Errorf("encode geometry %v: %w", e.geometry, err)
		}
	}
	return nil
}

func (t *tile) apply(shards, scratch [][]byte) error {
	shardCount := len(t.inputs) + len(t.outputs)
	clear(scratch)
	inputs, outputs := scratch[:shardCount], scratch[shardCount:2*shardCount]
	if t.isInput == nil {
		outputs = inputs
	}
	for index, slot := range t.inputs {
		inputs[index] = shards[slot]
	}
	for index, slot := range t.outputs {
		outputs[len(t.inputs)+index] = shards[slot]
	}
	if t.isInput == nil {
		return t.kernel.Encode(inputs)
	}
	// DecodeIdx is the library's only entry to the kernels that add several inputs to several outputs.
	return t.kernel.(reedsolomon.Extensions).DecodeIdx(outputs, t.isInput, inputs)
}
