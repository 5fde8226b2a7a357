// Package rewrite decides which extents are rewritten next, by which node, and how fast. The control leader has one Queue for
// the cluster, from which idle storage nodes take batches. Package repack executes them.
//
// A lease only avoids duplicate work, so it exists only in memory. Two nodes that rewrite one extent replace
// its locators by compare-and-swap, and the copy that loses is garbage.
package rewrite

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
)

const (
	// OutputSizeFactor divides the size of the first output for each failed attempt. A failed output occupies space until
	// its quarantine ends, and a smaller one may fit into the reserve of a full drive, or between two faults.
	OutputSizeFactor = 4
	minOutputBytes   = 1 << 20
	// maxNodeShare bounds the rate of a node, relative to its equal part of the highest rate of the cluster.
	maxNodeShare = 1.5
	// An expired lease is kept for retainedLeasePeriods, for its count of attempts.
	retainedLeasePeriods = 30
)

// ComputeLeasePeriod returns the time after which a batch without a renewal is given to another node.
func ComputeLeasePeriod(settings *clusterpb.Settings) time.Duration {
	return cluster.Duration(max(settings.WriterLeaseMs, settings.CollectionIntervalMs))
}

// ComputeRenewalInterval returns the time between the renewals of a lease.
func ComputeRenewalInterval(settings *clusterpb.Settings) time.Duration {
	return ComputeLeasePeriod(settings) / 4
}

// View is the state from which a batch is selected.
type View struct {
	Map      *cluster.Map
	NowMs    int64
	GroupIDs []uint32
	// Summaries may be nil. Every group is then listed to its end, and there is no minimum rate.
	Summaries   map[uint32]*clusterpb.GroupSummary
	ListExtents func(cluster.ExtentQuery) ([]*clusterpb.Extent, error)
	Space       [cluster.SiteCount]SiteSpace
}

// lease describes the last attempt to rewrite an extent. It is never released: an extent that is still due when
// its lease has expired has failed.
type lease struct {
	nodeID       uint32
	expiryTime   time.Time
	attemptCount int
	// The shape of the input. It is zero if another leader has granted the lease.
	geometry, blockCount uint32
}

// Queue is safe for concurrent use.
type Queue struct {
	startTime time.Time

	// selectionToken is full during a call of LeaseBatch, and guards the next five fields.
	selectionToken chan struct{}
	candidates     map[clusterpb.RepackReason][]*clusterpb.Extent // By batch reason.
	listingTime    time.Time
	shares         shares
	// The earliest times of the next grant to any node, and to each.
	nextGrantTime time.Time
	nextNodeTimes map[uint32]time.Time

	mutex  sync.Mutex
	leases map[uint64]lease // By extent ID.
}

// NewQueue returns a queue without leases.
func NewQueue() *Queue {
	return &Queue{
		startTime: time.Now(), selectionToken: make(chan struct{}, 1), shares: shares{}, nextNodeTimes: map[uint32]time.Time{}, leases: map[uint64]lease{},
	}
}

// RenewLeases records that nodeID is rewriting extentIDs, whichever queue has granted them.
func (q *Queue) RenewLeases(nodeID uint32, extentIDs []uint64, settings *clusterpb.Settings) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	expiryTime := time.Now().Add(ComputeLeasePeriod(settings))
	for _, extentID := range extentIDs {
		previous := q.leases[extentID]
		q.leases[extentID] = lease{nodeID, expiryTime, max(previous.attemptCount, 1), previous.geometry, previous.blockCount}
	}
}

func (q *Queue) getLease(extentID uint64) lease {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.leases[extentID]
}

// LeaseBatch gives nodeID a batch of the reason that is furthest behind its share. The result has no inputs if nothing is due.
func (q *Queue) LeaseBatch(ctx context.Context, view View, nodeID uint32, excludedReasons []clusterpb.RepackReason) (*controlpb.RewriteLease, error) {
	settings := view.Map.Settings()
	// A new leader first learns the running batches from their renewals.
	if time.Since(q.startTime) < 2*ComputeRenewalInterval(settings) {
		return &controlpb.RewriteLease{}, nil
	}
	select {
	case q.selectionToken <- struct{}{}:
		defer func() { <-q.selectionToken }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if now := time.Now(); now.Before(q.nextGrantTime) || now.Before(q.nextNodeTimes[nodeID]) {
		return &controlpb.RewriteLease{}, nil
	}
	filter := newRowFilter(view)
	filter.isReencodingDeferred = q.isReencodingDeferred(view)
	if time.Since(q.listingTime) >= cluster.Duration(settings.CollectionIntervalMs)/2 {
		q.deleteOldLeases(settings)
		candidates, err := q.listCandidates(view, filter)
		if err != nil {
			return nil, err
		}
		q.candidates, q.listingTime = candidates, time.Now()
		q.shares.recordBacklogs(view, filter)
	}
	for _, reason := range q.shares.listReasonsByTurn() {
		if slices.Contains(excludedReasons, reason) {
			continue
		}
		if selected, granted := q.selectInputs(view, filter, nodeID, reason); granted != nil {
			q.recordGrant(nodeID, granted, settings)
			q.shares.chargeBatch(reason, selected.liveBytes)
			q.delayNextGrants(view.Map, nodeID, selected.liveBytes)
			granted.MinBytesPerSecond, granted.MapVersion = q.shares.computeMinNodeRate(view.Map), view.Map.Version
			return granted, nil
		}
	}
	return &controlpb.RewriteLease{}, nil
}

// selectInputs keeps the extents that have failed apart from the others, which therefore get outputs of the full size.
// The node of a failed attempt waits for another lease period, because the fault may be its own.
func (q *Queue) selectInputs(view View, filter *rowFilter, nodeID uint32, reason clusterpb.RepackReason) (batch, *controlpb.RewriteLease) {
	settings, now := view.Map.Settings(), time.Now()
	var failedRows, newRows []*clusterpb.Extent
	for _, row := range q.candidates[reason] {
		previous := q.getLease(row.Id)
		if previous.nodeID == nodeID {
			previous.expiryTime = previous.expiryTime.Add(ComputeLeasePeriod(settings))
		}
		switch {
		case now.Before(previous.expiryTime) || !filter.admitsRow(row):
		case previous.attemptCount > 0:
			failedRows = append(failedRows, row)
		default:
			newRows = append(newRows, row)
		}
	}
	for _, rows := range [][]*clusterpb.Extent{failedRows, newRows} {
		if len(rows) == 0 {
			continue
		}
		oldest := slices.MinFunc(rows, func(a, b *clusterpb.Extent) int { return cmp.Compare(a.SealedMs, b.SealedMs) })
		geometry, attemptCount := filter.getOutputGeometry(oldest), q.getLease(oldest.Id).attemptCount
		rows = slices.DeleteFunc(rows, func(row *clusterpb.Extent) bool { return filter.getOutputGeometry(row) != geometry })
		outputBytes := settings.ExtentMaxBytes
		for ; attemptCount > 0 && outputBytes > minOutputBytes; attemptCount-- {
			outputBytes = max(outputBytes/OutputSizeFactor, minOutputBytes)
		}
		selected := selectBatch(reason, rows, limitBatchBytes(reason, rows, outputBytes, countWorkers(view.Map)), func(row *clusterpb.Extent) bool {
			return view.NowMs-row.SealedMs >= 2*settings.RepackAgeMs || row.SealedMs > view.NowMs
		})
		if len(selected.inputs) > 0 {
			return selected, &controlpb.RewriteLease{Inputs: selected.inputs, Reason: reason, OutputGeometry: uint32(geometry), OutputBytes: outputBytes}
		}
	}
	return batch{}, nil
}

// delayNextGrants keeps the credit of one collection interval, after which idle nodes ask again.
func (q *Queue) delayNextGrants(clusterMap *cluster.Map, nodeID uint32, byteCount uint64) {
	delay := func(next time.Time, bytesPerSecond float64) time.Time {
		credit := min(time.Since(next), cluster.Duration(clusterMap.Settings().CollectionIntervalMs))
		return time.Now().Add(time.Duration(float64(byteCount)/bytesPerSecond*float64(time.Second)) - credit)
	}
	clusterRate := q.shares.computeMaxClusterRate(clusterMap)
	q.nextGrantTime = delay(q.nextGrantTime, clusterRate)
	q.nextNodeTimes[nodeID] = delay(q.nextNodeTimes[nodeID], maxNodeShare*clusterRate/countWorkers(clusterMap))
}

func (q *Queue) recordGrant(nodeID uint32, granted *controlpb.RewriteLease, settings *clusterpb.Settings) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	expiryTime := time.Now().Add(ComputeLeasePeriod(settings))
	for _, row := range granted.Inputs {
		q.leases[row.Id] = lease{nodeID, expiryTime, q.leases[row.Id].attemptCount + 1, row.Geometry, row.BlockCount}
	}
}

func (q *Queue) deleteOldLeases(settings *clusterpb.Settings) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	cutoff := time.Now().Add(-retainedLeasePeriods * ComputeLeasePeriod(settings))
	maps.DeleteFunc(q.leases, func(_ uint64, old lease) bool { return old.expiryTime.Before(cutoff) })
}
