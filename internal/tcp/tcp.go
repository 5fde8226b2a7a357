// Package tcp opens TCP sockets. Those on a loopback address do not pace their segments.
//
// Where BBR is the default congestion control, the kernel arms a timer for each segment, although a
// loopback path has no queue to protect. Every other socket keeps the host's setting. See
// journal/read-path.md.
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
	// An address without a host does not parse, and is not a loopback address.
	if address, _ := netip.ParseAddrPort(resolvedAddress); !address.Addr().IsLoopback() {
		return nil
	}
	return socket.Control(disablePacing)
}
