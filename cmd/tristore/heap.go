package main

import (
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"

	"github.com/tristore/tristore/internal/config"
)

// maxHugePageHeapBytes keeps adviseHugePages below the size at which the kernel refuses one mapping.
const maxHugePageHeapBytes = 2 << 30

// applyCgroupLimit lowers memoryLimit to the limit of the process's cgroup, if there is one.
func applyCgroupLimit(memoryLimit config.Size, logger *slog.Logger) config.Size {
	cgroupBytes, err := memlimit.FromCgroup()
	if err != nil || cgroupBytes >= uint64(memoryLimit) {
		return memoryLimit
	}
	logger.Info("the cgroup's limit lowers memory_limit", "memory_limit", memoryLimit, "cgroup_bytes", cgroupBytes)
	return max(config.Size(cgroupBytes), config.MinMemoryLimit)
}

// configureHeap lets the heap use the node's memory before it collects: every collection empties
// buffer pools. GOGC and GOMEMLIMIT take precedence.
func configureHeap(memoryLimit config.Size) {
	const growthPercent = 300
	heapBytes := computeHeapLimit(memoryLimit)
	adviseHugePages(min(heapBytes, maxHugePageHeapBytes))
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(heapBytes)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(growthPercent)
	}
}

// computeHeapLimit leaves room for the executable's pages, which do not shrink with memoryLimit, and for the runtime's overshoot.
func computeHeapLimit(memoryLimit config.Size) int64 {
	const heapPercent, executableBytes = 85, 28 << 20
	return (int64(memoryLimit) - executableBytes) / 100 * heapPercent
}

// adviseHugePages makes the next byteCount bytes of the heap eligible for transparent huge pages on a
// kernel that grants them only on request. A direct write from 4 KiB pages needs one DMA segment per
// page, which slows a fast disk (journal/single-machine-roofline.md).
//
// The runtime has no such option. The advice outlives the allocation, because the runtime keeps its
// mappings and reuses the lowest addresses first. The bytes are never touched, so they cost no memory,
// except that the runtime zeroes a whole allocation if any of its pages was used before. Chunks bound that.
func adviseHugePages(byteCount int64) {
	const chunkBytes = 4 << 20
	chunks := make([][]byte, byteCount/chunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, chunkBytes)
	}
	for _, chunk := range chunks {
		_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE) // Advice affects only speed.
	}
	debug.FreeOSMemory()
}
