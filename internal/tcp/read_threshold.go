package tcp

import (
	"sync"
	"syscall"
	"time"
)

const (
	// A threshold below minReadThreshold would save no wake-up, because so few bytes share a packet.
	minReadThreshold = 2 << 10
	// maxReadThreshold lets the processing of a large message overlap its transfer.
	maxReadThreshold = 232 << 10
	// maxThresholdDelay bounds the time for which received bytes wait for further ones.
	maxThresholdDelay = 50 * time.Millisecond
)

// ReadThreshold makes the kernel wake a socket's reader once for a message, and not for each of its
// packets (SO_RCVLOWAT; journal/wake-ups.md).
//
// Timeouts and liveness checks need to see the progress of a slow sender. A read deadline would provide
// that, but changing a runtime timer wakes a thread. So the process has one timer, which runs while any
// threshold is raised, and then lowers them all. The kernel signals a socket that has enough bytes for
// its new threshold, and a threshold that is lowered early costs only a wake-up.
type ReadThreshold struct {
	socket    syscall.RawConn
	isEnabled bool
	isRaised  bool // Used only by the reader. The timer does not clear it.
}

var raisedThresholds = struct {
	sync.Mutex
	members        map[*ReadThreshold]struct{}
	isTimerRunning bool
}{members: map[*ReadThreshold]struct{}{}}

// NewReadThreshold returns the threshold of a socket, which is initially one byte.
func NewReadThreshold(socket syscall.RawConn) *ReadThreshold {
	t := &ReadThreshold{socket: socket}
	// The calls fail only on a closed socket, as does its next use.
	_ = socket.Control(func(descriptor uintptr) {
		// A message has few large segments. A threshold then saves no processor time, and causes more acknowledgments.
		t.isEnabled = !hasLargeSegments(descriptor)
	})
	return t
}

// PrepareWait must precede every wait of the socket's reader. The peer is certain to send awaitedBytes more.
func (t *ReadThreshold) PrepareWait(descriptor uintptr, awaitedBytes int) {
	switch {
	case t.isEnabled && awaitedBytes >= minReadThreshold:
		setLowWaterMark(descriptor, min(awaitedBytes, maxReadThreshold))
		t.setRaised(true)
	case t.isRaised:
		setLowWaterMark(descriptor, 1)
		t.setRaised(false)
	}
}

func (t *ReadThreshold) setRaised(isRaised bool) {
	t.isRaised = isRaised
	raisedThresholds.Lock()
	defer raisedThresholds.Unlock()
	if !isRaised {
		delete(raisedThresholds.members, t)
		return
	}
	raisedThresholds.members[t] = struct{}{}
	if !raisedThresholds.isTimerRunning {
		raisedThresholds.isTimerRunning = true
		time.AfterFunc(maxThresholdDelay, lowerAllThresholds)
	}
}

func lowerAllThresholds() {
	raisedThresholds.Lock()
	members := raisedThresholds.members
	raisedThresholds.members = map[*ReadThreshold]struct{}{}
	raisedThresholds.isTimerRunning = false
	raisedThresholds.Unlock()
	for threshold := range members {
		// The call fails only on a closed socket, which has no reader.
		_ = threshold.socket.Control(func(descriptor uintptr) { setLowWaterMark(descriptor, 1) })
	}
}
