package gc

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// Nothing trims the files of an empty extent, so they would delay an earlier erasure until their quarantine ends.
func TestOnlyFilesThatWillBeTrimmedCountAsUntrimmed(t *testing.T) {
	for blockCount, expected := range []int{0, 1, 0} {
		row := &clusterpb.Extent{State: clusterpb.Extent_SEALED, BlockCount: uint32(blockCount)}
		if actual := countUntrimmedFiles(row, []uint32{1, 2}, 0); actual != expected {
			t.Errorf("a seal of %d blocks has %d untrimmed files, expected %d", blockCount, actual, expected)
		}
	}
}
