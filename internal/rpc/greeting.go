package rpc

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/release"
)

// GreetingIdleTime without a frame from the dialer, its next request is preceded by a greeting, as the first one is.
//
// A process that resumes from a snapshot of its memory can continue only those connections that have carried nothing
// since. Unless the snapshot is younger than this, every request of another machine therefore follows a new greeting.
const GreetingIdleTime = 5 * time.Second

// greeting is the last one that an inboundConnection has received.
type greeting struct {
	content []byte
	// checks holds a channel for each checkID of CheckGreeting, which is closed at the end of the check.
	checks sync.Map
}

// SetGreeting makes the transport send the result of build, which may be empty, to each node before its first request on
// LaneMetadata, and before the first after GreetingIdleTime. build must not block.
func (t *Transport) SetGreeting(build func(node uint32) []byte) { t.buildGreeting.Store(&build) }

// CheckGreeting, given the context of a handler, calls check once for each greeting of the caller and each checkID. It
// returns when the call for the last greeting has returned. A caller that sends no greeting, such as the local node, has none.
func CheckGreeting(ctx context.Context, checkID uint64, check func(content []byte)) {
	received := getConnection(ctx).greeting.Load()
	if received == nil {
		return
	}
	finished, isStarted := received.checks.Load(checkID)
	if !isStarted {
		if finished, isStarted = received.checks.LoadOrStore(checkID, make(chan struct{})); !isStarted {
			check(received.content)
			close(finished.(chan struct{}))
		}
	}
	<-finished.(chan struct{})
}

func (c *inboundConnection) recordGreeting(received frame) {
	c.greeting.Store(&greeting{content: bytes.Clone(received.message.Bytes)})
}

// addGreetings returns the function that writes the connection's frames to s.
func (c *outboundConnection) addGreetings(s *stream) func(batch []frame) error {
	t := c.peer.transport
	if c.lane != LaneMetadata || min(t.config.Versions.Newest, s.peer.Versions.Newest) < release.AsyncWitnesses {
		return s.writeFrames
	}
	var lastWriteTime time.Time
	return func(batch []frame) error {
		build := t.buildGreeting.Load()
		if build == nil || len(batch) == 0 {
			return s.writeFrames(batch)
		}
		now := time.Now()
		if now.Sub(lastWriteTime) >= GreetingIdleTime {
			batch = append([]frame{{kind: frameKindGreeting, message: Payload{Bytes: (*build)(c.peer.nodeID)}}}, batch...)
		}
		lastWriteTime = now
		return s.writeFrames(batch)
	}
}
