// Package buffer provides pooled, reference-counted byte buffers for bulk data.
//
// A buffer whose size is a multiple of Alignment also starts at such a multiple, so that it can be
// written with O_DIRECT. A buffer that is never released is reclaimed by the garbage collector.
package buffer

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Alignment is the address alignment of every buffer whose size is a positive multiple of it.
const Alignment = 4096

const (
	minClassBits = 9
	maxClassBits = 26
	// Four size classes per power of two bound the unused capacity to 25%.
	classesPerDoubling = 4
	classCount         = (maxClassBits-minClassBits)*classesPerDoubling + 1
)

var pools [classCount]sync.Pool

// Buffer is a byte slice with a reference count.
type Buffer struct {
	// Bytes has the requested length and undefined contents. The owner may reslice it.
	Bytes []byte

	memory         []byte
	class          int
	referenceCount atomic.Int32
}

// Get returns a buffer of size bytes with one reference.
func Get(size int) *Buffer {
	class, capacity := findSizeClass(size)
	var buffer *Buffer
	if class < classCount {
		buffer, _ = pools[class].Get().(*Buffer)
	}
	if buffer == nil {
		buffer = &Buffer{memory: allocateAligned(capacity), class: class}
	}
	buffer.Bytes = buffer.memory[:size]
	buffer.referenceCount.Store(1)
	return buffer
}

// Retain adds a reference and returns the buffer.
func (b *Buffer) Retain() *Buffer {
	if count := b.referenceCount.Add(1); count <= 1 {
		panic(fmt.Sprintf("buffer: Retain of a released buffer, reference count %d", count))
	}
	return b
}

// Release removes a reference; the last one returns the buffer to its pool. A nil buffer is ignored.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	count := b.referenceCount.Add(-1)
	if count < 0 {
		panic(fmt.Sprintf("buffer: Release of a released buffer, reference count %d", count))
	}
	if count == 0 && b.class < classCount {
		b.Bytes = nil
		pools[b.class].Put(b)
	}
}

func findSizeClass(size int) (class, capacity int) {
	if size <= 1<<minClassBits {
		return 0, 1 << minClassBits
	}
	exponent := bits.Len(uint(size-1)) - 1
	step := (1 << exponent) / classesPerDoubling
	stepCount := (size - 1<<exponent + step - 1) / step
	return (exponent-minClassBits)*classesPerDoubling + stepCount, 1<<exponent + stepCount*step
}

func allocateAligned(capacity int) []byte {
	memory := make([]byte, capacity)
	if capacity%Alignment != 0 || getMisalignment(memory) == 0 {
		return memory
	}
	memory = make([]byte, capacity+Alignment)
	start := (Alignment - getMisalignment(memory)) % Alignment
	return memory[start : start+capacity : start+capacity]
}

func getMisalignment(memory []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % Alignment)
}
