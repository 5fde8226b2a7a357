package buffer

import (
	"testing"
)

func TestGetReturnsAlignedBufferOfRequestedSize(t *testing.T) {
	for size := 0; size < 80<<20; size += size/7 + 1 {
		buffer := Get(size)
		if len(buffer.Bytes) != size {
			t.Fatalf("size %d: length %d", size, len(buffer.Bytes))
		}
		blocks := Get((size/Alignment + 1) * Alignment)
		if getMisalignment(blocks.Bytes) != 0 {
			t.Fatalf("size %d: misaligned by %d", len(blocks.Bytes), getMisalignment(blocks.Bytes))
		}
		blocks.Release()
		if size > 512 && cap(buffer.Bytes) > size+size/4 {
			t.Fatalf("size %d: capacity %d exceeds the size by more than 25%%", size, cap(buffer.Bytes))
		}
		buffer.Release()
	}
}

// The record cache charges an encrypted object of 4 KiB only for its capacity.
func TestPartialBlockIsNotPaddedForAlignment(t *testing.T) {
	const bufferCount = 100
	allocationCount := testing.AllocsPerRun(50, func() {
		for range bufferCount {
			Get(Alignment + 16)
		}
	})
	if allocationCount > 2*bufferCount {
		t.Fatalf("%v allocations for %d buffers, expected at most two each", allocationCount, bufferCount)
	}
}

func TestReleaseAfterLastReferencePanics(t *testing.T) {
	buffer := Get(100).Retain()
	buffer.Release()
	if len(buffer.Bytes) != 100 {
		t.Fatal("buffer was recycled while a reference remained")
	}
	buffer.Release()
	defer func() {
		if recover() == nil {
			t.Fatal("expected a panic")
		}
	}()
	buffer.Release()
}
