package rangestate

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

var historyKey = indexkey.Encode(testBucketID, "key")

// changeHistory applies mutation to historyKey, with a new identity.
func (r *testReplica) changeHistory(expected indexpb.Status, mutation *indexpb.Mutation) {
	r.t.Helper()
	mutation.Key, mutation.Sequence = historyKey, r.logIndex
	r.requireStatus(expected, mutation)
}

func (r *testReplica) setVersioning(versioning clusterpb.Versioning) {
	configuration := &indexpb.BucketConfiguration{Version: r.logIndex + 1, Versioning: versioning}
	r.changeHistory(indexpb.Status_OK, &indexpb.Mutation{Kind: indexpb.Mutation_CONFIGURE_BUCKET, Arguments: &indexpb.Arguments{Configuration: configuration}})
}

func (r *testReplica) listHistory() []*indexpb.ListedVersion {
	return r.executeRead(&indexpb.Read{Kind: indexpb.Read_LIST_VERSIONS, Key: historyKey, Prefix: historyKey, Limit: 1000, KeepsKeysWhole: true}).Details.Versions
}

func TestOneReadListsAllLargeVersionsOfAKey(t *testing.T) {
	const versionCount = 6
	r := newTestStore(t, true).replicas[0]
	r.setVersioning(clusterpb.Versioning_VERSIONING_ENABLED)
	for id := range uint64(versionCount) {
		row := indexpb.EncodeRow(&indexpb.Object{VersionId: id, Checksum: make([]byte, maxScannedBytes/4)})
		r.changeHistory(indexpb.Status_CREATED_VERSION, &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Row: row})
	}
	if actual := len(r.listHistory()); actual != versionCount {
		t.Errorf("one read listed %d versions, expected %d", actual, versionCount)
	}
}

func TestDeletionOfAHistoryTakesLinearWork(t *testing.T) {
	const markerCount, maxComparisonsPerMarker = 8000, 1500
	var comparisonCount atomic.Int64
	comparer := *pebble.DefaultComparer
	comparer.Compare = func(a, b []byte) int {
		comparisonCount.Add(1)
		return bytes.Compare(a, b)
	}
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quietLogger{pebble.DefaultLogger}, Comparer: &comparer})
	store := &testStore{t: t, database: database, isProposer: true}
	store.requireNoError(err)
	defer database.Close()
	r := store.addReplica(indexkey.Span{})
	r.restart()
	r.setVersioning(clusterpb.Versioning_VERSIONING_ENABLED)
	for id := range uint64(markerCount) {
		r.changeHistory(indexpb.Status_CREATED_VERSION, &indexpb.Mutation{Kind: indexpb.Mutation_DELETE, Row: indexpb.EncodeRow(&indexpb.Object{VersionId: id})})
	}
	r.commitBatch()
	comparisonCount.Store(0)
	for age := range uint64(markerCount) {
		selector := &indexpb.VersionSelector{HasVersionId: true, VersionId: markerCount - 1 - age}
		r.changeHistory(indexpb.Status_DELETED_MARKER, &indexpb.Mutation{Kind: indexpb.Mutation_DELETE_VERSION, Arguments: &indexpb.Arguments{Selector: selector}})
	}
	if actual := comparisonCount.Load() / markerCount; actual > maxComparisonsPerMarker {
		t.Errorf("a deletion took %d key comparisons on average, expected at most %d", actual, maxComparisonsPerMarker)
	}
}
