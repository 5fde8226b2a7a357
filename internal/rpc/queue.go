package rpc

import (
	"context"
	"fmt"
	"sync"
	"time"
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
type sendQueue struct {
	link   *Link // nil outside development clusters
	wakeup chan struct{}

	mutex      sync.Mutex
	head, tail *queuedFrame
	byteCount  int
	frameCount int
	closeCause error
}

func newSendQueue(link *Link) *sendQueue {
	return &sendQueue{link: link, wakeup: make(chan struct{}, 1)}
}

// push takes ownership of queued's buffers, also when it fails.
func (q *sendQueue) push(queued *queuedFrame) error {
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
	queued.dueTime = q.link.scheduleFrame(size)
	wasEmpty := q.head == nil
	if wasEmpty {
		q.head = queued
	} else {
		q.tail.next = queued
	}
	q.tail = queued
	q.byteCount += size
	q.frameCount++
	q.mutex.Unlock()
	if wasEmpty {
		select {
		case q.wakeup <- struct{}{}:
		default:
		}
	}
	return nil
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
	q.head, q.tail, q.frameCount, q.closeCause = nil, nil, 0, cause
}

// takeBatch appends the frames that are due to batch. If frames remain that are not due, it also
// returns the time until the first of them is.
func (q *sendQueue) takeBatch(batch []frame) ([]frame, time.Duration) {
	var now time.Time
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.link != nil && q.head != nil {
		if q.link.isBlocked() {
			return batch, blockedPollInterval
		}
		now = time.Now()
	}
	for batchBytes := 0; q.head != nil && batchBytes < maxBatchBytes; {
		queued := q.head
		if queued.dueTime.After(now) {
			return batch, queued.dueTime.Sub(now)
		}
		q.head, queued.next = queued.next, nil
		q.frameCount--
		if queued.state == frameQueued {
			queued.state = frameTaken
			batchBytes += queued.size()
			q.byteCount -= queued.size()
			batch = append(batch, queued.frame)
		}
	}
	if q.head == nil {
		q.tail = nil
	}
	return batch, 0
}

// drain passes batches to write, which takes ownership of them, until write fails or ctx ends.
func (q *sendQueue) drain(ctx context.Context, write func([]frame) error) error {
	var batch []frame
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	defer timer.Stop()
	for {
		var delay time.Duration
		if batch, delay = q.takeBatch(batch[:0]); len(batch) > 0 {
			if err := write(batch); err != nil {
				return err
			}
			clear(batch)
			continue
		}
		if delay > 0 {
			timer.Reset(delay)
		}
		select {
		case <-q.wakeup:
		case <-timer.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
