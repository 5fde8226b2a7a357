package main

import (
	"testing"

	"github.com/tristore/tristore/internal/config"
)

func TestHeapLimitLeavesRoomForTheExecutable(t *testing.T) {
	for memoryLimit, expected := range map[config.Size]int64{config.MinMemoryLimit: 85 << 20, 1028 << 20: 850 << 20} {
		if actual := computeHeapLimit(memoryLimit); actual != expected {
			t.Errorf("the heap limit for %d bytes is %d, expected %d", memoryLimit, actual, expected)
		}
	}
}
