package rpc

import (
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/tristore/tristore/internal/tcp"
)

// TaskPool is a prototype that only measures cost: its workers never exit. The mode "channel" or "eventfd"
// selects how an idle worker waits, and an empty mode starts a goroutine for each task.
type TaskPool struct {
	mode        string
	mutex       sync.Mutex
	idleWorkers []*taskWorker
}

// The pools of shard appends and of request handlers.
var (
	AppendPool  = &TaskPool{mode: os.Getenv("TRISTORE_APPEND_POOL")}
	handlerPool = &TaskPool{mode: os.Getenv("TRISTORE_HANDLER_POOL")}
)

type taskWorker struct {
	task       atomic.Pointer[func()]
	signalTask func()
}

// StartTask runs task as a member of group.
func (p *TaskPool) StartTask(group *sync.WaitGroup, task func()) {
	if p.mode == "" {
		group.Go(task)
		return
	}
	group.Add(1)
	countedTask := func() {
		defer group.Done()
		task()
	}
	p.mutex.Lock()
	if len(p.idleWorkers) == 0 {
		p.mutex.Unlock()
		go p.runWorker(countedTask)
		return
	}
	worker := p.idleWorkers[len(p.idleWorkers)-1]
	p.idleWorkers = p.idleWorkers[:len(p.idleWorkers)-1]
	p.mutex.Unlock()
	worker.task.Store(&countedTask)
	worker.signalTask()
}

func (p *TaskPool) runWorker(task func()) {
	wakeup := make(chan struct{}, 1)
	worker := &taskWorker{signalTask: func() { wakeup <- struct{}{} }}
	waitForTask := func() { <-wakeup }
	if p.mode == "eventfd" {
		descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK)
		if err != nil {
			panic(err)
		}
		poller, _ := os.NewFile(uintptr(descriptor), "eventfd").SyscallConn()
		increment := []byte{1, 0, 0, 0, 0, 0, 0, 0}
		hasTask := func(uintptr) bool { return worker.task.Load() != nil }
		worker.signalTask = func() { _, _ = tcp.WriteAvailable(uintptr(descriptor), increment) }
		waitForTask = func() { _ = poller.Read(hasTask) }
	}
	for {
		task()
		p.mutex.Lock()
		p.idleWorkers = append(p.idleWorkers, worker)
		p.mutex.Unlock()
		waitForTask()
		task = *worker.task.Swap(nil)
	}
}
