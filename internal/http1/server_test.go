package http1

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func newTestOptions(handler http.HandlerFunc) Options {
	return Options{
		Handler: handler,
		WriteRefusal: func(writer http.ResponseWriter, refusal *Refusal) {
			writeText(writer, refusal.Status, refusal.Message)
		},
		Logger: slog.New(slog.DiscardHandler), MaxConnections: 1024, MaxHeadBytes: 16 << 10,
		HeadTimeout: 10 * time.Second, IdleTimeout: time.Minute, StallTimeout: 30 * time.Second, MinBytesPerSecond: 1000,
	}
}

func writeText(writer http.ResponseWriter, status int, text string) {
	writer.Header().Set("Content-Length", strconv.Itoa(len(text)))
	writer.WriteHeader(status)
	_, _ = io.WriteString(writer, text)
}

// echoRequest answers with the method, path and body, or with 403 for the path /deny.
func echoRequest(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/deny" {
		writer.WriteHeader(http.StatusForbidden)
		return
	}
	content, err := io.ReadAll(request.Body)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		writer.WriteHeader(http.StatusRequestTimeout)
	case err != nil:
		writer.WriteHeader(http.StatusUnprocessableEntity)
	default:
		writeText(writer, http.StatusOK, request.Method+" "+request.URL.Path+" "+string(content))
	}
}

// scriptedSocket supplies fixed input, and records the output and the number of writes.
type scriptedSocket struct {
	net.Conn
	input      io.Reader
	output     bytes.Buffer
	writeCount int
}

func (s *scriptedSocket) Read(output []byte) (int, error) { return s.input.Read(output) }
func (s *scriptedSocket) Write(data []byte) (int, error) {
	s.writeCount++
	return s.output.Write(data)
}
func (s *scriptedSocket) Close() error                     { return nil }
func (s *scriptedSocket) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (s *scriptedSocket) SetReadDeadline(time.Time) error  { return nil }
func (s *scriptedSocket) SetWriteDeadline(time.Time) error { return nil }

func serveScript(handler http.HandlerFunc, input string) *scriptedSocket {
	socket := &scriptedSocket{input: strings.NewReader(input)}
	newConnection(NewServer(newTestOptions(handler)), socket, false).serve()
	return socket
}

// summarizeResponses returns each response's status, and the body of a 200.
func summarizeResponses(output io.Reader) string {
	var summaries []string
	for reader := bufio.NewReader(output); ; {
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return strings.Join(summaries, "|")
		}
		summary := strconv.Itoa(response.StatusCode)
		if content, err := io.ReadAll(response.Body); err != nil {
			summary += " truncated"
		} else if response.StatusCode == http.StatusOK {
			summary += " " + string(content)
		}
		summaries = append(summaries, summary)
	}
}

const (
	putHead     = "PUT /a HTTP/1.1\r\nHost: h\r\n"
	denyHead    = "PUT /deny HTTP/1.1\r\nHost: h\r\n"
	nextRequest = "GET /next HTTP/1.1\r\nhOST: h\r\n\r\n"
	nextSummary = "|200 GET /next "
)

func TestRequestFraming(t *testing.T) {
	for name, test := range map[string]struct{ input, expected string }{
		"content length":             {putHead + "content-length: 3\r\n\r\nabc", "200 PUT /a abc" + nextSummary},
		"empty line after body":      {putHead + "Content-Length: 1\r\n\r\na\r\n", "200 PUT /a a" + nextSummary},
		"chunked with trailer":       {putHead + "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\nA: b\r\n\r\n", "200 PUT /a abc" + nextSummary},
		"chunked and length":         {putHead + "Transfer-Encoding: chunked\r\nContent-Length: 1\r\n\r\n2\r\nab\r\n0\r\n\r\n", "200 PUT /a ab"},
		"invalid chunk size":         {putHead + "Transfer-Encoding: chunked\r\n\r\nzz\r\n", "422"},
		"truncated body":             {putHead + "Content-Length: 1000\r\n\r\nabc", "422"},
		"continue":                   {putHead + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\na", "100|200 PUT /a a" + nextSummary},
		"continue with empty body":   {putHead + "Expect: 100-Continue\r\nContent-Length: 0\r\n\r\n", "100|200 PUT /a " + nextSummary},
		"refusal before continue":    {denyHead + "Expect: 100-continue\r\nContent-Length: 5\r\n\r\n", "403"},
		"unknown expectation":        {putHead + "Expect: 200\r\n\r\n", "200 PUT /a " + nextSummary},
		"unread body is discarded":   {denyHead + "Content-Length: " + strconv.Itoa(len(nextRequest)) + "\r\n\r\n" + nextRequest, "403" + nextSummary},
		"unread chunked body closes": {denyHead + "Transfer-Encoding: chunked\r\n\r\n", "403"},
		"connection close":           {putHead + "Connection: Close\r\n\r\n", "200 PUT /a "},
		"HTTP/1.0":                   {"GET /a HTTP/1.0\r\n\r\n", "200 GET /a "},
		"path is not normalized":     {"GET //a/../%2Fb%20+?x HTTP/1.1\r\nHost: h\r\n\r\n", "200 GET //a/..//b + " + nextSummary},
		"absolute target":            {"GET http://h/a HTTP/1.1\r\nHost: h\r\n\r\n", "200 GET /a " + nextSummary},
		"header above read buffer":   {putHead + "A: " + strings.Repeat("x", 10_000) + "\r\n\r\n", "200 PUT /a " + nextSummary},
		"head above limit":           {putHead + "A: " + strings.Repeat("x", 20_000) + "\r\n\r\n", "431"},
		"different lengths":          {putHead + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab", "400"},
		"signed length":              {putHead + "Content-Length: +1\r\n\r\na", "400"},
		"empty length":               {putHead + "Content-Length: \r\n\r\n", "400"},
		"unknown coding":             {putHead + "Transfer-Encoding: gzip, chunked\r\n\r\n", "501"},
		"space before colon":         {putHead + "Content-Length : 1\r\n\r\na", "400"},
		"folded header":              {putHead + "A: b\r\n c: d\r\n\r\n", "400"},
		"bare line feed":             {putHead + "A: b\nContent-Length: 1\r\n\r\na", "400"},
		"bare carriage return":       {putHead + "A: b\rContent-Length: 1\r\n\r\na", "400"},
		"no host":                    {"GET /a HTTP/1.1\r\n\r\n", "400"},
		"invalid escape":             {"GET /%zz HTTP/1.1\r\nHost: h\r\n\r\n", "400"},
		"HTTP/2 preface":             {"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "505"},
	} {
		if actual := summarizeResponses(&serveScript(echoRequest, test.input+nextRequest).output); actual != test.expected {
			t.Errorf("%s: responses = %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestSmallResponseIsOneWrite(t *testing.T) {
	socket := serveScript(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", "16384")
		for range 4 {
			_, _ = writer.Write(make([]byte, 4096))
		}
	}, nextRequest)
	if socket.writeCount != 1 || socket.output.Len() < 16384 {
		t.Fatalf("%d bytes in %d writes, expected one write", socket.output.Len(), socket.writeCount)
	}
}

func TestIncompleteResponseClosesConnection(t *testing.T) {
	for name, finish := range map[string]func(){"return": func() {}, "abort": func() { panic(http.ErrAbortHandler) }, "panic": func() { panic("defect") }} {
		socket := serveScript(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", "200000")
			_, _ = writer.Write(make([]byte, 100_000))
			finish()
		}, nextRequest+nextRequest)
		if actual := summarizeResponses(&socket.output); actual != "200 truncated" {
			t.Errorf("%s: responses = %.40q, expected one truncated response", name, actual)
		}
	}
}

func TestHeaderValueCannotAddHeader(t *testing.T) {
	socket := serveScript(func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("A", "b\r\nInjected: c") }, nextRequest)
	if output := socket.output.String(); !strings.Contains(output, "A: b  Injected: c\r\n") {
		t.Fatalf("output = %q", output)
	}
}

func connectPipe(server *Server) net.Conn {
	client, socket := net.Pipe()
	server.startConnection(socket)
	return client
}

func TestSlowClients(t *testing.T) {
	const bodyHead = putHead + "Content-Length: 100000\r\n\r\n"
	for name, test := range map[string]struct {
		head           string
		bytesPerSecond int
		expectedPrefix string
		expectedTime   time.Duration
	}{
		"no request":        {"", 0, "", 10 * time.Second},
		"slow headers":      {putHead + "A: ", 1, "408", 10 * time.Second},
		"idle":              {nextRequest, 0, "200", time.Minute},
		"stalled body":      {bodyHead, 0, "408", 30 * time.Second},
		"body below rate":   {bodyHead, 500, "408", 59 * time.Second},
		"body at the limit": {putHead + "Connection: close\r\nContent-Length: 100000\r\n\r\n", 1000, "200", 100 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := NewServer(newTestOptions(echoRequest))
				defer server.Close()
				client, startTime := connectPipe(server), time.Now()
				written := make(chan struct{})
				go func() {
					defer close(written)
					_, err := io.WriteString(client, test.head)
					for err == nil && test.bytesPerSecond > 0 {
						time.Sleep(time.Second)
						_, err = client.Write(bytes.Repeat([]byte("x"), test.bytesPerSecond))
					}
				}()
				actual := summarizeResponses(client)
				if elapsed := time.Since(startTime); !strings.HasPrefix(actual, test.expectedPrefix) || (elapsed-test.expectedTime).Abs() > time.Second {
					t.Errorf("responses %.20q after %s, expected %q after %s", actual, elapsed, test.expectedPrefix, test.expectedTime)
				}
				<-written
			})
		})
	}
}

func TestClientThatDoesNotReadIsDisconnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(newTestOptions(echoRequest))
		defer server.Close()
		_, _ = io.WriteString(connectPipe(server), nextRequest)
		time.Sleep(31 * time.Second)
		if count := server.ConnectionCount(); count != 0 {
			t.Fatalf("%d connections, expected 0", count)
		}
	})
}

func TestConnectionLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newTestOptions(echoRequest)
		options.MaxConnections = 1
		server := NewServer(options)
		defer server.Close()
		sendRequest := func() string {
			client := connectPipe(server)
			_, _ = io.WriteString(client, putHead+"Connection: close\r\n\r\n")
			return summarizeResponses(client)
		}
		first := connectPipe(server)
		if actual := sendRequest(); actual != "503" {
			t.Errorf("above the limit: responses = %q, expected 503", actual)
		}
		first.Close()
		synctest.Wait()
		if actual := sendRequest(); actual != "200 PUT /a " {
			t.Errorf("below the limit: responses = %q, expected 200", actual)
		}
	})
}

func TestShutdownFinishesActiveRequestAndClosesIdleConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(newTestOptions(echoRequest))
		defer server.Close()
		idle, active := connectPipe(server), connectPipe(server)
		_, _ = io.WriteString(active, putHead+"Content-Length: 1\r\n\r\n")
		synctest.Wait()
		result := make(chan error)
		go func() { result <- server.Shutdown(context.Background()) }()
		startTime := time.Now()
		if actual := summarizeResponses(idle); actual != "" {
			t.Errorf("idle connection: responses = %q", actual)
		}
		synctest.Wait()
		_, _ = io.WriteString(active, "a")
		if actual := summarizeResponses(active); actual != "200 PUT /a a" {
			t.Errorf("active connection: responses = %q", actual)
		}
		if err := <-result; err != nil || time.Since(startTime) != 0 {
			t.Errorf("Shutdown returned %v after %s", err, time.Since(startTime))
		}
	})
}

func TestLargeBodiesOverTLS(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	options := newTestOptions(echoRequest)
	options.TLS = &tls.Config{Certificates: certificateSource.TLS.Certificates}
	server := NewServer(options)
	defer server.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	for _, size := range []int{0, 20_000, 100_000, 3_000_000} {
		content := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		response, err := certificateSource.Client().Post(fmt.Sprintf("https://%s/a", listener.Addr()), "", io.MultiReader(bytes.NewReader(content)))
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := io.ReadAll(response.Body); err != nil || string(actual) != "POST /a "+string(content) {
			t.Errorf("size %d: %d bytes, error %v", size, len(actual), err)
		}
	}
	response, err := http.Get(fmt.Sprintf("http://%s/a", listener.Addr()))
	if err != nil || response.StatusCode != http.StatusBadRequest {
		t.Fatalf("plain HTTP: response %v, error %v, expected 400", response, err)
	}
	response.Body.Close()
}

// FuzzRequestAgreesWithNetHTTP checks that net/http reads the same target and body from every
// request that this server accepts.
func FuzzRequestAgreesWithNetHTTP(f *testing.F) {
	f.Add(putHead + "Content-Length: 3\r\n\r\nabc" + nextRequest)
	f.Add(putHead + "Transfer-Encoding: chunked\r\n\r\n2;x\r\nab\r\n0\r\n\r\n" + nextRequest)
	f.Add("GET http://h//a/%2F?b=%zz HTTP/1.0\r\n\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		reference := bufio.NewReader(strings.NewReader(input))
		serveScript(func(_ http.ResponseWriter, request *http.Request) {
			content, err := io.ReadAll(request.Body)
			if prefix, _ := reference.Peek(2); string(prefix) == "\r\n" {
				_, _ = reference.Discard(2)
			}
			expected, expectedErr := http.ReadRequest(reference)
			if expectedErr != nil {
				// net/http also validates the Trailer header, which this server ignores.
				if request.Header["Trailer"] == nil {
					t.Errorf("net/http rejects the request: %v", expectedErr)
				}
				panic(http.ErrAbortHandler)
			}
			expectedContent, expectedErr := io.ReadAll(expected.Body)
			if request.Method != expected.Method || request.Host != expected.Host || request.URL.Path != expected.URL.Path ||
				request.URL.RawQuery != expected.URL.RawQuery || err == nil && !bytes.Equal(content, expectedContent) {
				t.Errorf("request %s %s %q, expected %s %s %q", request.Method, request.URL, content, expected.Method, expected.URL, expectedContent)
			}
			if expectedErr != nil {
				panic(http.ErrAbortHandler)
			}
		}, input)
	})
}

func TestChunkedResponseSendsEachWrite(t *testing.T) {
	socket := serveScript(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Transfer-Encoding", "chunked")
		for _, text := range []string{"first", "", " second"} {
			_, _ = io.WriteString(writer, text)
		}
	}, nextRequest+nextRequest)
	const expected = "200 first second|200 first second"
	if actual := summarizeResponses(&socket.output); actual != expected || socket.writeCount != 6 {
		t.Errorf("responses %q in %d writes, expected %q in 6", actual, socket.writeCount, expected)
	}
}
