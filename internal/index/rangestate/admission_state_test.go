package rangestate

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// applyChecksummedPut applies an unconditional PUT, and returns its admission states.
func (r *testReplica) applyChecksummedPut(sequence uint64, modifiedMs int64, isAmbiguous bool) []AdmissionState {
	r.t.Helper()
	mutation := makeDatedMutation(indexpb.Mutation_PUT, sequence, sequence, modifiedMs, true)
	mutation.Ambiguous = isAmbiguous
	checksum := (&indexpb.WriterBatch{WriterId: 1}).ComputeMutationChecksum(mutation)
	r.logIndex++
	results, err := r.machine.Apply(r, EncodeChecksummedCommand(1, 0, checksum, mutation))
	if err != nil || len(results) != 1 || results[0].Status != indexpb.Status_OK {
		r.t.Fatalf("PUT %d returned %d results and error %v, expected one success", sequence, len(results), err)
	}
	return r.machine.admissionStates
}

func TestOnlyDamageToTheTimeFloorChangesTheAdmissionState(t *testing.T) {
	r := newTestStore(t, true).replicas[0]
	confirmed := r.applyChecksummedPut(1, 5000, false)
	if actual := r.applyChecksummedPut(2, 9000, false); !slices.Equal(actual, confirmed) || r.machine.dependsOnRows {
		t.Errorf("a PUT in a later second has the states %v, expected %v and no cross-check", actual, confirmed)
	}
	r.machine.timeFloor.TimeMs ^= 1 << 13
	if actual := r.applyChecksummedPut(3, 5000, false); slices.Equal(actual, confirmed) {
		t.Error("a PUT that follows a flipped bit of the time floor has a confirmed state")
	}
}

func TestRepeatedPutNeedsACrossCheck(t *testing.T) {
	r := newTestStore(t, true).replicas[0]
	r.applyChecksummedPut(1, 5000, false)
	if r.applyChecksummedPut(1, 5000, false); !r.machine.dependsOnRows {
		t.Error("a stored result needs no cross-check")
	}
	clear(r.machine.results.writers)
	if r.applyChecksummedPut(1, 5000, true); !r.machine.dependsOnRows {
		t.Error("a repeated PUT whose stored result is lost needs no cross-check")
	}
}
