package tlsrecord

import (
	"encoding/binary"
	"io"

	"github.com/tristore/tristore/internal/buffer"
)

// writeBufferSize is the most that one write to the destination carries.
const writeBufferSize = 256 << 10

// Writer packs consecutive writes into records. It holds its pooled buffer only between a Write and a Flush.
// It is not safe for concurrent use.
type Writer struct {
	destination io.Writer
	key         *Key
	storage     *buffer.Buffer
	// storage holds sealedSize bytes of complete records, and then the header and contentSize bytes of the open one.
	sealedSize, contentSize int
}

// NewWriter returns a Writer that owns key.
func NewWriter(destination io.Writer, key *Key) *Writer {
	return &Writer{destination: destination, key: key}
}

// Write implements io.Writer.
func (w *Writer) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if w.sealedSize+MaxRecordSize > writeBufferSize {
			if err := w.Flush(); err != nil {
				return 0, err
			}
		}
		if w.storage == nil {
			w.storage = buffer.Get(writeBufferSize)
		}
		content := w.storage.Bytes[w.sealedSize+headerSize:][:maxContentSize]
		count := copy(content[w.contentSize:], remaining)
		w.contentSize += count
		remaining = remaining[count:]
		if w.contentSize == maxContentSize {
			w.sealRecord()
		}
	}
	return len(data), nil
}

func (w *Writer) sealRecord() {
	record := w.storage.Bytes[w.sealedSize:]
	header := binary.BigEndian.AppendUint16(append(record[:0], headerPrefix...), uint16(w.contentSize+trailerSize))
	plaintext := record[headerSize:][:w.contentSize+1]
	plaintext[w.contentSize] = contentTypeApplicationData
	w.sealedSize += headerSize + len(w.key.aead.Seal(plaintext[:0], w.key.takeNonce(), plaintext, header))
	w.contentSize = 0
}

// Flush ends the open record, and passes all records to the destination in one write.
func (w *Writer) Flush() error {
	if w.storage == nil {
		return nil
	}
	if w.contentSize > 0 {
		w.sealRecord()
	}
	_, err := w.destination.Write(w.storage.Bytes[:w.sealedSize])
	w.storage.Release()
	w.storage = nil
	w.sealedSize = 0
	return err
}
