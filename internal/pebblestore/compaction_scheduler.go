package pebblestore

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/timing"
)

// compactionScheduler runs as many compactions as Pebble allows, and starts none once the store has
// failed. Pebble's own scheduler repeats a failed compaction without a delay until the database is closed.
//
// Pebble calls TrySchedule with its mutex held. After a refusal it waits for a call of Schedule, which
// takes that mutex, so a separate goroutine makes those calls whenever a compaction may have become possible.
type compactionScheduler struct {
	failure  *failureLatch
	database pebble.DBForCompaction
	changed  chan struct{}
	stopped  chan struct{}
	granter  sync.WaitGroup

	mutex        sync.Mutex
	runningCount int
}

func newCompactionScheduler(failure *failureLatch) *compactionScheduler {
	return &compactionScheduler{failure: failure, changed: make(chan struct{}, 1), stopped: make(chan struct{})}
}

func (s *compactionScheduler) Register(_ int, database pebble.DBForCompaction) {
	s.database = database
	s.granter.Go(func() {
		for {
			select {
			case <-s.changed:
				s.startWaitingCompactions()
			case <-s.failure.failed:
				return
			case <-s.stopped:
				return
			}
		}
	})
}

func (s *compactionScheduler) Unregister() {
	close(s.stopped)
	s.granter.Wait()
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if s.acquirePermit() {
		return true, s
	}
	s.wakeGranter() // It may hold a permit that it is about to release unused.
	return false, nil
}

func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() { s.wakeGranter() }

func (s *compactionScheduler) Started()                                          {}
func (s *compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (s *compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}

func (s *compactionScheduler) Done() {
	s.releasePermit()
	s.wakeGranter()
}

func (s *compactionScheduler) startWaitingCompactions() {
	for s.acquirePermit() {
		isStarted := s.database.Schedule(s)
		if !isStarted {
			s.releasePermit()
			return
		}
	}
}

func (s *compactionScheduler) acquirePermit() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure.get() != nil || s.runningCount >= s.database.GetAllowedWithoutPermission() {
		return false
	}
	s.runningCount++
	return true
}

func (s *compactionScheduler) releasePermit() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount--
}

func (s *compactionScheduler) wakeGranter() {
	timing.Notify(s.changed)
}
