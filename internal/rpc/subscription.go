package rpc

import "time"

// Subscribe sends request to node without blocking, and passes handleUpdate each response that the handler publishes within
// duration. handleUpdate runs on the connection's reading goroutine, and must not block. No failure is reported, so the
// caller renews its subscription, and tolerates the loss of updates. It needs release.FollowerCommits.
func (m Method[Request, Response]) Subscribe(t *Transport, node uint32, lane Lane, request Request, duration time.Duration, handleUpdate func(Response)) {
	call := &pendingCall{complete: func(reply frame, _ error) { reply.release() }}
	call.handleUpdate = func(update frame) {
		if response, payload, err := m.decodeResponse(node, update, nil); err == nil {
			payload.Release()
			handleUpdate(response)
		}
	}
	_, _ = t.startCall(node, lane, call, m.number, request, Payload{}, duration, true)
}

// Publish sends an update to the caller of Subscribe, without completing the call. A nil error does not imply delivery.
func (c ServerCall[Response]) Publish(response Response) error {
	update, err := newFrame(frameKindUpdate, response, Payload{})
	if err != nil {
		return err
	}
	update.callID = c.callID
	return c.connection.enqueue(update)
}

// deliverUpdate drops an update for a call that has ended or is no subscription.
func (c *outboundConnection) deliverUpdate(update frame) {
	c.mutex.Lock()
	call := c.calls[update.callID]
	c.mutex.Unlock()
	if call == nil || call.handleUpdate == nil {
		update.release()
		return
	}
	call.handleUpdate(update)
}
