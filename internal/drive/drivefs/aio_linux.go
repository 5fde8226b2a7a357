package drivefs

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Constants of linux/aio_abi.h.
const (
	aioReadVector     = 7 // IOCB_CMD_PREADV
	aioWriteVector    = 8 // IOCB_CMD_PWRITEV
	aioSignalsEventFD = 1 // IOCB_FLAG_RESFD
)

// aioControlBlock is struct iocb.
type aioControlBlock struct {
	_               [2]uint64 // aio_data, aio_key and aio_rw_flags
	opcode          uint16
	_               int16 // aio_reqprio
	descriptor      uint32
	vectorAddress   uint64
	vectorCount     uint64
	offset          int64
	_               uint64
	flags           uint32
	eventDescriptor uint32
}

// aioEvent is struct io_event.
type aioEvent struct {
	_      [2]uint64
	result int64 // A byte count, or a negated error number.
	_      int64
}

// aioContext runs one transfer at a time through Linux's asynchronous I/O.
//
// A thread that waits for a drive in a system call makes the Go runtime poll it every 20 µs and move its
// processor to another thread, which costs more than the transfer (journal/wake-ups.md). Here the goroutine
// waits in the network poller instead. Each context has its own eventfd, so a completion wakes exactly the
// goroutine that waits for it.
//
// io_submit itself waits if the filesystem does, for example for its journal, and performs the whole
// transfer on a file without direct I/O. It is therefore an ordinary system call, during which the other
// goroutines keep running.
type aioContext struct {
	id              uintptr
	eventDescriptor int
	eventPoller     syscall.RawConn
	pollEvent       func(uintptr) bool // tryReadEvent, bound once

	controlBlock aioControlBlock
	vectors      []unix.Iovec // Keeps the memory of the transfer alive, and on the heap, where it does not move.
	event        aioEvent
}

// idleAIOContexts grows to the highest number of concurrent transfers, which the drives' schedulers bound.
// Contexts are never destroyed, because io_destroy takes tens of milliseconds.
var idleAIOContexts struct {
	sync.Mutex
	stack []*aioContext
}

// transferVector is preadv or pwritev, according to opcode. Like them it may transfer fewer bytes than parts have.
func transferVector(opcode uint16, descriptor int, parts [][]byte, offset int64) (int, error) {
	context, err := acquireAIOContext()
	if err != nil {
		return 0, err
	}
	defer context.release()
	return context.runTransfer(opcode, descriptor, parts, offset)
}

func acquireAIOContext() (*aioContext, error) {
	idle := &idleAIOContexts
	idle.Lock()
	if len(idle.stack) == 0 {
		idle.Unlock()
		return newAIOContext()
	}
	defer idle.Unlock()
	context := idle.stack[len(idle.stack)-1]
	idle.stack = idle.stack[:len(idle.stack)-1]
	return context, nil
}

func (c *aioContext) release() {
	clear(c.vectors)
	c.vectors = c.vectors[:0]
	idleAIOContexts.Lock()
	defer idleAIOContexts.Unlock()
	idleAIOContexts.stack = append(idleAIOContexts.stack, c)
}

// CheckAsynchronousIO returns an error if the kernel does not let this process use the files of OS.
func CheckAsynchronousIO() error {
	context, err := acquireAIOContext()
	if err == nil {
		context.release()
	}
	return err
}

// newAIOContext returns errors that wrap syscall.ENOMEM, so that they are not attributed to a drive.
func newAIOContext() (*aioContext, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("%w: eventfd: %w", syscall.ENOMEM, err)
	}
	eventFile := os.NewFile(uintptr(descriptor), "eventfd")
	c := &aioContext{eventDescriptor: descriptor}
	c.pollEvent = c.tryReadEvent
	c.eventPoller, err = eventFile.SyscallConn()
	if err == nil {
		// os.NewFile does not report that the poller refused the descriptor, but this call does.
		err = eventFile.SetDeadline(time.Time{})
	}
	if err == nil {
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&c.id)), 0); errno != 0 {
			err = fmt.Errorf("io_setup, which needs a kernel with CONFIG_AIO and fs.aio-nr below fs.aio-max-nr: %w", errno)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", syscall.ENOMEM, err), eventFile.Close())
	}
	return c, nil
}

func (c *aioContext) runTransfer(opcode uint16, descriptor int, parts [][]byte, offset int64) (int, error) {
	for _, part := range parts {
		vector := unix.Iovec{Base: unsafe.SliceData(part)}
		vector.SetLen(len(part))
		c.vectors = append(c.vectors, vector)
	}
	c.controlBlock = aioControlBlock{
		opcode: opcode, descriptor: uint32(descriptor), offset: offset,
		vectorAddress: uint64(uintptr(unsafe.Pointer(&c.vectors[0]))), vectorCount: uint64(len(c.vectors)),
		flags: aioSignalsEventFD, eventDescriptor: uint32(c.eventDescriptor),
	}
	controlBlock := &c.controlBlock
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, c.id, 1, uintptr(unsafe.Pointer(&controlBlock)))
	if errno == unix.EAGAIN { // The kernel could not allocate the request.
		return 0, syscall.ENOMEM
	}
	if errno != 0 {
		return 0, errno
	}
	// The kernel uses parts until the event arrives, so no error may be returned before that.
	if err := c.eventPoller.Read(c.pollEvent); err != nil {
		panic(fmt.Sprintf("drivefs: wait for eventfd %d, which is never closed and has no deadline: %v", c.eventDescriptor, err))
	}
	if c.event.result < 0 {
		return 0, syscall.Errno(-c.event.result)
	}
	return int(c.event.result), nil
}

// tryReadEvent does not block. The eventfd's counter is never read: the poller is edge-triggered, and
// every increment is an edge.
func (c *aioContext) tryReadEvent(uintptr) bool {
	var zeroTimeout unix.Timespec
	for {
		eventCount, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, c.id, 0, 1, uintptr(unsafe.Pointer(&c.event)), uintptr(unsafe.Pointer(&zeroTimeout)), 0)
		if errno == 0 {
			return eventCount == 1
		}
		if errno != unix.EINTR {
			panic(fmt.Sprintf("drivefs: io_getevents on context %#x: %v", c.id, errno))
		}
	}
}
