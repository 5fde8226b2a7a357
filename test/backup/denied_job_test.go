package backup_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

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

func TestLaterDenyStopsTheReplicationOfItsKeys(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.addDestination(time.Second, false)
		f.startReplication(withMarkers)
		f.putObject(source, "secret/copied", "content")
		f.waitForRecoveryPoint()
		f.denyAction(source, "s3:GetObject", "secret/*")
		time.Sleep(3 * time.Second)
		f.putObject(source, "secret/plan", "content")
		f.putObject(source, "public", "content")
		require(0, f.putTag(source, "secret/copied", nil, "secret"))(f)
		job := f.waitForRecoveryPoint()
		if actual, expected := f.listTargetKeys("", ""), []string{"public", "secret/copied"}; !slices.Equal(actual, expected) || len(job.Failures) != 2 {
			t.Errorf("the target has %q and the failures are %v, expected %q and both denied keys", actual, job.Failures, expected)
		}
		f.denyAction(source, "s3:GetObject", "other/*")
		f.waitForJob("replication", "the end of the failures", func(job adminapi.Job) bool { return job.Kind != "" && len(job.Failures) == 0 })
		f.expectEqualToSource(f.restore())
	})
}
