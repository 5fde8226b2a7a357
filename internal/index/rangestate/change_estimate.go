package rangestate

import (
	"cmp"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

const (
	// rowOverheadBytes covers the suffix of a row key, the framing of its change, and the value of a lookup row.
	rowOverheadBytes = 48
	// versionedWriteCount is the most writes of one row in a versioned bucket: it can leave the history, enter the
	// object row, and leave that again.
	versionedWriteCount = 3
)

// ChangeEstimator estimates the bytes of existing rows that mutations write again or delete. The size of a
// mutation does not show them.
type ChangeEstimator struct {
	view View
	// hasPromotion holds the keys for which the promotion of a noncurrent version is counted.
	hasPromotion map[string]bool
}

// NewChangeEstimator returns an estimator for the mutations of one request.
func NewChangeEstimator(view View) *ChangeEstimator {
	return &ChangeEstimator{view: view, hasPromotion: map[string]bool{}}
}

// RewritesRows reports whether EstimateBytes can be above zero.
func RewritesRows(kind indexpb.Mutation_Kind, versioning clusterpb.Versioning) bool {
	switch kind {
	case indexpb.Mutation_PUT:
		return versioning != clusterpb.Versioning_VERSIONING_OFF
	case indexpb.Mutation_CREATE_UPLOAD, indexpb.Mutation_PUT_PART:
		return false
	default:
		return kind.HasIdentity()
	}
}

// EstimateBytes returns the estimate for a mutation that satisfies RewritesRows. versioning is that of its bucket.
func (e *ChangeEstimator) EstimateBytes(mutation *indexpb.Mutation, versioning clusterpb.Versioning) (int, error) {
	arguments, isVersioned := mutation.Arguments, versioning != clusterpb.Versioning_VERSIONING_OFF
	uploadBytes := 0
	if uploadID := arguments.GetUploadId(); len(uploadID) > 0 {
		err := e.view.Scan(makePrefixSpan(makeUploadKey(mutation.Key, uploadID)), func(rowKey, row []byte) error {
			uploadBytes += len(rowKey) + len(row)
			return nil
		})
		if err != nil || mutation.Kind != indexpb.Mutation_COMPLETE_UPLOAD || !isVersioned {
			return uploadBytes, err
		}
	}
	if mutation.Kind == indexpb.Mutation_RELOCATE {
		return e.estimateRelocation(mutation)
	}
	if !isVersioned && arguments.GetSelector() == nil {
		row, _, err := e.view.Get(MakeObjectKey(mutation.Key))
		return len(row), err
	}
	versions, err := e.listAffectedVersions(mutation, versioning)
	versionBytes := 0
	for _, version := range versions {
		versionBytes += measureVersion(mutation.Key, version)
	}
	return uploadBytes + versionedWriteCount*versionBytes, err
}

// listAffectedVersions returns the version that mutation selects or replaces, and the one that it may promote or remove.
// Either can be nil.
func (e *ChangeEstimator) listAffectedVersions(mutation *indexpb.Mutation, versioning clusterpb.Versioning) ([]*indexpb.Object, error) {
	key, selector := mutation.Key, mutation.Arguments.GetSelector()
	version, isInHistory, err := loadVersion(e.view, key, selector)
	switch {
	case err != nil:
		return nil, err
	case selector == nil && versioning == clusterpb.Versioning_VERSIONING_SUSPENDED: // A new version removes the null version.
		nullVersion, isNoncurrent, err := loadVersion(e.view, key, &indexpb.VersionSelector{})
		if !isNoncurrent {
			nullVersion = nil
		}
		return []*indexpb.Object{version, nullVersion}, err
	case selector == nil || version == nil || isInHistory && !version.IsDeleteMarker || e.hasPromotion[string(key)]:
		return []*indexpb.Object{version}, nil
	}
	e.hasPromotion[string(key)] = true
	newest, err := loadHistorySpan(e.view, replication.Span{Start: makeHistoryKey(key, version.VersionNumber), End: makePrefixSpan(makeHistoryPrefix(key)).End}, 2)
	newest = slices.DeleteFunc(newest, func(other *indexpb.Object) bool { return other.VersionNumber == version.VersionNumber })
	return append(newest[:min(len(newest), 1)], version), err
}

func (e *ChangeEstimator) estimateRelocation(mutation *indexpb.Mutation) (byteCount int, err error) {
	oldLocator := mutation.Arguments.GetOldLocator()
	for _, relocation := range mutation.Arguments.GetRelocations() {
		if len(relocation.OldLocators) > 0 {
			oldLocator = cmp.Or(oldLocator, relocation.OldLocators[0])
		}
	}
	err = visitLocatorRows(e.view, mutation.Key, []uint64{oldLocator.GetExtentId()}, func(row locatorRow) {
		version, isObject := row.message.(*indexpb.Object)
		switch {
		case !isObject || !slices.ContainsFunc(version.Locators, oldLocator.EqualVT): // A part has few locators.
		case row.rowKey[0] == prefixHistory: // Its lookup rows are deleted and written.
			byteCount += 2 * measureVersion(mutation.Key, version)
		default:
			byteCount += version.SizeVT()
		}
	})
	return byteCount, err
}

// measureVersion returns the bytes of the history row of version, which may be nil, and of its lookup rows.
func measureVersion(key []byte, version *indexpb.Object) int {
	if version == nil {
		return 0
	}
	return version.SizeVT() + (2+len(listExtentIDs(version.Locators)))*(len(key)+rowOverheadBytes)
}
