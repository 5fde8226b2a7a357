package rangestate

import (
	"fmt"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// Each row that is read costs allocations.
func TestRelocationOfAVersionReadsNoOtherVersion(t *testing.T) {
	const versionCount, relocationCount, maxAllocationCount = 2000, 10, 500
	r := newProposer(t)
	r.setVersioning(clusterpb.Versioning_VERSIONING_ENABLED)
	makeLocator := func(extentID, versionID uint64) *clusterpb.Locator {
		return &clusterpb.Locator{ExtentId: extentID, Offset: uint32(versionID), Length: 1}
	}
	for id := uint64(1); id <= versionCount; id++ {
		row := indexpb.EncodeRow(&indexpb.Object{VersionId: id, Locators: []*clusterpb.Locator{makeLocator(1, id)}})
		r.changeHistory(indexpb.Status_CREATED_VERSION, &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Row: row})
	}
	relocateVersion := func(expected indexpb.Status, id, namedID uint64) {
		relocation := &indexpb.Relocation{OldLocators: []*clusterpb.Locator{makeLocator(1, id)}, NewLocator: makeLocator(2, id), VersionId: namedID}
		r.changeHistory(expected, &indexpb.Mutation{Kind: indexpb.Mutation_RELOCATE, Arguments: &indexpb.Arguments{Relocations: []*indexpb.Relocation{relocation}}})
	}
	nextID := uint64(versionCount) // The current version is first.
	if actual := testing.AllocsPerRun(relocationCount-1, func() {
		relocateVersion(indexpb.Status_OK, nextID, nextID)
		nextID--
	}); actual > maxAllocationCount {
		t.Errorf("a relocation took %.0f allocations, expected at most %d", actual, maxAllocationCount)
	}
	relocateVersion(indexpb.Status_OK, 1, 2)
	relocateVersion(indexpb.Status_CONDITION_FAILED, 1, 1)
	r.commitBatch()
	for extentID, expected := range map[uint64]int{1: versionCount - relocationCount - 1, 2: relocationCount + 1} {
		read := &indexpb.Read{Kind: indexpb.Read_REFERENCES, Key: historyKey, ExtentIds: []uint64{extentID}}
		if actual := len(r.executeRead(read).Details.Locators); actual != expected {
			t.Errorf("extent %d has %d references, expected %d", extentID, actual, expected)
		}
	}
}

func TestBucketDeletionDropsWholeUploadsInSteps(t *testing.T) {
	const uploadCount, partCount, rowLimit = 5, 2, 4
	r := newProposer(t)
	for upload := range uploadCount {
		uploadID := fmt.Append(nil, upload)
		r.changeHistory(indexpb.Status_OK, &indexpb.Mutation{
			Kind: indexpb.Mutation_CREATE_UPLOAD, Row: indexpb.EncodeRow(&indexpb.Upload{UploadId: uploadID}), Arguments: &indexpb.Arguments{UploadId: uploadID},
		})
		for number := uint32(1); number <= partCount; number++ {
			part := &indexpb.Part{Number: number, Locators: []*clusterpb.Locator{{ExtentId: 1, Length: 1}}}
			r.changeHistory(indexpb.Status_OK, &indexpb.Mutation{
				Kind: indexpb.Mutation_PUT_PART, Row: indexpb.EncodeRow(part), Arguments: &indexpb.Arguments{UploadId: uploadID, PartNumber: number},
			})
		}
	}
	for step, expectedBytes := range []uint64{2 * partCount, 2 * partCount, partCount} {
		arguments := &indexpb.Arguments{Marker: &indexpb.BucketMarker{State: indexpb.BucketMarker_DELETED, Attempt: 1}, UploadRowLimit: rowLimit}
		result := r.applyMutation(1, 0, &indexpb.Mutation{Kind: indexpb.Mutation_FINISH_BUCKET_DELETION, Key: historyKey, Arguments: arguments})
		if len(result.Released) != 1 || result.Released[0].Bytes != expectedBytes || result.Details.HasUploads != (step < 2) {
			t.Errorf("step %d has the result %v, expected %d released bytes", step, result, expectedBytes)
		}
	}
}
