package indexserver

import (
	"bytes"
	"sync/atomic"

	"github.com/tristore/tristore/internal/replication"
)

// sizeMeasurement is the size of the store's ranges. Only byteCount is safe for concurrent use.
type sizeMeasurement struct {
	byteCount atomic.Uint64
	// The last measurement covered replicaCount replicas, and stands for remainingRoundCount more rounds.
	replicaCount, remainingRoundCount int
}

// measureSize sums the spans that the store owns. The size of the whole store would include the
// ranges that have left until a compaction removes them, so the cell would give away too many.
func (s *Server) measureSize() {
	// A store with thousands of separate spans measures less often, unless ranges have come or gone.
	const spansPerRound = 100
	replicas := s.host.ListReplicas()
	if s.size.remainingRoundCount--; s.size.remainingRoundCount >= 0 && len(replicas) == s.size.replicaCount {
		return
	}
	spans, byteCount := joinAdjacentRanges(replicas), uint64(0)
	for _, span := range spans {
		size, err := s.host.EstimateDiskUsage(span)
		if err != nil {
			s.config.Logger.Debug("the size of the index store is unknown", "error", err)
			return
		}
		byteCount += size
	}
	s.size.replicaCount, s.size.remainingRoundCount = len(replicas), len(spans)/spansPerRound
	s.size.byteCount.Store(byteCount)
	s.metrics.sizeBytes.Set(float64(byteCount))
}

// joinAdjacentRanges returns descriptors that have only keys. replicas are in key order.
func joinAdjacentRanges(replicas []replication.ReplicaStatus) (spans []*replication.Descriptor) {
	for _, status := range replicas {
		if len(spans) == 0 || !bytes.Equal(spans[len(spans)-1].EndKey, status.Descriptor.StartKey) {
			spans = append(spans, &replication.Descriptor{StartKey: status.Descriptor.StartKey})
		}
		spans[len(spans)-1].EndKey = status.Descriptor.EndKey
	}
	return spans
}
