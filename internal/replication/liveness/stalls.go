package liveness

import "time"

const (
	// minInputGap exceeds the interval between the rounds of a busy leader.
	minInputGap = 15 * time.Millisecond
	// maxStallSample caps each stall and each log sync, because only frequent stalls predict further ones.
	maxStallSample = 25 * time.Millisecond
)

// stallMeter measures the stalls of the local store from the delays of the envelopes that it receives.
//
// A stall is a gap in the input of all peers, as far as the envelopes of two peers have waited during it. The
// delay of one peer proves nothing: that peer may have stalled, or its connection may have lost a packet.
// All times are uptimes of the local store.
type stallMeter struct {
	lastInputTime time.Duration
	// The last gap between envelopes that exceeded minInputGap lasted from gapStart to gapEnd.
	gapStart, gapEnd time.Duration
	// An envelope of longestWaitingPeer has waited for longestWait of that gap, and one of another peer for secondWait.
	longestWaitingPeer      *Peer
	longestWait, secondWait time.Duration
	// stallTime is the sum of the stalls since the last takeStallTime.
	stallTime time.Duration
}

// recordEnvelope is called for an envelope of sender that arrives at uptime, and was due at dueTime.
func (m *stallMeter) recordEnvelope(sender *Peer, dueTime, uptime time.Duration) {
	if uptime-m.lastInputTime > minInputGap {
		*m = stallMeter{gapStart: m.lastInputTime, gapEnd: uptime, stallTime: m.stallTime}
	}
	m.lastInputTime = uptime
	wait := min(m.gapEnd-max(m.gapStart, dueTime), maxStallSample)
	if sender != m.longestWaitingPeer {
		secondWait := max(m.secondWait, min(wait, m.longestWait))
		m.stallTime += secondWait - m.secondWait
		m.secondWait = secondWait
	}
	if wait > m.longestWait {
		m.longestWaitingPeer = sender
		m.longestWait = wait
	}
}

func (m *stallMeter) takeStallTime() time.Duration {
	stallTime := m.stallTime
	m.stallTime = 0
	return stallTime
}
