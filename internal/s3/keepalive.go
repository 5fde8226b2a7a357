package s3

import (
	"net/http"
	"time"
)

// sendKeepalive is called as a copy progresses. As in S3, a long copy sends status 200 early and
// then white space, so that the client does not time out; its result or its error follows in the
// body. The error of a write shows that the client has disconnected.
func (r *request) sendKeepalive() error {
	if time.Since(r.startTime) < keepaliveDelay || time.Since(r.keepaliveTime) < keepaliveInterval || !r.http.ProtoAtLeast(1, 1) {
		return nil
	}
	text := " "
	if !r.hasSentKeepalive() {
		r.setHeader("Content-Type", "application/xml")
		r.setHeader("Transfer-Encoding", "chunked")
		r.writeStatus(http.StatusOK)
		text = xmlDeclaration
	}
	r.keepaliveTime = time.Now()
	_, err := r.writeBody([]byte(text))
	return err
}

func (r *request) hasSentKeepalive() bool { return !r.keepaliveTime.IsZero() }
