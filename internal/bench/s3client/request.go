package s3client

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"net"
	"net/http"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/history/payload"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

const (
	transferSize        = 256 << 10
	permanentKeyHeaders = "host;x-amz-content-sha256;x-amz-date"
	sessionHeaders      = permanentKeyHeaders + ";x-amz-security-token"
)

var transferBuffers = sync.Pool{New: func() any { return new([transferSize]byte) }}

// request is one HTTP request. Its body is document, or else size bytes of the payload of seed from offset on.
type request struct {
	method string
	key    string
	// query is in canonical form: sorted and escaped.
	query        string
	document     string
	seed         uint64
	offset, size int64
	// verifyPayload checks the body of a 200 response as a payload, in place of keeping it.
	verifyPayload bool
}

// reply is a Response and the parts of the HTTP response that some operations need.
type reply struct {
	Response
	etag      string
	errorCode string
	document  string
}

// send performs one HTTP exchange.
func (c *Client) send(target *endpoint, request *request) reply {
	now := time.Now()
	target.beginRequest(now)
	defer target.endRequest()
	var result reply
	connection, err := c.acquireConnection(target, now)
	if err != nil {
		result.Outcome, result.Err = history.Failed, fmt.Errorf("connect: %w", removeAddresses(err))
	} else if reusable, err := c.exchange(connection, target.host, request, now, &result); err != nil {
		connection.socket.Close()
		if !errors.Is(err, errCorruptBody) {
			result = reply{Response: Response{Outcome: history.Unknown, Err: removeAddresses(err)}}
		}
	} else {
		result.classify(request)
		if reusable && c.config.Phone == nil {
			target.pushIdleConnection(connection)
		} else {
			connection.socket.Close()
		}
	}
	result.Endpoint = target.index
	if !errors.Is(result.Err, ErrDisconnected) {
		c.updateHealth(target, request.method, &result)
	}
	return result
}

// removeAddresses unwraps a network error, so that equal failures have equal text.
func removeAddresses(err error) error {
	if networkError, ok := errors.AsType[*net.OpError](err); ok {
		return networkError.Err
	}
	return err
}

func (c *Client) exchange(connection *connection, host string, request *request, now time.Time, result *reply) (reusable bool, err error) {
	writeErr := c.writeRequest(connection, host, request, now)
	// A server may answer and close before it has read the body; that answer is still readable.
	if writeErr != nil && !errors.Is(writeErr, syscall.EPIPE) && !errors.Is(writeErr, syscall.ECONNRESET) {
		return false, writeErr
	}
	reusable, err = connection.readResponse(request, result)
	return reusable && writeErr == nil, err
}

// classify sets the outcome from the HTTP status and the error document.
func (r *reply) classify(request *request) {
	if r.Status/100 == 2 {
		return
	}
	r.errorCode, _ = findElement(r.document, "Code")
	isObjectRead := request.key != "" && (request.method == http.MethodHead || request.verifyPayload)
	switch {
	case r.Status == http.StatusNotFound && isObjectRead && (r.errorCode == "" || r.errorCode == "NoSuchKey"):
		r.Outcome = history.NotFound
		return
	case r.Status == http.StatusServiceUnavailable:
		r.Outcome = history.Refused
	case r.Status/100 == 4:
		r.Outcome = history.Failed
	default:
		r.Outcome = history.Unknown
	}
	message, _ := findElement(r.document, "Message")
	r.Err = fmt.Errorf("HTTP %d %s: %s", r.Status, r.errorCode, message)
}

// writeRequest sends the header and the first body bytes in one write.
func (c *Client) writeRequest(connection *connection, host string, request *request, now time.Time) error {
	buffer := transferBuffers.Get().(*[transferSize]byte)
	defer transferBuffers.Put(buffer)
	if c.config.Phone != nil {
		prefix, suffix, err := c.buildPresignedRequest(host, request, now)
		if err != nil {
			return err
		}
		if err := connection.writeBody(buffer[:], append(buffer[:0], prefix...), request); err != nil {
			return err
		}
		_, err = connection.socket.Write(suffix)
		return err
	}
	payloadHash := sigv4.UnsignedPayload
	if c.config.SignedPayload {
		digest := sha256.New()
		digest.Write([]byte(request.document))
		payloadHash = hashPayload(digest, request.seed, request.offset, request.size)
	}
	return connection.writeBody(buffer[:], c.appendHeader(buffer[:0], connection, host, request, payloadHash, now), request)
}

// writeBody sends header, which is at the start of buffer, and then the body of request.
func (c *connection) writeBody(buffer, header []byte, request *request) error {
	output := appendStrings(header, request.document)
	for sent := int64(0); ; output = buffer[:0] {
		if length := int(min(request.size-sent, int64(cap(output)-len(output)))); length > 0 {
			output = output[:len(output)+length]
			payload.Fill(output[len(output)-length:], request.seed, request.offset+sent)
			sent += int64(length)
		}
		c.extendDeadline()
		if _, err := c.socket.Write(output); err != nil || sent == request.size {
			return err
		}
	}
}

func appendStrings(output []byte, parts ...string) []byte {
	for _, part := range parts {
		output = append(output, part...)
	}
	return output
}

func (c *Client) appendHeader(output []byte, connection *connection, host string, request *request, payloadHash string, now time.Time) []byte {
	timestamp := connection.formatTimestamp(now)
	output = appendStrings(output, request.method, " ")
	pathStart := len(output)
	output = appendStrings(output, "/", c.config.Bucket)
	if request.key != "" {
		output = sigv4.AppendEscapedPath(append(output, '/'), request.key)
	}
	canonical := append(appendStrings(connection.canonicalRequest[:0], request.method, "\n"), output[pathStart:]...)
	canonical = appendStrings(canonical, "\n", request.query, "\nhost:", host, "\nx-amz-content-sha256:", payloadHash, "\nx-amz-date:", timestamp)
	if request.query != "" {
		output = appendStrings(output, "?", request.query)
	}
	output = appendStrings(output, " HTTP/1.1\r\nHost: ", host, "\r\nX-Amz-Content-Sha256: ", payloadHash, "\r\nX-Amz-Date: ", timestamp)
	signedHeaders := permanentKeyHeaders
	if token := c.config.SessionToken; token != "" {
		signedHeaders = sessionHeaders
		canonical = appendStrings(canonical, "\nx-amz-security-token:", token)
		output = appendStrings(output, "\r\nX-Amz-Security-Token: ", token)
	}
	connection.canonicalRequest = appendStrings(canonical, "\n\n", signedHeaders, "\n", payloadHash)
	output = c.signer.AppendAuthorization(append(output, "\r\nAuthorization: "...), timestamp, signedHeaders, connection.canonicalRequest)
	if request.method == http.MethodPut || request.method == http.MethodPost {
		output = strconv.AppendInt(append(output, "\r\nContent-Length: "...), request.size+int64(len(request.document)), 10)
	}
	return append(output, "\r\n\r\n"...)
}

// hashPayload adds size bytes of the payload of seed, from offset on, to digest and returns the sum in hexadecimal.
func hashPayload(digest hash.Hash, seed uint64, offset, size int64) string {
	buffer := transferBuffers.Get().(*[transferSize]byte)
	defer transferBuffers.Put(buffer)
	for hashed := int64(0); hashed < size; hashed += transferSize {
		piece := buffer[:min(size-hashed, transferSize)]
		payload.Fill(piece, seed, offset+hashed)
		digest.Write(piece)
	}
	return hex.EncodeToString(digest.Sum(nil))
}
