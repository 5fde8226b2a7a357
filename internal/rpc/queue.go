package rpc

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

const (
	maxQueuedBytes  = 32 << 20
	maxQueuedFrames = 1 << 16
	// maxBatchBytes bounds the frames that a blocked write keeps from being cancelled.
	maxBatchBytes = 1 << 20
	// Frames below smallFrameSize count only against maxQueuedFrames, so that pings and errors
	// pass a queue that is full of payloads.
	smallFrameSize = 256
	// blockedPollInterval is how often a sender checks whether an injected partition has ended.
	blockedPollInterval = 20 * time.Millisecond
	// maxDirectRequestBytes leaves the units of a stripe to the writer goroutines, which encrypt them in parallel.
	maxDirectRequestBytes = 1 << 10
	maxDirectReplyBytes   = 192 << 10
	// directWriteInterval is how long after a write further frames go to the writer goroutine, which batches them.
	directWriteInterval = time.Millisecond
)

type frameState uint8

const (
	frameQueued frameState = iota
	frameTaken             // handed to the writer: the peer may receive it
	frameDiscarded
)

type queuedFrame struct {
	frame
	state   frameState // guarded by sendQueue.mutex
	dueTime time.Time  // zero unless the link adds delay
	next    *queuedFrame
}

// sendQueue is the bounded FIFO of one direction of a connection. It also applies a Link's delay
// and partition, by holding frames back, which needs no copy and no further goroutine.
//
// Frames are normally written by the goroutine that runs drain. Waking it also wakes a thread, which
// costs more than the write, so on a quiet connection a sender may write its own frame. Whoever takes
// frames from the queue owns the socket until it has written them, which keeps them in order. A sender
// never waits for the socket: it leaves the remaining bytes to drain, and wakes it.
type sendQueue struct {
	link   *Link // nil outside development clusters
	wakeup chan struct{}
	// dueTimer wakes drain when the first frame is due.
	dueTimer *time.Timer

	mutex      sync.Mutex
	head, tail *queuedFrame
	byteCount  int
	frameCount int
	closeCause error
	// firstUnscheduled and the later frames wait for space in the link's queue. The dueTime of the first is that of the next attempt.
	firstUnscheduled *queuedFrame
	lastDueTime      time.Time // Of the last scheduled frame.

	socketOwner   socketOwner
	lastWriteTime time.Time
	direct        directWriter
}

type socketOwner uint8

const (
	ownerDrain socketOwner = iota // also before drain has started
	ownerNone
	ownerSender
)

// directWriter lets senders write frames of up to maxBytes. The zero value permits none.
type directWriter struct {
	maxBytes int
	// write takes ownership of the frame and does not block. If it returns false, drain must
	// write a batch, which may be empty, to send the rest or to obtain the error.
	write func(frame) (isComplete bool)
}

func newSendQueue(link *Link) *sendQueue {
	q := &sendQueue{link: link, wakeup: make(chan struct{}, 1), dueTimer: time.NewTimer(time.Hour)}
	q.dueTimer.Stop()
	return q
}

func (q *sendQueue) setDirectWriter(direct directWriter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.direct = direct
}

// push is addFrame followed by startWrite.
func (q *sendQueue) push(queued *queuedFrame) error {
	err := q.addFrame(queued)
	if err == nil {
		q.startWrite(queued)
	}
	return err
}

// addFrame takes ownership of queued's buffers, also when it fails. After a success the caller must
// call startWrite.
func (q *sendQueue) addFrame(queued *queuedFrame) error {
	size := queued.size()
	q.mutex.Lock()
	err := q.closeCause
	if err == nil && (q.frameCount >= maxQueuedFrames || (size >= smallFrameSize && q.byteCount >= maxQueuedBytes)) {
		err = fmt.Errorf("%w: %d frames of %d bytes wait for the connection", ErrOverloaded, q.frameCount, q.byteCount)
	}
	if err != nil {
		q.mutex.Unlock()
		queued.release()
		return err
	}
	if q.head == nil {
		q.head = queued
	} else {
		q.tail.next = queued
	}
	q.tail = queued
	q.byteCount += size
	q.frameCount++
	if !q.link.isImmediate() && q.firstUnscheduled == nil {
		q.firstUnscheduled = queued
		q.scheduleFramesLocked()
	}
	q.mutex.Unlock()
	return nil
}

// scheduleFramesLocked passes frames to the link until its queue is full. A cancelled frame takes no bandwidth.
func (q *sendQueue) scheduleFramesLocked() {
	for ; q.firstUnscheduled != nil; q.firstUnscheduled = q.firstUnscheduled.next {
		queued := q.firstUnscheduled
		if queued.state != frameQueued {
			queued.dueTime = time.Time{}
			continue
		}
		var isScheduled bool
		if queued.dueTime, isScheduled = q.link.scheduleFrame(queued.size(), q.lastDueTime); !isScheduled {
			return
		}
		q.lastDueTime = queued.dueTime
	}
}

// startWrite writes queued, or makes drain write it. A frame that is not first needs neither, because
// the sender of the first frame wakes drain unless its own frame is the only one.
func (q *sendQueue) startWrite(queued *queuedFrame) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.head != queued || q.socketOwner != ownerNone {
		return
	}
	if !queued.dueTime.IsZero() {
		q.dueTimer.Reset(time.Until(queued.dueTime))
		return
	}
	if q.canWriteDirectlyLocked(queued) {
		q.socketOwner = ownerSender
		taken, _ := q.takeFirstLocked()
		q.mutex.Unlock()
		isComplete := q.direct.write(taken)
		q.mutex.Lock()
		if isComplete && q.head == nil {
			q.releaseSocketLocked()
			return
		}
	}
	q.socketOwner = ownerDrain
	timing.Notify(q.wakeup)
}

func (q *sendQueue) canWriteDirectlyLocked(queued *queuedFrame) bool {
	return queued == q.tail && queued.state == frameQueued && queued.size() <= q.direct.maxBytes &&
		!q.link.isBlocked() && time.Since(q.lastWriteTime) >= directWriteInterval
}

func (q *sendQueue) releaseSocketLocked() {
	q.socketOwner = ownerNone
	if q.direct.write != nil {
		q.lastWriteTime = time.Now()
	}
}

// cancel releases queued unless the writer took it, and reports whether the peer may receive it.
func (q *sendQueue) cancel(queued *queuedFrame) (wasTaken bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.discardLocked(queued)
	return queued.state == frameTaken
}

func (q *sendQueue) discardLocked(queued *queuedFrame) {
	if queued.state == frameQueued {
		queued.state = frameDiscarded
		q.byteCount -= queued.size()
		queued.release()
	}
}

// close discards the queued frames and makes push return cause.
func (q *sendQueue) close(cause error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for queued := q.head; queued != nil; queued = queued.next {
		q.discardLocked(queued)
	}
	q.head, q.tail, q.firstUnscheduled, q.frameCount, q.closeCause = nil, nil, nil, 0, cause
}

// takeFirstLocked removes the first frame, and returns it if it is to be written. Its buffers move to the result, so that
// a retained AsyncCall does not keep them from the garbage collector.
func (q *sendQueue) takeFirstLocked() (taken frame, isTaken bool) {
	queued := q.head
	q.head = queued.next
	queued.next = nil
	if q.head == nil {
		q.tail = nil
	}
	q.frameCount--
	if queued.state != frameQueued {
		return frame{}, false
	}
	queued.state = frameTaken
	q.byteCount -= queued.size()
	taken = queued.frame
	queued.message, queued.payload = Payload{}, Payload{}
	return taken, true
}

// takeBatch acquires the socket for drain, and appends the frames that are due to batch. It returns false
// if a sender owns the socket.
func (q *sendQueue) takeBatch(batch []frame) ([]frame, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.socketOwner == ownerSender {
		return batch, false
	}
	q.socketOwner = ownerDrain
	for batchBytes := 0; q.head != nil && batchBytes < maxBatchBytes && q.computeDelayLocked() <= 0; {
		if taken, isTaken := q.takeFirstLocked(); isTaken {
			batchBytes += taken.size()
			batch = append(batch, taken)
		}
	}
	return batch, true
}

// computeDelayLocked returns how long the link holds the first frame back.
func (q *sendQueue) computeDelayLocked() time.Duration {
	q.scheduleFramesLocked()
	switch {
	case q.link.isBlocked():
		return blockedPollInterval
	case q.head == q.firstUnscheduled:
		return max(time.Until(q.head.dueTime), 1)
	case q.head.dueTime.IsZero():
		return 0
	}
	return time.Until(q.head.dueTime)
}

// finishBatch reports whether further frames are due. Otherwise it releases the socket.
func (q *sendQueue) finishBatch() (hasDueFrames bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.head != nil {
		delay := q.computeDelayLocked()
		if delay <= 0 {
			return true
		}
		if q.firstUnscheduled != nil {
			delay = min(delay, time.Until(q.firstUnscheduled.dueTime))
		}
		q.dueTimer.Reset(delay)
	}
	q.releaseSocketLocked()
	return false
}

// drain passes batches to write, which takes ownership of them, until write fails or ctx ends. A batch
// may be empty.
func (q *sendQueue) drain(ctx context.Context, write func([]frame) error) error {
	var batch []frame
	defer q.dueTimer.Stop()
	for {
		var ownsSocket bool
		batch, ownsSocket = q.takeBatch(batch[:0])
		if ownsSocket {
			if err := write(batch); err != nil {
				return err
			}
			clear(batch)
			if q.finishBatch() {
				continue
			}
		}
		select {
		case <-q.wakeup:
		case <-q.dueTimer.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
