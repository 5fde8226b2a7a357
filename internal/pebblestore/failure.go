package pebblestore

import (
	"fmt"
	"log/slog"
	"sync/atomic"
)

// failureLatch holds the first failure of a store.
type failureLatch struct {
	cause  atomic.Pointer[error]
	failed chan struct{}
}

func newFailureLatch() *failureLatch { return &failureLatch{failed: make(chan struct{})} }

func (l *failureLatch) set(cause error) {
	if l.cause.CompareAndSwap(nil, &cause) {
		close(l.failed)
	}
}

func (l *failureLatch) get() error {
	if cause := l.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// pebbleLogger turns Pebble's fatal errors into a store failure. Pebble continues after Fatalf, but
// failStopFS discards its writes, and the store starts no further commit or flush.
type pebbleLogger struct {
	logger  *slog.Logger
	failure *failureLatch
}

func (l pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn("Pebble error", "error", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.failure.set(fmt.Errorf("fatal Pebble error: %s", fmt.Sprintf(format, arguments...)))
}
