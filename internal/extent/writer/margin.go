package writer

import "time"

// marginTimeout is how long a durable stripe waits for the further units that erasure.Geometry.CanAcknowledge requires.
// Three stalled machines of one site would otherwise delay it. See journal/peer-health.md.
const marginTimeout = 30 * time.Millisecond

// isAcknowledgeableLocked implies the durability rule, which is all that fences and seals assume: only a durable
// stripe starts marginTimeout. After that, outstanding units no longer count as skipped.
func (s *stripe) isAcknowledgeableLocked() bool {
	geometry := s.extent.geometry
	if s.hasMarginTimedOut {
		return geometry.CanAcknowledge(s.synced.Union(s.pending))
	}
	return geometry.CanAcknowledge(s.synced)
}

// startMarginTimerLocked starts marginTimeout when the stripe has become durable.
func (s *stripe) startMarginTimerLocked() {
	e := s.extent
	if s.marginTimer != nil || !e.geometry.IsDurable(s.synced) || e.geometry.CanAcknowledge(s.synced) {
		return
	}
	s.marginTimer = time.AfterFunc(marginTimeout, func() {
		e.writer.mutex.Lock()
		defer e.writer.mutex.Unlock()
		s.hasMarginTimedOut = true
		if s.state == stripeInFlight && e.acknowledgeStripesLocked() {
			e.stream.dispatchLocked()
		}
	})
}
