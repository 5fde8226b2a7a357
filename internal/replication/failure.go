package replication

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

// pebbleLogger turns Pebble's fatal errors into a store failure.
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

// raftLogger turns Raft's failed assertions into a store failure, and discards everything else:
// the host logs the events that matter with their group.
type raftLogger struct{}

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}
func (raftLogger) Error(...any)            {}
func (raftLogger) Errorf(string, ...any)   {}

func (l raftLogger) Fatal(arguments ...any)                 { l.Panic(arguments...) }
func (l raftLogger) Fatalf(format string, arguments ...any) { l.Panicf(format, arguments...) }

func (l raftLogger) Panicf(format string, arguments ...any) {
	l.Panic(fmt.Sprintf(format, arguments...))
}

func (raftLogger) Panic(arguments ...any) {
	failStoreOnError(fmt.Errorf("failed Raft assertion: %s", fmt.Sprint(arguments...)))
}
