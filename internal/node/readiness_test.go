package node_test

import (
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

// The first nine nodes have every role but control, and the other nine have only that one.
var (
	gatewayIndexes = []int{0, 1, 2, 3, 4, 5, 6, 7, 8}
	controlIndexes = []int{9, 10, 11, 12, 13, 14, 15, 16, 17}
)

func separateControl(file *config.Cluster) {
	for _, index := range gatewayIndexes {
		file.Nodes[index].Roles = []config.Role{config.RoleGateway, config.RoleIndex, config.RoleStorage}
	}
	for _, index := range controlIndexes {
		file.Nodes[index].Roles = []config.Role{config.RoleControl}
		file.Nodes[index].S3Address = ""
		file.Nodes[index].Drives = nil
	}
}

// watchReadiness polls every running gateway for 15 s, as a load balancer would. Those in unreadyIndexes
// must fail by the timeout and from then on, and the others must never fail.
func watchReadiness(t *testing.T, c *testcluster.Cluster, unreadyIndexes []int, timeout time.Duration) {
	start := time.Now()
	var pollers sync.WaitGroup
	for _, index := range gatewayIndexes {
		pollers.Go(func() {
			isAffected, hasFailed := slices.Contains(unreadyIndexes, index), false
			for ; c.Node(index) != nil && time.Since(start) < 15*time.Second; time.Sleep(100 * time.Millisecond) {
				err := c.Node(index).CheckReady()
				isLate := time.Since(start) > timeout
				if !isAffected && err != nil || isAffected && isLate && (err == nil || !hasFailed) {
					t.Errorf("readiness of gateway %d after %v is %v; expected only %v to fail, within %v", index, time.Since(start), err, unreadyIndexes, timeout)
					return
				}
				hasFailed = err != nil
			}
		})
	}
	pollers.Wait()
}

func TestOnlyGatewaysThatAreCutOffBecomeUnready(t *testing.T) {
	listSiteIDs := func(c *testcluster.Cluster, sites ...int) (nodeIDs []uint32) {
		for _, site := range sites {
			nodeIDs = append(nodeIDs, c.ListNodeIDs(c.ListSite(site)...)...)
		}
		return nodeIDs
	}
	for name, test := range map[string]struct {
		injectFault    func(*testing.T, *testcluster.Cluster)
		unreadyIndexes []int
		timeout        time.Duration
	}{
		"isolated gateway": {func(_ *testing.T, c *testcluster.Cluster) { c.Network.Isolate(c.ListNodeIDs(4)...) }, []int{4}, 3 * time.Second},
		"isolated site": {func(_ *testing.T, c *testcluster.Cluster) {
			c.Network.Partition(listSiteIDs(c, 0), listSiteIDs(c, 1, 2))
		}, []int{0, 3, 6}, 3 * time.Second},
		"site that only sends": {func(_ *testing.T, c *testcluster.Cluster) {
			c.Network.PartitionOneWay(listSiteIDs(c, 1, 2), listSiteIDs(c, 0))
		}, []int{0, 3, 6}, 3 * time.Second},
		"gateway that alone lacks control": {func(_ *testing.T, c *testcluster.Cluster) {
			c.Network.Partition(c.ListNodeIDs(4), c.ListNodeIDs(controlIndexes...))
		}, []int{4}, 10 * time.Second},
		"link between two sites": {injectFault: func(_ *testing.T, c *testcluster.Cluster) { c.Network.Partition(listSiteIDs(c, 0), listSiteIDs(c, 1)) }},
		"control down":           {injectFault: func(_ *testing.T, c *testcluster.Cluster) { c.Crash(controlIndexes...) }},
		"site and node down":     {injectFault: func(_ *testing.T, c *testcluster.Cluster) { c.Crash(append(c.ListSite(0), 1)...) }},
		"range without quorum": {injectFault: func(_ *testing.T, c *testcluster.Cluster) {
			for _, index := range gatewayIndexes {
				c.InjectIndexErrors(index, func(errorfs.Op) error { return syscall.EIO })
			}
		}},
		"slow links": {injectFault: func(_ *testing.T, c *testcluster.Cluster) {
			c.Network.SetLatency(func(_, _ uint32) time.Duration { return 400 * time.Millisecond }, time.Millisecond)
		}},
		"wrong clock": {injectFault: func(t *testing.T, c *testcluster.Cluster) {
			if err := c.Node(0).SetFaults(node.Faults{ClockOffsetMs: (2 * time.Hour).Milliseconds()}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(3 * time.Second)
			if response := c.NewS3Client(0).Put("key", 1, 1000); response.Outcome != history.OK {
				t.Error(response.Err)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := testcluster.New(t, testcluster.Options{
					NodesPerSite: 6, DrivesPerNode: 2, SiteRTT: 20 * time.Millisecond, ModifyConfig: separateControl, LogLevel: slog.LevelError + 1,
				})
				test.injectFault(t, c)
				watchReadiness(t, c, test.unreadyIndexes, test.timeout)
				if len(test.unreadyIndexes) > 0 {
					c.Network.Heal()
					time.Sleep(5 * time.Second)
					watchReadiness(t, c, nil, 0)
				}
			})
		})
	}
}

func TestReadyStorageNodeHasOpenDrivesAndItsAddressInTheMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeIndex = 11
		c := testcluster.New(t, testcluster.Options{
			DrivesPerNode: 1, SiteRTT: 20 * time.Millisecond, LogLevel: slog.LevelError,
			ModifyConfig: func(file *config.Cluster) {
				file.Nodes[nodeIndex].Roles = []config.Role{config.RoleStorage}
				file.Nodes[nodeIndex].S3Address = ""
				file.Nodes[nodeIndex].IndexDirectory = ""
			},
		})
		member := &c.Config.Nodes[nodeIndex]
		for _, address := range []string{member.Address, "127.0.0.1:12000"} {
			c.Shutdown(nodeIndex)
			member.Address = address
			c.Start(nodeIndex)
			restarted := c.Node(nodeIndex)
			for deadline := time.Now().Add(time.Minute); restarted.CheckReady() != nil; time.Sleep(50 * time.Microsecond) {
				if time.Now().After(deadline) {
					t.Fatal(restarted.CheckReady())
				}
			}
			clusterMap := restarted.Control.Map()
			if actual := clusterMap.Nodes[member.ID()].Address; actual != address {
				t.Errorf("the map has address %s, expected %s", actual, address)
			}
			for _, entity := range clusterMap.Drives {
				if entity.NodeId != member.ID() {
					continue
				}
				if _, err := restarted.Drives.ListShardFiles(t.Context(), drive.LocateDrive(clusterMap, entity.Id), 1); err != nil {
					t.Error(err)
				}
			}
		}
	})
}

func TestGatewayServesWhileItAnnouncesItsShutdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 5 * time.Second
		c := testcluster.New(t, testcluster.Options{DrivesPerNode: 1})
		announced := make(chan time.Time, 1)
		start := time.Now()
		go func() {
			c.Node(0).AnnounceShutdown(t.Context(), delay)
			announced <- time.Now()
		}()
		time.Sleep(delay - time.Second)
		err := c.Node(0).CheckReady()
		if response := c.NewS3Client(0).Put("key", 1, 1000); err == nil || response.Outcome != history.OK {
			t.Errorf("readiness is %v and a PUT returned %+v, expected an unready gateway that serves", err, response)
		}
		if actual := (<-announced).Sub(start); actual != delay {
			t.Errorf("AnnounceShutdown returned after %v, expected %v", actual, delay)
		}
	})
}
