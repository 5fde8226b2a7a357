//go:build haproxy

package loadbalancer

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/test/harness"
)

func TestOnlyUnsignedReadOfReadyPathIsAProbe(t *testing.T) {
	c := startBalancedCluster(t)
	transport, err := harness.NewTransport(c.CertificateFile)
	c.requireSuccess(err)
	for _, test := range []struct {
		method, query, authorization string
		isProbe                      bool
	}{
		{http.MethodGet, "", "", true},
		{http.MethodHead, "", "", true},
		{http.MethodGet, "", "signature", false},
		{http.MethodGet, "?X-Amz-Signature=0", "", false},
		{http.MethodPut, "", "signature", false},
		{http.MethodDelete, "", "signature", false},
		{http.MethodOptions, "", "", false},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, c.endpoint+"/_ready"+test.query, nil)
		c.requireSuccess(err)
		if test.authorization != "" {
			request.Header.Set("Authorization", test.authorization)
		}
		response, err := transport.RoundTrip(request)
		c.requireSuccess(err)
		response.Body.Close()
		isForwarded := response.Header.Get("X-Amz-Request-Id") != ""
		if isForwarded == test.isProbe || (response.StatusCode == http.StatusOK) != test.isProbe {
			t.Errorf("%+v: status %d, forwarded %t", test, response.StatusCode, isForwarded)
		}
	}
}

// The kernel wakes a sender when a third of its queue is free, and a gateway waits 30 s for progress.
func TestProxyQueuesLittleForASlowDownload(t *testing.T) {
	const minBytesPerSecond = 8000
	const maxQueuedBytes = 3 * 30 * minBytesPerSecond
	c := startBalancedCluster(t)
	transport, err := harness.NewTransport(c.CertificateFile)
	c.requireSuccess(err)
	sendRequest := func(method string, body []byte) io.Closer {
		request, err := http.NewRequestWithContext(t.Context(), method, c.endpoint+"/"+c.Bucket+"/video", bytes.NewReader(body))
		c.requireSuccess(err)
		c.requireSuccess(sigv4.NewSigner(c.AccessKey, c.SecretKey, c.Region).Sign(request, sigv4.UnsignedPayload, time.Now()))
		response, err := transport.RoundTrip(request)
		c.requireSuccess(err)
		if response.StatusCode != http.StatusOK {
			t.Fatalf("%s returned %d, expected 200", method, response.StatusCode)
		}
		return response.Body
	}
	sendRequest(http.MethodPut, make([]byte, 16<<20)).Close()
	defer sendRequest(http.MethodGet, nil).Close()
	time.Sleep(2 * time.Second)
	sockets, err := os.ReadFile("/proc/net/tcp")
	c.requireSuccess(err)
	for line := range strings.Lines(string(sockets)) {
		var ignored, localPort, queuedBytes int
		_, err := fmt.Sscanf(line, "%d: %x:%x %x:%x %x %x", &ignored, &ignored, &localPort, &ignored, &ignored, &ignored, &queuedBytes)
		if err == nil && strconv.Itoa(localPort) == c.parseURL(c.endpoint).Port() && queuedBytes > maxQueuedBytes {
			t.Errorf("HAProxy has queued %d bytes for its client, expected at most %d", queuedBytes, maxQueuedBytes)
		}
	}
}
