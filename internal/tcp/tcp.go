// Package tcp opens TCP sockets and selects their congestion control.
//
// Sockets use BBR if the kernel permits it. The loss-based algorithms shrink their window after 200 ms
// without traffic and after every lost packet, so a read on a rarely used connection takes several round
// trips. Paths with large segments, such as loopback, are the exception: their initial window already holds
// any unit, and BBR would arm a timer for each segment. See journal/wake-ups.md and journal/read-path.md.
package tcp

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxEthernetSegmentSize is the MTU of jumbo frames.
const maxEthernetSegmentSize = 9000

// Listen listens on address.
func Listen(address string) (net.Listener, error) {
	listener, err := (&net.ListenConfig{Control: disablePacing}).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return configuringListener{listener}, nil
}

type configuringListener struct{ net.Listener }

func (l configuringListener) Accept() (net.Conn, error) {
	return configureConnection(l.Listener.Accept())
}

// Dial connects to address.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	return configureConnection((&net.Dialer{Control: disablePacing}).DialContext(ctx, "tcp", address))
}

// disablePacing precedes the handshake, because a socket that has started with BBR remains paced under any algorithm.
func disablePacing(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = setCongestionControl(int(descriptor), unpacedAlgorithm) // It affects only speed.
	})
}

// configureConnection selects the congestion control of conn unless err is set, and returns its arguments.
func configureConnection(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	// The calls fail only on a closed socket, as does its next use.
	socket, _ := conn.(*net.TCPConn).SyscallConn()
	_ = socket.Control(func(descriptor uintptr) {
		if !hasLargeSegments(descriptor) && setCongestionControl(int(descriptor), networkAlgorithm) != nil {
			_ = setCongestionControl(int(descriptor), fallbackAlgorithm) // It affects only speed.
		}
	})
	return conn, nil
}

func hasLargeSegments(descriptor uintptr) bool {
	segmentSize, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
	return err == nil && segmentSize > maxEthernetSegmentSize
}
