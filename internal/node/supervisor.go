package node

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/identity"
	"github.com/tristore/tristore/internal/pebblestore"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/worker"
)

// storeServer is the server of an index store or of a control store.
type storeServer interface {
	Host() *replication.Host
	Close() error
}

// openStore implements worker.Store.
type openStore[Server storeServer] struct {
	server Server
	// registry is new for each attempt, because a registry accepts each metric once.
	registry *prometheus.Registry
}

func (s openStore[Server]) Failed() <-chan struct{} { return s.server.Host().Failed() }
func (s openStore[Server]) Err() error              { return s.server.Host().Err() }
func (s openStore[Server]) Close() error            { return s.server.Close() }

// superviseStore treats a store as not ready while the node waits to join a cluster, or lacks file descriptors.
func superviseStore[Server storeServer](n *Node, name string, open func(prometheus.Registerer) (Server, error)) *worker.Supervisor[openStore[Server]] {
	return worker.SuperviseStore(n.logger.With("store", name), func() (openStore[Server], error) {
		registry, identityChanged := prometheus.NewRegistry(), n.identity.Changed()
		server, err := open(registry)
		if errors.Is(err, identity.ErrUndecided) {
			err = worker.NotReadyError{Changed: identityChanged}
		} else if pebblestore.IsDescriptorShortage(err) {
			n.logger.Warn("the store opens once a file descriptor is free; raise the limit of the process", "store", name, "error", err)
			err = worker.NotReadyError{}
		}
		return openStore[Server]{server, registry}, err
	})
}

// appendGatherer appends the metrics of the open store, if there is one.
func appendGatherer[Server storeServer](gatherers prometheus.Gatherers, supervisor *worker.Supervisor[openStore[Server]]) prometheus.Gatherers {
	if store, _ := supervisor.Load(); store.registry != nil {
		return append(gatherers, store.registry)
	}
	return gatherers
}
