package rangestate

import (
	"bytes"
	"slices"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// maxLostVersionCount exceeds the version numbers that a range assigns in a gap. A later relocation logs such a
// version without the counter.
const maxLostVersionCount = 1 << 40

// RepairRowsAfterGap restores the invariants of a range that was recovered across a gap in its change log. Each row
// then has its last logged value, so the rows of one key can be from different times.
func RepairRowsAfterGap(batch Batch) error {
	if err := deletePartsWithoutUpload(batch); err != nil {
		return err
	}
	return repairVersionRows(batch)
}

func deletePartsWithoutUpload(batch Batch) error {
	var uploadKey []byte
	return scanUploadRows(batch, makeUploadSpan(GetSpan(batch.Descriptor())), func(rowKey []byte, part *indexpb.Part) error {
		if part == nil {
			uploadKey = bytes.Clone(rowKey)
		} else if !bytes.Equal(rowKey, makePartKey(uploadKey, part.Number)) {
			batch.Delete(rowKey)
		}
		return nil
	})
}

func repairVersionRows(batch Batch) error {
	var lastNumber indexpb.VersionNumber
	if _, err := loadRow(batch.GetLocal, []byte{localVersionNumber}, &lastNumber); err != nil {
		return err
	}
	lastNumber.Number += maxLostVersionCount
	batch.SetLocal([]byte{localVersionNumber}, indexpb.EncodeRow(&lastNumber))

	keys := GetSpan(batch.Descriptor())
	var repair versionRepair
	err := batch.Scan(makeHistorySpan(keys), func(rowKey, row []byte) error {
		version := new(indexpb.Object)
		if err := indexpb.DecodeRow(row, version); err != nil {
			return err
		}
		if key := parseTerminatedKey(rowKey); !bytes.Equal(key, repair.mutation.GetKey()) {
			if err := repair.finishKey(); err != nil {
				return err
			}
			if err := repair.beginKey(batch, key); err != nil {
				return err
			}
		}
		repair.addHistoryRow(version)
		return nil
	})
	if err != nil {
		return err
	}
	if err := repair.finishKey(); err != nil {
		return err
	}
	return batch.Scan(makeTerminatedSpan(prefixLookup, keys), func(rowKey, row []byte) error {
		return deleteLookupIfStale(batch, rowKey, row)
	})
}

// versionRepair examines the history of one key, newest first.
type versionRepair struct {
	change
	// object is the object row, or nil. isObjectSuperseded reports that the history has a newer version.
	object             *indexpb.Object
	isObjectSuperseded bool
	// nullVersion is the newest null version of the history.
	nullVersion *indexpb.Object
}

func (r *versionRepair) beginKey(batch Batch, key []byte) (err error) {
	*r = versionRepair{change: change{machine: new(Machine), batch: batch, mutation: &indexpb.Mutation{Key: key}}}
	r.object, err = loadObject(batch, key)
	return err
}

// addHistoryRow deletes version if the object row has it too, or if a newer null version has replaced it.
func (r *versionRepair) addHistoryRow(version *indexpb.Object) {
	isNewerThanObject := r.object == nil || version.VersionNumber > r.object.VersionNumber
	r.isObjectSuperseded = r.isObjectSuperseded || isNewerThanObject
	switch {
	case !version.HasVersionId && r.nullVersion != nil:
		r.deleteHistoryRow(version)
		r.setHistoryRow(r.nullVersion) // The two share the lookup row of their ID.
	case !isNewerThanObject && version.Selector().EqualVT(r.object.Selector()):
		r.deleteHistoryRow(version)
	case !version.HasVersionId:
		r.nullVersion = version
	}
}

func (r *versionRepair) finishKey() error {
	if r.mutation == nil {
		return nil
	}
	if r.object != nil && r.isObjectSuperseded {
		r.batch.Delete(r.makeObjectKey())
		if r.object.HasVersionId || r.nullVersion == nil {
			r.setHistoryRow(r.object)
		}
	}
	if r.nullVersion != nil {
		// The deletion of a later null version has also deleted the lookup row of this one.
		_, hasLookup, err := r.batch.Get(makeVersionLookupKey(r.mutation.Key, r.nullVersion.Selector()))
		if err != nil {
			return err
		}
		if !hasLookup {
			r.setHistoryRow(r.nullVersion)
		}
	}
	return r.promoteNewestVersion(nil)
}

func deleteLookupIfStale(batch Batch, rowKey, row []byte) error {
	var target indexpb.VersionNumber
	if err := indexpb.DecodeRow(row, &target); err != nil {
		return err
	}
	key := parseTerminatedKey(rowKey)
	version, err := loadObjectRow(batch.Get, makeHistoryKey(key, target.Number))
	if err != nil {
		return err
	}
	if version == nil || !slices.ContainsFunc(listLookupKeys(key, version), func(expected []byte) bool { return bytes.Equal(expected, rowKey) }) {
		batch.Delete(rowKey)
	}
	return nil
}
