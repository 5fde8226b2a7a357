package rpc

import (
	"errors"
	"os"
	"syscall"

	"github.com/tristore/tristore/internal/tcp"
)

// socketWriter writes to a TCP socket, for one goroutine at a time.
type socketWriter struct {
	conn syscall.RawConn
	// isNonBlocking makes Write append to backlog what the socket does not accept at once.
	isNonBlocking bool
	// backlog precedes all later bytes. It must be flushed before a blocking Write.
	backlog []byte

	writeSocket func(descriptor uintptr) bool // tryWrite, bound once
	unwritten   []byte
	writeError  error
}

func newSocketWriter(conn syscall.RawConn) *socketWriter {
	w := &socketWriter{conn: conn}
	w.writeSocket = w.tryWrite
	return w
}

func (w *socketWriter) Write(data []byte) (int, error) {
	w.unwritten = data
	if len(w.backlog) == 0 {
		if err := w.conn.Write(w.writeSocket); err != nil {
			return 0, err
		}
		if w.writeError != nil {
			return 0, w.writeError
		}
	}
	w.backlog = append(w.backlog, w.unwritten...)
	w.unwritten = nil
	return len(data), nil
}

func (w *socketWriter) flushBacklog() error {
	if w == nil || len(w.backlog) == 0 {
		return nil
	}
	backlog := w.backlog
	w.backlog = nil
	_, err := w.Write(backlog)
	return err
}

// tryWrite writes unwritten until the socket is full. It returns false to wait for space.
func (w *socketWriter) tryWrite(descriptor uintptr) bool {
	tcp.DelayAcknowledgments(descriptor)
	for len(w.unwritten) > 0 {
		count, err := tcp.WriteAvailable(descriptor, w.unwritten)
		if errors.Is(err, syscall.EAGAIN) {
			return w.isNonBlocking
		}
		if err != nil {
			w.writeError = os.NewSyscallError("write", err)
			break
		}
		w.unwritten = w.unwritten[count:]
	}
	return true
}
