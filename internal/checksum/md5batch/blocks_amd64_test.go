package md5batch

import (
	"crypto/rand"
	"testing"

	"golang.org/x/sys/cpu"
)

// The other tests compare the selected function with crypto/md5.
func TestAVX2MatchesAVX512(t *testing.T) {
	if !cpu.X86.HasAVX512VL {
		t.Skip("the processor has no AVX-512")
	}
	var data [laneCount][1024]byte
	var inputs [laneCount]*byte
	for lane := range data {
		_, _ = rand.Read(data[lane][:])
		inputs[lane] = &data[lane][0]
	}
	var actual, expected laneStates
	hashBlocksAVX2(&actual, &inputs, len(data[0]))
	hashBlocksAVX512(&expected, &inputs, len(data[0]))
	if actual != expected {
		t.Fatalf("AVX2 computed the state %x, expected %x", actual, expected)
	}
}
