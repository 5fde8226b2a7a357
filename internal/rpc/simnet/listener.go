package simnet

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"
)

// Listen accepts connections to address on the host node.
func (n *Network) Listen(node uint32, address string) (net.Listener, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if existing := n.listeners[address]; existing != nil && !existing.isClosed {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.EADDRINUSE)
	}
	l := &listener{network: n, node: node, address: simulatedAddress(address)}
	l.changed.L = &n.mutex
	n.listeners[address] = l
	return l, nil
}

// Dial connects the host from to address. It waits for the end of a partition, or of ctx.
func (n *Network) Dial(ctx context.Context, from uint32, address string) (net.Conn, error) {
	for delay := defaultLatency; ; delay = dialRetryInterval {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, fmt.Errorf("dial %s: %w", address, ctx.Err())
		}
		if client, err := n.tryDial(from, address); client != nil || err != nil {
			return client, err
		}
	}
}

// tryDial returns nil and no error if a partition blocks the dial.
func (n *Network) tryDial(from uint32, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[address]
	if l != nil && (n.isBlockedLocked(from, l.node) || n.isBlockedLocked(l.node, from)) {
		return nil, nil
	}
	if l == nil || l.isClosed {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	}
	requests, replies := n.newPipeLocked(from, l.node), n.newPipeLocked(l.node, from)
	clientAddress := simulatedAddress(fmt.Sprintf("node-%d:0", from))
	l.backlog = append(l.backlog, &conn{input: requests, output: replies, local: l.address, remote: clientAddress})
	l.changed.Broadcast()
	return &conn{input: replies, output: requests, local: clientAddress, remote: l.address}, nil
}

type simulatedAddress string

func (simulatedAddress) Network() string { return "simnet" }

func (a simulatedAddress) String() string { return string(a) }

type listener struct {
	network  *Network
	node     uint32
	address  simulatedAddress
	changed  sync.Cond
	backlog  []*conn
	isClosed bool
}

func (l *listener) Accept() (net.Conn, error) {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	for len(l.backlog) == 0 {
		if l.isClosed {
			return nil, net.ErrClosed
		}
		l.changed.Wait()
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	for _, pending := range l.backlog {
		pending.closeLocked()
	}
	l.backlog, l.isClosed = nil, true
	l.changed.Broadcast()
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }
