package backup_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/test/knownissue"
)

func TestErasureLeavesNoNameInRangeBoundariesOrInControl(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `after the erasure, the drives yield \["ERASED-ACCOUNT" "erased-bucket"\]`})
	runWithCluster(t, func(f *fixture) {
		const account, bucket = "ERASED-ACCOUNT", "erased-bucket"
		f.shortenErasure()
		f.putObject(source, account+"/photo", "content")
		require(0, f.Node(0).Index.Split(f.ctx, []index.Key{{BucketID: f.BucketID, Name: account}}))(f)
		f.deleteAllVersions(source)
		f.createBucket(bucket)
		require(f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: new(bucket)}))(f)
		f.runErasure()
		if found := f.listRecoverableTexts([]string{account, bucket, account + "/photo"}); len(found) > 0 {
			t.Errorf("after the erasure, the drives yield %q", found)
		}
	})
}
