package backup_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// denyAction also denies everything to requests without a User-Agent, which must not apply to a job.
func (f *fixture) denyAction(bucket, action, keyPattern string) {
	document := fmt.Sprintf(`{"Statement":[{"Effect":"Deny","Principal":"*","Action":%q,"Resource":"arn:aws:s3:::%s/%s"},
		{"Effect":"Deny","Principal":"*","Action":"*","Resource":"*","Condition":{"StringNotLike":{"aws:UserAgent":"*"}}}]}`, action, bucket, keyPattern)
	require(f.client.PutBucketPolicy(f.ctx, &s3.PutBucketPolicyInput{Bucket: &bucket, Policy: &document}))(f)
}

func TestLaterDenyAtTheDestinationStopsAnInventory(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.putObject(source, "p/a", "content")
		configuration := buildInventory("csv", "CSV")
		configuration.IsEnabled = new(false)
		require(0, f.putInventory(configuration))(f)
		f.denyAction(target, "s3:PutObject", "reports/*")
		// This stands for the start of the next period.
		require(f.Node(0).Control.ModifyBucket(f.ctx, f.BucketID, func(bucket *clusterpb.Bucket) { bucket.Inventories[0].Enabled = true }))(f)
		f.waitForJob("inventory", "an error", func(job adminapi.Job) bool { return strings.Contains(job.Error, "Deny of s3:PutObject") })
		if keys := f.listTargetKeys("reports/", "manifest.json"); len(keys) > 0 {
			t.Errorf("the inventory wrote %q despite the Deny", keys)
		}
		f.denyAction(target, "s3:PutObject", "other/*")
		f.readInventory("csv")
	})
}
