package md5batch

import (
	"math"

	"golang.org/x/sys/cpu"
)

// sines is the table T of RFC 1321, section 3.4.
var sines = func() (table [64]uint32) { //nolint:unused // blocks_amd64.s reads it.
	for index := range table {
		table[index] = uint32(math.Abs(math.Sin(float64(index+1))) * (1 << 32))
	}
	return table
}()

//go:noescape
func hashBlocksAVX2(state *laneStates, inputs *[laneCount]*byte, length int)

//go:noescape
func hashBlocksAVX512(state *laneStates, inputs *[laneCount]*byte, length int)

func selectBlockFunction() blockFunction {
	if cpu.X86.HasAVX512VL {
		return hashBlocksAVX512
	}
	if cpu.X86.HasAVX2 {
		return hashBlocksAVX2
	}
	return nil
}
