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
)

// logQueue is an io.Writer of log lines that never blocks. A node logs from its event loops and while it holds
// mutexes, so a stalled reader of the log would otherwise stop it. Lines beyond maxQueuedLogBytes are dropped and counted.
type logQueue struct {
	queued chan struct{}

	mutex        sync.Mutex
	lines        [][]byte
	queuedBytes  int
	droppedCount int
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

func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes < maxQueuedLogBytes {
		q.lines = append(q.lines, append([]byte(nil), line...))
		q.queuedBytes += len(line)
	} else {
		q.droppedCount++
	}
	timing.Notify(q.queued)
	return len(line), nil
}

// writeLines empties the queue, and returns the number of lines that were dropped after those that it wrote.
// Each line is one write, so that the lines of processes that share a pipe do not mix.
func (q *logQueue) writeLines(output io.Writer) (droppedCount int) {
	q.mutex.Lock()
	lines, droppedCount := q.lines, q.droppedCount
	q.lines, q.queuedBytes, q.droppedCount = nil, 0, 0
	q.mutex.Unlock()
	for _, line := range lines {
		_, _ = output.Write(line) // There is no other output to which the error could be reported.
	}
	return droppedCount
}
