package membership

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/harness"
)

// Most tests give every node all roles, and so cannot notice that a role lacks a right that its work needs.
func TestClusterWorksWithOneRolePerNode(t *testing.T) {
	t.Parallel()
	const firstGateway, firstStorage, objectCount, objectSize = 18, 21, 10, 50_000
	siteRoles := []config.Role{
		config.RoleControl, config.RoleControl, config.RoleControl, config.RoleIndex, config.RoleIndex, config.RoleIndex,
		config.RoleGateway, config.RoleStorage, config.RoleStorage, config.RoleStorage, config.RoleStorage, config.RoleStorage,
	}
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, ctx: t.Context()}
		f.Cluster = testcluster.New(t, testcluster.Options{
			Seed: 1, NodesPerSite: len(siteRoles), DrivesPerNode: 1, LogLevel: slog.LevelWarn,
			Settings: map[string]string{"extent_max_age": "2s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "5s"},
			ModifyConfig: func(file *config.Cluster) {
				for i := range file.Nodes {
					restrictToRole(&file.Nodes[i], siteRoles[i/3])
				}
			},
		})
		admin := f.NewAdminClient(0)
		waitForStatus := func(isExpected func(adminapi.Status) bool) {
			f.WaitUntil(func() error {
				time.Sleep(2 * time.Second)
				status, err := adminapi.GetStatus.Call(f.ctx, admin, adminapi.Empty{})
				if err == nil && (!status.Converged || !isExpected(status)) {
					err = fmt.Errorf("the status is %+v", status)
				}
				return err
			})
		}
		client := f.NewS3Client(firstGateway)
		written := client.Put("kept", 1, objectSize)
		for i := range objectCount {
			client.Put(fmt.Sprint(i), 1, objectSize)
		}
		waitForStatus(func(status adminapi.Status) bool { return status.Capacity.ShardBytes > 2*objectCount*objectSize })
		_, err := adminapi.SplitRanges.Call(f.ctx, admin, adminapi.SplitRequest{Bucket: testcluster.Bucket, Keys: []string{"5"}})
		f.requireNoError(err)

		f.Kill(firstStorage)
		time.Sleep(10 * time.Second)
		_, err = adminapi.Remove.Call(f.ctx, admin, adminapi.RemoveRequest{Targets: []string{f.Config.Nodes[firstStorage].Name}})
		f.requireNoError(err)
		waitForStatus(func(adminapi.Status) bool { return true })
		for i := range objectCount {
			client.Delete(fmt.Sprint(i))
		}
		waitForStatus(func(adminapi.Status) bool { return countObjectShardBytes(f.Cluster) < objectCount*objectSize })

		_, err = adminapi.Audit.Call(f.ctx, admin, adminapi.Empty{})
		f.requireNoError(err)
		if response := f.NewS3Client(firstGateway + 1).Get("kept"); response.Outcome != history.OK || response.Version != written.Version {
			t.Errorf("GET after a rebuild and a collection returned %+v, expected version %+v", response, written.Version)
		}
	})
}

// countObjectShardBytes returns the size of the shard files on all drives, without those of recovery extents.
func countObjectShardBytes(c *testcluster.Cluster) (byteCount int64) {
	for _, nodeIndex := range c.ListNodes() {
		for _, filesystem := range c.Disks(nodeIndex).Drives {
			for _, file := range filesystem.ListFiles() {
				if strings.HasPrefix(file.Name, "shards/") && !harness.IsRecoveryFile(file.Name) {
					byteCount += file.Size
				}
			}
		}
	}
	return byteCount
}
