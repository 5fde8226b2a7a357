package rangestate

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

func TestRepairOfRowsFromALogWithGaps(t *testing.T) {
	const keyCount, mutationsPerKey = 300, 12
	run := &modelRun{t: t, random: rand.New(rand.NewPCG(1, 1)), epoch: 1}
	recovered := newTestStore(t, true).replicas[0]
	var keys [][]byte
	for keyIndex := range keyCount {
		keys = append(keys, indexkey.Encode(testBucketID, fmt.Sprintf("%03d", keyIndex)))
	}
	run.proposer = newTestStore(t, true)
	source := run.proposer.replicas[0]
	for _, key := range keys {
		model := &keyModel{key: key, random: run.random}
		for range mutationsPerKey {
			run.sequence++
			run.versioning = 1 + run.versioning%2 // Enabled or suspended.
			configuration := &indexpb.BucketConfiguration{Version: run.sequence, Versioning: run.versioning}
			source.requireStatus(indexpb.Status_OK, &indexpb.Mutation{Kind: indexpb.Mutation_CONFIGURE_BUCKET, Key: key, Arguments: &indexpb.Arguments{Configuration: configuration}})
			mutation := &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Key: key, Sequence: run.sequence}
			model.applyRandomMutation(mutation, run.versioning)
			var batch Batch = source
			if run.random.IntN(3) > 0 {
				batch = loggedBatch{source, recovered}
			}
			_, err := source.machine.Apply(batch, EncodeCommand(1, run.sequence, mutation))
			source.requireNoError(err)
		}
	}

	counterKey := string(source.makeLocalKey([]byte{localVersionNumber}))
	completeRows := source.readAllRows()
	source.requireNoError(RepairRowsAfterGap(source))
	repairedRows := source.readAllRows()
	completeRows[counterKey] = repairedRows[counterKey]
	if !maps.Equal(repairedRows, completeRows) {
		t.Error("the repair changed the rows of a complete log")
	}
	expected := buildExpectedRows(recovered, keys)
	if maps.Equal(recovered.readAllRows(), expected) {
		t.Fatal("the gaps left nothing to repair")
	}
	recovered.requireNoError(RepairRowsAfterGap(recovered))
	recovered.restart()
	if actual, assigned := recovered.machine.versions.lastNumber.Number, source.machine.versions.lastNumber.Number; actual < assigned {
		t.Errorf("the last version number is %d, expected at least %d", actual, assigned)
	}
	actual := recovered.readAllRows()
	delete(actual, counterKey)
	for _, rowKey := range slices.AppendSeq(slices.Collect(maps.Keys(actual)), maps.Keys(expected)) {
		if actual[rowKey] != expected[rowKey] {
			t.Fatalf("row %q is %x, expected %x", rowKey, actual[rowKey], expected[rowKey])
		}
	}
}

// loggedBatch repeats the changes of rows in destination, as a recovery does with those that reached the change log.
type loggedBatch struct {
	Batch
	destination Batch
}

func (b loggedBatch) Set(key, value []byte) {
	b.Batch.Set(key, value)
	if key[0] == prefixObject { // The canonical encoding lets the test compare bytes.
		object := new(indexpb.Object)
		_ = indexpb.DecodeRow(value, object)
		value = indexpb.EncodeRow(object)
	}
	b.destination.Set(key, value)
}

func (b loggedBatch) DeleteRow(key, value []byte) {
	b.Set(key, value)
	b.Delete(key)
}

func (b loggedBatch) Delete(key []byte) {
	b.Batch.Delete(key)
	b.destination.Delete(key)
}

// buildExpectedRows returns the rows of a range that has the uploads of recovered, and its newest version with each ID.
func buildExpectedRows(recovered *testReplica, keys [][]byte) map[string]string {
	expected := newTestStore(recovered.t, true).replicas[0]
	recovered.requireNoError(recovered.Scan(makeUploadSpan(indexkey.Span{}), func(rowKey, row []byte) error {
		const partNumberSize = 4
		_, hasUpload, err := recovered.Get(rowKey[:len(rowKey)-partNumberSize])
		if _, isPart := parseUploadKey(rowKey); hasUpload || !isPart {
			expected.Set(rowKey, row)
		}
		return err
	}))
	for _, key := range keys {
		object, err := loadObject(recovered, key)
		recovered.requireNoError(err)
		newestByID := map[string]*indexpb.Object{}
		if object != nil {
			newestByID[object.FormatVersionID()] = object
		}
		isObjectCurrent := object != nil
		recovered.requireNoError(visitHistory(recovered, key, nil, func(version *indexpb.Object) error {
			isObjectCurrent = isObjectCurrent && version.VersionNumber <= object.VersionNumber
			if known := newestByID[version.FormatVersionID()]; known == nil || known.VersionNumber < version.VersionNumber {
				newestByID[version.FormatVersionID()] = version
			}
			return nil
		}))
		writer := change{machine: expected.machine, batch: expected, mutation: &indexpb.Mutation{Key: key}}
		for _, version := range newestByID {
			if version == object && isObjectCurrent {
				writer.setObjectRow(indexpb.EncodeRow(version))
			} else {
				writer.setHistoryRow(version)
			}
		}
		expected.requireNoError(writer.promoteNewestVersion(nil))
	}
	return expected.readAllRows()
}
