package objects

import (
	"bytes"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
)

func (f *fixture) enableVersioning() {
	requireError(f.t, f.store().ConfigureBucket(f.t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) {
		bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
	}), nil)
}

func TestNoncurrentVersionsSurviveRepackingAndAreCollectedAfterDeletion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const versionCount, size = 20, 10_000
		f.enableVersioning()
		var versions []*object.Object
		for seed := range uint64(versionCount) {
			f.putObject("photo", generateBytes(seed, size))
			versions = append(versions, f.getObject("photo"))
		}
		inputID := f.getFirstLocator("photo").ExtentId
		f.deleteObject("photo")
		f.waitUntilDeleted(inputID)
		f.requireAbsent("photo")
		expectedBytes := versionCount * uint64(encryption.ComputeStoredSize(size))
		if report := f.audit(); report.DanglingCount != 0 || report.ReferencedBytes != expectedBytes {
			t.Errorf("the audit reports %+v, expected %d referenced bytes", report, expectedBytes)
		}
		// These readers resolved their versions before the repacking, while each was current.
		for seed, version := range versions {
			var actual bytes.Buffer
			requireError(t, f.store().WriteRange(t.Context(), &actual, version, 0, size), nil)
			if !bytes.Equal(actual.Bytes(), generateBytes(uint64(seed), size)) {
				t.Errorf("version %d has the wrong content", seed)
			}
			address := f.toAddress("photo")
			address.VersionID = version.VersionID
			requireError(t, f.store().Delete(t.Context(), address, object.Conditions{}), nil)
		}
		f.waitUntilDrivesAreEmpty()
	}, "repack_age=15s")
}

func TestAuditChecksAHistoryThatExceedsAPage(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const versionCount, rowBytes = 20, 256 << 10
		f.enableVersioning()
		for id := range uint64(versionCount) {
			row := &indexpb.Object{VersionId: id, Checksum: make([]byte, rowBytes), Locators: []*clusterpb.Locator{{ExtentId: 1<<60 + id, Length: 1}}}
			_, err := f.Node(0).Index.Put(t.Context(), index.Key{BucketID: f.BucketID, Name: "dangling"}, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
			requireError(t, err, nil)
		}
		if actual := f.audit().DanglingCount; actual != versionCount {
			t.Errorf("the audit found %d dangling entries, expected %d", actual, versionCount)
		}
	})
}
