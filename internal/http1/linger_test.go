package http1

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

type halfClosableConn struct{ net.Conn }

func (halfClosableConn) CloseWrite() error { return nil }

func TestRefusedUploadIsDiscardedWhileItProgresses(t *testing.T) {
	const uploadDuration = 20 * time.Second
	const writeInterval = 100 * time.Millisecond
	for name, test := range map[string]struct {
		// The numbers of other connections that start before and after that of the upload. The limit is two.
		earlierCount, laterCount int
		writeBytes               int
		isStopping, expectsReset bool
	}{
		"refused by the handler":       {writeBytes: 1000},
		"refused by the limit":         {earlierCount: 2, writeBytes: 1000},
		"below the minimum rate":       {writeBytes: 10, expectsReset: true},
		"a video":                      {writeBytes: 1 << 20},
		"its admitted slot is needed":  {laterCount: 1, writeBytes: 1000, expectsReset: true},
		"few slots for refusals exist": {earlierCount: 2, laterCount: maxRefusingConnections / 2, writeBytes: 1000, expectsReset: true},
		"shutdown":                     {isStopping: true, writeBytes: 1000, expectsReset: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				options := newTestOptions(echoRequest)
				options.MaxConnections = 2
				server := NewServer(options)
				defer server.Close()
				for range test.earlierCount {
					connectPipe(server)
				}
				client, socket := net.Pipe()
				server.startConnection(halfClosableConn{socket})
				go summarizeResponses(client)
				time.AfterFunc(time.Second, func() {
					for range test.laterCount {
						connectPipe(server)
					}
					if test.isStopping {
						_ = server.Shutdown(t.Context())
					}
				})
				startTime := time.Now()
				_, err := io.WriteString(client, denyHead+"Content-Length: 1000000000\r\n\r\n")
				for ; err == nil && time.Since(startTime) < uploadDuration; time.Sleep(writeInterval) {
					_, err = client.Write(make([]byte, test.writeBytes))
				}
				expectedDuration := uploadDuration
				if test.expectsReset {
					expectedDuration = lingerTimeout
				}
				if actual := time.Since(startTime).Round(time.Second); actual != expectedDuration {
					t.Errorf("the upload ended after %s with error %v, expected %s", actual, err, expectedDuration)
				}
			})
		})
	}
}

// The client sends each whole body before it reads the response. The last one is too large to keep the connection.
func TestUnreadBodiesAreDiscardedFromASocket(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	for _, serverTLS := range []*tls.Config{nil, {Certificates: certificateSource.TLS.Certificates}} {
		options := newTestOptions(echoRequest)
		options.TLS = serverTLS
		server := NewServer(options)
		defer server.Close()
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = server.Serve(listener) }()
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		if serverTLS != nil {
			clientTLS := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
			clientTLS.ServerName = "127.0.0.1"
			client = tls.Client(client, clientTLS)
		}
		responses := bufio.NewReader(client)
		for _, size := range []int{1, readBufferBytes, 100_001, maxDrainBytes, 20 * maxDrainBytes} {
			const format = "PUT /deny HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%sGET /next HTTP/1.1\r\nHost: h\r\n\r\n"
			if _, err := fmt.Fprintf(client, format, size, make([]byte, size)); err != nil {
				t.Fatalf("send %d bytes: %v", size, err)
			}
			expectedStatuses := []int{http.StatusForbidden, http.StatusOK}
			if size > maxDrainBytes {
				expectedStatuses = expectedStatuses[:1]
			}
			for _, expected := range expectedStatuses {
				response, err := http.ReadResponse(responses, nil)
				if err != nil || response.StatusCode != expected {
					t.Fatalf("after %d bytes: response %v and error %v, expected status %d", size, response, err, expected)
				}
				if content, _ := io.ReadAll(response.Body); expected == http.StatusOK && string(content) != "GET /next " {
					t.Fatalf("after %d bytes, the next request is %q, expected GET /next", size, content)
				}
			}
		}
	}
}
