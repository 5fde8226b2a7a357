package tcp

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"
)

func connectDirectPair(t *testing.T) (client, server *DirectConn) {
	return connectWithSegmentSize(t, 0)
}

// connectWithSegmentSize limits the TCP segments of both directions, unless segmentSize is zero.
func connectWithSegmentSize(t *testing.T, segmentSize int) (client, server *DirectConn) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			if err := syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentSize); err != nil {
				t.Error(err)
			}
		})
	}}
	config.SetMultipathTCP(false) // Older kernels refuse TCP_MAXSEG on a multipath socket.
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = dialed.Close() })
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = accepted.Close() })
	return WrapDirect(dialed).(*DirectConn), WrapDirect(accepted).(*DirectConn)
}

func TestDirectConnTransfersPairsLargerThanTheSocketBuffers(t *testing.T) {
	client, server := connectDirectPair(t)
	expected := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		count, err := client.WritePair(expected[:12_000_001], expected[12_000_001:])
		if err = errors.Join(err, client.CloseWrite()); err != nil || count != len(expected) {
			t.Errorf("wrote %d of %d bytes: %v", count, len(expected), err)
		}
	})
	if actual, err := io.ReadAll(server); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("read %d bytes that differ from the %d written: %v", len(actual), len(expected), err)
	}
}

func TestDirectConnReportsDeadlinesAndResets(t *testing.T) {
	client, server := connectDirectPair(t)
	data := make([]byte, 24<<20)
	if err := client.SetDeadline(time.Now().Add(20 * time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	if _, err := client.Write(data); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("write to a full socket returned %v, expected a timeout", err)
	}
	if _, err := client.Read(data); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read from an empty socket returned %v, expected a timeout", err)
	}
	if err := client.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := server.Write(data); err == nil {
		t.Error("write to a closed peer succeeded")
	}
}
