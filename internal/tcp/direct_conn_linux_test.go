package tcp

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"
)

func connectDirectPair(t *testing.T) (client, server *DirectConn) {
	listener, err := Listen("127.0.0.1:0")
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
