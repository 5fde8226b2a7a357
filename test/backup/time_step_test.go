package backup_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/node"
)

// stepClusterTime moves the cluster time by offset, which must stay within the tolerance of signatures.
func (f *fixture) stepClusterTime(offset time.Duration) {
	for _, nodeIndex := range f.ListNodes() {
		require(0, f.Node(nodeIndex).SetFaults(node.Faults{ClockOffsetMs: offset.Milliseconds()}))(f)
	}
	time.Sleep(3 * time.Second)
	require(adminapi.ResetTime.Call(f.ctx, f.admin, adminapi.ResetTimeRequest{Force: true}))(f)
}

func TestStepOfTimeExpiresNoEvent(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		require(adminapi.ChangeSettings.Call(f.ctx, f.admin, adminapi.Settings{Values: map[string]string{"feed_retention": "13m", "collection_interval": "5s"}}))(f)
		feeds := f.Node(stableNodeIndex).Feeds
		require(0, feeds.Enable(f.ctx, f.BucketID))(f)
		f.putObject(source, "key", "1")
		time.Sleep(15 * time.Second)
		cursor := require(feeds.GetOldestCursor(f.ctx, f.BucketID))(f)
		f.stepClusterTime(14 * time.Minute)
		time.Sleep(20 * time.Second)
		if oldest := require(feeds.GetOldestCursor(f.ctx, f.BucketID))(f); oldest != cursor {
			f.t.Errorf("the oldest cursor is %v after the step, expected %v", oldest, cursor)
		}
	})
}
