package node

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/identity"
	"github.com/tristore/tristore/internal/replication"
)

// reopenInterval separates the attempts to open a failed store.
const reopenInterval = 2 * time.Second

// openStore is a server and the means to watch and close it.
type openStore[Server any] struct {
	server Server
	host   *replication.Host // nil if the server handles the failures of its host
	close  func() error
}

type storeState[Server any] struct {
	openStore[Server]
	// registry is new for each attempt, because a registry accepts each metric once.
	registry *prometheus.Registry
	failure  error
}

// storeSupervisor keeps one store open: it closes it after a failure, and opens it again.
type storeSupervisor[Server any] struct {
	resolver      *identity.Resolver
	logger        *slog.Logger
	open          func(prometheus.Registerer) (openStore[Server], error)
	state         atomic.Pointer[storeState[Server]]
	stop, stopped chan struct{}
	// identityChanged is set while the store waits for the node to join a cluster.
	identityChanged <-chan struct{}
}

// superviseStore makes the first attempt to open the store before it returns.
func superviseStore[Server any](name string, resolver *identity.Resolver, logger *slog.Logger, open func(prometheus.Registerer) (openStore[Server], error)) *storeSupervisor[Server] {
	s := &storeSupervisor[Server]{
		resolver: resolver, logger: logger.With("store", name), open: open, stop: make(chan struct{}), stopped: make(chan struct{}),
	}
	s.tryOpen()
	go s.run()
	return s
}

// load returns the open server, or the reason why there is none. A nil supervisor has neither, and nor
// has a store that waits for the node to join a cluster.
func (s *storeSupervisor[Server]) load() (server Server, failure error) {
	if s == nil {
		return server, nil
	}
	state := s.state.Load()
	if errors.Is(state.failure, identity.ErrUndecided) {
		return server, nil
	}
	return state.server, state.failure
}

// appendGatherer appends the metrics of the open store, if there is one.
func (s *storeSupervisor[Server]) appendGatherer(gatherers prometheus.Gatherers) prometheus.Gatherers {
	if s != nil {
		if registry := s.state.Load().registry; registry != nil {
			return append(gatherers, registry)
		}
	}
	return gatherers
}

func (s *storeSupervisor[Server]) tryOpen() {
	registry := prometheus.NewRegistry()
	s.identityChanged = s.resolver.Changed()
	opened, err := s.open(registry)
	if errors.Is(err, identity.ErrUndecided) {
		s.state.Store(&storeState[Server]{failure: err})
		return
	}
	s.identityChanged = nil
	if err != nil {
		s.recordFailure(err)
	} else {
		s.state.Store(&storeState[Server]{openStore: opened, registry: registry})
	}
}

func (s *storeSupervisor[Server]) recordFailure(cause error) {
	previous := s.state.Swap(&storeState[Server]{failure: cause})
	if previous == nil || previous.failure == nil || previous.failure.Error() != cause.Error() {
		s.logger.Error("store failed and will be reopened", "error", cause)
	}
}

func (s *storeSupervisor[Server]) run() {
	defer close(s.stopped)
	for {
		if state := s.state.Load(); state.failure == nil {
			s.waitAndClose(state.openStore)
		}
		select {
		case <-s.identityChanged:
			s.tryOpen()
		case <-time.After(reopenInterval):
			s.tryOpen()
		case <-s.stop:
			return
		}
	}
}

func (s *storeSupervisor[Server]) waitAndClose(opened openStore[Server]) {
	var failed <-chan struct{}
	if opened.host != nil {
		failed = opened.host.Failed()
	}
	select {
	case <-failed:
		s.recordFailure(opened.host.Err())
	case <-s.stop:
	}
	if err := opened.close(); err != nil {
		s.logger.Warn("close of the store failed", "error", err)
	}
}

func (s *storeSupervisor[Server]) close() {
	close(s.stop)
	<-s.stopped
}
