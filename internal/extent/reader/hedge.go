package reader

import (
	"slices"
	"time"

	"github.com/tristore/tristore/internal/erasure"
)

// healthCheckInterval is how soon a waiting read notices that a site has become silent, whatever its hedge delay.
const healthCheckInterval = 50 * time.Millisecond

// hedgeSchedule decides when a read stops relying on its outstanding fetches. There are two kinds of hedges:
//
//  1. Early hedges serve small objects. They have a hard budget, which shrinks as all machines become slower.
//     The first asks the triple of each slot that is later than its site's latency limit. The second follows after
//     the same time again, and replaces all slots that were asked until the first. That may cost k requests.
//  2. After the hedge delay, which then doubles, all outstanding slots are hedged.
type hedgeSchedule struct {
	read       *segmentRead
	blockCount uint32
	startTime  time.Time
	firstSlots erasure.SlotSet // Those that were asked before any hedge.
	// earlySlots are the candidates for an early hedge at earlyTime.
	earlySlots            erasure.SlotSet
	earlyDelay            time.Duration
	earlyTime             time.Time
	isFirstEarlyHedgeDone bool
	delay                 time.Duration
	hedgeTime             time.Time
	timeoutCount          int
	hasToken              bool
}

// startHedgeSchedule is called after the first fetches. ownSlots are those of the segments.
func (s *segmentRead) startHedgeSchedule(ownSlots erasure.SlotSet, blockCount uint32) hedgeSchedule {
	r := s.reader
	h := hedgeSchedule{read: s, blockCount: blockCount, startTime: time.Now(), firstSlots: s.findOutstandingSlots()}
	latency := r.config.Peers.EstimateReadLatency(h.firstSlots)
	h.delay = r.hedger.StartRead(latency.Average, blockCount, r.config.Background)
	h.hedgeTime = h.startTime.Add(h.delay)
	if s.geometry.HasLocalParity() && !r.config.Background && !s.isLargeObject && r.hedger.EarnEarlyHedges(h.firstSlots.Count(), latency.Average, latency.Headroom) {
		h.earlySlots = ownSlots.Intersect(h.firstSlots)
		h.earlyDelay = r.hedger.ComputeEarlyDelay(latency.Limit, blockCount)
		h.earlyTime = h.startTime.Add(h.earlyDelay)
	}
	return h
}

// computeTimeout returns the time until the next call of handleTimeout.
func (h *hedgeSchedule) computeTimeout() time.Duration {
	timeout := min(time.Until(h.hedgeTime), healthCheckInterval)
	if !h.earlyTime.IsZero() {
		timeout = min(timeout, time.Until(h.earlyTime))
	}
	return timeout
}

func (h *hedgeSchedule) handleTimeout() {
	s, now := h.read, time.Now()
	outstanding := s.findOutstandingSlots()
	s.hedgeSlots(s.assessSlots(outstanding).Unavailable)
	if !h.earlyTime.IsZero() && !now.Before(h.earlyTime) {
		if h.isFirstEarlyHedgeDone {
			h.hedgeEarlyFromAnySlots(outstanding)
		} else {
			h.hedgeEarlyFromTriples(outstanding)
		}
	}
	if !now.Before(h.hedgeTime) {
		h.hedgeOutstanding(outstanding)
	}
}

func (h *hedgeSchedule) hedgeEarlyFromTriples(outstanding erasure.SlotSet) {
	s := h.read
	var hedged erasure.SlotSet
	replaceable := s.selectReplaceableSlots(h.earlySlots.Intersect(outstanding))
	h.earlySlots = outstanding
	for slot := range replaceable.All() {
		if sources := s.geometry.LocalSources(slot); s.reader.hedger.TakeEarlyHedge(sources.Count()) {
			hedged = hedged.With(slot)
			h.earlySlots = h.earlySlots.Union(sources)
		}
	}
	s.hedgeSlots(hedged)
	h.isFirstEarlyHedgeDone = true
	h.earlyTime = time.Now().Add(h.earlyDelay)
}

func (h *hedgeSchedule) hedgeEarlyFromAnySlots(outstanding erasure.SlotSet) {
	s := h.read
	h.earlyTime = time.Time{}
	slots := h.earlySlots.Intersect(outstanding).Subtract(s.findLateSlots())
	if !slots.IsEmpty() && s.geometry.Width() <= erasure.MaxIngestWidth && s.reader.hedger.TakeEarlyHedge(s.geometry.DataShards()) {
		s.isWideHedgePaid = true
		s.hedgeSlots(slots)
	}
}

func (h *hedgeSchedule) hedgeOutstanding(outstanding erasure.SlotSet) {
	s, r, now := h.read, h.read.reader, time.Now()
	h.timeoutCount++
	if h.timeoutCount == 1 { // The sources of an early hedge get as long as those of this one.
		outstanding = outstanding.Intersect(h.firstSlots).Subtract(s.findLateSlots())
	}
	if !outstanding.IsEmpty() && (h.timeoutCount > 1 || !s.needsWideHedge(outstanding)) {
		h.hasToken = h.hasToken || r.hedger.TakeToken(r.config.Peers.EstimateReadLatency(outstanding).Average)
	}
	maxDelay := r.config.Flow.Hedging.MaxDelay
	outlierTime := h.startTime.Add(maxDelay)
	isOutlier := !now.Before(outlierTime) && !r.limiter.IsOverloaded(now)
	// The new sources may be in more distant sites than the late ones.
	latency := r.config.Peers.EstimateReadLatency(s.geometry.Slots()).Average
	h.delay = min(max(2*h.delay, r.hedger.ComputeDelay(latency, h.blockCount, r.config.Background)), maxDelay)
	h.hedgeTime = now.Add(h.delay)
	if h.hasToken || r.config.Background || isOutlier {
		s.hedgeSlots(outstanding)
	} else if now.Before(outlierTime) && outlierTime.Before(h.hedgeTime) {
		h.hedgeTime = outlierTime
	}
}

func (s *segmentRead) findLateSlots() (slots erasure.SlotSet) {
	for _, candidate := range s.fetches {
		if candidate.isLate && !candidate.isFinished {
			slots = slots.With(candidate.Slot)
		}
	}
	return slots
}

// selectReplaceableSlots returns those of slots that the rest of their triple can replace, at most one of each triple.
func (s *segmentRead) selectReplaceableSlots(slots erasure.SlotSet) (selected erasure.SlotSet) {
	if slots.IsEmpty() {
		return slots
	}
	late := s.findLateSlots()
	for slot := range slots.Subtract(late).All() {
		sources := s.geometry.LocalSources(slot)
		unusable := s.assessSlots(sources).Unavailable.Union(s.rebuilding).Union(s.failed).Union(late).Union(selected)
		if sources.Intersect(unusable).IsEmpty() {
			selected = selected.With(slot)
		}
	}
	return selected
}

// needsWideHedge reports whether only k slots can replace one of slots, as in a site outage. Such a
// hedge waits for the second timeout, as it does if the triple is asked first.
func (s *segmentRead) needsWideHedge(slots erasure.SlotSet) bool {
	var sources erasure.SlotSet
	for slot := range slots.All() {
		sources = sources.Union(s.geometry.LocalSources(slot))
	}
	unavailable := s.assessSlots(sources).Unavailable
	return !sources.Intersect(unavailable.Union(s.rebuilding)).IsEmpty()
}

// hedgeSlots stops relying on the outstanding fetches of slots.
func (s *segmentRead) hedgeSlots(slots erasure.SlotSet) {
	if !slices.ContainsFunc(s.fetches, func(candidate *fetch) bool { return !candidate.isLate && slots.Contains(candidate.Slot) }) {
		return
	}
	s.reader.metrics.hedgedReads.Inc()
	for _, candidate := range s.fetches {
		candidate.isLate = candidate.isLate || slots.Contains(candidate.Slot)
	}
}
