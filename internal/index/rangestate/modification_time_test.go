package rangestate

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

var datedKey = indexkey.Encode(testBucketID, "key")

// makeDatedMutation returns a mutation of this release, or of release 0.4.0, whose object has versionID.
func makeDatedMutation(kind indexpb.Mutation_Kind, sequence, versionID uint64, modifiedMs int64, isFinal bool) *indexpb.Mutation {
	return &indexpb.Mutation{
		Kind: kind, Key: datedKey, Sequence: sequence, ModifiedMs: modifiedMs, HasFinalTime: isFinal, TracksProvisionalTime: !isFinal,
		Row: indexpb.EncodeRow(&indexpb.Object{VersionId: versionID, ModifiedMs: modifiedMs}),
	}
}

func (r *testReplica) requireTime(versionID uint64, expectedMs int64, isProvisional bool) {
	r.t.Helper()
	version, _, err := loadVersion(r, datedKey, &indexpb.VersionSelector{HasVersionId: true, VersionId: versionID})
	r.requireNoError(err)
	if version.GetModifiedMs() != expectedMs || version.GetHasProvisionalTime() != isProvisional {
		r.t.Fatalf("version %d is {%v}, expected modified_ms %d and has_provisional_time %t", versionID, version, expectedMs, isProvisional)
	}
}

// newReplicaWithProvisionalTime returns a versioned range whose version 2 has the provisional time 1500.
func newReplicaWithProvisionalTime(t *testing.T) *testReplica {
	r := newTestStore(t, true).replicas[0]
	configuration := &indexpb.BucketConfiguration{Version: 1, Versioning: clusterpb.Versioning_VERSIONING_ENABLED}
	r.requireStatus(indexpb.Status_OK, &indexpb.Mutation{Kind: indexpb.Mutation_CONFIGURE_BUCKET, Key: datedKey, Arguments: &indexpb.Arguments{Configuration: configuration}})
	r.requireStatus(indexpb.Status_CREATED_VERSION, makeDatedMutation(indexpb.Mutation_PUT, 1, 1, 1000, false))
	r.requireStatus(indexpb.Status_CREATED_VERSION, makeDatedMutation(indexpb.Mutation_PUT, 2, 2, 1500, false))
	r.requireTime(2, 1500, true)
	return r
}

func TestMutationsOfThePreviousReleaseMoveAProvisionalTime(t *testing.T) {
	for _, next := range []*indexpb.Mutation{
		makeDatedMutation(indexpb.Mutation_CONFIRM_TIME, 3, 2, 4000, false), makeDatedMutation(indexpb.Mutation_PUT, 3, 3, 4000, false),
	} {
		r := newReplicaWithProvisionalTime(t)
		r.applyMutation(1, 0, next)
		r.requireTime(2, 2000, false)
	}
}

func TestProvisionalTimeOfThePreviousReleaseIsFinal(t *testing.T) {
	r := newReplicaWithProvisionalTime(t)
	r.requireStatus(indexpb.Status_CREATED_VERSION, makeDatedMutation(indexpb.Mutation_PUT, 3, 3, 4000, true))
	r.requireTime(2, 1500, false)
}

// The sequences span several checkpoints of the result table.
func TestRepeatedAttemptReportsItsRaisedTimeUntilTheWatermarkPassesIt(t *testing.T) {
	const writeCount = 3 * minJournalLength
	r := newTestStore(t, true).replicas[0]
	applyWrite := func(sequence uint64, leaderTimeMs int64) int64 {
		mutation := makeDatedMutation(indexpb.Mutation_PUT, sequence, sequence, 1000, true)
		mutation.LeaderTimeMs = leaderTimeMs
		return r.applyMutation(1, 0, mutation).Details.GetModifiedMs()
	}
	for sequence := range uint64(writeCount) {
		applyWrite(sequence, 2000+int64(sequence))
	}
	r = r.splitAt(datedKey)
	for sequence := range uint64(writeCount) {
		if actual, expected := applyWrite(sequence, 9000), 2000+int64(sequence); actual != expected {
			t.Fatalf("the repetition of sequence %d reported the time %d, expected %d", sequence, actual, expected)
		}
	}
	r.applyMutation(1, writeCount, &indexpb.Mutation{Kind: indexpb.Mutation_ADVANCE_TIME, Key: datedKey})
	if remaining := r.machine.results.writers[1].RaisedTimes; len(remaining) > 0 {
		t.Errorf("%d raised times remain below the watermark", len(remaining))
	}
}

// readCountingBatch counts the reads of rows.
type readCountingBatch struct {
	*testReplica
	readCount int
}

func (b *readCountingBatch) Get(key []byte) ([]byte, bool, error) {
	b.readCount++
	return b.testReplica.Get(key)
}

func (b *readCountingBatch) PeekCommitted(key []byte) ([]byte, bool, error) {
	b.readCount++
	return b.testReplica.PeekCommitted(key)
}

func TestFollowerReadsNoRowForAnUnconditionalPut(t *testing.T) {
	batch := &readCountingBatch{testReplica: newTestStore(t, false).replicas[0]}
	copied := makeDatedMutation(indexpb.Mutation_PUT, 2, 2, 1100, true)
	copied.Arguments = &indexpb.Arguments{ExpectsVersionId: new(false)}
	_, err := batch.machine.Apply(batch, EncodeCommand(1, 0, makeDatedMutation(indexpb.Mutation_PUT, 1, 1, 1000, true), copied))
	batch.requireNoError(err)
	if batch.readCount != 0 {
		t.Errorf("two PUTs read %d rows, expected none", batch.readCount)
	}
	batch.requireVersionID(datedKey, 2)
}
