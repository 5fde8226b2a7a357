package tcp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// setLowWaterMark sets SO_RCVLOWAT, which cannot fail on an open TCP socket. Like ReadAvailable, it bypasses the Go scheduler.
func setLowWaterMark(descriptor uintptr, byteCount int) {
	value := int32(byteCount)
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
