package rpc_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/rpc/simnet"
)

func issueCredentials(t testing.TB, directory, name string, nodeID uint32) *pki.Credentials {
	authority, err := pki.OpenAuthority(directory)
	if err == nil {
		_, err = authority.IssueCertificate(name, nodeID, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := pki.LoadCredentials(directory, name, nodeID)
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}

// startOnLoopback starts a transport that resolves every node to serverAddress.
func startOnLoopback(t testing.TB, config rpc.Config, serverAddress string) (*rpc.Transport, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	config.Listener = listener
	config.Resolve = func(uint32) (string, bool) { return serverAddress, true }
	transport := rpc.New(config)
	t.Cleanup(transport.Close)
	return transport, listener.Addr().String()
}

func startTLSPair(t testing.TB) (client, server *rpc.Transport) { return startTLSPairWithDial(t, nil) }

func startTLSPairWithDial(t testing.TB, dial func(context.Context, string) (net.Conn, error)) (client, server *rpc.Transport) {
	directory := t.TempDir()
	server, address := startOnLoopback(t, rpc.Config{NodeID: 2, Credentials: issueCredentials(t, directory, "server", 2)}, "")
	client, _ = startOnLoopback(t, rpc.Config{NodeID: 1, Credentials: issueCredentials(t, directory, "client", 1), Dial: dial}, address)
	return client, server
}

func TestPayloadsRoundTripOverTLS(t *testing.T) {
	client, server := startTLSPair(t)
	registerEcho(server)
	checkConcurrentPayloads(t, client, 2)
}

func TestUnauthenticatedPeersAreRefused(t *testing.T) {
	directory := t.TempDir()
	server, address := startOnLoopback(t, rpc.Config{NodeID: 2, Credentials: issueCredentials(t, directory, "server", 2)}, "")
	echoMethod.HandleInline(server, func(request *textMessage, call rpc.ServerCall[*textMessage]) {
		t.Errorf("handler ran for peer %d", call.Peer)
		call.Reply(request)
	})
	member := issueCredentials(t, directory, "client", 1)
	for name, test := range map[string]struct {
		config      rpc.Config
		destination uint32
	}{
		"no TLS":                  {rpc.Config{NodeID: 1}, 2},
		"another cluster":         {rpc.Config{NodeID: 1, Credentials: issueCredentials(t, t.TempDir(), "client", 1)}, 2},
		"ID of another node":      {rpc.Config{NodeID: 3, Credentials: member}, 2},
		"address of another node": {rpc.Config{NodeID: 1, Credentials: member}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			client, _ := startOnLoopback(t, test.config, address)
			requireErrors(t, callEcho(t.Context(), client, test.destination), rpc.ErrNotSent, rpc.ErrUnreachable)
		})
	}
	t.Run("no client certificate", func(t *testing.T) {
		config := member.ClientConfig(2)
		config.Certificates = nil
		conn, err := tls.Dial("tcp", address, config)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := conn.Read(make([]byte, 1)); err == nil || err.Error() != "remote error: tls: certificate required" {
			t.Fatalf("read returned %v, expected the alert for a missing certificate", err)
		}
	})
}

type countingConn struct {
	net.Conn
	writeCount *atomic.Int32
}

func (c countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestLinkDelaysBlocksAndBatchesTLSRecords(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		network.SetLatency(func(_, _ uint32) time.Duration { return 0 }, 0)
		listener, err := network.Listen(2, "server")
		requireErrors(t, err)
		forward, backward := &rpc.Link{Delay: 10 * time.Millisecond}, &rpc.Link{Delay: 10 * time.Millisecond}
		server := rpc.New(rpc.Config{
			NodeID: 2, Listener: listener, Credentials: issueCredentials(t, directory, "server", 2), Links: map[uint32]*rpc.Link{1: backward},
		})
		defer server.Close()
		var writeCount atomic.Int32
		client := rpc.New(rpc.Config{
			NodeID: 1, Credentials: issueCredentials(t, directory, "client", 1), Links: map[uint32]*rpc.Link{2: forward},
			Resolve: func(uint32) (string, bool) { return "server", true },
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := network.Dial(ctx, 1, address)
				return countingConn{conn, &writeCount}, err
			},
		})
		defer client.Close()
		registerEcho(server)
		requireErrors(t, callEcho(t.Context(), client, 2))

		writeCount.Store(0)
		start := time.Now()
		for range 10 {
			requireErrors(t, echoMethod.Send(client, 2, rpc.LaneMetadata, &textMessage{}, rpc.Payload{Bytes: make([]byte, 20_000)}))
		}
		requireErrors(t, callEcho(t.Context(), client, 2))
		if elapsed := time.Since(start); elapsed != 20*time.Millisecond || writeCount.Load() != 1 {
			t.Fatalf("11 frames took %v and %d writes, expected 20ms and 1", elapsed, writeCount.Load())
		}

		backward.SetBlocked(true)
		requireErrors(t, callEcho(t.Context(), client, 2), rpc.ErrOutcomeUnknown)
		time.Sleep(time.Second)
		requireErrors(t, callEcho(t.Context(), client, 2), rpc.ErrNotSent)
		backward.SetBlocked(false)
		time.Sleep(5 * time.Second)
		requireErrors(t, callEcho(t.Context(), client, 2))
	})
}

func BenchmarkCallOverTLS(b *testing.B) {
	for name, size := range map[string]int{"small": 0, "160KB": 160_000} {
		b.Run(name, func(b *testing.B) {
			client, server := startTLSPair(b)
			echoMethod.HandleInline(server, func(request *textMessage, call rpc.ServerCall[*textMessage]) {
				call.Payload.Release()
				call.Reply(request)
			})
			source := buffer.Get(size)
			b.SetBytes(int64(size))
			b.SetParallelism(2)
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					_, _, err := echoMethod.CallWithPayload(b.Context(), client, 2, rpc.LaneData, &textMessage{"request"}, rpc.Payload{Buffer: source, Bytes: source.Bytes})
					if err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}

// throttledConn reads one byte per millisecond while isThrottled is set. A client that read nothing would
// close the connection after 3 s of silence, which a busy machine can need to fill the socket.
type throttledConn struct {
	net.Conn
	isThrottled *atomic.Bool
}

func (c throttledConn) Read(destination []byte) (int, error) {
	if c.isThrottled.Load() {
		time.Sleep(time.Millisecond)
		destination = destination[:min(len(destination), 1)]
	}
	return c.Conn.Read(destination)
}

// The client barely reads while replies are written directly, until the socket accepts only part of one.
func TestRepliesToAFullSocketDoNotBlockAndKeepTheirOrder(t *testing.T) {
	const replyCount, payloadBytes = 100, 150 << 10
	var isThrottled atomic.Bool
	client, server := startTLSPairWithDial(t, func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return throttledConn{conn, &isThrottled}, err
	})
	calls := make(chan rpc.ServerCall[*textMessage], replyCount)
	echoMethod.HandleInline(server, func(_ *textMessage, call rpc.ServerCall[*textMessage]) { calls <- call })
	received := make(chan []byte, replyCount)
	for range replyCount {
		echoMethod.CallAsync(client, 2, rpc.LaneData, &textMessage{}, rpc.Payload{}, 0, func(_ *textMessage, payload rpc.Payload, err error) {
			if err != nil {
				t.Error(err)
			}
			received <- payload.Bytes
		})
	}
	buildPayload := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, payloadBytes) }
	for index := range replyCount {
		call := <-calls
		isThrottled.Store(true)
		call.ReplyWithPayload(&textMessage{}, rpc.Payload{Bytes: buildPayload(index)})
		time.Sleep(time.Millisecond)
	}
	isThrottled.Store(false)
	for index := range replyCount {
		if !bytes.Equal(<-received, buildPayload(index)) {
			t.Errorf("reply %d has other bytes", index)
		}
	}
}
