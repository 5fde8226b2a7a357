package worker

import (
	"context"
	"sync"
)

// maxIdleGoroutines bounds the goroutines that a Pool keeps after a burst.
const maxIdleGoroutines = 64

// Pool runs each task on a goroutine of its own, and reuses those goroutines. A new one would
// copy its stack several times while the stack grows (journal/storage-path.md).
type Pool struct {
	goroutines *sync.WaitGroup

	mutex    sync.Mutex
	idle     []chan func() // The last goroutine has the warmest stack.
	isClosed bool
}

// NewPool returns a pool whose goroutines belong to goroutines, and exit once they are idle after ctx has ended.
func NewPool(ctx context.Context, goroutines *sync.WaitGroup) *Pool {
	p := &Pool{goroutines: goroutines}
	context.AfterFunc(ctx, p.close)
	return p
}

// StartTask does not block.
func (p *Pool) StartTask(task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		p.goroutines.Go(func() { p.runTasks(task) })
		return
	}
	p.idle[len(p.idle)-1] <- task
	p.idle = p.idle[:len(p.idle)-1]
}

func (p *Pool) runTasks(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		task()
		if !p.tryAddIdle(tasks) {
			return
		}
	}
}

func (p *Pool) tryAddIdle(tasks chan func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) >= maxIdleGoroutines {
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}

func (p *Pool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
}
