package replication

import "sync"

// workQueue hands items from the event loop to one goroutine without ever blocking the loop. Its
// length is bounded by Raft's flow control, which limits the unfinished work of each group.
type workQueue[T any] struct {
	mutex    sync.Mutex
	nonEmpty sync.Cond
	items    []T
	isClosed bool
}

func newWorkQueue[T any]() *workQueue[T] {
	queue := &workQueue[T]{}
	queue.nonEmpty.L = &queue.mutex
	return queue
}

func (q *workQueue[T]) push(items ...T) {
	q.mutex.Lock()
	q.items = append(q.items, items...)
	q.mutex.Unlock()
	q.nonEmpty.Signal()
}

func (q *workQueue[T]) close() {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	q.nonEmpty.Signal()
}

// takeAll waits for items and returns all of them. It returns none once the queue is closed and empty.
func (q *workQueue[T]) takeAll() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.items) == 0 && !q.isClosed {
		q.nonEmpty.Wait()
	}
	items := q.items
	q.items = nil
	return items
}
