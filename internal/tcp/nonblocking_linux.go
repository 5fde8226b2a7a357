package tcp

import (
	"syscall"
	"unsafe"
)

// ReadAvailable reads from a non-blocking socket. It returns syscall.EAGAIN if no byte has arrived.
//
// Unlike syscall.Read, it does not announce the call to the Go scheduler. That would wake the runtime's
// monitor thread, which then polls every 20 µs and costs more than the call (journal/wake-ups.md).
func ReadAvailable(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, data)
}

// WriteAvailable is the counterpart of ReadAvailable. It returns syscall.EAGAIN if the socket is full.
func WriteAvailable(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

func transferBytes(systemCall, descriptor uintptr, data []byte) (int, error) {
	for {
		count, _, errno := syscall.RawSyscall(systemCall, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
		if errno == 0 {
			return int(count), nil
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}
