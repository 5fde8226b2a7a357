package rangestate

import (
	"errors"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// A damaged command must not stop the replicas, and must block every read until it is applied.
func TestEveryFlippedBitAfterTheFormatVersionIsDetected(t *testing.T) {
	batch := &indexpb.WriterBatch{WriterId: 3, Watermark: 1}
	var checksum uint64
	for sequence, name := range []string{"a", "b"} {
		mutation := &indexpb.Mutation{Kind: indexpb.Mutation_DELETE, Key: indexkey.Encode(1, name), Sequence: uint64(sequence), Epoch: 1}
		batch.Mutations = append(batch.Mutations, mutation)
		checksum += batch.ComputeMutationChecksum(mutation)
	}
	intact := EncodeChecksummedCommand(batch.WriterId, batch.Watermark, checksum, batch.Mutations...)
	if parsed, err := parseCommand(intact); err != nil || parsed.mutationCount != 2 {
		t.Fatalf("the intact command has %d mutations and error %v, expected 2 and none", parsed.mutationCount, err)
	}
	for bit := 8; bit < 8*len(intact); bit++ {
		damaged := slices.Clone(intact)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := parseCommand(damaged); !errors.Is(err, errDamagedCommand) {
			t.Errorf("bit %d: error is %v, expected %v", bit, err, errDamagedCommand)
		}
		if !new(ReadSet).IsAffectedBy(damaged) {
			t.Errorf("bit %d: the damaged command affects no read", bit)
		}
	}
}
