package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"fmt"
)

// alertSize covers the level and the description of an alert.
const alertSize = 2

// Source is the buffered input of a connection.
type Source interface {
	// Peek waits for the next size bytes, at most MaxRecordSize, and does not consume them. The caller may
	// use and modify them until its next call.
	Peek(size int) ([]byte, error)
	// Discard consumes size bytes that Peek has returned.
	Discard(size int)
}

// Reader returns the authenticated content of records. It is not safe for concurrent use.
type Reader struct {
	source Source
	key    *Key
	// unread is the rest of a record of recordSize bytes that was decrypted in the memory of source.
	unread     []byte
	recordSize int
	err        error // Once set, it is the result of every Read.
}

// NewReader returns a Reader that owns key.
func NewReader(source Source, key *Key) *Reader { return &Reader{source: source, key: key} }

// Read implements io.Reader.
func (r *Reader) Read(output []byte) (count int, _ error) {
	for r.err == nil && count == 0 && len(output) > 0 {
		if len(r.unread) > 0 {
			count = copy(output, r.unread)
			r.unread = r.unread[count:]
		} else {
			count, r.err = r.openRecord(output)
		}
		if r.err == nil && len(r.unread) == 0 {
			r.unread = nil
			r.source.Discard(r.recordSize)
		}
	}
	return count, r.err
}

// openRecord decrypts the next record into output and returns its length, or into unread if output is too small.
func (r *Reader) openRecord(output []byte) (int, error) {
	header, err := r.source.Peek(headerSize)
	if err != nil {
		return 0, err
	}
	r.recordSize = decodeRecordSize(header)
	if !bytes.HasPrefix(header, []byte(headerPrefix)) || r.recordSize > MaxRecordSize {
		return 0, fmt.Errorf("TLS record has header %x, expected the prefix %x and at most %d bytes", header, headerPrefix, MaxRecordSize)
	}
	record, err := r.source.Peek(r.recordSize)
	if err != nil {
		return 0, fmt.Errorf("read TLS record of %d bytes: %w", r.recordSize, err)
	}
	sealed := record[headerSize:]
	fitsOutput := len(sealed)-tagSize <= len(output)
	if !fitsOutput {
		output = sealed
	}
	plaintext, err := r.key.aead.Open(output[:0], r.key.takeNonce(), sealed, record[:headerSize])
	if err != nil {
		return 0, fmt.Errorf("open TLS record %d: %w", r.key.sequenceNumber-1, err)
	}
	content, err := extractApplicationData(plaintext)
	if fitsOutput {
		return len(content), err
	}
	r.unread = content
	return 0, err
}

// extractApplicationData removes the padding and the content type from the plaintext of a record.
func extractApplicationData(plaintext []byte) ([]byte, error) {
	unpadded := bytes.TrimRight(plaintext, "\x00")
	if len(unpadded) == 0 {
		return nil, fmt.Errorf("TLS record of %d bytes has no content type", len(plaintext))
	}
	content := unpadded[:len(unpadded)-1]
	switch contentType := unpadded[len(content)]; {
	case contentType == contentTypeApplicationData:
		return content, nil
	case contentType == contentTypeAlert && len(content) == alertSize:
		return nil, fmt.Errorf("remote error: %w", tls.AlertError(content[1]))
	default:
		return nil, fmt.Errorf("TLS record has content type %d, expected %d", contentType, contentTypeApplicationData)
	}
}
