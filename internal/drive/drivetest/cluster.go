// Package drivetest runs real storage services on in-memory drives and a simulated network, for the
// tests of other packages. Use it inside a testing/synctest bubble.
package drivetest

import (
	"fmt"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/rpc/simnet"
)

// ClientNodeID is the node of Cluster.Client. It is in site 0 and has no drive.
const ClientNodeID = 1000

// Cluster is a set of storage nodes with one drive each, and a client node.
type Cluster struct {
	Network   *simnet.Network
	Source    *Source
	Transport *rpc.Transport // Of the client node.
	Client    *drive.Client
	// Nodes[i] has the ID i+1 and is in site i mod 3.
	Nodes []*Node
}

// Node is a storage node. Its fields are replaced when it starts.
type Node struct {
	ID        uint32
	Memory    *drivefs.Memory
	Throttled *drivefs.Throttled // Wraps Memory.
	Transport *rpc.Transport
	Service   *drive.Service

	t       testing.TB
	cluster *Cluster
}

// NewCluster starts width×groupCount nodes, which stop when t ends. Group g, from 1 to groupCount, has
// generation 1, and its slot s is on Nodes[(g-1)×width+s].
func NewCluster(t testing.TB, seed uint64, width, groupCount int) *Cluster {
	c := &Cluster{Network: simnet.New(seed), Source: NewSource()}
	c.Source.Update(&clusterpb.MapUpdate{
		Header: &clusterpb.Header{ClusterId: seed + 1, ClusterVersion: uint32(release.SupportedVersions().Newest), Epoch: 1, Settings: cluster.DefaultSettings(), Sites: []*clusterpb.Site{{}, {}, {}}},
		Nodes:  []*clusterpb.Node{{Id: ClientNodeID, Name: "client"}},
	})
	c.Transport = c.Network.NewTransport(t, ClientNodeID)
	c.Client = drive.NewClient(c.Transport)
	for groupIndex := range groupCount {
		group := &clusterpb.Group{Id: uint32(groupIndex + 1), Generation: 1}
		for range width {
			group.DriveIds = append(group.DriveIds, c.AddNode(t).Address().DriveID)
		}
		c.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{group}})
	}
	return c
}

// AddNode starts the next node with an empty drive, and adds both to the map.
func (c *Cluster) AddNode(t testing.TB) *Node {
	node := &Node{ID: uint32(len(c.Nodes) + 1), t: t, cluster: c}
	c.Nodes = append(c.Nodes, node)
	name := fmt.Sprint("node", node.ID)
	node.Start(drivefs.NewMemory(name, c.Source.Map().Header.ClusterId<<16+uint64(node.ID)))
	t.Cleanup(node.Stop)
	c.Source.Update(&clusterpb.MapUpdate{
		Nodes:  []*clusterpb.Node{{Id: node.ID, Name: name, Site: (node.ID - 1) % cluster.SiteCount}},
		Drives: []*clusterpb.Drive{{Id: node.Address().DriveID, NodeId: node.ID, Path: name}},
	})
	return node
}

// FindNode returns the node that holds a slot of an extent according to the map.
func (c *Cluster) FindNode(extentID uint64, slot int) *Node {
	return c.Nodes[drive.LocateShard(c.Source.Map(), extentID, slot).NodeID-1]
}

// Address returns the address of the node's current drive.
func (n *Node) Address() drive.Address {
	return drive.Address{NodeID: n.ID, DriveID: n.Service.Reports()[0].Id}
}

// Start runs a stopped node on memory.
func (n *Node) Start(memory *drivefs.Memory) {
	n.Memory, n.Throttled = memory, drivefs.NewThrottled(memory)
	n.Transport = n.cluster.Network.NewTransport(n.t, n.ID)
	n.Service = drive.NewService(drive.Config{Transport: n.Transport, Source: n.cluster.Source, Directories: []drivefs.FS{n.Throttled}})
}

// Stop ends the node's process. It may be called more than once.
func (n *Node) Stop() {
	n.Transport.Close()
	n.Service.Close()
}

// PowerCycle restarts the node on what its drive holds after a power loss.
func (n *Node) PowerCycle() {
	n.cluster.Network.Pause(n.ID) // Nothing that is synced after the clone may be acknowledged.
	crashed := n.Memory.CrashClone()
	n.cluster.Network.ResetConnections(n.ID)
	n.Stop()
	n.cluster.Network.Resume(n.ID)
	n.Start(crashed)
}
