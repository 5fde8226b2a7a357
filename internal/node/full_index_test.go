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

	"github.com/tristore/tristore/internal/bench/s3client"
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

func requireIndexFull(t *testing.T, response s3client.Response) {
	t.Helper()
	if response.Status != http.StatusServiceUnavailable || !strings.Contains(fmt.Sprint(response.Err), "index_full") {
		t.Fatalf("PUT with two full voters: %+v, expected SlowDown for index_full", response)
	}
}

func TestFullIndexDriveWhoseStoreHasStoppedStillCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull [9]atomic.Bool
		c := testcluster.New(t, testcluster.Options{NodesPerSite: 3, Log: io.Discard, ModifyEnvironment: func(nodeIndex int, environment *node.Environment) {
			environment.IndexFS = fillableFS{environment.IndexFS, &isFull[nodeIndex]}
		}})
		client := c.NewS3Client(0)
		isFull[3].Store(true)
		time.Sleep(5 * time.Second)
		c.Crash(3)
		time.Sleep(10 * time.Second)
		if response := client.Put("key", 1, 1000); response.Status != http.StatusOK {
			t.Fatalf("PUT with one full voter: %+v", response)
		}
		isFull[4].Store(true)
		time.Sleep(5 * time.Second)
		requireIndexFull(t, client.Put("refused", 1, 1000))
	})
}

func TestPutsAreRefusedFromTheSecondFullIndexDriveOn(t *testing.T) {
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
		fillDrive(true)
		if response := client.Put("key", 1, 1000); response.Status != http.StatusOK {
			t.Fatalf("PUT after the drive of the leader has filled: %+v", response)
		}
		followerIndex := fillDrive(false)
		follower := c.Node(followerIndex).IndexServer().Host()
		firstIndex := follower.ListReplicas()[0].AppliedIndex
		const putCount = 50
		for range putCount {
			requireIndexFull(t, client.Put("refused", 1, 1000))
		}
		time.Sleep(time.Second)
		if entryCount := follower.ListReplicas()[0].AppliedIndex - firstIndex; entryCount >= putCount/10 {
			t.Errorf("the second full voter applied %d entries during %d refused PUTs", entryCount, putCount)
		}
		if response := client.Delete("key"); response.Status != http.StatusNoContent {
			t.Fatalf("DELETE with two full voters: %+v", response)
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
