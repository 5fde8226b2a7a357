package rpc

import (
	"context"
	"sync"
)

// maxIdleHandlers bounds the goroutines that a handlerPool keeps after a burst.
const maxIdleHandlers = 64

// handlerPool runs each task on a goroutine of its own, and reuses those goroutines. A new one would
// copy its stack several times while the stack grows (journal/storage-path.md).
type handlerPool struct {
	goroutines *sync.WaitGroup

	mutex    sync.Mutex
	idle     []chan func() // The last goroutine has the warmest stack.
	isClosed bool
}

// newHandlerPool returns a pool whose goroutines belong to goroutines, and exit once they are idle after ctx has ended.
func newHandlerPool(ctx context.Context, goroutines *sync.WaitGroup) *handlerPool {
	p := &handlerPool{goroutines: goroutines}
	context.AfterFunc(ctx, p.close)
	return p
}

// startTask does not block.
func (p *handlerPool) startTask(task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		p.goroutines.Go(func() { p.runTasks(task) })
		return
	}
	p.idle[len(p.idle)-1] <- task
	p.idle = p.idle[:len(p.idle)-1]
}

func (p *handlerPool) runTasks(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		task()
		if !p.tryAddIdle(tasks) {
			return
		}
	}
}

func (p *handlerPool) tryAddIdle(tasks chan func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) >= maxIdleHandlers {
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}

func (p *handlerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
}
