package main

import (
	"io"
	"log/slog"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

const (
	maxQueuedLogBytes = 4 << 20
	// logFlushTimeout bounds the wait of an exiting node for its log's reader.
	logFlushTimeout = 5 * time.Second
	// All callers together wait for the output for at most maxLogWait in each logWaitPeriod.
	maxLogWait    = 100 * time.Millisecond
	logWaitPeriod = time.Second
)

// logQueue is an io.Writer of log lines with a bounded delay. A node logs from its event loops and while it holds
// mutexes, so a stalled reader of the log would otherwise stop it. Lines beyond maxQueuedLogBytes are dropped and counted.
// While the output keeps up, Write waits for it, so that a node that is killed has logged what it has acknowledged.
type logQueue struct {
	queued chan struct{}

	mutex        sync.Mutex
	lines        [][]byte
	queuedBytes  int
	droppedCount int
	// written is closed once lines is in the output. It is nil if no caller has waited for them.
	written    chan struct{}
	waitBudget time.Duration
	periodEnd  time.Time
}

// startLogger returns a logger that neither blocks nor ends the process, whatever happens to output.
// stop writes the remaining lines.
func startLogger(output io.Writer, levelName, format string) (logger *slog.Logger, stop func(), err error) {
	directLogger, err := newLogger(output, levelName, format)
	if err != nil {
		return nil, nil, err
	}
	signal.Ignore(syscall.SIGPIPE) // The runtime raises it after EPIPE on standard error.
	queue := &logQueue{queued: make(chan struct{}, 1)}
	stopRequested, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for isStopping := false; !isStopping; {
			select {
			case <-queue.queued:
			case <-stopRequested:
				isStopping = true
			}
			if droppedCount := queue.writeLines(output); droppedCount > 0 {
				directLogger.Error("dropped log lines because the log output was blocked", "line_count", droppedCount)
			}
		}
	}()
	logger, err = newLogger(queue, levelName, format)
	return logger, func() {
		close(stopRequested)
		select {
		case <-stopped:
		case <-time.After(logFlushTimeout):
		}
	}, err
}

// Write is not called concurrently, because the logger's handler holds a mutex.
func (q *logQueue) Write(line []byte) (int, error) {
	written, timeout := q.addLine(line)
	timing.Notify(q.queued)
	if written != nil {
		startTime := time.Now()
		select {
		case <-written:
		case <-time.After(timeout):
		}
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.waitBudget -= time.Since(startTime)
	}
	return len(line), nil
}

// addLine returns a nil channel if the caller must not wait.
func (q *logQueue) addLine(line []byte) (written <-chan struct{}, timeout time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes >= maxQueuedLogBytes {
		q.droppedCount++
		return nil, 0
	}
	q.lines = append(q.lines, append([]byte(nil), line...))
	q.queuedBytes += len(line)
	if now := time.Now(); now.After(q.periodEnd) {
		q.periodEnd = now.Add(logWaitPeriod)
		q.waitBudget = maxLogWait
	}
	if q.waitBudget <= 0 || len(q.lines) > 1 { // An earlier line is still queued, so the output is behind.
		return nil, 0
	}
	q.written = make(chan struct{})
	return q.written, q.waitBudget
}

// writeLines empties the queue, and returns the number of lines that were dropped after those that it wrote.
// Each line is one write, so that the lines of processes that share a pipe do not mix.
func (q *logQueue) writeLines(output io.Writer) (droppedCount int) {
	q.mutex.Lock()
	lines, droppedCount := q.lines, q.droppedCount
	q.lines, q.queuedBytes, q.droppedCount = nil, 0, 0
	if q.written != nil {
		defer close(q.written)
		q.written = nil
	}
	q.mutex.Unlock()
	for _, line := range lines {
		_, _ = output.Write(line) // There is no other output to which the error could be reported.
	}
	return droppedCount
}
