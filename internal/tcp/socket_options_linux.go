package tcp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// DelayAcknowledgments lets the next write carry the acknowledgment of the bytes that arrive before it. The kernel
// ends that mode whenever the timer of a delayed acknowledgment expires, so it is set again for each write.
func DelayAcknowledgments(descriptor uintptr) {
	setSocketOption(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
}

func setLowWaterMark(descriptor uintptr, byteCount int) {
	setSocketOption(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, int32(byteCount))
}

// setSocketOption is for options that cannot fail on an open TCP socket. Like ReadAvailable, it bypasses the Go scheduler.
func setSocketOption(descriptor, level, option uintptr, value int32) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, level, option, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
