package rpc

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/rpc/tlsrecord"
	"github.com/tristore/tristore/internal/tcp"
)

// readBufferSize is the most that one system call reads.
const readBufferSize = 256 << 10

// socketReader is the input of a connection, for one goroutine. A stream with TLS uses it as a tlsrecord.Source,
// and one without as an io.Reader. On a TCP socket it holds no buffer while the connection is idle.
type socketReader struct {
	conn net.Conn
	// onReceive, if set, is called whenever bytes arrive.
	onReceive func()
	// awaitedSize is the least that the peer is certain to send, counted from the start of unread.
	awaitedSize int

	rawConn    syscall.RawConn               // nil for an in-memory connection, whose reads are cheap
	readSocket func(descriptor uintptr) bool // tryRead, bound once
	threshold  *tcp.ReadThreshold
	storage    *buffer.Buffer
	unread     []byte // a part of storage
	readError  error
}

func newSocketReader(conn net.Conn, rawConn syscall.RawConn) *socketReader {
	r := &socketReader{conn: conn, rawConn: rawConn}
	if rawConn != nil {
		r.readSocket = r.tryRead
		r.threshold = tcp.NewReadThreshold(rawConn)
	}
	return r
}

// Read bypasses the buffer.
func (r *socketReader) Read(destination []byte) (int, error) {
	count, err := r.conn.Read(destination)
	if count > 0 && r.onReceive != nil {
		r.onReceive()
	}
	return count, err
}

// Peek implements tlsrecord.Source.
func (r *socketReader) Peek(size int) ([]byte, error) {
	for len(r.unread) < size {
		if err := r.fillBuffer(); err != nil {
			return nil, err
		}
	}
	return r.unread[:size], nil
}

// Discard implements tlsrecord.Source.
func (r *socketReader) Discard(size int) {
	r.unread = r.unread[size:]
	r.releaseEmptyBuffer()
}

func (r *socketReader) releaseEmptyBuffer() {
	if len(r.unread) == 0 {
		r.storage.Release()
		r.storage = nil
		r.unread = nil
	}
}

// fillBuffer waits for further bytes, and appends them to unread.
func (r *socketReader) fillBuffer() error {
	if r.rawConn == nil {
		count, err := r.Read(r.prepareSpace(tlsrecord.MaxRecordSize))
		r.unread = r.unread[:len(r.unread)+count]
		return err
	}
	if err := r.rawConn.Read(r.readSocket); err != nil {
		return err
	}
	if r.readError == nil && r.onReceive != nil {
		r.onReceive()
	}
	return r.readError
}

// prepareSpace moves unread to the start of a buffer of capacity bytes, and returns the rest of that.
func (r *socketReader) prepareSpace(capacity int) []byte {
	if r.storage == nil {
		r.storage = buffer.Get(capacity)
	}
	r.unread = r.storage.Bytes[:copy(r.storage.Bytes, r.unread)]
	return r.storage.Bytes[len(r.unread):]
}

// tryRead makes one non-blocking read. It returns false if it must wait.
func (r *socketReader) tryRead(descriptor uintptr) bool {
	count, err := tcp.ReadAvailable(descriptor, r.prepareSpace(readBufferSize))
	r.unread = r.unread[:len(r.unread)+count]
	r.releaseEmptyBuffer()
	switch {
	case errors.Is(err, syscall.EAGAIN):
		r.threshold.PrepareWait(descriptor, r.awaitedSize-len(r.unread))
		return false
	case err != nil:
		r.readError = os.NewSyscallError("read", err)
	case count == 0:
		r.readError = io.EOF
	}
	return true
}
