package backup_test

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/test/knownissue"
)

const erasedBucket, erasedRulePrefix = "erased-bucket", "ERASED-RULE/"

// createAndDeleteBucket leaves a bucket's name in its row and in the result of a repeated creation, and a prefix in a former row.
func (f *fixture) createAndDeleteBucket() {
	f.createBucket(erasedBucket)
	require(f.client.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: new(erasedBucket)}))(f)
	rule := types.LifecycleRule{
		Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new(erasedRulePrefix)}, Expiration: &types.LifecycleExpiration{Days: new(int32(1))},
	}
	require(f.client.PutBucketLifecycleConfiguration(f.ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: new(erasedBucket), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
	}))(f)
	f.putObject(erasedBucket, "photo", "content")
	time.Sleep(5 * time.Second)
	f.deleteAllVersions(erasedBucket)
	require(f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: new(erasedBucket)}))(f)
}

func (f *fixture) expectErased(texts ...string) {
	if found := f.listRecoverableTexts(texts); len(found) > 0 {
		f.t.Errorf("after the erasure, the drives yield %q", found)
	}
}

func TestRequestedErasureLeavesNoNameOfADeletedBucket(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.shortenErasure()
		key := require(adminapi.CreateKey.Call(f.ctx, f.admin, adminapi.AccessKey{Owner: "alice", Unrestricted: true}))(f)
		require(adminapi.RevokeKey.Call(f.ctx, f.admin, adminapi.KeyRequest{ID: key.ID}))(f)
		f.createAndDeleteBucket()
		f.runErasure()
		f.expectErased(erasedBucket, erasedRulePrefix)
		if !f.Node(0).Control.Map().AccessKeys[key.ID].GetRevoked() {
			t.Error("the erasure has dropped the record of a revoked key")
		}
	})
}

func TestErasureLeavesNoNameInRangeBoundaries(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `after the erasure, the drives yield \["ERASED-ACCOUNT"\]`})
	runWithCluster(t, func(f *fixture) {
		const account = "ERASED-ACCOUNT"
		f.shortenErasure()
		f.putObject(source, account+"/photo", "content")
		require(0, f.Node(0).Index.Split(f.ctx, []index.Key{{BucketID: f.BucketID, Name: account}}))(f)
		f.deleteAllVersions(source)
		f.runErasure()
		f.expectErased(account, account+"/photo")
	})
}
