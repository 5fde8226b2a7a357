package objects

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
)

func (f *fixture) findControlLeader() int {
	return slices.IndexFunc(f.ListNodes(), func(nodeIndex int) bool {
		server := f.Node(nodeIndex).ControlServer()
		if server == nil {
			return false
		}
		status, _ := server.Host().Status(1)
		return status.IsLeader
	})
}

// The gateway reaches the control leader, but two nodes in each of two sites are unreachable for it.
func TestGatewayWithoutWritableGroupDoesNotStopCollection(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		leader := f.findControlLeader()
		gateway := slices.DeleteFunc(f.ListSite(0)[1:], func(nodeIndex int) bool { return nodeIndex == leader })[0]
		var unreachable []int
		for _, site := range []int{1, 2} {
			unreachable = append(unreachable, slices.DeleteFunc(f.ListSite(site), func(nodeIndex int) bool { return nodeIndex == leader })[:2]...)
		}
		f.Network.Partition(f.ListNodeIDs(gateway), f.ListNodeIDs(unreachable...))
		time.Sleep(20 * time.Second)
		f.putObject("key", generateBytes(1, 100_000))
		f.deleteObject("key")
		time.Sleep(90 * time.Second)
		if shardBytes := f.countShardBytes(); shardBytes > 0 {
			status, err := adminapi.GetStatus.Call(t.Context(), f.NewAdminClient(0), adminapi.Empty{})
			requireError(t, err, nil)
			header := f.Node(0).Control.Map().Header
			t.Fatalf("the drives hold %d bytes, expected 0; the epoch is %d, the collectable epoch is %d, and health is %q with findings %v",
				shardBytes, header.Epoch, header.CollectableEpoch, status.Health, status.Findings)
		}
		f.Network.Heal()
		time.Sleep(5 * time.Second)
		_, err := f.Node(gateway).Store.Put(t.Context(), f.toAddress("key"), newContent(generateBytes(1, 100_000)), object.Metadata{}, object.Conditions{})
		requireError(t, err, nil)
	})
}

func TestAbandonedUploadIsKeptWhileDeletionsAreSuspended(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.setSuspensionReason("a replica is contradicted")
		address := f.toAddress("video")
		uploadID, err := f.store().CreateUpload(t.Context(), address, object.Upload{})
		requireError(t, err, nil)
		_, err = f.store().PutPart(t.Context(), address, uploadID, 1, newContent(generateBytes(1, 100_000)))
		requireError(t, err, nil)
		time.Sleep(45 * time.Second)
		if !f.Node(0).Control.Map().AreDeletionsSuspended() {
			t.Fatal("the suspension has ended")
		}
		_, _, _, err = f.store().GetUpload(t.Context(), address, uploadID, 0, 1)
		requireError(t, err, nil)
	}, "abandoned_upload_age=30s")
}

func TestAbortRuleOverridesAbandonedUploadAge(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		requireError(t, f.store().ConfigureBucket(t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) {
			bucket.LifecycleRules = []*clusterpb.LifecycleRule{
				{Id: "enabled", Enabled: true, Prefix: "enabled/", UploadDays: 30},
				{Id: "disabled", Prefix: "disabled/", UploadDays: 30},
				{Id: "objects", Enabled: true, Prefix: "objects/", ExpirationDays: 30},
			}
		}), nil)
		expectedErrors := map[string]error{"enabled/video": nil, "disabled/video": object.ErrNoSuchUpload, "objects/video": object.ErrNoSuchUpload}
		var checks []func()
		for key, expected := range expectedErrors {
			uploadID, err := f.store().CreateUpload(t.Context(), f.toAddress(key), object.Upload{})
			requireError(t, err, nil)
			checks = append(checks, func() {
				_, _, _, err := f.store().GetUpload(t.Context(), f.toAddress(key), uploadID, 0, 1)
				requireError(t, err, expected)
			})
		}
		time.Sleep(25 * time.Second)
		for _, checkUpload := range checks {
			checkUpload()
		}
	}, "abandoned_upload_age=10s")
}
