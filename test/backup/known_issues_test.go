package backup_test

import (
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tristore/tristore/test/knownissue"
)

func TestFormerCopyOfDeletedVersionIsNotRestoredUnderAnotherKey(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the restored key k has \["content of k" "content of /k"\]`})
	runWithCluster(t, func(f *fixture) {
		f.useForeignTarget(foreignTarget{treatsKeysAsPaths: true})
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.putFormerCopy("k", "k", *f.putObject(source, "k", "content of k"), "content of k", 1)
		versionID := f.putObject(source, "/k", "content of /k")
		f.putFormerCopy("k", "/k", *versionID, "content of /k", 2)
		f.deleteObject(source, "/k", versionID)
		f.startVersionedReplication(0, false, withoutMarkers)
		f.verify()
		f.createBucket("restored")
		f.restoreInto("restored") // It may report the copy whose key is unknown as a failure.
		if history := f.readHistories("restored", describeContent)["k"]; !slices.Equal(history, []string{"content of k"}) {
			f.t.Errorf("the restored key k has %q, expected only its own version", history)
		}
	})
}
