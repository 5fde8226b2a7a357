package http1

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/buffer"
)

const (
	// headCapacityBytes holds the head of a usual response; a longer one allocates.
	headCapacityBytes = 1 << 10
	// directWriteBytes is the size from which a Write is sent from the caller's memory. The writes
	// of a smaller body are copied and joined.
	directWriteBytes = 48 << 10
)

// response is the http.ResponseWriter of the current request. It holds a buffer only while it is in progress.
type response struct {
	connection *connection
	header     http.Header

	hasStatus        bool
	closesConnection bool
	// isChunked is set if the handler chose Transfer-Encoding: chunked. Each Write is then sent at once.
	isChunked bool
	// remainingBytes is the part of the body that the handler has yet to write.
	remainingBytes int64
	storage        *buffer.Buffer
	pending        []byte
	err            error

	dateSeconds int64
	dateLine    []byte
}

func (r *response) reset() {
	clear(r.header)
	r.closesConnection, r.remainingBytes = false, 0
}

// Header implements http.ResponseWriter. Names are sent in the letter case of the map's keys.
func (r *response) Header() http.Header { return r.header }

// WriteHeader implements http.ResponseWriter.
func (r *response) WriteHeader(status int) {
	if r.hasStatus {
		return
	}
	c := r.connection
	r.hasStatus = true
	r.closesConnection = c.request.Close || c.isClosing.Load() || !c.body.canDiscard()
	r.isChunked = r.header["Transfer-Encoding"] != nil
	lengths := r.header["Content-Length"]
	allowsBody := status != http.StatusNoContent && status != http.StatusNotModified
	if len(lengths) > 0 && allowsBody && c.request.Method != http.MethodHead {
		r.remainingBytes, r.err = strconv.ParseInt(lengths[0], 10, 64)
	}
	joinedBytes := 0
	if r.remainingBytes < directWriteBytes {
		joinedBytes = int(max(r.remainingBytes, 0))
	}
	r.storage = buffer.Get(headCapacityBytes + joinedBytes)
	head := strconv.AppendInt(append(r.storage.Bytes[:0], "HTTP/1.1 "...), int64(status), 10)
	head = append(append(append(head, ' '), http.StatusText(status)...), "\r\n"...)
	if r.header["Date"] == nil {
		head = append(head, r.getDateLine()...)
	}
	if len(lengths) == 0 && allowsBody && !r.isChunked {
		head = append(head, "Content-Length: 0\r\n"...)
	}
	if r.closesConnection {
		head = append(head, "Connection: close\r\n"...)
	}
	// A proxy does not forward Connection. HAProxy then closes the client's connection unannounced, and botocore
	// gives the status of this response to its next request. deploy/haproxy.cfg restores Connection from this header.
	if c.body.remainingBytes != 0 {
		head = append(head, "X-Tristore-Body-Unread: true\r\n"...)
	}
	for name, values := range r.header {
		for _, value := range values {
			head = appendSingleLine(append(appendSingleLine(head, name), ": "...), value)
			head = append(head, "\r\n"...)
		}
	}
	r.pending = append(head, "\r\n"...)
}

// appendSingleLine replaces line breaks with spaces, so that no text can start another header.
func appendSingleLine(output []byte, text string) []byte {
	if strings.IndexByte(text, '\n') >= 0 || strings.IndexByte(text, '\r') >= 0 {
		text = strings.NewReplacer("\r", " ", "\n", " ").Replace(text)
	}
	return append(output, text...)
}

func (r *response) getDateLine() []byte {
	if now := r.connection.options.Now(); now.Unix() != r.dateSeconds {
		r.dateSeconds = now.Unix()
		r.dateLine = append(now.UTC().AppendFormat(append(r.dateLine[:0], "Date: "...), http.TimeFormat), "\r\n"...)
	}
	return r.dateLine
}

// Write implements http.ResponseWriter. It discards the body of a response to HEAD.
func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	switch {
	case r.err != nil:
	case r.connection.request.Method == http.MethodHead:
	case len(data) == 0:
	case r.isChunked:
		r.err = r.connection.stream.write(fmt.Appendf(r.pending, "%x\r\n%s\r\n", len(data), data), nil)
		r.pending = r.pending[:0]
	case int64(len(data)) > r.remainingBytes:
		r.err = http.ErrContentLength
	case len(data) < directWriteBytes && len(data) <= cap(r.pending)-len(r.pending):
		r.pending = append(r.pending, data...)
		r.remainingBytes -= int64(len(data))
	default:
		r.err = r.connection.stream.write(r.pending, data)
		r.pending = r.pending[:0]
		r.remainingBytes -= int64(len(data))
	}
	if r.err != nil {
		return 0, r.err
	}
	return len(data), nil
}

// finish sends the rest of the response. After an error the connection must close.
func (r *response) finish() error {
	r.WriteHeader(http.StatusOK)
	if r.err == nil && r.remainingBytes != 0 {
		r.err = fmt.Errorf("the handler left %d bytes of its Content-Length unwritten", r.remainingBytes)
	}
	if r.isChunked {
		r.pending = append(r.pending, "0\r\n\r\n"...)
	}
	if r.err == nil {
		r.err = r.connection.stream.write(r.pending, nil)
	}
	r.storage.Release()
	r.storage, r.pending, r.hasStatus = nil, nil, false
	return r.err
}
