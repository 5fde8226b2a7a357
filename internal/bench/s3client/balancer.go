package s3client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/history"
)

const (
	// ejectionFailureCount is the number of consecutive failures that ejects an endpoint.
	ejectionFailureCount = 2
	stallTimeout         = time.Second
	probeInterval        = 250 * time.Millisecond
	// probeKey is read to test an ejected endpoint. It need not exist.
	probeKey = "tristore-bench-probe"
	// maximumIdleTime is below the keep-alive timeout of common servers.
	maximumIdleTime = 15 * time.Second
	// maximumUncheckedIdleTime is below the time of a server's restart. Busy connections save the check's system call.
	maximumUncheckedIdleTime = 100 * time.Millisecond
)

// endpoint is one server address, its health and its idle connections.
type endpoint struct {
	index     uint16
	host      string
	address   string
	tlsConfig *tls.Config

	outstandingCount atomic.Int32
	// lastProgress is when a request last ended or the endpoint last became busy, in Unix nanoseconds.
	lastProgress atomic.Int64
	failureCount atomic.Int32
	ejected      atomic.Bool

	mutex sync.Mutex
	// idle is a stack, so that few connections carry the load.
	idle []*connection
}

func newEndpoint(index uint16, rawURL string, tlsConfig *tls.Config) (*endpoint, error) {
	parsed, err := url.Parse(strings.TrimSpace(rawURL))
	if err != nil || parsed.Hostname() == "" || strings.Trim(parsed.Path, "/") != "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("endpoint %q: expected http://HOST[:PORT] or https://HOST[:PORT]", rawURL)
	}
	result := &endpoint{index: index, host: parsed.Host, address: net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme))}
	if parsed.Scheme == "https" {
		result.tlsConfig = cmp.Or(tlsConfig, &tls.Config{}).Clone()
		result.tlsConfig.ServerName = parsed.Hostname()
	}
	return result, nil
}

// health orders endpoints by preference.
type health int

const (
	healthy health = iota
	// stalled means that requests are outstanding and none has ended for stallTimeout.
	stalled
	ejected
)

func (e *endpoint) assessHealth(now time.Time) health {
	switch {
	case e.ejected.Load():
		return ejected
	case e.outstandingCount.Load() > 0 && now.UnixNano()-e.lastProgress.Load() > int64(stallTimeout):
		return stalled
	}
	return healthy
}

func (e *endpoint) beginRequest(now time.Time) {
	if e.outstandingCount.Add(1) == 1 {
		e.lastProgress.Store(now.UnixNano())
	}
}

func (e *endpoint) endRequest() {
	e.lastProgress.Store(time.Now().UnixNano())
	e.outstandingCount.Add(-1)
}

// chooseEndpoint acts as a load balancer: of two random endpoints with the best health, it takes the one
// with fewer outstanding requests.
func (c *Client) chooseEndpoint() *endpoint {
	now := time.Now()
	first, second := c.sampleEndpoint(now), c.sampleEndpoint(now)
	for attempt := 0; second == first && attempt < 3; attempt++ {
		second = c.sampleEndpoint(now)
	}
	if second.outstandingCount.Load() < first.outstandingCount.Load() {
		return second
	}
	return first
}

func (c *Client) sampleEndpoint(now time.Time) *endpoint {
	// Random draws keep the choice uniform; the scan only bounds the search when few are healthy.
	const randomDrawCount = 8
	index := rand.IntN(len(c.endpoints))
	best, bestHealth := c.endpoints[index], c.endpoints[index].assessHealth(now)
	for attempt := 1; attempt < randomDrawCount+len(c.endpoints) && bestHealth != healthy; attempt++ {
		if index = (index + 1) % len(c.endpoints); attempt < randomDrawCount {
			index = rand.IntN(len(c.endpoints))
		}
		if candidateHealth := c.endpoints[index].assessHealth(now); candidateHealth < bestHealth {
			best, bestHealth = c.endpoints[index], candidateHealth
		}
	}
	return best
}

// updateHealth ejects an endpoint after consecutive transport errors or failed reads. A refused mutation
// is back pressure and says nothing about health.
func (c *Client) updateHealth(target *endpoint, method string, reply *reply) {
	isRead := method == http.MethodGet || method == http.MethodHead
	switch {
	case reply.Outcome.IsSuccess():
		if target.failureCount.Load() != 0 {
			target.failureCount.Store(0)
		}
	case reply.Status == 0 || (isRead && reply.Outcome != history.Corrupt):
		if reply.Status == 0 {
			target.closeIdleConnections()
		}
		if target.failureCount.Add(1) >= ejectionFailureCount && target.ejected.CompareAndSwap(false, true) {
			c.probes.Go(func() { c.probeUntilHealthy(target) })
		}
	}
}

func (c *Client) probeUntilHealthy(target *endpoint) {
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(probeInterval):
		}
		if c.send(target, &request{method: http.MethodHead, key: probeKey}).Outcome.IsSuccess() {
			target.ejected.Store(false)
			return
		}
	}
}

// acquireConnection returns an idle connection or a new one.
func (c *Client) acquireConnection(target *endpoint, now time.Time) (*connection, error) {
	if idle := target.popIdleConnection(); idle != nil {
		if idleTime := now.Sub(idle.lastUse); idleTime < maximumUncheckedIdleTime || idleTime < maximumIdleTime && !idle.isClosedByPeer() {
			return idle, nil
		}
		idle.socket.Close()
		target.closeIdleConnections()
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.config.Timeout)
	defer cancel()
	socket, err := c.config.Dial(ctx, "tcp", target.address)
	if err != nil {
		return nil, err
	}
	if target.tlsConfig != nil {
		tlsSocket := tls.Client(socket, target.tlsConfig)
		if err := tlsSocket.HandshakeContext(ctx); err != nil {
			socket.Close()
			return nil, err
		}
		socket = tlsSocket
	}
	if c.config.Phone != nil {
		socket = c.newPhoneSocket(socket)
	}
	return newConnection(socket, c.config.Timeout), nil
}

func (e *endpoint) popIdleConnection() *connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.idle) == 0 {
		return nil
	}
	top := e.idle[len(e.idle)-1]
	e.idle = e.idle[:len(e.idle)-1]
	return top
}

func (e *endpoint) pushIdleConnection(idle *connection) {
	idle.lastUse = time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.idle = append(e.idle, idle)
}

func (e *endpoint) closeIdleConnections() {
	e.mutex.Lock()
	idle := e.idle
	e.idle = nil
	e.mutex.Unlock()
	for _, connection := range idle {
		connection.socket.Close()
	}
}
