package testcluster

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/node"
)

const drainTimeout = 30 * time.Second

// Disks are the filesystems of one node.
type Disks struct {
	Index  *vfs.MemFS
	Drives []*drivefs.Memory
}

// machine is the state of one node across restarts. Cluster.mutex guards it.
type machine struct {
	disks   Disks
	running *node.Node // nil while the node starts, stops or is stopped
	// stopping is the node during its graceful shutdown.
	stopping atomic.Pointer[node.Node]
	// indexErrors is the error injector of the running node's index filesystem.
	indexErrors *atomic.Pointer[errorfs.InjectorFunc]
	// cancelHooks ends the context of the running node's hook calls.
	cancelHooks context.CancelFunc
	// stopped is closed when the last process has ended. It is nil before the first stop.
	stopped chan struct{}
}

// Node returns a running node, or nil.
func (c *Cluster) Node(index int) *node.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machines[index].running
}

// StoppingNode returns a node that is in its graceful shutdown, or nil. Its replicas still take part in Raft.
func (c *Cluster) StoppingNode(index int) *node.Node { return c.machines[index].stopping.Load() }

// Disks returns the current filesystems of a node. A crash replaces them.
func (c *Cluster) Disks(index int) Disks {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	disks := c.machines[index].disks
	disks.Drives = slices.Clone(disks.Drives)
	return disks
}

// NewEmptyDisks returns empty filesystems for a node.
func (c *Cluster) NewEmptyDisks(index int) Disks {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	disks := Disks{Index: vfs.NewCrashableMem()}
	for _, path := range c.Config.Nodes[index].Drives {
		disks.Drives = append(disks.Drives, drivefs.NewMemory(path, c.random.Uint64()))
	}
	return disks
}

// CopyDisks returns what a power loss at this moment would leave of a node's filesystems.
func (c *Cluster) CopyDisks(index int) Disks {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.copyDisksLocked(index)
}

func (c *Cluster) copyDisksLocked(index int) Disks {
	current := c.machines[index].disks
	var copied Disks
	for _, drive := range current.Drives {
		copied.Drives = append(copied.Drives, drive.CrashClone())
	}
	// The node runs meanwhile. The index is last, because no power loss leaves it older than its witness files.
	copied.Index = current.Index.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(3), RNG: c.random})
	return copied
}

// ReplaceDisks crashes a node if it runs, and sets the filesystems of its next start: those of an
// earlier CopyDisks to roll it back, or of NewEmptyDisks to wipe it. A nil filesystem is not replaced.
func (c *Cluster) ReplaceDisks(index int, replacement Disks) {
	c.Crash(index)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	disks := &c.machines[index].disks
	if replacement.Index != nil {
		disks.Index = replacement.Index
	}
	for i, drive := range replacement.Drives {
		if drive != nil {
			disks.Drives[i] = drive
		}
	}
}

// InjectIndexErrors makes every operation on a node's index filesystem for which inject returns an
// error fail with it. nil, or a restart of the node, ends the injection.
func (c *Cluster) InjectIndexErrors(index int, inject errorfs.InjectorFunc) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.machines[index].indexErrors.Store(&inject)
}

// Start starts those of the nodes that are stopped. It does not wait for readiness. Calls for the
// same node must not overlap.
func (c *Cluster) Start(indexes ...int) {
	for _, index := range indexes {
		if err := c.TryStart(index); err != nil {
			c.t.Fatal(err)
		}
	}
}

// TryStart is Start for one node that may refuse to start.
func (c *Cluster) TryStart(index int) error {
	if c.Node(index) != nil {
		return nil
	}
	c.waitUntilStopped(index)
	member := &c.Config.Nodes[index]
	c.Network.ResetConnections(member.ID())
	c.Network.Resume(member.ID())
	ctx, cancel := context.WithCancel(context.Background())
	indexErrors := new(atomic.Pointer[errorfs.InjectorFunc])
	started, err := node.Start(c.Config, member, c.buildEnvironment(ctx, index, indexErrors))
	if err != nil {
		cancel()
		return fmt.Errorf("start node %s: %w", member.Name, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m := c.machines[index]
	m.running, m.cancelHooks, m.indexErrors = started, cancel, indexErrors
	return nil
}

// Crash cuts the power of those nodes that run: a random part of their unsynced writes is lost, and
// their peers hear nothing until the restart. It does not block.
func (c *Cluster) Crash(indexes ...int) {
	c.stop(indexes, func(index int, nodeID uint32) {
		// The network is cut first, so that the node acknowledges nothing that the copy lacks.
		c.Network.Pause(nodeID)
		c.machines[index].disks = c.copyDisksLocked(index)
	}, (*node.Node).Close)
}

// Kill ends the processes of those nodes that run: unsynced writes stay unsynced, and peers see
// their connections reset. It does not block.
func (c *Cluster) Kill(indexes ...int) {
	c.stop(indexes, func(_ int, nodeID uint32) {
		c.Network.Pause(nodeID)
		c.Network.ResetConnections(nodeID)
	}, func(running *node.Node) {
		running.Close()
		c.Network.ResetConnections(running.Transport.NodeID())
		c.Network.Resume(running.Transport.NodeID())
	})
}

// Shutdown stops nodes gracefully, and waits for them.
func (c *Cluster) Shutdown(indexes ...int) {
	c.stop(indexes, func(index int, _ uint32) { c.machines[index].stopping.Store(c.machines[index].running) }, func(running *node.Node) {
		if err := running.Shutdown(drainTimeout); err != nil {
			c.t.Error(err)
		}
	})
	c.waitUntilStopped(indexes...)
}

// stop calls disconnect under the mutex, and then end in the background, for each running node.
func (c *Cluster) stop(indexes []int, disconnect func(index int, nodeID uint32), end func(*node.Node)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range indexes {
		m := c.machines[index]
		running, stopped := m.running, make(chan struct{})
		if running == nil {
			continue
		}
		disconnect(index, running.Transport.NodeID())
		m.cancelHooks()
		m.running, m.stopped = nil, stopped
		go func() {
			defer close(stopped)
			end(running)
			m.stopping.Store(nil)
		}()
	}
}

func (c *Cluster) waitUntilStopped(indexes ...int) {
	for _, index := range indexes {
		c.mutex.Lock()
		stopped := c.machines[index].stopped
		c.mutex.Unlock()
		if stopped != nil {
			<-stopped
		}
	}
}
