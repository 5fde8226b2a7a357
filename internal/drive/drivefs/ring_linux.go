package drivefs

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tristore/tristore/internal/experiment"
)

const (
	// fileIOModeRawAIO makes io_submit a raw system call. It is UNSAFE: a hung drive would stop the process.
	fileIOModeRawAIO = 1
	// fileIOModeRing uses io_uring, whose submission never blocks.
	fileIOModeRing = 2
)

// FileIOMode is nonzero if no file call on the request path may wake the runtime's monitor thread. Reads
// then use cached O_DIRECT descriptors, and a shard file is compared with its path once per second.
var FileIOMode = experiment.ReadInteger("X_FILE_IO")

// Constants of linux/io_uring.h.
const (
	ringReadVector      = 1
	ringWriteVector     = 2
	ringRegisterEventFD = 4
	ringEntriesOffset   = 0x10000000
)

// ringParameters is struct io_uring_params.
type ringParameters struct {
	submissionCount, completionCount uint32
	_                                [8]uint32
	submission                       struct{ head, tail, mask, _, _, _, array, _, _, _ uint32 }
	completion                       struct{ head, tail, mask, _, _, entries, _, _, _, _ uint32 }
}

// ringSubmission is struct io_uring_sqe.
type ringSubmission struct {
	opcode, flags uint8
	_             uint16
	descriptor    int32
	offset        int64
	vectorAddress uint64
	vectorCount   uint32
	_             [9]uint32
}

// ring runs one transfer at a time, like aioContext.
type ring struct {
	descriptor  uintptr
	parameters  ringParameters
	memory      []byte
	submission  *ringSubmission
	eventPoller syscall.RawConn
	vectors     []unix.Iovec
}

var idleRings struct {
	sync.Mutex
	stack []*ring
}

func acquireRing() (*ring, error) {
	idleRings.Lock()
	defer idleRings.Unlock()
	if count := len(idleRings.stack); count > 0 {
		r := idleRings.stack[count-1]
		idleRings.stack = idleRings.stack[:count-1]
		return r, nil
	}
	r := new(ring)
	var errno syscall.Errno
	if r.descriptor, _, errno = unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.parameters)), 0); errno != 0 {
		return nil, fmt.Errorf("io_uring_setup: %w", errno)
	}
	var err error
	if r.memory, err = unix.Mmap(int(r.descriptor), 0, int(r.parameters.submission.array+4), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return nil, fmt.Errorf("map the rings: %w", err)
	}
	entries, err := unix.Mmap(int(r.descriptor), ringEntriesOffset, int(unsafe.Sizeof(ringSubmission{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the submission entry: %w", err)
	}
	r.submission = (*ringSubmission)(unsafe.Pointer(&entries[0]))
	eventDescriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("eventfd: %w", err)
	}
	registered := int32(eventDescriptor)
	if _, _, errno = unix.Syscall6(unix.SYS_IO_URING_REGISTER, r.descriptor, ringRegisterEventFD, uintptr(unsafe.Pointer(&registered)), 1, 0, 0); errno != 0 {
		return nil, fmt.Errorf("register eventfd %d: %w", eventDescriptor, errno)
	}
	r.eventPoller, err = os.NewFile(uintptr(eventDescriptor), "eventfd").SyscallConn()
	return r, err
}

func (r *ring) getWord(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.memory[offset]))
}

func transferWithRing(opcode uint8, descriptor int, parts [][]byte, offset int64) (int, error) {
	r, err := acquireRing()
	if err != nil {
		return 0, err
	}
	for _, part := range parts {
		r.vectors = append(r.vectors, unix.Iovec{Base: unsafe.SliceData(part), Len: uint64(len(part))})
	}
	*r.submission = ringSubmission{
		opcode: opcode, descriptor: int32(descriptor), offset: offset,
		vectorAddress: uint64(uintptr(unsafe.Pointer(&r.vectors[0]))), vectorCount: uint32(len(parts)),
	}
	if FileIOMode == 3 {
		r.submission.flags = 16
	}
	r.getWord(r.parameters.submission.tail).Add(1)
	if _, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.descriptor, 1, 0, 0, 0, 0); errno != 0 {
		return 0, errno
	}
	head, tail := r.getWord(r.parameters.completion.head), r.getWord(r.parameters.completion.tail)
	if err := r.eventPoller.Read(func(uintptr) bool { return head.Load() != tail.Load() }); err != nil {
		panic(fmt.Sprintf("drivefs: wait for ring %d: %v", r.descriptor, err))
	}
	const completionSize, resultOffset = 16, 8
	result := int32(r.getWord(r.parameters.completion.entries + head.Load()%r.parameters.completionCount*completionSize + resultOffset).Load())
	head.Add(1)
	clear(r.vectors)
	r.vectors = r.vectors[:0]
	idleRings.Lock()
	idleRings.stack = append(idleRings.stack, r)
	idleRings.Unlock()
	if result < 0 {
		return 0, syscall.Errno(-result)
	}
	return int(result), nil
}
