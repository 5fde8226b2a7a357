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
		if size >= Alignment && getMisalignment(buffer.Bytes) != 0 {
			t.Fatalf("size %d: misaligned by %d", size, getMisalignment(buffer.Bytes))
		}
		if size > 512 && cap(buffer.Bytes) > size+size/4 {
			t.Fatalf("size %d: capacity %d exceeds the size by more than 25%%", size, cap(buffer.Bytes))
		}
		buffer.Release()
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
