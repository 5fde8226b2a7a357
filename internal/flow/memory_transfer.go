package flow

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// slowClientDelay is how long a client may take to fill or drain a buffer before it counts as slow.
	slowClientDelay = 50 * time.Millisecond
	// shareCheckInterval is how often a slow transfer is compared with its share, which shrinks as others arrive.
	shareCheckInterval = time.Second
)

// Transfer takes memory back from an upload or a download whose client is slow.
//
// The request's goroutine owns the buffers of the transfer, except during WaitForClient. That call must
// use only a separate buffer, because it may block for as long as the client likes. If it is in progress
// slowClientDelay after StartBuffer, a timer calls reclaim, which then owns the buffers. reclaim must not
// block. It either keeps them with TryKeep, or frees them: an upload writes its bytes early, and a
// download discards its bytes and reads them again later.
//
// The mutex represents the ownership. The timer never waits for it, and tries again later.
type Transfer struct {
	memory         *Memory
	reclaim        func()
	timer          atomic.Pointer[time.Timer]
	isTimerStopped atomic.Bool

	mutex  sync.Mutex
	isSlow bool
}

// StartTransfer returns a Transfer that the calling goroutine owns and must close.
func (m *Memory) StartTransfer(reclaim func()) *Transfer {
	t := &Transfer{memory: m, reclaim: reclaim}
	t.mutex.Lock()
	return t
}

// StartBuffer gives the client slowClientDelay to fill or drain the next buffer.
func (t *Transfer) StartBuffer() {
	if t.timer.Load() == nil {
		t.timer.Store(time.AfterFunc(shareCheckInterval, t.checkClient))
	}
	t.timer.Load().Reset(slowClientDelay)
}

func (t *Transfer) checkClient() {
	timer := t.timer.Load()
	if timer == nil || t.isTimerStopped.Load() {
		return
	}
	if !t.mutex.TryLock() {
		timer.Reset(slowClientDelay)
		return
	}
	defer t.mutex.Unlock()
	if !t.isSlow {
		t.isSlow = true
		t.memory.slowTransferCount.Add(1)
	}
	timer.Reset(shareCheckInterval)
	t.reclaim()
}

// WaitForClient runs transferBytes, which reads from or writes to the client.
func (t *Transfer) WaitForClient(transferBytes func() (int, error)) (int, error) {
	t.mutex.Unlock()
	defer t.mutex.Lock()
	return transferBytes()
}

// TryKeep moves reservations to the pool for slow clients. If it returns false, the caller must free them.
func (t *Transfer) TryKeep(reservations ...*Reservation) bool {
	remainingBytes := t.memory.SlowShare()
	for _, reservation := range reservations {
		remainingBytes -= reservation.size
		if remainingBytes < 0 || !reservation.tryMove(t.memory.slow) {
			return false
		}
	}
	return true
}

// TryReserveSlow returns size bytes of the pool for slow clients, or nil. size is at most Memory.SlowShare.
func (t *Transfer) TryReserveSlow(size int) *Reservation { return t.memory.slow.TryReserve(size) }

// StopTimer may follow the last WaitForClient. The timer would otherwise keep waking a thread until Close.
func (t *Transfer) StopTimer() {
	t.isTimerStopped.Store(true)
	if timer := t.timer.Load(); timer != nil {
		timer.Stop()
	}
}

// Close ends the calls of reclaim. It releases no reservation.
func (t *Transfer) Close() {
	t.StopTimer()
	if t.isSlow {
		t.memory.slowTransferCount.Add(-1)
	}
}
