package replication

import (
	"sync"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	maxQueuedRequests      = 1 << 16
	maxQueuedEnvelopeBytes = 64 << 20
)

type receivedEnvelope struct {
	nodeID   uint32
	envelope *pb.Envelope
}

// inbox holds the input of the event loop.
type inbox struct {
	wakeup chan struct{}

	mutex         sync.Mutex
	envelopes     []receivedEnvelope
	envelopeBytes int
	// tasks are bounded by their sources: every goroutine has at most a few outstanding.
	tasks    []func()
	requests []request
	// isHoldingRequests is set while the loop would not take requests, so that they do not wake it.
	isHoldingRequests bool
	isClosed          bool
}

func (i *inbox) wakeLoop() {
	select {
	case i.wakeup <- struct{}{}:
	default:
	}
}

// postEnvelope drops the envelope if the inbox is full; Raft tolerates loss.
func (i *inbox) postEnvelope(nodeID uint32, envelope *pb.Envelope) {
	size := envelope.SizeVT()
	i.mutex.Lock()
	if !i.isClosed && i.envelopeBytes < maxQueuedEnvelopeBytes {
		i.envelopes = append(i.envelopes, receivedEnvelope{nodeID, envelope})
		i.envelopeBytes += size
	}
	i.mutex.Unlock()
	i.wakeLoop()
}

// postTask runs task on the event loop, unless the loop ends first.
func (i *inbox) postTask(task func()) {
	i.mutex.Lock()
	if !i.isClosed {
		i.tasks = append(i.tasks, task)
	}
	i.mutex.Unlock()
	i.wakeLoop()
}

func (i *inbox) postRequest(request request) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch {
	case i.isClosed:
		return ErrClosed
	case len(i.requests) >= maxQueuedRequests:
		return ErrOverloaded
	}
	i.requests = append(i.requests, request)
	if !i.isHoldingRequests && len(i.requests) == 1 {
		i.wakeLoop()
	}
	return nil
}

func (i *inbox) takeEvents() ([]receivedEnvelope, []func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	envelopes, tasks := i.envelopes, i.tasks
	i.envelopes, i.envelopeBytes, i.tasks = nil, 0, nil
	return envelopes, tasks
}

// takeRequests exchanges the queued requests for the empty slice spare. If there were any, later
// requests are held, without waking the loop, until the next call.
func (i *inbox) takeRequests(spare []request) []request {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	requests := i.requests
	i.requests, i.isHoldingRequests = spare, len(requests) > 0
	return requests
}

// close refuses further input and returns the queued requests.
func (i *inbox) close() []request {
	i.mutex.Lock()
	i.isClosed = true
	i.mutex.Unlock()
	return i.takeRequests(nil)
}
