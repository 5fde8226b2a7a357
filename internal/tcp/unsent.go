package tcp

import (
	"net"

	"golang.org/x/sys/unix"
)

// LimitUnsentBytes makes writes to a TCP connection block while about byteCount bytes wait to be sent.
// Otherwise the kernel buffers megabytes for a slow receiver. Bytes in flight are not limited.
func LimitUnsentBytes(connection net.Conn, byteCount int) {
	socket, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return
	}
	// The calls fail only on a closed socket, as does its next use.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
		})
	}
}
