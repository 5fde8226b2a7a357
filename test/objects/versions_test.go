package objects

import (
	"bytes"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
)

func TestNoncurrentVersionsSurviveRepackingAndAreCollectedAfterDeletion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const versionCount, size = 20, 10_000
		requireError(t, f.store().ConfigureBucket(t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) {
			bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
		}), nil)
		var versions []*object.Object
		for seed := range uint64(versionCount) {
			f.putObject("photo", generateBytes(seed, size))
			versions = append(versions, f.getObject("photo"))
		}
		inputID := f.getFirstLocator("photo").ExtentId
		f.deleteObject("photo")
		f.waitUntilDeleted(inputID)
		f.requireAbsent("photo")
		if report := f.audit(); report.DanglingCount != 0 || report.ReferencedBytes != versionCount*size {
			t.Errorf("the audit reports %+v, expected %d referenced bytes", report, versionCount*size)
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
