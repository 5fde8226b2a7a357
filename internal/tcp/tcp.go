// Package tcp opens TCP sockets and selects their congestion control.
//
// Sockets use BBR if the kernel permits it. The loss-based algorithms shrink their window after 200 ms
// without traffic and after every lost packet, so a read on a rarely used connection takes several round
// trips. Sockets on a loopback address are the exception: BBR arms a timer for each segment, although that
// path has no queue to protect. See journal/wake-ups.md and journal/read-path.md.
package tcp

import (
	"context"
	"net"
	"net/netip"
	"syscall"
)

// Listen listens on address. Accepted connections inherit the listener's congestion control.
func Listen(address string) (net.Listener, error) {
	return (&net.ListenConfig{Control: configureSocket}).Listen(context.Background(), "tcp", address)
}

// Dial connects to address.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Control: configureSocket}).DialContext(ctx, "tcp", address)
}

func configureSocket(_, resolvedAddress string, socket syscall.RawConn) error {
	algorithm := networkAlgorithm
	// An address without a host does not parse, and is not a loopback address.
	if address, _ := netip.ParseAddrPort(resolvedAddress); address.Addr().IsLoopback() {
		algorithm = unpacedAlgorithm
	}
	return socket.Control(func(descriptor uintptr) {
		_ = setCongestionControl(int(descriptor), algorithm) // It affects only speed.
	})
}
