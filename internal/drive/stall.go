package drive

import (
	"errors"
	"sync"
	"sync/atomic"
)

var errStalled = errors.New("drive is stalled")

// stallCounter counts the checks that one modification has outlasted. The scheduler sees only whether any
// operation completes, and the reads of a drive can complete while its writes hang.
type stallCounter struct {
	value atomic.Int32 // Zero without a modification, and otherwise the count plus one.
}

func (c *stallCounter) runModification(modify func() error) error {
	c.value.Store(1)
	defer c.value.Store(0)
	return modify()
}

func (c *stallCounter) countCheck() int {
	if value := c.value.Load(); value > 0 && c.value.CompareAndSwap(value, value+1) {
		return int(value)
	}
	return 0
}

// countModificationStall counts one check, and returns how many the oldest running modification has outlasted.
func (d *drive) countModificationStall() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	checkCount := d.superblockStall.countCheck()
	for _, writer := range d.writers {
		checkCount = max(checkCount, writer.stall.countCheck())
	}
	return checkCount
}

// readStallCounter is a stallCounter for concurrent reads, which can hang while writes complete. A check starts a
// new generation of reads once all of the previous generation have ended.
type readStallCounter struct {
	mutex         sync.Mutex
	generation    int // The index in runningCounts of the reads that start now.
	runningCounts [2]int
	checkCount    int
}

func (c *readStallCounter) startRead() (generation int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCounts[c.generation]++
	return c.generation
}

func (c *readStallCounter) finishRead(generation int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCounts[generation]--
}

// countCheck returns a lower bound of the checks that the oldest running read has outlasted.
func (c *readStallCounter) countCheck() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkCount++
	if previous := 1 - c.generation; c.runningCounts[previous] == 0 {
		c.generation, c.checkCount = previous, 0
	}
	return c.checkCount
}

// canReopen reports whether this process may open a quiescent drive again. After a stall, all its I/O must
// have ended, and no modification with an error.
func (d *drive) canReopen() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return errors.Is(d.failure, errDirectoryChanged) || errors.Is(d.failure, errStalled) && !d.hasWriteError.Load() && !d.scheduler.isBusy()
}
