// Package indextest runs index stores on a simulated network and crashable in-memory filesystems.
// Use it inside a testing/synctest bubble.
package indextest

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/rpc/simnet"
)

const (
	// CellSize is the number of stores in a cell.
	CellSize = 9
	// FirstClientID is the node ID of the first client; later clients have the following IDs.
	FirstClientID = 1000
)

// Options describes a Cluster.
type Options struct {
	CellCount     int // The default is one.
	Seed          uint64
	SiteRoundTrip time.Duration
	// Settings, if set, modifies the default settings.
	Settings func(*clusterpb.Settings)
	// Configure, if set, modifies the configuration at every start of a store.
	Configure func(nodeID uint32, config *indexserver.Config)
}

// Cluster is the index stores of a cluster. Its methods are safe for concurrent use, except that
// those that start or stop the same store must not overlap.
type Cluster struct {
	Network *simnet.Network
	Source  *Source

	t           testing.TB
	options     Options
	mutex       sync.Mutex
	random      *rand.Rand
	stores      map[uint32]store
	clientCount uint32
}

type store struct {
	disk      *vfs.MemFS
	transport *rpc.Transport
	server    *indexserver.Server
}

// GetSite returns the site of a store or client: nodes 1, 2 and 3 are in sites 0, 1 and 2, and so on.
func GetSite(nodeID uint32) uint32 { return (nodeID - 1) % cluster.SiteCount }

// New starts empty stores and waits until the first range exists. They stop when t ends.
func New(t testing.TB, options Options) *Cluster {
	c := &Cluster{
		Network: simnet.New(options.Seed), Source: NewSource(max(1, options.CellCount)), t: t, options: options,
		random: rand.New(rand.NewPCG(options.Seed, 1)), stores: make(map[uint32]store),
	}
	c.Network.SetLatency(func(from, to uint32) time.Duration {
		if GetSite(from) == GetSite(to) {
			return 100 * time.Microsecond
		}
		return 100*time.Microsecond + options.SiteRoundTrip/2
	}, 200*time.Microsecond)
	if options.Settings != nil {
		c.Source.ModifyHeader(func(header *clusterpb.Header) { options.Settings(header.Settings) })
	}
	c.create(c.ListNodeIDs())
	c.WaitUntil("the index is bootstrapped", func() bool { return c.Source.Map().Header.IndexBootstrapped })
	return c
}

// create starts new stores.
func (c *Cluster) create(nodeIDs []uint32) {
	c.Wipe(nodeIDs...)
	c.t.Cleanup(func() { c.Crash(nodeIDs...) })
	c.Start(nodeIDs...)
}

// AddCell starts the empty stores of one more cell.
func (c *Cluster) AddCell() { c.create(c.Source.AddCell().NodeIds) }

// ListNodeIDs returns all stores, running or not.
func (c *Cluster) ListNodeIDs() []uint32 {
	nodeIDs := make([]uint32, CellSize*len(c.Source.Map().Cells))
	for i := range nodeIDs {
		nodeIDs[i] = uint32(i) + 1
	}
	return nodeIDs
}

// NewClient returns a client on a node of its own, and that node's ID. It closes when the test ends.
func (c *Cluster) NewClient(hook fault.Hook) (*index.Client, uint32) {
	transport := c.NewTransport()
	c.Source.AddGateway(transport.NodeID())
	client := index.NewClient(index.ClientConfig{
		Transport: transport, Source: c.Source, WriterID: uint64(transport.NodeID()), FaultHook: hook,
		FindTimeEpoch: func(int64) uint64 { return c.Source.Map().Header.TimeEpoch },
	})
	c.t.Cleanup(client.Close)
	return client, transport.NodeID()
}

// NewTransport returns the transport of a new client node.
func (c *Cluster) NewTransport() *rpc.Transport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clientCount++
	return c.Network.NewTransport(c.t, FirstClientID+c.clientCount-1)
}

func (c *Cluster) getStore(nodeID uint32) store {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stores[nodeID]
}

// Server returns the server of a store, or nil if it is stopped.
func (c *Cluster) Server(nodeID uint32) *indexserver.Server { return c.getStore(nodeID).server }

// Start starts those of the stores that are stopped.
func (c *Cluster) Start(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		state := c.getStore(nodeID)
		if state.server != nil {
			continue
		}
		state.transport = c.Network.NewTransport(c.t, nodeID)
		config := indexserver.Config{
			Transport: state.transport, Source: c.Source, FS: state.disk, Directory: "index", MarkBootstrapped: c.Source.MarkBootstrapped,
			// The filesystem copies the whole WAL, which is as large as a memtable, at every sync.
			CacheBytes: 1 << 20, MemTableBytes: 128 << 10,
		}
		if c.options.Configure != nil {
			c.options.Configure(nodeID, &config)
		}
		var err error
		if state.server, err = indexserver.Open(config); err != nil {
			c.t.Fatalf("open the index store of node %d: %v", nodeID, err)
		}
		c.mutex.Lock()
		c.stores[nodeID] = state
		c.mutex.Unlock()
	}
}

// Crash cuts the stores' power: a random part of their unsynced writes is lost.
func (c *Cluster) Crash(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		state := c.getStore(nodeID)
		if state.server == nil {
			continue
		}
		// Disconnect first, so that the store acknowledges nothing that the copy lacks.
		state.transport.Close()
		c.mutex.Lock()
		c.stores[nodeID] = store{disk: state.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(3), RNG: c.random})}
		c.mutex.Unlock()
		if err := state.server.Close(); err != nil {
			c.t.Errorf("close the index store of node %d: %v", nodeID, err)
		}
	}
}

// Wipe stops the stores and empties their disks.
func (c *Cluster) Wipe(nodeIDs ...uint32) {
	c.Crash(nodeIDs...)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, nodeID := range nodeIDs {
		c.stores[nodeID] = store{disk: vfs.NewCrashableMem()}
	}
}

// WaitUntil fails the test unless condition becomes true within two minutes of virtual time.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}
