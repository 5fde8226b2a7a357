package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	controlclient "github.com/tristore/tristore/internal/control/client"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/identity"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/rpc/simnet"
	"github.com/tristore/tristore/internal/timing"
)

const testDriveBytes = 1 << 40

type testOptions struct {
	nodesPerSite, drivesPerNode int
	// metadataNodesPerSite have the index and control roles.
	metadataNodesPerSite int
	configure            func(*clusterpb.Settings)
}

// testNode runs a client and, with the control role, a server. Its drives exist as reports only.
type testNode struct {
	*controlclient.Client
	description     *clusterpb.Node
	siteNames       []string
	disk            *vfs.MemFS
	writerID        uint64
	transport       *rpc.Transport
	server          *Server
	sentBytes       atomic.Int64
	dialedAddresses sync.Map

	reportMutex sync.Mutex
	report      controlclient.Report
}

type testCluster struct {
	t         *testing.T
	options   testOptions
	startTime time.Time
	network   *simnet.Network
	settings  *clusterpb.Settings
	seeds     []*clusterpb.Node
	nodes     map[uint32]*testNode

	fenceMutex        sync.Mutex
	fenceError        error
	fencedGenerations map[uint32]uint64
	fenceTimes        []time.Time
}

func getSite(nodeID uint32) uint32 { return (nodeID - 1) % cluster.SiteCount }

// runCluster runs test on a started cluster whose node IDs count from 1.
func runCluster(t *testing.T, options testOptions, test func(*testing.T, *testCluster)) {
	t.Parallel()
	if options.nodesPerSite == 0 {
		options.nodesPerSite, options.drivesPerNode, options.metadataNodesPerSite = 4, 3, 4
	}
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t: t, options: options, startTime: time.Now(), network: simnet.New(1), settings: cluster.DefaultSettings(),
			nodes: map[uint32]*testNode{}, fencedGenerations: map[uint32]uint64{},
		}
		if options.configure != nil {
			options.configure(c.settings)
		}
		c.network.SetLatency(func(from, to uint32) time.Duration {
			if getSite(from) == getSite(to) {
				return 100 * time.Microsecond
			}
			return 10 * time.Millisecond
		}, 100*time.Microsecond)
		defer func() { c.stop(c.listNodes(nil)...) }()
		c.start(c.addNodes(options.nodesPerSite, options.metadataNodesPerSite)...)
		c.waitForAllMaps("placement groups", func(m *cluster.Map) bool { return len(m.Groups) > 0 })
		if err := c.nodes[1].MarkIndexBootstrapped(t.Context()); err != nil {
			t.Fatal(err)
		}
		test(t, c)
	})
}

// addNodes adds stopped nodes to the configuration that later starts use.
func (c *testCluster) addNodes(countPerSite, metadataCountPerSite int) (nodeIDs []uint32) {
	for index := range countPerSite * cluster.SiteCount {
		nodeID, hasMetadata := uint32(len(c.nodes)+1), index/cluster.SiteCount < metadataCountPerSite
		node := &testNode{siteNames: []string{"a", "b", "c"}, disk: vfs.NewCrashableMem(), description: &clusterpb.Node{
			Id: nodeID, Name: fmt.Sprintf("node-%04d", nodeID), Site: getSite(nodeID), Address: fmt.Sprintf("host-%d:1", nodeID),
			Roles: &clusterpb.Roles{Gateway: true, Storage: true, Index: hasMetadata, Control: hasMetadata},
		}}
		for driveIndex := range c.options.drivesPerNode {
			node.report.Drives = append(node.report.Drives, &clusterpb.DriveReport{
				Id: uint64(nodeID)<<8 | uint64(driveIndex), Path: fmt.Sprint("/drives/", driveIndex),
				CapacityBytes: testDriveBytes, AvailableBytes: testDriveBytes,
			})
		}
		c.nodes[nodeID], c.seeds, nodeIDs = node, append(c.seeds, node.description), append(nodeIDs, nodeID)
	}
	return nodeIDs
}

func (c *testCluster) start(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		node := c.nodes[nodeID]
		logger := slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelError})).With("node", nodeID)
		node.writerID = rand.Uint64()
		resolver := identity.NewResolver(identity.Config{
			NodeID: nodeID, Seeds: c.seeds, InitialVoterIDs: schedule.ListInitialVoters(c.seeds), FS: node.disk, Directory: "/data", Logger: logger,
		})
		client, err := controlclient.New(controlclient.Config{Node: node.description, Seeds: c.seeds, SiteNames: node.siteNames, Identity: resolver, WriterID: node.writerID, Logger: logger})
		c.check(err)
		listener, err := c.network.Listen(nodeID, node.description.Address)
		c.check(err)
		node.Client, node.transport = client, rpc.New(rpc.Config{
			NodeID: nodeID, Listener: countingListener{listener, &node.sentBytes}, Resolve: client.ResolveAddress,
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				node.dialedAddresses.Store(address, nil)
				connection, err := c.network.Dial(ctx, nodeID, address)
				return countingConnection{connection, &node.sentBytes}, err
			},
		})
		resolver.Start(node.transport)
		client.Start(node.transport)
		client.SetReporter(func() controlclient.Report {
			node.reportMutex.Lock()
			defer node.reportMutex.Unlock()
			return node.report
		})
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	var opens sync.WaitGroup
	for _, nodeID := range nodeIDs {
		if node := c.nodes[nodeID]; node.description.Roles.Control {
			opens.Go(func() { c.openServer(ctx, node) })
		}
	}
	opens.Wait()
}

// openServer leaves the node without a server if it has no cluster when ctx ends.
func (c *testCluster) openServer(ctx context.Context, node *testNode) {
	client, logger := node.Client, node.Config().Logger
	for {
		changed := node.Config().Identity.Changed()
		var err error
		node.server, err = Open(Config{
			Client: client, FS: node.disk, Directory: "/data/control", SiteNames: [3]string{"a", "b", "c"}, Settings: c.settings,
			AccessKeys: []*clusterpb.AccessKey{{Id: "root", Secret: "secret", Admin: true}}, FenceGroup: c.fenceGroup,
			CacheBytes: 1 << 20, MemTableBytes: 1 << 20, Logger: logger,
		})
		if !errors.Is(err, identity.ErrUndecided) {
			if err != nil {
				c.t.Error(err)
			}
			return
		}
		if !timing.WaitForWakeup(ctx, time.Second, changed) {
			return
		}
	}
}

func (c *testCluster) stop(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		node := c.nodes[nodeID]
		node.transport.Close()
		if node.server != nil {
			node.server.Close()
		}
		node.Close()
		node.Config().Identity.Close()
		node.transport, node.server = nil, nil
	}
}

func (c *testCluster) fenceGroup(_ context.Context, group *clusterpb.Group) error {
	c.fenceMutex.Lock()
	defer c.fenceMutex.Unlock()
	if c.fenceError == nil {
		c.fencedGenerations[group.Id] = group.Generation
		c.fenceTimes = append(c.fenceTimes, time.Now())
	}
	return c.fenceError
}

func (c *testCluster) setFenceError(err error) {
	c.fenceMutex.Lock()
	defer c.fenceMutex.Unlock()
	c.fenceError = err
}

// modifyReport changes a copy of the node's report.
func (c *testCluster) modifyReport(nodeID uint32, modify func(*controlclient.Report)) {
	node := c.nodes[nodeID]
	node.reportMutex.Lock()
	defer node.reportMutex.Unlock()
	node.report.Drives = slices.Clone(node.report.Drives)
	for index, drive := range node.report.Drives {
		node.report.Drives[index] = drive.CloneVT()
	}
	modify(&node.report)
}

// listNodes returns the running nodes that satisfy isSelected, which may be nil.
func (c *testCluster) listNodes(isSelected func(nodeID uint32) bool) (nodeIDs []uint32) {
	for _, seed := range c.seeds {
		if c.nodes[seed.Id].transport != nil && (isSelected == nil || isSelected(seed.Id)) {
			nodeIDs = append(nodeIDs, seed.Id)
		}
	}
	return nodeIDs
}

func (c *testCluster) listSite(site uint32) []uint32 {
	return c.listNodes(func(nodeID uint32) bool { return getSite(nodeID) == site })
}

func (c *testCluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout while waiting for %s", description)
		}
	}
}

func (c *testCluster) waitForAllMaps(description string, condition func(*cluster.Map) bool) {
	c.t.Helper()
	for _, nodeID := range c.listNodes(nil) {
		c.waitUntil(description, func() bool { return condition(c.nodes[nodeID].Map()) })
	}
}

func (c *testCluster) findLeader(client *testNode) uint32 {
	status, err := client.GetStatus(c.t.Context())
	c.check(err)
	return status.LeaderNodeId
}

func (c *testCluster) allocate(node *testNode, count int, preferred ...uint32) []*clusterpb.Extent {
	c.t.Helper()
	rows, err := node.AllocateExtents(c.t.Context(), cluster.AllocationRequest{WriterID: node.writerID, Count: count, PreferredGroups: preferred})
	c.check(err)
	return rows
}

// sealInEveryGroup creates one sealed extent in each group.
func (c *testCluster) sealInEveryGroup(node *testNode) {
	for _, row := range c.allocate(node, len(node.Map().Groups)) {
		width := len(node.Map().Groups[cluster.ExtentGroupID(row.Id)].DriveIds)
		_, err := node.SealExtent(c.t.Context(), cluster.Seal{ExtentID: row.Id, Geometry: uint32(erasure.DefaultGeometry(width)), BlockCount: 100})
		c.check(err)
	}
}

func (c *testCluster) listExtents(node *testNode, filter cluster.ExtentFilter) []*clusterpb.Extent {
	c.t.Helper()
	rows, err := node.ListExtents(c.t.Context(), cluster.ExtentQuery{GroupIDs: node.Map().ListGroupIDs(), Filter: filter, Limit: 1000})
	c.check(err)
	return rows
}

func countDownNodes(m *cluster.Map) (count int) {
	for _, node := range m.Nodes {
		if node.Down {
			count++
		}
	}
	return count
}

type countingListener struct {
	net.Listener
	sentBytes *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return countingConnection{connection, l.sentBytes}, err
}

type countingConnection struct {
	net.Conn
	sentBytes *atomic.Int64
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.sentBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}
