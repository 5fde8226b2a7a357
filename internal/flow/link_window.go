package flow

import (
	"math"
	"time"
)

// baseSampleCount stripes in a row at the least window replace its base latency: fewer bytes did not lower theirs.
const baseSampleCount = 4

// LinkWindow bounds the payload that a stream has in the network to what its links deliver within their base latency
// plus MaxLinkDelay. The excess of an overload then waits in the gateway, where it can be refused. In the network it
// would cause the packet losses that make healthy nodes look dead (journal/link-overload.md).
//
// Its samples exclude the time at the drives, because smaller stripes would not shorten a queue of seeks.
// It is not safe for concurrent use.
type LinkWindow struct {
	maxDelay           time.Duration
	minBytes, maxBytes int
	baseLatency        time.Duration
	// The number of consecutive stripes at the least window, and the lowest of their round trips.
	minWindowCount   int
	minWindowLatency time.Duration
}

// NewLinkWindow returns a window without a limit.
func (p *Policy) NewLinkWindow() *LinkWindow {
	return &LinkWindow{maxDelay: p.Stripes.MaxLinkDelay, minBytes: p.Stripes.MinLinkWindowBytes, maxBytes: math.MaxInt32, baseLatency: math.MaxInt64}
}

// MaxBytes returns the payload in flight from which no further stripe closes.
func (w *LinkWindow) MaxBytes() int { return w.maxBytes }

// RecordDelivery reports that a stripe spent latency in the network, and that every site answered one of its units
// within roundTrip. inFlightBytes is the payload of the stream's unacknowledged stripes when it closed, including its own.
func (w *LinkWindow) RecordDelivery(inFlightBytes int, latency, roundTrip time.Duration) {
	w.updateBaseLatency(roundTrip)
	targetLatency := w.baseLatency + w.maxDelay
	deliverableBytes := int(min(float64(inFlightBytes)*targetLatency.Seconds()/max(latency, time.Millisecond).Seconds(), math.MaxInt32))
	if latency > targetLatency {
		w.maxBytes = max(min(w.maxBytes, deliverableBytes), w.minBytes)
	} else {
		w.maxBytes = max(w.maxBytes, deliverableBytes)
	}
}

func (w *LinkWindow) updateBaseLatency(roundTrip time.Duration) {
	w.baseLatency = min(w.baseLatency, roundTrip)
	if w.maxBytes > w.minBytes {
		w.minWindowCount = 0
		return
	}
	if w.minWindowCount == 0 || roundTrip < w.minWindowLatency {
		w.minWindowLatency = roundTrip
	}
	if w.minWindowCount++; w.minWindowCount == baseSampleCount {
		w.baseLatency, w.minWindowCount = w.minWindowLatency, 0
	}
}
