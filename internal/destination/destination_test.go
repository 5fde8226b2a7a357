package destination

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestsLeaveADeadHTTP2Connection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialCount := 0
		client := NewHTTPClient(func(context.Context, string, string) (net.Conn, error) {
			dialCount++
			local, remote := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, remote) }() // It returns once local is closed.
			return local, nil
		})
		transport := client.Transport.(*http.Transport)
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetUnencryptedHTTP2(true)
		client.Timeout = 20 * time.Second
		for range 3 {
			if response, err := client.Get("http://silent.test"); err == nil {
				response.Body.Close()
				t.Fatalf("a silent server has answered with status %d", response.StatusCode)
			}
		}
		time.Sleep(time.Second)
		client.CloseIdleConnections()
		if dialCount < 2 {
			t.Errorf("three requests to a silent server have opened %d connections, expected a second one", dialCount)
		}
	})
}
