package rangestate

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
)

const modelExtentCount = 3

// buildLocator returns the one-byte record that the model identifies by recordID.
func buildLocator(recordID uint64) *clusterpb.Locator {
	return &clusterpb.Locator{ExtentId: recordID % modelExtentCount, StripeBlock: uint32(recordID), Length: 1}
}

// modelRow is a version, a delete marker or a part.
type modelRow struct {
	versionID              uint64
	isNull, isDeleteMarker bool
	recordIDs              []uint64
}

// keyModel specifies the rows of one key. Each method that takes a mutation completes it, applies it to the model,
// and returns the expected status. The mutation's sequence serves as the ID of whatever it creates.
type keyModel struct {
	key      []byte
	random   *rand.Rand
	versions []modelRow // Newest first.
	// uploadID is nil without an incomplete upload. The part at index i has the number i+1.
	uploadID []byte
	parts    []modelRow
}

// findCurrentVersionID returns zero if GET finds no object.
func (k *keyModel) findCurrentVersionID() uint64 {
	if len(k.versions) == 0 || k.versions[0].isDeleteMarker {
		return 0
	}
	return k.versions[0].versionID
}

func (k *keyModel) listRecordIDs() (recordIDs []uint64) {
	for _, row := range slices.Concat(k.versions, k.parts) {
		recordIDs = append(recordIDs, row.recordIDs...)
	}
	slices.Sort(recordIDs)
	return recordIDs
}

func (k *keyModel) addVersion(version modelRow, versioning clusterpb.Versioning) indexpb.Status {
	version.isNull = versioning != clusterpb.Versioning_VERSIONING_ENABLED
	k.versions = slices.DeleteFunc(k.versions, func(other modelRow) bool { return other.isNull && version.isNull })
	if !version.isDeleteMarker || versioning != clusterpb.Versioning_VERSIONING_OFF {
		k.versions = slices.Insert(k.versions, 0, version)
	}
	switch versioning {
	case clusterpb.Versioning_VERSIONING_ENABLED:
		return indexpb.Status_CREATED_VERSION
	case clusterpb.Versioning_VERSIONING_SUSPENDED:
		return indexpb.Status_CREATED_NULL_VERSION
	default:
		return indexpb.Status_OK
	}
}

func (k *keyModel) applyRandomMutation(mutation *indexpb.Mutation, versioning clusterpb.Versioning) indexpb.Status {
	switch k.random.IntN(9) {
	case 0, 1:
		return k.putObject(mutation, versioning)
	case 2:
		mutation.Kind = indexpb.Mutation_DELETE
		mutation.Row = indexpb.EncodeRow(&indexpb.Object{VersionId: mutation.Sequence})
		return k.addVersion(modelRow{versionID: mutation.Sequence, isDeleteMarker: true}, versioning)
	case 3, 4:
		return k.deleteVersion(mutation)
	case 5:
		return k.relocateRecord(mutation)
	default:
		return k.advanceUpload(mutation, versioning)
	}
}

func (k *keyModel) putObject(mutation *indexpb.Mutation, versioning clusterpb.Versioning) indexpb.Status {
	id := mutation.Sequence
	mutation.Kind = indexpb.Mutation_PUT
	mutation.Row = indexpb.EncodeRow(&indexpb.Object{VersionId: id, Locators: []*clusterpb.Locator{buildLocator(id)}})
	if k.random.IntN(3) == 0 {
		mutation.Arguments = &indexpb.Arguments{IfAbsent: true}
		if k.findCurrentVersionID() != 0 {
			return indexpb.Status_CONDITION_FAILED
		}
	}
	return k.addVersion(modelRow{versionID: id, recordIDs: []uint64{id}}, versioning)
}

func (k *keyModel) deleteVersion(mutation *indexpb.Mutation) indexpb.Status {
	selector := &indexpb.VersionSelector{HasVersionId: true, VersionId: mutation.Sequence}
	mutation.Kind = indexpb.Mutation_DELETE_VERSION
	mutation.Arguments = &indexpb.Arguments{Selector: selector}
	index := k.random.IntN(len(k.versions) + 1)
	if index == len(k.versions) {
		return indexpb.Status_NOT_FOUND
	}
	version := k.versions[index]
	k.versions = slices.Delete(k.versions, index, index+1)
	selector.VersionId = version.versionID
	if version.isNull {
		selector.Reset()
	}
	if version.isDeleteMarker {
		return indexpb.Status_DELETED_MARKER
	}
	return indexpb.Status_OK
}

func (k *keyModel) relocateRecord(mutation *indexpb.Mutation) indexpb.Status {
	candidates := append(k.listRecordIDs(), k.random.Uint64N(mutation.Sequence))
	oldID := candidates[k.random.IntN(len(candidates))]
	mutation.Kind = indexpb.Mutation_RELOCATE
	mutation.Arguments = &indexpb.Arguments{Relocations: []*indexpb.Relocation{
		{OldLocators: []*clusterpb.Locator{buildLocator(oldID)}, NewLocator: buildLocator(mutation.Sequence)},
	}}
	for _, row := range slices.Concat(k.versions, k.parts) {
		if index := slices.Index(row.recordIDs, oldID); index >= 0 {
			row.recordIDs[index] = mutation.Sequence
			return indexpb.Status_OK
		}
	}
	return indexpb.Status_CONDITION_FAILED
}

func (k *keyModel) advanceUpload(mutation *indexpb.Mutation, versioning clusterpb.Versioning) indexpb.Status {
	id := mutation.Sequence
	mutation.Arguments = &indexpb.Arguments{UploadId: k.uploadID}
	switch choice := k.random.IntN(8); {
	case k.uploadID == nil && choice > 0:
		k.uploadID = fmt.Append(nil, id)
		mutation.Kind = indexpb.Mutation_CREATE_UPLOAD
		mutation.Arguments.UploadId = k.uploadID
		mutation.Row = indexpb.EncodeRow(&indexpb.Upload{UploadId: k.uploadID})
	case choice < 5:
		index := min(k.random.IntN(4), len(k.parts))
		mutation.Kind = indexpb.Mutation_PUT_PART
		mutation.Arguments.PartNumber = uint32(index + 1)
		mutation.Row = indexpb.EncodeRow(&indexpb.Part{Number: uint32(index + 1), VersionId: id, Locators: []*clusterpb.Locator{buildLocator(id)}})
		if k.uploadID == nil {
			return indexpb.Status_NO_SUCH_UPLOAD
		}
		k.parts = slices.Replace(k.parts, index, min(index+1, len(k.parts)), modelRow{versionID: id, recordIDs: []uint64{id}})
	case choice < 7:
		return k.completeUpload(mutation, versioning)
	default:
		mutation.Kind = indexpb.Mutation_ABORT_UPLOAD
		k.uploadID = nil
		k.parts = nil
	}
	return indexpb.Status_OK
}

func (k *keyModel) completeUpload(mutation *indexpb.Mutation, versioning clusterpb.Versioning) indexpb.Status {
	version := modelRow{versionID: mutation.Sequence}
	mutation.Kind = indexpb.Mutation_COMPLETE_UPLOAD
	mutation.Row = indexpb.EncodeRow(&indexpb.Object{VersionId: version.versionID})
	if k.random.IntN(4) == 0 {
		mutation.Arguments.Parts = []*indexpb.PartVersion{{Number: 1, VersionId: mutation.Sequence}}
		return indexpb.Status_PART_CHANGED
	}
	for index, part := range k.parts {
		if k.random.IntN(4) > 0 {
			mutation.Arguments.Parts = append(mutation.Arguments.Parts, &indexpb.PartVersion{Number: uint32(index + 1), VersionId: part.versionID})
			version.recordIDs = append(version.recordIDs, part.recordIDs...)
		}
	}
	k.uploadID = nil
	k.parts = nil
	return k.addVersion(version, versioning)
}
