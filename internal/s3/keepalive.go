package s3

import (
	"net/http"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
)

// sendKeepalive is called as a copy progresses. As in S3, a long copy sends status 200 early and
// then white space, so that the client does not time out; its result or its error follows in the
// body. The error of a write shows that the client has disconnected.
func (r *request) sendKeepalive(isEncrypted bool) error {
	if time.Since(r.startTime) < keepaliveDelay || time.Since(r.keepaliveTime) < keepaliveInterval || !r.http.ProtoAtLeast(1, 1) {
		return nil
	}
	text := " "
	if !r.hasSentKeepalive() {
		r.setHeader("Content-Type", "application/xml")
		r.setHeader("Transfer-Encoding", "chunked")
		r.setPredictedVersionHeader()
		r.setEncryptionHeader(isEncrypted)
		r.writeStatus(http.StatusOK)
		text = xmlDeclaration
	}
	r.keepaliveTime = time.Now()
	_, err := r.writeBody([]byte(text))
	return err
}

func (r *request) hasSentKeepalive() bool { return !r.keepaliveTime.IsZero() }

// setPredictedVersionHeader names the version that CopyObject will create according to the gateway's map. The
// range decides at the commit, so copyObject compares the header with the result.
func (r *request) setPredictedVersionHeader() {
	if r.copyVersionID != 0 && r.source.Map().Buckets[r.bucket.Id].GetVersioning() == clusterpb.Versioning_VERSIONING_ENABLED {
		r.setHeader("x-amz-version-id", object.FormatVersionID(r.copyVersionID))
	}
}

// getEarlyHeader returns the value of a response header if sendKeepalive has sent the headers, and otherwise "".
func (r *request) getEarlyHeader(name string) string {
	if !r.hasSentKeepalive() {
		return ""
	}
	return strings.Join(r.writer.Header()[name], ",")
}
