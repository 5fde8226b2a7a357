package reader

import "sync"

// responseQueue passes answered fetches from the transport's goroutines to one receiver. It wakes the
// receiver only when that can make progress, and not for each of a record's slots.
type responseQueue struct {
	ready chan struct{} // Has a capacity of one.

	mutex        sync.Mutex
	responses    []*fetch
	awaitedCount int // Zero while the receiver does not wait.
	hasFailure   bool
	isClosed     bool
}

// add never blocks. After close, it releases the result of response.
func (q *responseQueue) add(response *fetch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		response.result.Release()
		return
	}
	q.responses, q.hasFailure = append(q.responses, response), q.hasFailure || response.err != nil
	q.signalLocked()
}

// waitFor returns a channel that is ready when the queue holds count answers or a failed one. It may be ready earlier.
func (q *responseQueue) waitFor(count int) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.awaitedCount = count
	q.signalLocked()
	return q.ready
}

func (q *responseQueue) signalLocked() {
	if q.awaitedCount > 0 && (len(q.responses) >= q.awaitedCount || q.hasFailure) {
		q.awaitedCount = 0
		select {
		case q.ready <- struct{}{}:
		default:
		}
	}
}

func (q *responseQueue) take() []*fetch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	responses := q.responses
	q.responses, q.awaitedCount, q.hasFailure = nil, 0, false
	return responses
}

func (q *responseQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
}
