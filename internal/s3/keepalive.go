package s3

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/timing"
)

// runWithKeepalive calls write, which must not use the response. As in S3, a long
// copy sends status 200 early and then white space, so that the client does not time out; its result or its error
// follows in the body. A failure to send shows that the client has disconnected, and cancels r.ctx.
func (r *request) runWithKeepalive(write func() error) (err error) {
	if !r.http.ProtoAtLeast(1, 1) {
		return write()
	}
	parent := r.ctx
	ctx, cancel := context.WithCancel(parent)
	r.ctx = ctx
	sendErrors := make(chan error, 1)
	go func() {
		defer cancel()
		var err error
		for delay := keepaliveDelay - time.Since(r.startTime); err == nil && timing.Sleep(ctx, delay); delay = keepaliveInterval {
			err = r.sendKeepalive()
		}
		sendErrors <- err
	}()
	defer func() {
		cancel()
		err = cmp.Or(<-sendErrors, err)
		r.ctx = parent
	}()
	return write()
}

func (r *request) sendKeepalive() error {
	text := " "
	if !r.hasSentKeepalive() {
		r.setHeader("Content-Type", "application/xml")
		r.setHeader("Transfer-Encoding", "chunked")
		r.setHeader("X-Accel-Buffering", "no") // nginx would keep the white space in its TLS buffer.
		if r.expectsVersionID {
			r.setHeader("x-amz-version-id", object.FormatVersionID(r.copyVersionID))
		}
		r.setEncryptionHeader(r.isCopyEncrypted)
		r.writeStatus(http.StatusOK)
		text = xmlDeclaration
	}
	r.isKeepaliveSent = true
	_, err := r.writeBody([]byte(text))
	return err
}

func (r *request) hasSentKeepalive() bool { return r.isKeepaliveSent }

// getEarlyHeader returns the value of a response header if sendKeepalive has sent the headers, and otherwise "".
func (r *request) getEarlyHeader(name string) string {
	if !r.hasSentKeepalive() {
		return ""
	}
	return strings.Join(r.writer.Header()[name], ",")
}
