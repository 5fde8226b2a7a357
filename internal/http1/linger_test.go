package http1

import (
	"io"
	"net"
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
