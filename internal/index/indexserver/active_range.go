package indexserver

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/splitpolicy"
	"github.com/tristore/tristore/internal/replication"
)

const (
	// maxPendingMutations bounds the mutations of one range between admission and their results.
	maxPendingMutations = 32768
	// maxProposalWait leaves a mutation that has waited for it the time to commit within its attempt.
	maxProposalWait = 150 * time.Millisecond
	// maxLatencyPerMutation is far more than a mutation delays those behind it, because a store commits them in batches.
	maxLatencyPerMutation = time.Millisecond
	// writeLimitBurst is the unused time of the write limit that a range can make up for.
	writeLimitBurst = 100 * time.Millisecond
	// splitErrorRetention outlasts the interval between attempts at a split that is still needed.
	splitErrorRetention = 3 * sizeCheckTicks * tickInterval
)

// activeRange is the leader's volatile state of a range that has recently had requests.
type activeRange struct {
	targetRequestRate float64

	id              uint64
	pendingCount    atomic.Int64
	writtenBytes    atomic.Uint64 // Since the last size check.
	isSplitting     atomic.Bool
	isPresplitting  atomic.Bool
	confirmedStates confirmedStates

	mutex               sync.Mutex
	tokens              float64
	lastRefill          time.Time
	writeDetector       splitpolicy.Detector
	readDetector        splitpolicy.Detector
	offeredCount        int // Since the last measurement.
	admittedCount       int
	readCount           int
	writtenKeys         recentKeys
	readKeys            recentKeys
	lastKey             []byte
	rates               rangeRates
	splitBlockedReason  string    // Of the last split by size, or the error of the last split.
	blockedReasonExpiry time.Time // Zero if splitBlockedReason does not expire.
	requestCount        float64

	// These belong to the maintenance goroutine.
	cellID        uint32
	ledTickCount  int
	idleTickCount int
	busyTickCount int
}

func (s *Server) findActiveRange(descriptor *replication.Descriptor) *activeRange {
	rangeID := descriptor.GroupId
	s.mutex.RLock()
	active := s.activeRanges[rangeID]
	s.mutex.RUnlock()
	if active != nil {
		return active
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if active = s.activeRanges[rangeID]; active == nil {
		active = &activeRange{id: rangeID, cellID: descriptor.CellId, targetRequestRate: s.config.TargetRequestRate}
		s.activeRanges[rangeID] = active
	}
	return active
}

func (s *Server) listActiveRanges() []*activeRange {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.activeRanges))
}

// refillTokensLocked returns the number of tokens that the full bucket has.
func (r *activeRange) refillTokensLocked(now time.Time, writeLimit float64) float64 {
	maxTokens := max(1, writeLimitBurst.Seconds()*writeLimit)
	r.tokens = min(r.tokens+now.Sub(r.lastRefill).Seconds()*writeLimit, maxTokens)
	r.lastRefill = now
	return maxTokens
}

var keyPatterns = map[string]indexpb.RangeLoad_KeyPattern{
	splitpolicy.BlockedByMonotonicKeys: indexpb.RangeLoad_MONOTONIC,
	splitpolicy.BlockedBySingleKey:     indexpb.RangeLoad_SINGLE_KEY,
}

// reportLoad adds the range's load to response. The missing tokens of the write limit are a virtual
// queue, so gateways can keep the range busy without any mutation being refused.
func (r *activeRange) reportLoad(writeLimit uint32, response *indexpb.Response) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var delayUs uint32
	if limit := float64(writeLimit); limit > 0 {
		maxTokens := r.refillTokensLocked(time.Now(), limit)
		delayUs = uint32(1e6 * (maxTokens - r.tokens) / limit)
	}
	if pattern := keyPatterns[r.writeDetector.SplitBlockedReason()]; delayUs > 0 || pattern != indexpb.RangeLoad_DIVISIBLE {
		response.Loads = append(response.Loads, &indexpb.RangeLoad{RangeId: r.id, LimitDelayUs: delayUs, KeyPattern: pattern})
	}
}

// computeCommitLatencyUs returns the time since startTime, up to what backlogCount mutations can cause. Any further
// latency comes from the links, the drive or other programs, and refusing mutations would not lower it.
func computeCommitLatencyUs(startTime time.Time, backlogCount int64) uint32 {
	return uint32(min(time.Since(startTime), time.Duration(backlogCount)*maxLatencyPerMutation).Microseconds())
}

// admit returns those of indexes, whose memory it reuses, that may be proposed, and a plan if the
// offered load calls for a split. It calls refuseForSpace with the index of each mutation whose outcome is known.
func (r *activeRange) admit(mutations []*indexpb.Mutation, indexes []int, writeLimit uint32, refuseForSpace func(int) bool) ([]int, *splitpolicy.Plan) {
	now, freeQueueSlots := time.Now(), maxPendingMutations-int(r.pendingCount.Load())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	limit := float64(writeLimit)
	r.refillTokensLocked(now, limit)
	plan := r.writeDetector.Evaluate(now, r.estimateRatesLocked().computeCapacity(writeLimit, r.targetRequestRate))

	admitted := indexes[:0]
	for _, i := range indexes {
		mutation := mutations[i]
		// A confirmation belongs to a write that was admitted.
		if mutation.Kind.HasIdentity() && mutation.Kind != indexpb.Mutation_CONFIRM_TIME {
			if !mutation.Retry {
				r.writeDetector.RecordKey(mutation.Key)
				r.writtenKeys.sampleKey(mutation.Key, r.rates.offered)
				r.offeredCount++
				r.lastKey = mutation.Key
			}
			// An ambiguous mutation borrows from the next second and from the space reserve, so that its
			// client gets an outcome.
			isLimited := !mutation.Ambiguous && (refuseForSpace(i) || writeLimit > 0 && r.tokens < 1)
			if isLimited || len(admitted) >= freeQueueSlots {
				continue
			}
			r.tokens = max(-limit, r.tokens-1)
			r.admittedCount++
		}
		admitted = append(admitted, i)
	}
	r.pendingCount.Add(int64(len(admitted)))
	return admitted, plan
}

// recordReads counts the reads at indexes, and returns a plan if the clients' reads call for a split.
// The detector gets no maintenance reads: they pass through a range once.
func (r *activeRange) recordReads(reads []*indexpb.Read, indexes []int) *splitpolicy.Plan {
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	plan := r.readDetector.Evaluate(now, r.estimateRatesLocked().computeReadCapacity(r.targetRequestRate))
	r.readCount += len(indexes)
	for _, i := range indexes {
		r.readKeys.sampleKey(reads[i].Key, r.rates.reads)
		if kind := reads[i].Kind; kind == indexpb.Read_GET || kind == indexpb.Read_LIST_OBJECTS {
			r.readDetector.RecordKey(reads[i].Key)
		}
	}
	return plan
}

// estimateRatesLocked returns the last measured rates, with each kind of operation raised to the number
// per request that it has had since. A kind that has just begun would otherwise seem to be unbatched,
// and to need dozens of ranges.
func (r *activeRange) estimateRatesLocked() rangeRates {
	const minRequestCount = 32
	rates := r.rates
	if r.requestCount >= minRequestCount {
		rates.offered = max(rates.offered, rates.requests*float64(r.offeredCount)/r.requestCount)
		rates.reads = max(rates.reads, rates.requests*float64(r.readCount)/r.requestCount)
	}
	return rates
}

// measureRates returns the rates since the last call, elapsed ago.
func (r *activeRange) measureRates(elapsed time.Duration) rangeRates {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	seconds := elapsed.Seconds()
	r.rates = rangeRates{float64(r.offeredCount) / seconds, float64(r.admittedCount) / seconds, float64(r.readCount) / seconds, r.requestCount / seconds}
	r.offeredCount, r.admittedCount, r.readCount, r.requestCount = 0, 0, 0, 0
	return r.rates
}

// describe returns the last measured rates, and the reason why the range cannot split.
func (r *activeRange) describe() (rates rangeRates, splitBlockedReason string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if splitBlockedReason := r.writeDetector.SplitBlockedReason(); splitBlockedReason != "" && r.rates.admitted > 0 {
		return r.rates, splitBlockedReason
	}
	if splitBlockedReason := r.readDetector.SplitBlockedReason(); splitBlockedReason != "" && r.rates.reads > 0 {
		return r.rates, splitBlockedReason
	}
	if !r.blockedReasonExpiry.IsZero() && time.Now().After(r.blockedReasonExpiry) {
		return r.rates, ""
	}
	return r.rates, r.splitBlockedReason
}

func (r *activeRange) setSplitBlockedReason(splitBlockedReason string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.splitBlockedReason, r.blockedReasonExpiry = splitBlockedReason, time.Time{}
}

// setSplitError reports err as the splitBlockedReason for splitErrorRetention. No later split clears it if
// the load that called for the split has ended.
func (r *activeRange) setSplitError(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.splitBlockedReason, r.blockedReasonExpiry = err.Error(), time.Now().Add(splitErrorRetention)
}

// resetDetectors discards the samples from before a split.
func (r *activeRange) resetDetectors() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writeDetector, r.readDetector = splitpolicy.Detector{}, splitpolicy.Detector{}
}

func (r *activeRange) getLastKey() []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastKey
}

func (r *activeRange) addRequests(count float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestCount += count
}
