package replication

import "time"

// The event loop reads and encodes the entries that a returning follower lacks, and meanwhile serves
// no request. Until Raft has found the end of that follower's log, it also answers each of its hundreds
// of queued read rounds with another copy of up to maxAppendBytes. A store therefore reads only about
// catchUpBytes in each catchUpInterval, or idleCatchUpBytes while it has no requests.
const (
	catchUpBytes     = 1 << 20
	idleCatchUpBytes = 8 << 20
	catchUpInterval  = 20 * time.Millisecond
)

type catchUpBudget struct {
	intervalStart time.Time
	usedBytes     int
}

// admitCatchUp reports whether a leader may now read byteCount bytes of applied entries from the store.
func (l *eventLoop) admitCatchUp(byteCount int) bool {
	budget := &l.catchUpBudget
	if time.Since(budget.intervalStart) >= catchUpInterval {
		*budget = catchUpBudget{intervalStart: time.Now()}
	}
	if budget.usedBytes >= idleCatchUpBytes || budget.usedBytes >= catchUpBytes && l.busyReplicaCount > 0 {
		return false
	}
	budget.usedBytes += byteCount
	l.host.metrics.catchUpBytes.Add(float64(byteCount))
	return true
}
