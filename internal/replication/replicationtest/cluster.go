// Package replicationtest runs replication hosts on a simulated network and crashable in-memory
// filesystems. Use it inside a testing/synctest bubble.
package replicationtest

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/nodewitness"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/rpc/simnet"
)

const (
	// Directory is the store's directory on every node's filesystem.
	Directory = "store"
	// VoterCount is the number of voters of a group.
	VoterCount = 9
	siteCount  = 3
)

// Options describes a Cluster.
type Options struct {
	// NodeCount nodes have the IDs 1 to NodeCount; the default is VoterCount.
	NodeCount int
	Seed      uint64
	// SiteRoundTrip is the round-trip time between two sites.
	SiteRoundTrip time.Duration
	// Configure is called at every start of a node. It sets config.Application, and may change the rest.
	Configure func(nodeID uint32, config *replication.Config)
}

// Cluster is a set of nodes with one host each. Its methods are safe for concurrent use, except
// that those that start or stop the same node must not overlap.
type Cluster struct {
	Network *simnet.Network

	t       testing.TB
	options Options
	mutex   sync.Mutex
	random  *rand.Rand
	nodes   map[uint32]*node
}

type node struct {
	disk      *vfs.MemFS
	transport *rpc.Transport
	host      *replication.Host
}

// GetSite returns the site of a node: nodes 1, 2 and 3 are in sites 0, 1 and 2, and so on.
func GetSite(nodeID uint32) int { return int(nodeID-1) % siteCount }

// MakeMembers returns the VoterCount members from firstNodeID on.
func MakeMembers(firstNodeID uint32) []replication.Member {
	members := make([]replication.Member, VoterCount)
	for i := range members {
		nodeID := firstNodeID + uint32(i)
		members[i] = replication.Member{NodeID: nodeID, Site: GetSite(nodeID)}
	}
	return members
}

// New starts all nodes with empty stores. They are stopped when t ends.
func New(t testing.TB, options Options) *Cluster {
	if options.NodeCount == 0 {
		options.NodeCount = VoterCount
	}
	c := &Cluster{
		Network: simnet.New(options.Seed), t: t, options: options,
		random: rand.New(rand.NewPCG(options.Seed, 1)), nodes: map[uint32]*node{},
	}
	c.Network.SetLatency(func(from, to uint32) time.Duration {
		if GetSite(from) == GetSite(to) {
			return 100 * time.Microsecond
		}
		return 100*time.Microsecond + options.SiteRoundTrip/2
	}, 200*time.Microsecond)
	for _, nodeID := range c.ListNodeIDs() {
		c.nodes[nodeID] = &node{disk: vfs.NewCrashableMem()}
	}
	t.Cleanup(func() { c.Stop(c.ListNodeIDs()...) })
	c.Start(c.ListNodeIDs()...)
	return c
}

// ListNodeIDs returns all nodes, running or not.
func (c *Cluster) ListNodeIDs() []uint32 {
	nodeIDs := make([]uint32, c.options.NodeCount)
	for i := range nodeIDs {
		nodeIDs[i] = uint32(i) + 1
	}
	return nodeIDs
}

func (c *Cluster) getNode(nodeID uint32) node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return *c.nodes[nodeID]
}

func (c *Cluster) setNode(nodeID uint32, state node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*c.nodes[nodeID] = state
}

// Host returns the host of a node, or nil if it is stopped.
func (c *Cluster) Host(nodeID uint32) *replication.Host { return c.getNode(nodeID).host }

// Transport returns the transport of a node, or nil if it is stopped.
func (c *Cluster) Transport(nodeID uint32) *rpc.Transport { return c.getNode(nodeID).transport }

// Disk returns the filesystem of a node.
func (c *Cluster) Disk(nodeID uint32) *vfs.MemFS { return c.getNode(nodeID).disk }

// Start starts those of the nodes that are stopped.
func (c *Cluster) Start(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		state := c.getNode(nodeID)
		if state.host != nil {
			continue
		}
		state.transport = c.Network.NewTransport(c.t, nodeID)
		config := replication.Config{
			Name: "test", Transport: state.transport, FS: state.disk, Directory: Directory, FirstMethod: 100,
			CacheBytes: 1 << 20, MemTableBytes: 1 << 20, ListWitnessNodes: c.listNodes,
			DelegatesSnapshots: func() bool { return true },
		}
		nodewitness.Serve(state.transport, resumptionFiles{state.disk})
		c.options.Configure(nodeID, &config)
		var err error
		if state.host, err = replication.Open(config); err != nil {
			c.t.Fatalf("open the host of node %d: %v", nodeID, err)
		}
		c.setNode(nodeID, state)
	}
}

// Stop closes the nodes without losing any write.
func (c *Cluster) Stop(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		c.stop(nodeID, c.Disk)
	}
}

// Crash cuts the nodes' power: a random part of their unsynced writes is lost.
func (c *Cluster) Crash(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		c.stop(nodeID, c.CopyDisk)
	}
}

// CopyDisk returns what a crash at this moment would leave of the node's filesystem.
func (c *Cluster) CopyDisk(nodeID uint32) *vfs.MemFS {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[nodeID].disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(3), RNG: c.random})
}

// ReplaceDisk stops the node and gives it disk: an earlier CopyDisk to roll it back, or
// vfs.NewCrashableMem to wipe it.
func (c *Cluster) ReplaceDisk(nodeID uint32, disk *vfs.MemFS) {
	c.stop(nodeID, func(uint32) *vfs.MemFS { return disk })
}

// stop disconnects the node before it takes the next disk, so that the node acknowledges nothing
// that the disk lacks.
func (c *Cluster) stop(nodeID uint32, takeDisk func(nodeID uint32) *vfs.MemFS) {
	state := c.getNode(nodeID)
	if state.host != nil {
		state.transport.Close()
	}
	c.setNode(nodeID, node{disk: takeDisk(nodeID)})
	if state.host != nil {
		if err := state.host.Close(); err != nil {
			c.t.Errorf("close the host of node %d: %v", nodeID, err)
		}
	}
}

// Bootstrap creates a group on the nodes 1 to 9, and waits until all its replicas are confirmed.
// writeInitialRows may be nil.
func (c *Cluster) Bootstrap(groupID uint64, writeInitialRows func(*replication.Batch) error) {
	c.t.Helper()
	spec := replication.BootstrapSpec{GroupID: groupID, Members: MakeMembers(1), WriteInitialRows: writeInitialRows}
	if err := c.Host(1).Bootstrap(c.t.Context(), spec); err != nil {
		c.t.Fatal(err)
	}
	c.WaitUntil("all replicas are confirmed", func() bool {
		for _, member := range spec.Members {
			if status, _ := c.Host(member.NodeID).Status(groupID); !status.IsConfirmed {
				return false
			}
		}
		return true
	})
}

// FindLeader returns the running node that leads the group in the highest term, or 0.
func (c *Cluster) FindLeader(groupID uint64) (leaderNodeID uint32) {
	var highestTerm uint64
	for _, nodeID := range c.ListNodeIDs() {
		if host := c.Host(nodeID); host != nil && host.Err() == nil {
			if status, _ := host.Status(groupID); status.IsLeader && status.Term > highestTerm {
				leaderNodeID, highestTerm = nodeID, status.Term
			}
		}
	}
	return leaderNodeID
}

// WaitForLeader returns the result of FindLeader once there is one.
func (c *Cluster) WaitForLeader(groupID uint64) (leaderNodeID uint32) {
	c.t.Helper()
	c.WaitUntil("the group has a leader", func() bool {
		leaderNodeID = c.FindLeader(groupID)
		return leaderNodeID != 0
	})
	return leaderNodeID
}

// WaitUntil fails the test unless condition becomes true within a minute of virtual time. Meanwhile it
// reopens the stores that were moved aside as rolled back, as a node does.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout while waiting until %s", description)
		}
		for _, nodeID := range c.ListNodeIDs() {
			if host := c.Host(nodeID); host != nil && errors.Is(host.Err(), replication.ErrRolledBack) {
				c.Stop(nodeID)
				c.Start(nodeID)
			}
		}
	}
}
