package http1

import (
	"errors"
	"fmt"
	"io"
	"net/http/httputil"
)

// maxTrailerLines bounds the trailer of a chunked body; each line must fit the read buffer.
const maxTrailerLines = 32

// discardBufferBytes is held while a slow client sends an unread body, so every connection may need it.
const discardBufferBytes = 16 << 10

// body is the body of the current request.
type body struct {
	connection *connection
	// remainingBytes is -1 until a chunked body has ended.
	remainingBytes    int64
	chunks            io.Reader
	isContinuePending bool
	err               error
}

// Read implements io.Reader. The first call sends "100 Continue" if the client waits for it.
func (b *body) Read(output []byte) (byteCount int, err error) {
	if b.err == nil {
		b.err = b.sendContinue()
	}
	switch {
	case b.err != nil:
	case b.remainingBytes == 0:
		return 0, io.EOF
	case b.remainingBytes < 0:
		byteCount, b.err = b.readChunked(output)
	default:
		byteCount, b.err = b.readDeclaredBytes(output[:min(int64(len(output)), b.remainingBytes)])
		b.remainingBytes -= int64(byteCount)
	}
	if b.remainingBytes == 0 {
		b.err = nil
		return byteCount, io.EOF
	}
	if errors.Is(b.err, io.EOF) {
		b.err = io.ErrUnexpectedEOF
	}
	return byteCount, b.err
}

// Close implements io.Closer. The connection disposes of unread bytes after the response.
func (b *body) Close() error { return nil }

func (b *body) sendContinue() error {
	if !b.isContinuePending || b.connection.response.hasStatus {
		return nil
	}
	b.isContinuePending = false
	return b.connection.stream.write([]byte("HTTP/1.1 100 Continue\r\n\r\n"), nil)
}

// readDeclaredBytes fills a part of output, which ends within the Content-Length.
func (b *body) readDeclaredBytes(output []byte) (int, error) {
	b.connection.stream.setAwaitedBytes(len(output))
	defer b.connection.stream.setAwaitedBytes(0)
	return b.connection.reader.Read(output)
}

func (b *body) readChunked(output []byte) (int, error) {
	if b.chunks == nil {
		b.chunks = httputil.NewChunkedReader(b.connection.reader)
	}
	byteCount, err := b.chunks.Read(output)
	if !errors.Is(err, io.EOF) {
		return byteCount, err
	}
	for range maxTrailerLines {
		line, err := b.connection.reader.ReadSlice('\n')
		switch {
		case err != nil:
			return byteCount, err
		case len(line) < 2 || line[len(line)-2] != '\r':
			return byteCount, errors.New("a trailer line does not end in CRLF")
		case len(line) == 2:
			b.remainingBytes = 0
			return byteCount, nil
		}
	}
	return byteCount, fmt.Errorf("the trailer has more than %d lines", maxTrailerLines)
}

// canDiscard reports whether the rest of the body is certain to arrive and cheaper to read than a new connection.
func (b *body) canDiscard() bool {
	return b.err == nil && !b.isContinuePending && b.remainingBytes >= 0 && b.remainingBytes <= maxDrainBytes
}

// discard consumes the rest of a body for which canDiscard holds.
func (b *body) discard() error {
	if b.err != nil || b.remainingBytes == 0 {
		return b.err
	}
	c := b.connection
	defer c.stream.setAwaitedBytes(0)
	byteCount, err := c.reader.Discard(min(c.reader.Buffered(), int(b.remainingBytes)))
	for b.remainingBytes -= int64(byteCount); err == nil && b.remainingBytes > 0; b.remainingBytes -= int64(byteCount) {
		c.stream.setAwaitedBytes(int(b.remainingBytes))
		byteCount, err = c.stream.discard(int(b.remainingBytes))
	}
	return err
}
