package tcp

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
)

// DirectConn is a TCP connection that transfers bytes as ReadAvailable does, and waits in the runtime's
// network poller. It is safe for concurrent use.
type DirectConn struct {
	net.Conn
	rawConn      syscall.RawConn
	read, write  transfer
	threshold    *ReadThreshold
	awaitedBytes atomic.Int64
}

// transfer holds the arguments and results of a callback of syscall.RawConn, so that a call allocates no closure.
type transfer struct {
	mutex         sync.Mutex
	callback      func(descriptor uintptr) (isDone bool)
	first, second []byte
	discardCount  int // If positive, a read drops up to so many bytes, and does not use first.
	count         int
	err           error
}

// WrapDirect returns a DirectConn for a TCP connection, and any other connection unchanged.
func WrapDirect(conn net.Conn) net.Conn {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	rawConn, _ := tcpConn.SyscallConn() // It fails only for a nil connection.
	c := &DirectConn{Conn: conn, rawConn: rawConn, threshold: NewReadThreshold(rawConn)}
	c.read.callback = c.tryRead
	c.write.callback = c.write.tryWrite
	return c
}

// SetAwaitedBytes lets a Read that finds no bytes wait for byteCount of them, as ReadThreshold describes.
func (c *DirectConn) SetAwaitedBytes(byteCount int) { c.awaitedBytes.Store(int64(byteCount)) }

// Read implements net.Conn.
func (c *DirectConn) Read(output []byte) (int, error) {
	if len(output) == 0 {
		return 0, nil
	}
	return c.read.runCallback(c.rawConn.Read, output, nil, 0)
}

// Discard is Read of up to maxBytes, which is positive, without a destination.
func (c *DirectConn) Discard(maxBytes int) (int, error) {
	return c.read.runCallback(c.rawConn.Read, nil, nil, maxBytes)
}

// Write implements net.Conn.
func (c *DirectConn) Write(data []byte) (int, error) { return c.WritePair(data, nil) }

// WritePair writes first and then second, with one system call if the socket has space.
func (c *DirectConn) WritePair(first, second []byte) (int, error) {
	return c.write.runCallback(c.rawConn.Write, first, second, 0)
}

// CloseWrite shuts down the sending side.
func (c *DirectConn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

func (t *transfer) runCallback(callUntilDone func(func(uintptr) bool) error, first, second []byte, discardCount int) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.first = first
	t.second = second
	t.discardCount = discardCount
	t.count = 0
	t.err = nil
	if err := callUntilDone(t.callback); err != nil {
		t.err = err
	}
	t.first = nil
	t.second = nil
	return t.count, t.err
}

func (c *DirectConn) tryRead(descriptor uintptr) bool {
	t := &c.read
	var count int
	var err error
	if t.discardCount > 0 {
		count, err = discardAvailable(descriptor, t.discardCount)
	} else {
		count, err = ReadAvailable(descriptor, t.first)
	}
	switch {
	case errors.Is(err, syscall.EAGAIN):
		c.threshold.PrepareWait(descriptor, int(c.awaitedBytes.Load()))
		return false
	case err != nil:
		t.err = os.NewSyscallError("read", err)
	case count == 0:
		t.err = io.EOF
	}
	t.count = count
	return true
}

func (t *transfer) tryWrite(descriptor uintptr) bool {
	for len(t.first)+len(t.second) > 0 {
		count, err := writeAvailablePair(descriptor, t.first, t.second)
		if errors.Is(err, syscall.EAGAIN) {
			return false
		}
		if err != nil {
			t.err = os.NewSyscallError("writev", err)
			break
		}
		t.count += count
		firstCount := min(count, len(t.first))
		t.first = t.first[firstCount:]
		t.second = t.second[count-firstCount:]
	}
	return true
}
