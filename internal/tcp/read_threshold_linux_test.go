package tcp

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const ethernetSegmentSize = 1460

func callWithDescriptor(t *testing.T, conn *DirectConn, action func(descriptor uintptr)) {
	if err := conn.rawConn.Control(action); err != nil {
		t.Fatal(err)
	}
}

func TestReadThresholdFollowsTheAwaitedBytes(t *testing.T) {
	_, server := connectWithSegmentSize(t, ethernetSegmentSize)
	for _, test := range []struct{ awaitedBytes, expected int }{
		{100_000, 100_000}, {minReadThreshold - 1, 1}, {64 << 20, maxReadThreshold}, {5000, 5000}, {-1, 1},
	} {
		callWithDescriptor(t, server, func(descriptor uintptr) {
			// The timer may lower the threshold between the two calls, but only once in maxThresholdDelay.
			const maxAttemptCount = 100
			var actual int
			var err error
			for attempt := 0; attempt < maxAttemptCount && actual != test.expected; attempt++ {
				server.threshold.PrepareWait(descriptor, test.awaitedBytes)
				actual, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT)
			}
			if err != nil || actual != test.expected {
				t.Errorf("SO_RCVLOWAT for %d awaited bytes is %d with error %v, expected %d", test.awaitedBytes, actual, err, test.expected)
			}
		})
	}
}

func TestReadThresholdIsDisabledWithLargeSegments(t *testing.T) {
	_, server := connectWithSegmentSize(t, 30_000)
	callWithDescriptor(t, server, func(descriptor uintptr) {
		server.threshold.PrepareWait(descriptor, 100_000)
		if actual, err := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT); err != nil || actual != 1 {
			t.Errorf("SO_RCVLOWAT is %d with error %v, expected 1", actual, err)
		}
	})
}

func TestBytesBelowTheThresholdStillWakeTheReader(t *testing.T) {
	client, server := connectWithSegmentSize(t, ethernetSegmentSize)
	if err := server.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		hasSent := false
		err := server.rawConn.Read(func(descriptor uintptr) bool {
			if count, _ := ReadAvailable(descriptor, make([]byte, 1)); count == 1 {
				return true
			}
			server.threshold.PrepareWait(descriptor, 100_000)
			if !hasSent {
				hasSent = true
				_, _ = client.Write([]byte{1}) // The read reports a failure.
			}
			return false
		})
		if err != nil {
			t.Fatalf("wait for 1 of 100000 awaited bytes: %v", err)
		}
	}
}
