package repair

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/maintenance/repair/repairpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// A node keeps at most maxStoredSumBytes, each sum for storedSumLifetime. Beyond that, it sends a sum with its response.
	maxStoredSumBytes = 32 << 20
	storedSumLifetime = time.Minute
)

// storedSums holds finished partial sums until their destination's link has capacity for them. A sum that is
// sent when it is ready bypasses the link's scheduler, and several together delay the destination's clients.
type storedSums struct {
	mutex     sync.Mutex
	sums      map[uint64]storedSum
	byteCount int
}

type storedSum struct {
	payload     rpc.Payload
	expiryTimer *time.Timer
}

// storeSum takes ownership of sum and returns its ID, or returns zero.
func (s *storedSums) storeSum(sum rpc.Payload) (sumID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byteCount+len(sum.Bytes) > maxStoredSumBytes {
		return 0
	}
	if s.sums == nil {
		s.sums = map[uint64]storedSum{}
	}
	sumID = rand.Uint64() | 1 // It must not repeat after a restart.
	s.sums[sumID] = storedSum{sum, time.AfterFunc(storedSumLifetime, func() { s.removeSum(sumID).Release() })}
	s.byteCount += len(sum.Bytes)
	return sumID
}

// removeSum returns an empty payload if the sum has expired.
func (s *storedSums) removeSum(sumID uint64) rpc.Payload {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sum, isStored := s.sums[sumID]
	if isStored {
		sum.expiryTimer.Stop()
		delete(s.sums, sumID)
		s.byteCount -= len(sum.payload.Bytes)
	}
	return sum.payload
}

func (s *Service) handleFetchSum(_ context.Context, request *repairpb.FetchSumRequest, _ rpc.Payload) (*rpc.Empty, rpc.Payload, error) {
	return &rpc.Empty{}, s.sums.removeSum(request.SumId), nil
}
