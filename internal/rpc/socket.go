package rpc

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/tcp"
)

const (
	// socketBufferSize is the most that one system call reads into a buffer of the socket, or writes. It holds a segment
	// and the records before it.
	socketBufferSize = 320 << 10
	// payloadReadAheadSize applies to the lanes that carry shards. The part of a segment that is read ahead is copied.
	payloadReadAheadSize = 2 << 10
)

var errConcurrentWrite = errors.New("TLS alert interrupted a write")

// writeBuffer is a buffered writer that holds its pooled buffer only between a write and a flush.
type writeBuffer struct {
	destination io.Writer
	capacity    int
	pooled      *buffer.Buffer
	length      int
}

func (w *writeBuffer) Write(data []byte) (int, error) {
	remaining := data
	for len(remaining) > 0 {
		if w.length == 0 && len(remaining) >= w.capacity {
			directLength := len(remaining) - len(remaining)%w.capacity
			if _, err := w.destination.Write(remaining[:directLength]); err != nil {
				return 0, err
			}
			remaining = remaining[directLength:]
			continue
		}
		if w.pooled == nil {
			w.pooled = buffer.Get(w.capacity)
		}
		copied := copy(w.pooled.Bytes[w.length:w.capacity], remaining)
		w.length += copied
		remaining = remaining[copied:]
		if w.length == w.capacity {
			if err := w.flush(); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}

// reserve returns the next size bytes of the output, which the caller must fill. size is at most the capacity.
func (w *writeBuffer) reserve(size int) ([]byte, error) {
	if w.length+size > w.capacity {
		if err := w.flush(); err != nil {
			return nil, err
		}
	}
	if w.pooled == nil {
		w.pooled = buffer.Get(w.capacity)
	}
	w.length += size
	return w.pooled.Bytes[w.length-size : w.length], nil
}

func (w *writeBuffer) flush() error {
	if w.pooled == nil {
		return nil
	}
	_, err := w.destination.Write(w.pooled.Bytes[:w.length])
	w.pooled.Release()
	w.pooled, w.length = nil, 0
	return err
}

// bufferedSocket sits under crypto/tls, which would otherwise make a system call for each record
// of 16 KiB. It holds no buffer while the connection is idle.
type bufferedSocket struct {
	net.Conn
	// onReceive, if set, is called whenever bytes arrive.
	onReceive func()
	// awaitedBytes is the least that the peer is certain to send beyond what Read has returned.
	awaitedBytes int

	// output is nil during the handshake, whose writes must not wait for a flush.
	output *writeBuffer
	writer *socketWriter // the destination of output, or nil for an in-memory connection
	// outputInUse detects a write by the reading goroutine, on which crypto/tls sends the alert for
	// a fatal error, while the writing goroutine flushes. The connection fails in either case.
	outputInUse atomic.Bool

	rawConn    syscall.RawConn // nil for an in-memory connection, whose reads are cheap
	readSocket func(descriptor uintptr) bool
	threshold  *tcp.ReadThreshold
	// readAheadSize is the most that is read beyond the bytes that a caller asks for.
	readAheadSize int
	input         *buffer.Buffer
	unread        []byte

	// The argument and the results of tryRead.
	destination []byte
	readCount   int
	readError   error
}

func newBufferedSocket(conn net.Conn) *bufferedSocket {
	socket := &bufferedSocket{Conn: conn, readAheadSize: socketBufferSize}
	if tcpConn, ok := conn.(*net.TCPConn); ok {
		if rawConn, err := tcpConn.SyscallConn(); err == nil {
			socket.rawConn = rawConn
			socket.readSocket = socket.tryRead
			socket.threshold = tcp.NewReadThreshold(rawConn)
		}
	}
	return socket
}

func (s *bufferedSocket) Write(data []byte) (int, error) {
	if s.output == nil {
		return s.Conn.Write(data)
	}
	if !s.outputInUse.CompareAndSwap(false, true) {
		return 0, errConcurrentWrite
	}
	defer s.outputInUse.Store(false)
	return s.output.Write(data)
}

// writeInPlace lets fill produce the next size bytes in the output buffer.
func (s *bufferedSocket) writeInPlace(size int, fill func(output []byte)) error {
	if !s.outputInUse.CompareAndSwap(false, true) {
		return errConcurrentWrite
	}
	defer s.outputInUse.Store(false)
	output, err := s.output.reserve(size)
	if err == nil {
		fill(output)
	}
	return err
}

func (s *bufferedSocket) enableWriteBuffer() {
	s.output = &writeBuffer{destination: s.Conn, capacity: socketBufferSize}
	if s.rawConn != nil {
		s.writer = newSocketWriter(s.rawConn)
		s.output.destination = s.writer
	}
}

func (s *bufferedSocket) flush() error {
	if !s.outputInUse.CompareAndSwap(false, true) {
		return errConcurrentWrite
	}
	defer s.outputInUse.Store(false)
	return s.output.flush()
}

func (s *bufferedSocket) Read(destination []byte) (count int, err error) {
	if len(s.unread) > 0 {
		count = copy(destination, s.unread)
		if s.unread = s.unread[count:]; len(s.unread) == 0 {
			s.input.Release()
			s.input, s.unread = nil, nil
		}
		s.awaitedBytes -= count
		return count, nil
	}
	if s.rawConn == nil || len(destination) == 0 {
		count, err = s.Conn.Read(destination)
	} else {
		s.destination, s.readCount = destination, 0
		err = cmp.Or(s.rawConn.Read(s.readSocket), s.readError)
		s.destination, count = nil, s.readCount
	}
	if count > 0 && s.onReceive != nil {
		s.onReceive()
	}
	s.awaitedBytes -= count
	return count, err
}

// segmentReader reads the bytes between TLS records. The peer is certain to fill the destination.
type segmentReader bufferedSocket

func (r *segmentReader) Read(destination []byte) (int, error) {
	r.awaitedBytes = len(destination)
	return (*bufferedSocket)(r).Read(destination)
}

// tryRead makes one non-blocking read, into destination and then into input. It returns false, holding no buffer,
// if it must wait.
func (s *bufferedSocket) tryRead(descriptor uintptr) bool {
	input := buffer.Get(s.readAheadSize)
	count, err := tcp.ReadAvailablePair(descriptor, s.destination, input.Bytes)
	s.readCount = min(count, len(s.destination))
	if count > s.readCount {
		s.input, s.unread = input, input.Bytes[:count-s.readCount]
		return true
	}
	input.Release()
	switch {
	case count > 0:
	case err == nil:
		s.readError = io.EOF
	case errors.Is(err, syscall.EAGAIN):
		s.threshold.PrepareWait(descriptor, s.awaitedBytes)
		return false
	default:
		s.readError = os.NewSyscallError("read", err)
	}
	return true
}
