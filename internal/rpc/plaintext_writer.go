package rpc

import (
	"io"

	"github.com/tristore/tristore/internal/buffer"
)

// plaintextBufferSize is the most that small frames share in one write to a connection without TLS.
const plaintextBufferSize = 256 << 10

// plaintextWriter is the output of a connection without TLS. It holds its pooled buffer only between a
// Write and a Flush.
type plaintextWriter struct {
	destination io.Writer
	storage     *buffer.Buffer
	length      int
}

func (w *plaintextWriter) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if w.storage == nil {
			w.storage = buffer.Get(plaintextBufferSize)
		}
		count := copy(w.storage.Bytes[w.length:], remaining)
		w.length += count
		remaining = remaining[count:]
		if w.length == plaintextBufferSize {
			if err := w.Flush(); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}

func (w *plaintextWriter) Flush() error {
	if w.storage == nil {
		return nil
	}
	_, err := w.destination.Write(w.storage.Bytes[:w.length])
	w.storage.Release()
	w.storage = nil
	w.length = 0
	return err
}
