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
// Creating one takes up to milliseconds, so keep it.
type Encoder struct {
	geometry Geometry
	tiles    []tile
}

// tile multiplies a submatrix over GF(2^8) by the corresponding input shards.
type tile struct {
	inputs, outputs []int // slots
	kernel          reedsolomon.Encoder
	// isInput is nil for the first tile of a set of outputs, which overwrites them. Later tiles add to them.
	isInput []bool
	// endsHighBytes marks the last tile with the high bytes of coefficients. Its outputs are then multiplied by ω.
	endsHighBytes bool
}

// NewEncoder returns an encoder for geometry, or ErrInvalidGeometry.
func NewEncoder(geometry Geometry) (*Encoder, error) {
	if err := geometry.Validate(); err != nil {
		return nil, err
	}
	dataSlots := geometry.DataSlots()
	// One tile reads the data once, which is faster than saving multiplications in a second pass.
	fitsOneTile := geometry.ParitySlots().Count() <= maxTileShards
	var globalSlots SlotSet
	for slot := range geometry.ParitySlots().All() {
		if fitsOneTile || !geometry.CanDecodeLocally(slot, dataSlots.Union(globalSlots)) {
			globalSlots = globalSlots.With(slot)
		}
	}
	encoder := &Encoder{geometry: geometry}
	for _, outputs := range splitIntoTiles(globalSlots) {
		if err := encoder.addTiles(dataSlots, outputs); err != nil {
			return nil, err
		}
	}
	for slot := range geometry.ParitySlots().Subtract(globalSlots).All() {
		if err := encoder.addTiles(geometry.LocalSources(slot), []int{slot}); err != nil {
			return nil, err
		}
	}
	return encoder, nil
}

// addTiles appends the tiles that compute outputs from sources. With coefficients of two bytes, the sum
// is ω times the sum with their high bytes, plus the sum with their low bytes.
func (e *Encoder) addTiles(sources SlotSet, outputs []int) error {
	coefficients := make([][MaxWidth]element, len(outputs))
	highestByte := 0
	for row, output := range outputs {
		coefficients[row] = e.geometry.computeCoefficients(sources, output)
		if slices.ContainsFunc(coefficients[row][:], hasHighByte) {
			highestByte = 1
		}
	}
	firstTile := len(e.tiles)
	for byteIndex := highestByte; byteIndex >= 0; byteIndex-- {
		for _, inputs := range splitIntoTiles(sources) {
			matrix := make([][]byte, len(outputs))
			for row := range outputs {
				for _, input := range inputs {
					matrix[row] = append(matrix[row], byte(coefficients[row][input]>>(8*byteIndex)))
				}
			}
			kernel, err := reedsolomon.New(len(inputs), len(outputs), reedsolomon.WithCustomMatrix(matrix), reedsolomon.WithMaxGoroutines(1))
			if err != nil {
				return fmt.Errorf("create kernel for geometry %v: %w", e.geometry, err)
			}
			next := tile{inputs: inputs, outputs: outputs, kernel: kernel}
			if len(e.tiles) > firstTile {
				next.isInput = append(slices.Repeat([]bool{true}, len(inputs)), make([]bool, len(outputs))...)
			}
			e.tiles = append(e.tiles, next)
		}
		e.tiles[len(e.tiles)-1].endsHighBytes = byteIndex == 1
	}
	return nil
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
	if err := e.geometry.checkShardLengths(shards, e.geometry.Slots(), len(shards[e.geometry.DataSlot(0)])); err != nil {
		return err
	}
	scratch := make([][]byte, 4*maxTileShards)
	for index := range e.tiles {
		if err := e.tiles[index].apply(shards, scratch); err != nil {
			return fmt.Errorf("encode geometry %v: %w", e.geometry, err)
		}
		if e.tiles[index].endsHighBytes {
			for _, slot := range e.tiles[index].outputs {
				multiplyShardByOmega(shards[slot])
			}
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
