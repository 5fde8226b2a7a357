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

// ReadAvailablePair is ReadAvailable that fills first, and then second.
func ReadAvailablePair(descriptor uintptr, first, second []byte) (int, error) {
	return transferPair(syscall.SYS_READV, descriptor, first, second)
}

// discardAvailable is ReadAvailable of up to maxBytes that the kernel drops without a copy (MSG_TRUNC in tcp(7)).
func discardAvailable(descriptor uintptr, maxBytes int) (int, error) {
	for {
		count, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, descriptor, 0, uintptr(maxBytes), syscall.MSG_TRUNC, 0, 0)
		if errno == 0 {
			return int(count), nil
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func writeAvailablePair(descriptor uintptr, first, second []byte) (int, error) {
	return transferPair(syscall.SYS_WRITEV, descriptor, first, second)
}

func transferPair(systemCall, descriptor uintptr, first, second []byte) (int, error) {
	vectors := [2]syscall.Iovec{{Base: unsafe.SliceData(first)}, {Base: unsafe.SliceData(second)}}
	vectors[0].SetLen(len(first))
	vectors[1].SetLen(len(second))
	return transferBytes(systemCall, descriptor, vectors[:])
}

func transferBytes[Element byte | syscall.Iovec](systemCall, descriptor uintptr, data []Element) (int, error) {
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
