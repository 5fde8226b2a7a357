package http1

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEveryConnectionOverTheLimitGetsAResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newTestOptions(echoRequest)
		options.MaxConnections = 1
		server := NewServer(options)
		defer server.Close()
		connectPipe(server)
		var clients sync.WaitGroup
		for range 3 * maxRefusingConnections {
			clients.Go(func() {
				client := connectPipe(server)
				time.Sleep(time.Second)
				_, _ = io.WriteString(client, putHead+"\r\n")
				if actual := summarizeResponses(client); actual != "503" {
					t.Errorf("responses = %q, expected 503", actual)
				}
			})
		}
		clients.Wait()
	})
}

func TestEmptyLineAfterBodyLeavesConnectionIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(newTestOptions(echoRequest))
		defer server.Close()
		client := connectPipe(server)
		responses := make(chan string)
		go func() { responses <- summarizeResponses(client) }()
		_, _ = io.WriteString(client, putHead+"Content-Length: 1\r\n\r\nx\r\n")
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := server.Shutdown(ctx)
		if actual := <-responses; err != nil || actual != "200 PUT /a x" {
			t.Errorf("responses = %q and shutdown error %v, expected one 200", actual, err)
		}
	})
}

func TestTransferEncodingMustBeASCII(t *testing.T) {
	socket := serveScript(echoRequest, putHead+"Transfer-Encoding: chun\u212Aed\r\n\r\n0\r\n\r\n")
	if actual := summarizeResponses(&socket.output); actual != "501" {
		t.Errorf("responses = %q, expected 501", actual)
	}
}

func TestRefusedHeadReportsAnUnreadBody(t *testing.T) {
	socket := serveScript(echoRequest, putHead+"A: "+strings.Repeat("x", 20_000)+"\r\nContent-Length: 1\r\n\r\n")
	if output := socket.output.String(); !strings.Contains(output, "X-Tristore-Body-Unread") {
		t.Errorf("the response is %q, expected X-Tristore-Body-Unread", output)
	}
}

func TestRepeatedHeadersAreLimited(t *testing.T) {
	socket := serveScript(echoRequest, putHead+strings.Repeat("a:\r\n", 513)+"\r\n")
	if actual := summarizeResponses(&socket.output); actual != "431" {
		t.Errorf("responses = %q, expected 431", actual)
	}
}
