package http1

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
)

// benchmarkHeaders are those of a signed S3 request.
const benchmarkHeaders = "Host: 127.0.0.1:9000\r\nUser-Agent: benchmark\r\nX-Amz-Date: 20270108T000000Z\r\n" +
	"X-Amz-Content-Sha256: UNSIGNED-PAYLOAD\r\nAuthorization: AWS4-HMAC-SHA256 Credential=AKIAIOSFODNN7EXAMPLE/20270108/us-east-1/s3/aws4_request, " +
	"SignedHeaders=host;x-amz-content-sha256;x-amz-date, Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41\r\n"

func newObjectHandler(size int) http.HandlerFunc {
	content, length := make([]byte, size), []string{strconv.Itoa(size)}
	return func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header["ETag"] = []string{`"d41d8cd98f00b204e9800998ecf8427e"`}
		header["x-amz-request-id"] = []string{"0123456789abcdef"}
		if request.Method == http.MethodPut {
			_, _ = io.Copy(io.Discard, request.Body)
			return
		}
		header["Content-Length"] = length
		header["Content-Type"] = []string{"image/jpeg"}
		header["Last-Modified"] = []string{"Fri, 08 Jan 2027 00:00:00 GMT"}
		if request.Method == http.MethodGet {
			_, _ = writer.Write(content)
		}
	}
}

// BenchmarkServers compares this server with net/http on loopback. The time includes a minimal client.
func BenchmarkServers(b *testing.B) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	serverTLS := &tls.Config{Certificates: certificateSource.TLS.Certificates}
	clientTLS := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	for _, workload := range []struct {
		method string
		size   int
		useTLS bool
	}{{"HEAD", 4096, false}, {"GET", 4096, false}, {"PUT", 4096, false}, {"GET", 160_000, false}, {"PUT", 160_000, false}, {"GET", 4096, true}, {"GET", 160_000, true}} {
		for _, serverName := range []string{"nethttp", "http1"} {
			b.Run(fmt.Sprintf("%s/size=%d/tls=%t/server=%s", workload.method, workload.size, workload.useTLS, serverName), func(b *testing.B) {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				if err != nil {
					b.Fatal(err)
				}
				dial := func() (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) }
				options, standardListener := newTestOptions(newObjectHandler(workload.size)), listener
				if workload.useTLS {
					options.TLS, standardListener = serverTLS, tls.NewListener(listener, serverTLS)
					dial = func() (net.Conn, error) { return tls.Dial("tcp", listener.Addr().String(), clientTLS) }
				}
				if serverName == "http1" {
					server := NewServer(options)
					defer server.Close()
					go func() { _ = server.Serve(listener) }()
				} else {
					server := &http.Server{Handler: options.Handler, ReadHeaderTimeout: options.HeadTimeout, IdleTimeout: options.IdleTimeout}
					defer server.Close()
					go func() { _ = server.Serve(standardListener) }()
				}
				runBenchmarkClients(b, dial, workload.method, workload.size)
			})
		}
	}
}

func runBenchmarkClients(b *testing.B, dial func() (net.Conn, error), method string, size int) {
	request := method + " /photos/2027/01/08/user/photo.jpg HTTP/1.1\r\n" + benchmarkHeaders
	responseBytes := 0
	switch method {
	case http.MethodPut:
		request += fmt.Sprintf("Content-Length: %d\r\n\r\n%s", size, strings.Repeat("x", size))
	case http.MethodGet:
		responseBytes = size
		fallthrough
	default:
		request += "\r\n"
	}
	requestBytes := []byte(request)
	b.ReportAllocs()
	b.SetParallelism(16)
	b.RunParallel(func(iterations *testing.PB) {
		conn, err := dial()
		if err != nil {
			b.Error(err)
			return
		}
		defer conn.Close()
		reader := bufio.NewReaderSize(conn, 256<<10)
		for err == nil && iterations.Next() {
			_, err = conn.Write(requestBytes)
			for line := []byte(nil); err == nil && len(line) != len("\r\n"); {
				line, err = reader.ReadSlice('\n')
			}
			if err == nil {
				_, err = reader.Discard(responseBytes)
			}
		}
		if err != nil {
			b.Error(err)
		}
	})
}
