package simnet

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/buffer"
)

// windowSize is the number of unread bytes at which a write blocks.
const windowSize = 4 << 20

// packetSize is the unit in which connections share a limited bandwidth.
const packetSize = 64 << 10

type segment struct {
	pooled       *buffer.Buffer
	unread       []byte
	deliveryTime time.Time
}

// pipe is one direction of a connection. Network.mutex guards it.
type pipe struct {
	network  *Network
	from, to uint32
	changed  sync.Cond

	segments                    []segment
	byteCount                   int
	readDeadline, writeDeadline time.Time
	isReaderClosed              bool
	isWriterClosed              bool
	isReset                     bool
}

func (n *Network) newPipeLocked(from, to uint32) *pipe {
	p := &pipe{network: n, from: from, to: to}
	p.changed.L = &n.mutex
	n.pipes[p] = struct{}{}
	return p
}

// waitLocked waits for a change of the pipe, or until wakeupTime if it is not zero.
func (p *pipe) waitLocked(wakeupTime time.Time) {
	if !wakeupTime.IsZero() {
		timer := time.AfterFunc(time.Until(wakeupTime), func() {
			p.network.mutex.Lock()
			defer p.network.mutex.Unlock()
			p.changed.Broadcast()
		})
		defer timer.Stop()
	}
	p.changed.Wait()
}

func (p *pipe) checkUsableLocked(isClosed bool, deadline time.Time) error {
	switch {
	case isClosed:
		return net.ErrClosed
	case p.isReset:
		return syscall.ECONNRESET
	case !deadline.IsZero() && !time.Now().Before(deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

type conn struct {
	input, output *pipe
	local, remote net.Addr
}

func (c *conn) Read(destination []byte) (int, error) {
	p := c.input
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	for {
		if err := p.checkUsableLocked(p.isReaderClosed, p.readDeadline); err != nil {
			return 0, err
		}
		wakeupTime := p.readDeadline
		switch {
		case p.network.isBlockedLocked(p.from, p.to):
		case len(p.segments) == 0:
			if p.isWriterClosed {
				return 0, io.EOF
			}
		case !time.Now().Before(p.segments[0].deliveryTime):
			return p.consumeLocked(destination), nil
		case wakeupTime.IsZero() || p.segments[0].deliveryTime.Before(wakeupTime):
			wakeupTime = p.segments[0].deliveryTime
		}
		p.waitLocked(wakeupTime)
	}
}

func (p *pipe) consumeLocked(destination []byte) int {
	first := &p.segments[0]
	count := copy(destination, first.unread)
	if first.unread = first.unread[count:]; len(first.unread) == 0 {
		first.pooled.Release()
		*first = segment{}
		p.segments = p.segments[1:]
	}
	if p.byteCount >= windowSize {
		p.changed.Broadcast()
	}
	p.byteCount -= count
	return count
}

func (c *conn) Write(data []byte) (int, error) {
	p := c.output
	for writtenCount := 0; ; {
		packet := data[writtenCount:]
		if delay := p.network.reserveTransfer(p.from, p.to, min(len(packet), packetSize)); delay > 0 {
			packet = packet[:min(len(packet), packetSize)]
			time.Sleep(delay)
		}
		count, err := c.writeSegment(packet)
		writtenCount += count
		if err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
	}
}

func (c *conn) writeSegment(data []byte) (int, error) {
	p := c.output
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	for {
		if err := p.checkUsableLocked(p.isWriterClosed, p.writeDeadline); err != nil {
			return 0, err
		}
		if len(data) == 0 || p.isReaderClosed { // the writer learns of the closure by reading
			return len(data), nil
		}
		if p.byteCount < windowSize {
			break
		}
		p.waitLocked(p.writeDeadline)
	}
	pooled := buffer.Get(len(data))
	copy(pooled.Bytes, data)
	p.segments = append(p.segments, segment{pooled, pooled.Bytes, time.Now().Add(p.network.drawLatencyLocked(p.from, p.to))})
	p.byteCount += len(data)
	if len(p.segments) == 1 {
		p.changed.Broadcast()
	}
	return len(data), nil
}

func (c *conn) Close() error {
	c.input.network.mutex.Lock()
	defer c.input.network.mutex.Unlock()
	c.closeLocked()
	return nil
}

// CloseWrite ends the output, like that of net.TCPConn.
func (c *conn) CloseWrite() error {
	c.output.network.mutex.Lock()
	defer c.output.network.mutex.Unlock()
	c.output.isWriterClosed = true
	c.output.changed.Broadcast()
	return nil
}

func (c *conn) closeLocked() {
	c.input.isReaderClosed, c.output.isWriterClosed = true, true
	c.input.segments, c.input.byteCount = nil, 0
	for _, p := range [...]*pipe{c.input, c.output} {
		p.changed.Broadcast()
		if p.isReaderClosed && p.isWriterClosed {
			delete(p.network.pipes, p)
		}
	}
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(deadline time.Time) error {
	c.input.setDeadline(&c.input.readDeadline, deadline)
	c.output.setDeadline(&c.output.writeDeadline, deadline)
	return nil
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.input.setDeadline(&c.input.readDeadline, deadline)
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.output.setDeadline(&c.output.writeDeadline, deadline)
	return nil
}

func (p *pipe) setDeadline(field *time.Time, deadline time.Time) {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	*field = deadline
	p.changed.Broadcast()
}
