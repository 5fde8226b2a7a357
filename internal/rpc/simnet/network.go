// Package simnet is an in-memory network with injected faults, for tests under testing/synctest.
//
// Connections are ordered byte streams, as with TCP. A partition or a pause holds bytes back and
// delivers them when it ends, unless the connection was reset. Create a Network inside the bubble.
package simnet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/rpc"
)

const (
	defaultLatency = 200 * time.Microsecond
	defaultJitter  = 200 * time.Microsecond
	// dialRetryInterval is how often a dial checks whether a partition has ended.
	dialRetryInterval = 200 * time.Millisecond
)

type direction struct{ from, to uint32 }

// Network connects hosts, which are identified by node ID. Its methods are safe for concurrent use.
type Network struct {
	// mutex guards the network and all of its pipes and listeners.
	mutex   sync.Mutex
	random  *rand.Rand
	latency func(from, to uint32) time.Duration
	jitter  time.Duration
	// serviceTime is nil if receivers have unlimited capacity.
	serviceTime func(from, to uint32) time.Duration
	// bandwidths has the bytes per second of the hosts that are limited.
	bandwidths map[uint32]int64
	busyUntil  map[uint32]time.Time
	partitions map[direction]bool
	isolated   map[uint32]bool
	paused     map[uint32]bool
	listeners  map[string]*listener
	pipes      map[*pipe]struct{}
}

// New returns a network whose one-way latency is 200 to 400 microseconds, drawn from seed.
func New(seed uint64) *Network {
	return &Network{
		random:     rand.New(rand.NewPCG(seed, 0)),
		latency:    func(_, _ uint32) time.Duration { return defaultLatency },
		jitter:     defaultJitter,
		busyUntil:  make(map[uint32]time.Time),
		bandwidths: make(map[uint32]int64),
		partitions: make(map[direction]bool),
		isolated:   make(map[uint32]bool),
		paused:     make(map[uint32]bool),
		listeners:  make(map[string]*listener),
		pipes:      make(map[*pipe]struct{}),
	}
}

// NewTransports returns a network and a transport for each node, which are closed when t ends.
func NewTransports(t testing.TB, seed uint64, nodes ...uint32) (*Network, map[uint32]*rpc.Transport) {
	network := New(seed)
	transports := make(map[uint32]*rpc.Transport, len(nodes))
	for _, node := range nodes {
		transports[node] = network.NewTransport(t, node)
	}
	return network, transports
}

// NewTransport returns a transport without TLS for node, which is closed when t ends. To restart a
// node, close its transport and call NewTransport again.
func (n *Network) NewTransport(t testing.TB, node uint32) *rpc.Transport {
	formatAddress := func(node uint32) (string, bool) { return fmt.Sprintf("node-%d:7000", node), true }
	address, _ := formatAddress(node)
	listener, err := n.Listen(node, address)
	if err != nil {
		t.Fatal(err)
	}
	transport := rpc.New(rpc.Config{
		NodeID:   node,
		Listener: listener,
		Resolve:  formatAddress,
		Dial:     func(ctx context.Context, address string) (net.Conn, error) { return n.Dial(ctx, node, address) },
	})
	t.Cleanup(transport.Close)
	return transport
}

// SetLatency sets the one-way latency of later writes: base plus a uniform value below jitter.
// base must not call the network.
func (n *Network) SetLatency(base func(from, to uint32) time.Duration, jitter time.Duration) {
	n.update(func() { n.latency, n.jitter = base, jitter })
}

// SetServiceTime limits the capacity of receivers. Each host receives the writes of all of its
// connections from one queue, and each write occupies it for serviceTime, which must not call the network.
func (n *Network) SetServiceTime(serviceTime func(from, to uint32) time.Duration) {
	n.update(func() { n.serviceTime = serviceTime })
}

// SetBandwidth limits the bytes per second that each of nodes sends and receives together. Its connections share them equally.
func (n *Network) SetBandwidth(bytesPerSecond int64, nodes ...uint32) {
	n.update(func() {
		for _, node := range nodes {
			n.bandwidths[node] = bytesPerSecond
		}
	})
}

// reserveTransfer occupies the hosts that have a bandwidth limit, and returns the time until they have passed byteCount bytes.
func (n *Network) reserveTransfer(from, to uint32, byteCount int) (delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, node := range [...]uint32{from, to} {
		if bandwidth := n.bandwidths[node]; bandwidth > 0 && from != to {
			delay = max(delay, n.occupyLocked(node, time.Duration(byteCount)*time.Second/time.Duration(bandwidth)))
		}
	}
	return delay
}

// Stall keeps node from receiving for duration, after which it works off its queue. It needs SetServiceTime.
func (n *Network) Stall(node uint32, duration time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.occupyLocked(node, duration)
}

// occupyLocked appends work to the queue of node, and returns the time until that work is finished.
func (n *Network) occupyLocked(node uint32, duration time.Duration) time.Duration {
	delay := max(0, time.Until(n.busyUntil[node])) + duration
	n.busyUntil[node] = time.Now().Add(delay)
	return delay
}

// Partition blocks the traffic between the two sets, in both directions, until Heal.
func (n *Network) Partition(first, second []uint32) {
	n.PartitionOneWay(first, second)
	n.PartitionOneWay(second, first)
}

// PartitionOneWay blocks the traffic from sources to destinations until Heal. Established
// connections still carry the other direction; a dial succeeds in neither.
func (n *Network) PartitionOneWay(sources, destinations []uint32) {
	n.update(func() {
		for _, from := range sources {
			for _, to := range destinations {
				n.partitions[direction{from, to}] = true
			}
		}
	})
}

// Isolate blocks the traffic between each of nodes and every other host, until Heal.
func (n *Network) Isolate(nodes ...uint32) {
	n.update(func() {
		for _, node := range nodes {
			n.isolated[node] = true
		}
	})
}

// Heal ends all partitions and isolations.
func (n *Network) Heal() {
	n.update(func() {
		clear(n.partitions)
		clear(n.isolated)
	})
}

// Pause makes node look like a stopped process until Resume: it neither receives nor sends. Its
// goroutines keep running.
func (n *Network) Pause(node uint32) { n.update(func() { n.paused[node] = true }) }

// Resume ends Pause.
func (n *Network) Resume(node uint32) { n.update(func() { delete(n.paused, node) }) }

// ResetConnections fails every connection of node at both ends, and discards the bytes in flight.
func (n *Network) ResetConnections(node uint32) {
	n.update(func() {
		for p := range n.pipes {
			if p.from == node || p.to == node {
				p.isReset = true
			}
		}
	})
}

// IsConnected reports whether traffic passes between the two nodes in both directions.
func (n *Network) IsConnected(first, second uint32) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return !n.isBlockedLocked(first, second) && !n.isBlockedLocked(second, first)
}

// update applies change, and wakes every blocked read and write.
func (n *Network) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	for p := range n.pipes {
		p.changed.Broadcast()
	}
}

func (n *Network) isBlockedLocked(from, to uint32) bool {
	return from != to && (n.partitions[direction{from, to}] || n.isolated[from] || n.isolated[to] || n.paused[from] || n.paused[to])
}

func (n *Network) drawLatencyLocked(from, to uint32) time.Duration {
	latency := n.latency(from, to) + time.Duration(n.random.Float64()*float64(n.jitter))
	if n.serviceTime != nil {
		latency += n.occupyLocked(to, n.serviceTime(from, to))
	}
	return latency
}
