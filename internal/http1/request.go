package http1

import (
	"bufio"
	"bytes"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const (
	// retainedHeadBytes is the largest head buffer that a connection keeps for its next request.
	retainedHeadBytes = 4 << 10
	// maxHeaderCount bounds the header map, which a connection keeps too.
	maxHeaderCount = 256
	// maxHeaderLineCount bounds the values of repeated headers in that map.
	maxHeaderLineCount = 2 * maxHeaderCount
)

// readRequest fills c.request and c.body. The error is a *Refusal or that of the socket.
// It accepts only CRLF line endings and no folded header, so that it agrees with any proxy
// about where a request ends.
func (c *connection) readRequest() error {
	c.request, c.url, c.body = *c.emptyRequest, url.URL{}, body{connection: c}
	clear(c.request.Header)
	head, err := c.readHead()
	if err != nil {
		return err
	}
	requestLine, headerLines, _ := strings.Cut(head, "\r\n")
	if err := c.parseRequestLine(requestLine); err != nil {
		return err
	}
	if err := c.parseHeaders(headerLines); err != nil {
		return err
	}
	return c.parseFraming()
}

// readHead returns the lines before the first empty one, with header names in canonical case.
// All strings of the request share this one allocation.
func (c *connection) readHead() (string, error) {
	head := c.head[:0]
	lineStart := 0
	for {
		fragment, err := c.reader.ReadSlice('\n')
		if len(head)+len(fragment) > c.options.MaxHeadBytes {
			return "", newRefusal(http.StatusRequestHeaderFieldsTooLarge, "The request line and headers exceed %d bytes.", c.options.MaxHeadBytes)
		}
		head = append(head, fragment...)
		if errors.Is(err, bufio.ErrBufferFull) {
			continue
		}
		if err != nil {
			return "", err
		}
		switch line := head[lineStart:]; {
		case !bytes.HasSuffix(line, []byte("\r\n")):
			return "", newRefusal(http.StatusBadRequest, "A line of the request does not end in CRLF.")
		case len(line) == 2:
			if cap(head) <= retainedHeadBytes {
				c.head = head
			}
			return string(head[:lineStart]), nil
		case lineStart > 0:
			canonicalizeName(line)
		}
		lineStart = len(head)
	}
}

func canonicalizeName(line []byte) {
	isWordStart := true
	for index, character := range line {
		switch {
		case character == ':':
			return
		case isWordStart && character-'a' < 26, !isWordStart && character-'A' < 26:
			line[index] ^= 'a' - 'A'
		}
		isWordStart = character == '-'
	}
}

func (c *connection) parseRequestLine(line string) error {
	r := &c.request
	var remainder string
	r.Method, remainder, _ = strings.Cut(line, " ")
	r.RequestURI, r.Proto, _ = strings.Cut(remainder, " ")
	var isValid bool
	r.ProtoMajor, r.ProtoMinor, isValid = http.ParseHTTPVersion(r.Proto)
	if !isValid || !httpguts.ValidHeaderFieldName(r.Method) || !httpguts.ValidHeaderFieldValue(r.RequestURI) || strings.Contains(r.RequestURI, "\t") {
		return newRefusal(http.StatusBadRequest, "The request line %.100q is malformed.", line)
	}
	if r.ProtoMajor != 1 {
		return newRefusal(http.StatusHTTPVersionNotSupported, "The protocol is %s, expected HTTP/1.1.", r.Proto)
	}
	path, query, _ := strings.Cut(r.RequestURI, "?")
	if strings.HasPrefix(path, "/") && !strings.Contains(path, "%") {
		c.url.Path, c.url.RawPath, c.url.RawQuery = path, path, query
		return nil
	}
	parsed, err := url.ParseRequestURI(r.RequestURI)
	if err != nil || parsed.Opaque != "" || r.RequestURI == "*" {
		return newRefusal(http.StatusBadRequest, "The request target %.100q is not a valid path or URL.", r.RequestURI)
	}
	c.url = *parsed
	return nil
}

func (c *connection) parseHeaders(lines string) error {
	r := &c.request
	values := c.headerValues[:0]
	for lineCount := 1; lines != ""; lineCount++ {
		if lineCount > maxHeaderLineCount {
			return newRefusal(http.StatusRequestHeaderFieldsTooLarge, "The request has more than %d header lines.", maxHeaderLineCount)
		}
		lineEnd := strings.IndexByte(lines, '\n')
		name, value, hasColon := strings.Cut(lines[:lineEnd-1], ":")
		lines = lines[lineEnd+1:]
		if !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return newRefusal(http.StatusBadRequest, "The header %.64q is malformed.", name)
		}
		value = strings.Trim(value, " \t")
		if previous, isRepeated := r.Header[name]; isRepeated {
			r.Header[name] = append(previous, value)
			continue
		}
		if len(values) == maxHeaderCount {
			return newRefusal(http.StatusRequestHeaderFieldsTooLarge, "The request has more than %d different headers.", maxHeaderCount)
		}
		values = append(values, value)
		r.Header[name] = values[len(values)-1 : len(values) : len(values)]
	}
	c.headerValues = values
	hosts := r.Header["Host"]
	if len(hosts) > 1 || len(hosts) == 0 && r.ProtoMinor > 0 || len(hosts) == 1 && !httpguts.ValidHostHeader(hosts[0]) {
		return newRefusal(http.StatusBadRequest, "The request requires exactly one valid Host header.")
	}
	if r.Host = c.url.Host; r.Host == "" && len(hosts) == 1 {
		r.Host = hosts[0]
	}
	delete(r.Header, "Host")
	return nil
}

// parseFraming determines the length of the body, and whether the connection can be reused.
func (c *connection) parseFraming() error {
	r := &c.request
	r.Body = &c.body
	r.Close = r.ProtoMinor == 0 || httpguts.HeaderValuesContainsToken(r.Header["Connection"], "close")
	// Other expectations are ignored, as in S3.
	c.body.isContinuePending = r.ProtoMinor > 0 && httpguts.HeaderValuesContainsToken(r.Header["Expect"], "100-continue")
	lengths, codings := r.Header["Content-Length"], r.Header["Transfer-Encoding"]
	for _, text := range lengths {
		length, err := strconv.ParseUint(text, 10, 63)
		if err != nil || text != lengths[0] {
			return newRefusal(http.StatusBadRequest, "Content-Length %.64q is not one non-negative integer.", strings.Join(lengths, ","))
		}
		r.ContentLength = int64(length)
	}
	if codings != nil {
		// The length excludes non-ASCII letters that fold to ASCII, such as U+212A.
		if len(codings) > 1 || len(codings[0]) != len("chunked") || !strings.EqualFold(codings[0], "chunked") || r.ProtoMinor == 0 {
			return newRefusal(http.StatusNotImplemented, "Transfer-Encoding %.64q is not supported with %s.", strings.Join(codings, ","), r.Proto)
		}
		// RFC 9112, section 6.1: chunked coding overrides Content-Length, and the connection then closes.
		r.ContentLength, r.TransferEncoding, r.Close = -1, codings, r.Close || lengths != nil
	}
	c.body.remainingBytes = r.ContentLength
	return nil
}
