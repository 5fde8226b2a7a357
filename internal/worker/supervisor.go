package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

// reopenInterval separates the attempts to open a failed store. It also precedes the first of them: a store
// that opens and fails again must not cause a busy loop, and a heartbeat must report its failure.
const reopenInterval = 2 * time.Second

// openTimeout bounds the delay that a store on a hung drive adds to the start of its node.
const openTimeout = time.Minute

var errOpenTimeout = fmt.Errorf("the store has not opened within %v; its drive may be hung", openTimeout)

// Store is what a Supervisor keeps open.
type Store interface {
	// Failed returns a channel that is closed once Err is not nil.
	Failed() <-chan struct{}
	Err() error
	Close() error
}

// NotReadyError reports that a store cannot be opened yet. That is no failure.
type NotReadyError struct {
	// Changed is closed when another attempt may succeed.
	Changed <-chan struct{}
}

func (NotReadyError) Error() string { return "the store cannot be opened yet" }

// Supervisor keeps one store open: it closes it after a failure, and opens it again.
type Supervisor[S Store] struct {
	logger  *slog.Logger
	open    func() (S, error)
	workers *Group
	state   atomic.Pointer[storeState[S]]
}

type storeState[S Store] struct {
	store    S
	isOpen   bool
	failure  error
	notReady NotReadyError
}

// SuperviseStore makes the first attempt to open the store before it returns. If that exceeds openTimeout, the store
// counts as failed while the attempt continues.
func SuperviseStore[S Store](logger *slog.Logger, open func() (S, error)) *Supervisor[S] {
	s := &Supervisor[S]{logger: logger, open: open, workers: NewGroup()}
	attempted := make(chan struct{})
	s.workers.Go(func(ctx context.Context) {
		s.openStore()
		close(attempted)
		for s.waitForNextAttempt(ctx) {
			s.openStore()
		}
	})
	timing.WaitForWakeup(context.Background(), openTimeout, attempted)
	if s.state.CompareAndSwap(nil, &storeState[S]{failure: errOpenTimeout}) {
		logger.Error("starting without the store", "error", errOpenTimeout)
	}
	return s
}

// Load returns the open store, or the reason why there is none. A nil Supervisor has neither, and nor has a store that is not ready.
func (s *Supervisor[S]) Load() (store S, failure error) {
	if s == nil {
		return store, nil
	}
	state := s.state.Load()
	return state.store, state.failure
}

// Close closes the store, and does not open it again.
func (s *Supervisor[S]) Close() { s.workers.Close() }

func (s *Supervisor[S]) openStore() {
	var notReady NotReadyError
	switch store, err := s.open(); {
	case errors.As(err, &notReady):
		s.state.Store(&storeState[S]{notReady: notReady})
	case err != nil:
		s.recordFailure(err)
	default:
		s.state.Store(&storeState[S]{store: store, isOpen: true})
	}
}

func (s *Supervisor[S]) recordFailure(cause error) {
	previous := s.state.Swap(&storeState[S]{failure: cause})
	if previous == nil || previous.failure == nil || previous.failure.Error() != cause.Error() {
		s.logger.Error("store failed and will be reopened", "error", cause)
	}
}

// waitForNextAttempt closes an open store once it has failed or ctx has ended.
func (s *Supervisor[S]) waitForNextAttempt(ctx context.Context) bool {
	state := s.state.Load()
	if state.isOpen {
		select {
		case <-state.store.Failed():
			s.recordFailure(state.store.Err())
		case <-ctx.Done():
		}
		if err := state.store.Close(); err != nil {
			s.logger.Warn("close of the store failed", "error", err)
		}
	}
	return timing.WaitForWakeup(ctx, reopenInterval, state.notReady.Changed)
}
