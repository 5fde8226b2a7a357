package rangestate

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

const modelWriterCount = 3

// modelRun applies one random log to the model and to two stores. The proposer commits after each entry.
// The follower commits and restarts at random entries, and must end with the same bytes.
type modelRun struct {
	t                  *testing.T
	random             *rand.Rand
	proposer, follower *testStore
	keys               []*keyModel
	versioning         clusterpb.Versioning
	epoch, sequence    uint64
	epochFloors        map[*testReplica]uint64 // By the proposer's replica.
	watermarks         [modelWriterCount]uint64
	sent               []sentMutation
}

type sentMutation struct {
	*indexpb.Mutation
	model  *keyModel
	status indexpb.Status
}

func TestRandomLogsMatchTheModelOnEveryReplica(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			run := &modelRun{
				t: t, random: rand.New(rand.NewPCG(seed, 1)), proposer: newTestStore(t, true), follower: newTestStore(t, false),
				epoch: 1, epochFloors: map[*testReplica]uint64{},
			}
			// The names are prefixes of each other, and contain the bytes that row keys escape.
			for _, name := range []string{"a", "a\x00", "a\x00\x01", "a\x00\xff", "a\xff", "b"} {
				run.keys = append(run.keys, &keyModel{key: indexkey.Encode(testBucketID, name), random: run.random})
			}
			for range 1000 {
				run.executeRandomStep()
			}
			for _, model := range run.keys {
				run.checkKey(model)
			}
			if !maps.Equal(run.proposer.readAllRows(), run.follower.readAllRows()) {
				t.Error("the proposer and the follower have different rows")
			}
		})
	}
}

func (r *modelRun) executeRandomStep() {
	r.sequence++
	model := r.keys[r.random.IntN(len(r.keys))]
	owner := r.proposer.findOwner(model.key)
	switch choice := r.random.IntN(200); {
	case choice < 1 && !bytes.Equal(owner.descriptor.StartKey, model.key):
		r.epochFloors[owner.splitAt(model.key)] = r.epochFloors[owner]
		r.follower.findOwner(model.key).splitAt(model.key)
	case choice < 3:
		r.changeVersioning()
	case choice < 6:
		r.epoch++
		floor := r.epoch - r.random.Uint64N(min(r.epoch, 4))
		r.applyToStores(buildFloorIncrease(model.key, floor))
		r.epochFloors[owner] = max(r.epochFloors[owner], floor)
	case choice < 10:
		r.watermarks[r.random.IntN(modelWriterCount)] = r.sequence
	case choice < 15:
		r.checkReferenceScan()
	case choice < 50 && len(r.sent) > 0:
		r.applyDuplicate(r.sent[len(r.sent)-1-r.random.IntN(min(len(r.sent), 100))])
	default:
		r.applyNewMutation(model, r.epochFloors[owner])
	}
}

// applyToStores sends mutation from the writer that its sequence selects.
func (r *modelRun) applyToStores(mutation *indexpb.Mutation) *indexpb.Result {
	writerID := mutation.Sequence % modelWriterCount
	follower := r.follower.findOwner(mutation.Key)
	follower.applyMutation(writerID, r.watermarks[writerID], mutation)
	switch r.random.IntN(16) {
	case 0:
		follower.restart()
	case 1:
		follower.commitBatch()
	}
	proposer := r.proposer.findOwner(mutation.Key)
	defer proposer.commitBatch()
	return proposer.applyMutation(writerID, r.watermarks[writerID], mutation)
}

func (r *modelRun) changeVersioning() {
	if r.versioning == clusterpb.Versioning_VERSIONING_ENABLED {
		r.versioning = clusterpb.Versioning_VERSIONING_SUSPENDED
	} else {
		r.versioning = clusterpb.Versioning_VERSIONING_ENABLED
	}
	arguments := &indexpb.Arguments{Configuration: &indexpb.BucketConfiguration{Version: r.sequence, Versioning: r.versioning}}
	for _, model := range r.keys {
		r.applyToStores(&indexpb.Mutation{Kind: indexpb.Mutation_CONFIGURE_BUCKET, Key: model.key, Arguments: arguments})
	}
}

func (r *modelRun) applyNewMutation(model *keyModel, epochFloor uint64) {
	mutation := buildPut(model.key, r.sequence, r.epoch-r.random.Uint64N(2))
	previousRecordIDs := model.listRecordIDs()
	expected := indexpb.Status_BELOW_EPOCH_FLOOR
	if mutation.Epoch >= epochFloor {
		mutation.Row = nil
		expected = model.applyRandomMutation(mutation, r.versioning)
	}
	result := r.applyToStores(mutation)
	releasedBytes := 0
	for _, released := range result.Released {
		releasedBytes += int(released.Bytes)
	}
	expectedBytes := 0
	recordIDs := model.listRecordIDs()
	for _, recordID := range previousRecordIDs {
		if mutation.Kind != indexpb.Mutation_RELOCATE && !slices.Contains(recordIDs, recordID) {
			expectedBytes++
		}
	}
	if result.Status != expected || releasedBytes != expectedBytes {
		r.t.Fatalf("mutation {%v} has status %v and released %d bytes, expected %v and %d", mutation, result.Status, releasedBytes, expected, expectedBytes)
	}
	r.sent = append(r.sent, sentMutation{mutation, model, expected})
	r.checkKey(model)
}

// applyDuplicate requires no effect, and the first status or a rejection that the watermark or the floor justifies.
func (r *modelRun) applyDuplicate(sent sentMutation) {
	switch actual := r.applyToStores(sent.Mutation).Status; {
	case actual == sent.status:
	case actual == indexpb.Status_BELOW_WATERMARK && sent.Sequence < r.watermarks[sent.Sequence%modelWriterCount]:
	case actual == indexpb.Status_BELOW_EPOCH_FLOOR && sent.Epoch < r.epochFloors[r.proposer.findOwner(sent.Key)]:
	default:
		r.t.Fatalf("the duplicate of {%v} has status %v, expected %v", sent.Mutation, actual, sent.status)
	}
	r.checkKey(sent.model)
}

func (r *modelRun) checkKey(model *keyModel) {
	owner := r.proposer.findOwner(model.key)
	owner.requireVersionID(model.key, model.findCurrentVersionID())

	var versions []modelRow
	listing := &indexpb.Read{Kind: indexpb.Read_LIST_VERSIONS, Key: model.key, Prefix: model.key, Limit: uint32(len(model.versions) + 1), IncludesLocators: true}
	for _, listed := range owner.executeRead(listing).Details.Versions {
		if object := listed.Object; listed.Key == string(indexkey.Name(model.key)) {
			versions = append(versions, modelRow{object.VersionId, !object.HasVersionId, object.IsDeleteMarker, convertToRecordIDs(object.Locators)})
		}
	}
	if !slices.EqualFunc(versions, model.versions, func(a, b modelRow) bool { return reflect.DeepEqual(a, b) }) {
		r.t.Fatalf("step %d: key %s has the versions %+v, expected %+v", r.sequence, indexkey.Format(model.key), versions, model.versions)
	}

	read := &indexpb.Read{Kind: indexpb.Read_REFERENCES, Key: model.key, ExtentIds: r.chooseExtentIDs()}
	references := owner.executeRead(read).Details
	r.checkReferences(read, model, references.Locators)
	if references.EpochFloor != r.epochFloors[owner] {
		r.t.Fatalf("step %d: the epoch floor is %d, expected %d", r.sequence, references.EpochFloor, r.epochFloors[owner])
	}
}

func (r *modelRun) checkReferenceScan() {
	locators := map[string][]*clusterpb.Locator{}
	read := &indexpb.Read{Kind: indexpb.Read_SCAN_REFERENCES, Key: []byte{0}, Limit: 1 + r.random.Uint32N(4), ExtentIds: r.chooseExtentIDs()}
	for len(read.Key) > 0 {
		page := r.proposer.findOwner(read.Key).executeRead(read).Details
		for _, entry := range page.Keys {
			locators[entry.Key] = append(locators[entry.Key], entry.Locators...)
		}
		read.Key = page.NextKey
	}
	for _, model := range r.keys {
		r.checkReferences(read, model, locators[string(indexkey.Name(model.key))])
	}
}

func (r *modelRun) checkReferences(read *indexpb.Read, model *keyModel, locators []*clusterpb.Locator) {
	expected := slices.DeleteFunc(model.listRecordIDs(), func(recordID uint64) bool {
		return len(read.ExtentIds) > 0 && !slices.Contains(read.ExtentIds, buildLocator(recordID).ExtentId)
	})
	if actual := slices.Sorted(slices.Values(convertToRecordIDs(locators))); !slices.Equal(actual, expected) {
		r.t.Fatalf("step %d: %v of key %s in extents %v returned the records %v, expected %v", r.sequence, read.Kind, indexkey.Format(model.key), read.ExtentIds, actual, expected)
	}
}

// chooseExtentIDs returns a sorted subset of the extents. The empty one selects them all.
func (r *modelRun) chooseExtentIDs() (extentIDs []uint64) {
	for extentID := range uint64(modelExtentCount) {
		if r.random.IntN(3) == 0 {
			extentIDs = append(extentIDs, extentID)
		}
	}
	return extentIDs
}

func convertToRecordIDs(locators []*clusterpb.Locator) (recordIDs []uint64) {
	for _, locator := range locators {
		recordIDs = append(recordIDs, uint64(locator.StripeBlock))
	}
	return recordIDs
}
