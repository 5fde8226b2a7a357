//go:build haproxy

package loadbalancer

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

const nginxConfig = `daemon off; master_process off; pid nginx.pid; events {}
http {
	access_log off;
	client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
	upstream gateways { server %[1]s max_fails=0; server %[4]s max_fails=0; }
	server {
		listen unix:%[2]s;
		%[3]s
	}
}`

// startNginx runs nginx with the documented settings, and with gatewayAddress as both of its servers.
func startNginx(t *testing.T, gatewayAddress string) (http.RoundTripper, error) {
	return startNginxWithServers(t, gatewayAddress, gatewayAddress)
}

func startNginxWithServers(t *testing.T, firstAddress, secondAddress string) (http.RoundTripper, error) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip(err)
	}
	guide, err := os.ReadFile("../../docs/deployment.md")
	if err != nil {
		return nil, err
	}
	var settings []byte
	for _, block := range regexp.MustCompile("(?s)```nginx(.*?)```").FindAllSubmatch(guide, -1) {
		settings = append(settings, block[1]...)
	}
	directory := t.TempDir()
	configPath, socketPath := filepath.Join(directory, "nginx.conf"), filepath.Join(directory, "socket")
	if err := os.WriteFile(configPath, fmt.Appendf(nil, nginxConfig, firstAddress, socketPath, settings, secondAddress), 0o600); err != nil {
		return nil, err
	}
	command := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", configPath, "-e", "stderr")
	command.Stderr = t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	t.Cleanup(func() { _ = command.Wait() }) // reports the signal
	return &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, waitTimeout)
		defer cancel()
		for {
			if connection, err := net.Dial("unix", socketPath); err == nil || !timing.Sleep(ctx, 50*time.Millisecond) {
				return connection, err
			}
		}
	}}, command.Start()
}

func TestNginxRepeatsNoWrite(t *testing.T) {
	var requestCount atomic.Int32
	gateway := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		panic(http.ErrAbortHandler)
	}))
	defer gateway.Close()
	transport, err := startNginx(t, gateway.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		response, err := transport.RoundTrip(httptest.NewRequest(method, "http://localhost/photos/key", nil))
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if actual := requestCount.Swap(0); actual != 1 {
			t.Errorf("nginx sent the %s %d times, expected once", method, actual)
		}
	}
}

func TestNginxFailsNoReadWithAStoppedGateway(t *testing.T) {
	const target = "/photos/a//b/../%2Fc%20d?versionId=null"
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Request-Line", request.Method+" "+request.Host+request.RequestURI)
	}))
	defer gateway.Close()
	transport, err := startNginxWithServers(t, "unix:"+filepath.Join(t.TempDir(), "absent"), gateway.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	for _, method := range []string{http.MethodGet, http.MethodGet, http.MethodHead, http.MethodHead} {
		response, err := transport.RoundTrip(httptest.NewRequest(method, "http://localhost"+target, nil))
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		actual, expected := response.Header.Get("Request-Line"), method+" localhost"+target
		if response.StatusCode != http.StatusOK || actual != expected {
			t.Errorf("the status is %d and the gateway received %q, expected 200 and %q", response.StatusCode, actual, expected)
		}
	}
}

func TestNginxForwardsLargeHeaders(t *testing.T) {
	const name = "Content-Disposition"
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(name, request.Proto+request.Header.Get(name))
	}))
	defer gateway.Close()
	transport, err := startNginx(t, gateway.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	request, value := httptest.NewRequest(http.MethodPut, "http://localhost/photos/key", nil), strings.Repeat("x", 16<<10)
	request.Header.Set(name, value)
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if actual := response.Header.Get(name); actual != "HTTP/1.1"+value {
		t.Errorf("the status is %d and the header %.20q, expected HTTP/1.1 and the request's value", response.StatusCode, actual)
	}
}

// A Date after Last-Modified promises that no later version has that date, so only the gateway may choose it.
func TestNginxForwardsTheDateOfTheGateway(t *testing.T) {
	const date = "Mon, 02 Jan 2006 15:04:05 GMT"
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Date", date)
		writer.Header().Set("Last-Modified", date)
	}))
	defer gateway.Close()
	transport, err := startNginx(t, gateway.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	request := httptest.NewRequest(http.MethodGet, "http://localhost/photos/key", nil)
	request.Header.Set("If-Modified-Since", date) // The gateway has found a restored version modified.
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if actual := strings.Join(response.Header["Date"], "; "); actual != date || response.StatusCode != http.StatusOK {
		t.Errorf("the status is %d and Date %q, expected 200 and %q", response.StatusCode, actual, date)
	}
}

// Neither direction may wait for the client: a signature expires, and a gateway closes a download that makes no progress.
func TestNginxDoesNotDelayTransfers(t *testing.T) {
	const downloadMiB = 1024 + 128 // Above the default proxy_max_temp_file_size and the socket buffers.
	handledMethods := make(chan string, 2)
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		block := make([]byte, 1<<20)
		for i := 0; i < downloadMiB && request.Method == http.MethodGet; i++ {
			if _, err := writer.Write(block); err != nil {
				return
			}
		}
		handledMethods <- request.Method
	}))
	t.Cleanup(gateway.Close)
	transport, err := startNginx(t, gateway.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	for method, contentLength := range map[string]int{http.MethodPut: 2, http.MethodGet: 1} {
		connection, err := transport.(*http.Transport).DialContext(t.Context(), "", "")
		if err != nil {
			t.Fatal(err)
		}
		_, err = fmt.Fprintf(connection, "%s /photos/key HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\nx", method, contentLength)
		select {
		case <-handledMethods:
		case <-time.After(50 * time.Second):
			t.Errorf("the gateway has not handled the %s of a stalled client; write error: %v", method, err)
		}
		connection.Close()
	}
}
