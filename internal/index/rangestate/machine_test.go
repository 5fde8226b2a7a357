package rangestate

import (
	"testing"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

var lowKey, highKey = indexkey.Encode(testBucketID, "a"), indexkey.Encode(testBucketID, "z")

func newProposer(t *testing.T) *testReplica { return newTestStore(t, true).replicas[0] }

// buildPut returns a PUT of an object whose version ID is sequence.
func buildPut(key []byte, sequence, epoch uint64) *indexpb.Mutation {
	return &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Key: key, Sequence: sequence, Epoch: epoch, Row: indexpb.EncodeRow(&indexpb.Object{VersionId: sequence})}
}

func buildFloorIncrease(key []byte, floor uint64) *indexpb.Mutation {
	return &indexpb.Mutation{Kind: indexpb.Mutation_RAISE_EPOCH_FLOOR, Key: key, Epoch: floor}
}

func TestMutationsOfOneCommandApplyInOrder(t *testing.T) {
	r := newProposer(t)
	creation := buildPut(lowKey, 3, 1)
	creation.Arguments = &indexpb.Arguments{IfAbsent: true}
	results, err := r.machine.Apply(r, EncodeCommand(1, 0, buildPut(lowKey, 1, 1), creation, buildPut(lowKey, 2, 1), buildPut(lowKey, 1, 1), buildPut([]byte("short"), 4, 1)))
	r.requireNoError(err)
	for i, expected := range []indexpb.Status{indexpb.Status_OK, indexpb.Status_CONDITION_FAILED, indexpb.Status_OK, indexpb.Status_OK, indexpb.Status_INVALID} {
		if results[i].Status != expected {
			t.Errorf("mutation %d has status %v, expected %v", i, results[i].Status, expected)
		}
	}
	r.requireVersionID(lowKey, 2)
}

func TestTruncatedCommandIsAnError(t *testing.T) {
	r := newProposer(t)
	command := EncodeCommand(1, 0, buildPut(lowKey, 1, 1))
	for length := range command {
		if _, err := r.machine.Apply(r, command[:length]); err == nil {
			t.Errorf("the first %d of %d bytes were applied without an error", length, len(command))
		}
	}
	r.requireVersionID(lowKey, 0)
}

func TestResultsSurviveARestartAtEveryJournalLength(t *testing.T) {
	const putCount = 3 * minJournalLength
	r := newProposer(t)
	for sequence := uint64(1); sequence <= putCount; sequence++ {
		r.requireStatus(indexpb.Status_OK, buildPut(lowKey, sequence, 1))
		r.restart()
	}
	for sequence := uint64(1); sequence < putCount; sequence++ {
		r.requireStatus(indexpb.Status_OK, buildPut(lowKey, sequence, 1))
		r.requireVersionID(lowKey, putCount)
	}
}

func TestWatermarkAndEpochFloorReplaceTheResultsBelowThem(t *testing.T) {
	r := newProposer(t)
	requireResultCount := func(expected int) {
		t.Helper()
		if actual := r.machine.results.resultCount; actual != expected {
			t.Fatalf("the range has %d results, expected %d", actual, expected)
		}
	}
	first, second := buildPut(lowKey, 1, 5), buildPut(lowKey, 2, 5)
	r.applyMutation(1, 1, first)
	r.applyMutation(1, 2, second)
	r.requireStatus(indexpb.Status_OK, buildFloorIncrease(lowKey, 5))
	r.restart()
	r.requireStatus(indexpb.Status_BELOW_WATERMARK, first)
	requireResultCount(1)
	r.requireStatus(indexpb.Status_OK, buildFloorIncrease(lowKey, 6))
	r.restart()
	r.requireStatus(indexpb.Status_BELOW_EPOCH_FLOOR, first)
	requireResultCount(0)
	r.requireVersionID(lowKey, 2)
}

func TestSplitDividesKeysAndCopiesResultsAndEpochFloor(t *testing.T) {
	parent := newProposer(t)
	parent.requireStatus(indexpb.Status_OK, buildFloorIncrease(lowKey, 5))
	parent.requireStatus(indexpb.Status_OK, buildPut(highKey, 1, 5))
	parent.requireStatus(indexpb.Status_OK, buildPut(highKey, 2, 5))
	child := parent.splitAt(highKey)

	parent.requireStatus(indexpb.Status_WRONG_OWNER, buildPut(highKey, 3, 5))
	child.requireStatus(indexpb.Status_WRONG_OWNER, buildPut(lowKey, 4, 5))
	if actual := parent.executeRead(&indexpb.Read{Kind: indexpb.Read_GET, Key: highKey}).Status; actual != indexpb.Status_WRONG_OWNER {
		t.Errorf("the parent's GET of the child's key has status %v, expected WRONG_OWNER", actual)
	}
	child.requireStatus(indexpb.Status_OK, buildPut(highKey, 1, 5))
	child.requireStatus(indexpb.Status_OK, buildFloorIncrease(highKey, 4))
	child.requireStatus(indexpb.Status_BELOW_EPOCH_FLOOR, buildPut(highKey, 5, 4))
	child.requireVersionID(highKey, 2)
	child.requireStatus(indexpb.Status_OK, buildPut(highKey, 3, 5))
	child.requireVersionID(highKey, 3)
}

func TestPutThatAClosingBucketRefusedCanBeRepeated(t *testing.T) {
	for decision, expected := range map[indexpb.BucketMarker_State]indexpb.Status{
		indexpb.BucketMarker_OPEN: indexpb.Status_OK, indexpb.BucketMarker_DELETED: indexpb.Status_BUCKET_DELETED,
	} {
		r := newProposer(t)
		r.requireStatus(indexpb.Status_OK, &indexpb.Mutation{Kind: indexpb.Mutation_BEGIN_BUCKET_DELETION, Key: lowKey})
		r.restart()
		r.requireStatus(indexpb.Status_BUCKET_CLOSING, buildPut(lowKey, 1, 1))
		r.requireStatus(indexpb.Status_OK, buildPut(indexkey.Encode(testBucketID+1, "a"), 2, 1))
		r.requireStatus(indexpb.Status_OK, &indexpb.Mutation{
			Kind: indexpb.Mutation_DECIDE_BUCKET_DELETION, Key: lowKey, Arguments: &indexpb.Arguments{Marker: &indexpb.BucketMarker{State: decision, Attempt: 1}},
		})
		r.requireStatus(expected, buildPut(lowKey, 1, 1))
	}
}
