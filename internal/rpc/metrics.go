package rpc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	receivedBytes      [laneCount]prometheus.Counter
	connectionFailures prometheus.Counter
	handshakeFailures  prometheus.Counter
	linkWaitSeconds    *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{
		connectionFailures: factory.NewCounter(prometheus.CounterOpts{
			Name: "tristore_rpc_connection_failures_total", Help: "Outbound node connections that could not be opened or were lost.",
		}),
		handshakeFailures: factory.NewCounter(prometheus.CounterOpts{
			Name: "tristore_rpc_handshake_failures_total", Help: "Inbound node connections that failed authentication or the version check.",
		}),
		linkWaitSeconds: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tristore_rpc_link_wait_seconds_total", Help: "Time that transfers waited for the scheduler of the node's link.",
		}, []string{"priority", "direction"}),
	}
	receivedBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tristore_rpc_received_bytes_total", Help: "Bytes of the frames received from other nodes.",
	}, []string{"lane"})
	for lane := range laneCount {
		m.receivedBytes[lane] = receivedBytes.WithLabelValues(lane.String())
	}
	return m
}

// countReceivedBytes returns handle, preceded by the accounting of each frame.
func (m *metrics) countReceivedBytes(lane Lane, handle func(frame) error) func(frame) error {
	return func(received frame) error {
		m.receivedBytes[lane].Add(float64(received.size()))
		return handle(received)
	}
}
