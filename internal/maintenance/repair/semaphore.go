package repair

import (
	"context"
	"slices"
	"sort"
	"sync"
)

// prioritySemaphore admits waiters by ascending priority value, and then in order of arrival. The RPC
// transport bounds their number.
type prioritySemaphore struct {
	mutex     sync.Mutex
	freeCount int
	waiters   []semaphoreWaiter
}

type semaphoreWaiter struct {
	priority int32
	granted  chan struct{}
}

func newPrioritySemaphore(capacity int) *prioritySemaphore {
	return &prioritySemaphore{freeCount: capacity}
}

func (s *prioritySemaphore) acquire(ctx context.Context, priority int32) error {
	s.mutex.Lock()
	if s.freeCount > 0 {
		s.freeCount--
		s.mutex.Unlock()
		return nil
	}
	self := semaphoreWaiter{priority, make(chan struct{})}
	s.waiters = slices.Insert(s.waiters, sort.Search(len(s.waiters), func(index int) bool { return s.waiters[index].priority > priority }), self)
	s.mutex.Unlock()
	select {
	case <-self.granted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.waiters, self); index >= 0 {
		s.waiters = slices.Delete(s.waiters, index, index+1)
	} else {
		s.releaseLocked()
	}
	return ctx.Err()
}

func (s *prioritySemaphore) countFree() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.freeCount
}

func (s *prioritySemaphore) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseLocked()
}

func (s *prioritySemaphore) releaseLocked() {
	if len(s.waiters) == 0 {
		s.freeCount++
		return
	}
	close(s.waiters[0].granted)
	s.waiters = s.waiters[1:]
}
