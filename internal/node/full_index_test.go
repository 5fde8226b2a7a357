package node_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

// fillableFS reports no available bytes while isFull is set.
type fillableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f fillableFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

func TestPutsContinueWhileAQuorumOfIndexDrivesHasSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull [9]atomic.Bool
		c := testcluster.New(t, testcluster.Options{NodesPerSite: 3, Log: io.Discard, ModifyEnvironment: func(nodeIndex int, environment *node.Environment) {
			environment.IndexFS = fillableFS{environment.IndexFS, &isFull[nodeIndex]}
		}})
		fillDrive := func(isLeader bool) (nodeIndex int) {
			for c.Node(nodeIndex).IndexServer().Host().ListReplicas()[0].IsLeader != isLeader || isFull[nodeIndex].Load() {
				nodeIndex++
			}
			isFull[nodeIndex].Store(true)
			time.Sleep(5 * time.Second)
			return nodeIndex
		}
		client := c.NewS3Client(0)
		for fullCount := 1; fullCount <= 4; fullCount++ {
			fillDrive(true)
			if response := client.Put("key", 1, 1000); response.Status != http.StatusOK {
				t.Fatalf("PUT after the drives of %d leaders have filled: %+v", fullCount, response)
			}
		}
		followerIndex := fillDrive(false)
		if response := client.Put("refused", 1, 1000); response.Status != http.StatusServiceUnavailable || !strings.Contains(fmt.Sprint(response.Err), "index_full") {
			t.Fatalf("PUT with five full voters: %+v, expected SlowDown for index_full", response)
		}
		if response := client.Delete("key"); response.Status != http.StatusNoContent {
			t.Fatalf("DELETE with five full voters: %+v", response)
		}
		isFull[followerIndex].Store(false)
		time.Sleep(5 * time.Second)
		if response := client.Put("key", 1, 1000); response.Status != http.StatusOK {
			t.Fatalf("PUT after space has returned: %+v", response)
		}
		if response := client.Head("refused"); response.Status != http.StatusNotFound {
			t.Fatalf("HEAD of the refused key: %+v", response)
		}
	})
}
