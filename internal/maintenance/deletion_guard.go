package maintenance

import (
	"context"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
)

// ConfirmDeletionsAllowed precedes each deletion that no cluster.DeletionState justifies. It refreshes the map: a node
// that control does not answer cannot learn that deletions are suspended, and nothing corrects its time.
func ConfirmDeletionsAllowed(ctx context.Context, source cluster.Source) error {
	clusterMap, err := CallWithTimeout(ctx, source.RefreshMap)
	if err == nil && clusterMap.AreDeletionsSuspended() {
		return cluster.ErrDeletionsSuspended
	}
	return err
}

// confirmedIntervalCount intervals cover the wait between two rounds of a job, its jitter, and short rounds.
const confirmedIntervalCount = 2

// TimeGuard keeps one wrong reading of the cluster time from ending a quarantine or expiring data.
//
// Between heartbeats, the monotonic clocks of the control leader and of this node carry the cluster time. If one of
// them jumps ahead, the time is wrong until the sites' votes correct it, a few heartbeats later. At most one round of
// a job starts meanwhile, so each round is limited by the reading of the previous one.
//
// The zero value is ready, and is safe for concurrent use.
type TimeGuard struct {
	mutex      sync.Mutex
	roundStart time.Time
	limit      time.Time
}

// StartRound records the cluster time now. LimitTime then accepts confirmedIntervalCount times interval after the
// start of the previous round, so it does not delay a correct clock. With an interval of zero, nothing ends early.
func (g *TimeGuard) StartRound(now time.Time, interval time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.roundStart.IsZero() {
		g.limit = g.roundStart.Add(confirmedIntervalCount * interval)
	}
	g.roundStart = now
}

// LimitTime returns the earlier of now and the limit of this round. Before the second round, that is the zero time.
func (g *TimeGuard) LimitTime(now time.Time) time.Time {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if now.After(g.limit) {
		return g.limit
	}
	return now
}
