package s3client

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/history/payload"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

const (
	// readBufferSize holds the header and a 4 KiB body, and bounds the length of a header line.
	readBufferSize = 8 << 10
	// maximumDocumentSize bounds an XML response.
	maximumDocumentSize = 16 << 20
	// scratchSize is the part of a transfer buffer that holds the expected bytes during verification.
	scratchSize = 16 << 10
)

// connection is one keep-alive socket, used by one request at a time.
type connection struct {
	socket  net.Conn
	reader  *bufio.Reader
	timeout time.Duration
	lastUse time.Time

	canonicalRequest []byte
	timestamp        string
	timestampSecond  int64
}

func newConnection(socket net.Conn, timeout time.Duration) *connection {
	return &connection{socket: socket, reader: bufio.NewReaderSize(socket, readBufferSize), timeout: timeout}
}

func (c *connection) extendDeadline() {
	_ = c.socket.SetDeadline(time.Now().Add(c.timeout)) // It fails only on a closed socket, as does the next transfer.
}

// isClosedByPeer reports whether an idle connection has received its end, a reset or any bytes. It does
// not block, and is false for a connection without a file descriptor.
func (c *connection) isClosedByPeer() (isClosed bool) {
	socket := c.socket
	if encrypted, ok := socket.(*tls.Conn); ok {
		socket = encrypted.NetConn()
	}
	systemSocket, ok := socket.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := systemSocket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			_, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
			isClosed = !errors.Is(err, syscall.EAGAIN)
		})
	}
	return isClosed || err != nil
}

func (c *connection) formatTimestamp(now time.Time) string {
	if now.Unix() != c.timestampSecond {
		c.timestamp, c.timestampSecond = now.UTC().Format(sigv4.TimeFormat), now.Unix()
	}
	return c.timestamp
}

// responseHeader holds the fields that the client uses. contentLength is -1 if absent.
type responseHeader struct {
	status         uint16
	contentLength  int64
	chunked, close bool
	etag           string
}

// readResponse fills result and reports whether the connection can carry another request.
func (c *connection) readResponse(request *request, result *reply) (reusable bool, err error) {
	header, err := c.readHeader()
	for err == nil && header.status/100 == 1 {
		header, err = c.readHeader()
	}
	if err != nil {
		return false, err
	}
	result.Status, result.etag = header.status, header.etag
	if request.method == http.MethodHead || header.status == http.StatusNoContent || header.contentLength == 0 {
		if header.status == http.StatusOK && (request.method == http.MethodHead || request.verifyPayload) {
			result.Version.Size = header.contentLength
			result.checkPayload(request, &payload.Verifier{})
		}
		return !header.close, nil
	}
	body := &io.LimitedReader{R: c.reader, N: header.contentLength}
	if header.chunked {
		body = &io.LimitedReader{R: httputil.NewChunkedReader(c.reader), N: math.MaxInt64}
	} else if header.contentLength < 0 {
		body.N, header.close = math.MaxInt64, true
	}
	if err := c.readBody(body, request, result); err != nil {
		return false, err
	}
	if header.chunked {
		return !header.close, c.readFields(&header)
	}
	if header.contentLength > 0 && body.N > 0 {
		return false, fmt.Errorf("read response body: %w", io.ErrUnexpectedEOF)
	}
	return !header.close, nil
}

func (c *connection) readHeader() (responseHeader, error) {
	header := responseHeader{contentLength: -1}
	line, err := c.reader.ReadSlice('\n')
	if err != nil {
		return header, fmt.Errorf("read response: %w", err)
	}
	const statusStart, statusEnd = len("HTTP/1.1 "), len("HTTP/1.1 200")
	if len(line) < statusEnd || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return header, fmt.Errorf("malformed status line %.40q", line)
	}
	status, err := strconv.ParseUint(string(line[statusStart:statusEnd]), 10, 16)
	if err != nil {
		return header, fmt.Errorf("malformed status line %.40q", line)
	}
	header.status, header.close = uint16(status), bytes.HasPrefix(line, []byte("HTTP/1.0"))
	return header, c.readFields(&header)
}

// readFields reads header or trailer fields up to the empty line.
func (c *connection) readFields(header *responseHeader) error {
	for {
		line, err := c.reader.ReadSlice('\n')
		if err != nil {
			return fmt.Errorf("read response header: %w", err)
		}
		name, value, found := bytes.Cut(line, []byte(":"))
		if !found {
			return nil
		}
		isField := func(expected string) bool {
			return len(name) == len(expected) && bytes.EqualFold(name, []byte(expected))
		}
		value = bytes.TrimSpace(value)
		switch {
		case isField("Content-Length"):
			if header.contentLength, err = strconv.ParseInt(string(value), 10, 64); err != nil {
				return fmt.Errorf("malformed Content-Length: %w", err)
			}
		case isField("ETag"):
			header.etag = string(value)
		case isField("Transfer-Encoding"):
			header.chunked = bytes.EqualFold(value, []byte("chunked"))
		case isField("Connection"):
			header.close = header.close || bytes.EqualFold(value, []byte("close"))
		}
	}
}

// readBody verifies an object body, or keeps any other body as result.document.
func (c *connection) readBody(body *io.LimitedReader, request *request, result *reply) error {
	buffer := transferBuffers.Get().(*[transferSize]byte)
	defer transferBuffers.Put(buffer)
	isPayload := request.verifyPayload && result.Status == http.StatusOK
	var verifier payload.Verifier
	var document strings.Builder
	if !isPayload && body.N <= maximumDocumentSize {
		document.Grow(int(body.N))
	}
	for sinceDeadline := 0; body.N > 0; {
		length, err := body.Read(buffer[scratchSize:])
		if piece := buffer[scratchSize:][:length]; isPayload {
			verifier.Update(piece, buffer[:scratchSize])
		} else if document.Write(piece); document.Len() > maximumDocumentSize {
			return fmt.Errorf("response document exceeds %d bytes", maximumDocumentSize)
		}
		if _, valid := verifier.Result(); !valid && verifier.Size() > payload.MinimumSize {
			// Wrong bytes are a violation even if the transfer would fail later.
			result.checkPayload(request, &verifier)
			return errCorruptBody
		}
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("read response body: %w", err)
		}
		if sinceDeadline += length; sinceDeadline >= transferSize {
			sinceDeadline = 0
			c.extendDeadline()
		}
	}
	if result.document = document.String(); isPayload {
		result.checkPayload(request, &verifier)
	}
	return nil
}

var errCorruptBody = errors.New("the body differs from the payload of its seed")

// checkPayload records the version of a GET body.
func (r *reply) checkPayload(request *request, verifier *payload.Verifier) {
	if !request.verifyPayload {
		return
	}
	seed, valid := verifier.Result()
	r.Version = history.Version{Seed: seed, Size: verifier.Size()}
	if !valid {
		r.Outcome, r.Err = history.Corrupt, errCorruptBody
	}
}
