package rewrite

import (
	"cmp"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

const (
	// A backlog is planned to end within its deadline divided by deadlineSlack.
	deadlineSlack = 2
	// maxNodeRate bounds what rewrites take from clients on a saturated link. It moves 4 PB on 1,000 nodes in 11 days.
	maxNodeRate = 4 << 20
	// Every rewritten object costs a write to the index. Unless the deadlines need more, the cluster therefore
	// rewrites at most maxRatePerCell for each index cell: 2,500 photos per second, an eighth of its capacity.
	maxRatePerCell = 400e6
	// The weight of a reason is its part of the needed rate, plus a base. Compaction frees the space that the others may lack.
	baseWeight, compactionBaseWeight = 0.125, 1
)

// batchReasons are in the order that applies among equal turns.
var batchReasons = []clusterpb.RepackReason{
	clusterpb.RepackReason_COMPACT, clusterpb.RepackReason_REENCODE, clusterpb.RepackReason_ERASE, clusterpb.RepackReason_PACK,
}

// share is the state of one batch reason.
type share struct {
	// neededRate is the highest rate, in object bytes per second, that the backlog has needed since rateTime. A rate from the
	// remaining bytes would fall with them, and never reach the end.
	neededRate float64
	rateTime   time.Time
	// turn is the sum of the reason's bytes, each divided by its weight at the time.
	turn float64
}

// shares divides the rewritten bytes among the reasons by stride scheduling.
type shares map[clusterpb.RepackReason]share

// recordBacklogs omits merges, which have no deadline.
func (s shares) recordBacklogs(view View, filter *rowFilter) {
	backlogBytes := map[clusterpb.RepackReason]uint64{}
	for _, summary := range view.Summaries {
		for _, class := range summary.Classes {
			if filter.admitsClass(class) {
				backlogBytes[class.RepackReason] += class.RecordBytes - min(class.GarbageBytes, class.RecordBytes)
			}
		}
	}
	for _, reason := range batchReasons {
		current, deadline := s[reason], cluster.ComputeRewriteDeadline(reason, view.Map.Settings())
		rate := deadlineSlack * float64(backlogBytes[reason]) / deadline.Seconds()
		if rate >= current.neededRate || rate == 0 || time.Since(current.rateTime) > deadline {
			current.neededRate, current.rateTime = rate, time.Now()
		}
		s[reason] = current
	}
}

func (s shares) sumNeededRates() (total float64) {
	for _, current := range s {
		total += current.neededRate
	}
	return total
}

// countWorkers returns the number of live storage nodes, and at least one.
func countWorkers(clusterMap *cluster.Map) float64 {
	nodeCount := 0
	for _, node := range clusterMap.Nodes {
		if node.GetRoles().GetStorage() && !node.Down && node.State != clusterpb.Node_REMOVED {
			nodeCount++
		}
	}
	return float64(max(nodeCount, 1))
}

// computeMinNodeRate returns the object bytes per second at which each worker meets the deadlines.
func (s shares) computeMinNodeRate(clusterMap *cluster.Map) uint64 {
	return uint64(min(s.sumNeededRates()/countWorkers(clusterMap), maxNodeRate))
}

// computeMaxClusterRate returns the object bytes per second at which batches are granted at most.
func (s shares) computeMaxClusterRate(clusterMap *cluster.Map) float64 {
	return max(s.sumNeededRates(), maxRatePerCell*float64(max(len(clusterMap.Cells), 1)))
}

func (s shares) listReasonsByTurn() []clusterpb.RepackReason {
	return slices.SortedStableFunc(slices.Values(batchReasons), func(a, b clusterpb.RepackReason) int { return cmp.Compare(s[a].turn, s[b].turn) })
}

// chargeBatch advances the turn of reason. The reasons that had no batch keep no credit.
func (s shares) chargeBatch(reason clusterpb.RepackReason, byteCount uint64) {
	charged := s[reason]
	for other, current := range s {
		current.turn = max(current.turn, charged.turn)
		s[other] = current
	}
	weight := baseWeight
	if reason == clusterpb.RepackReason_COMPACT {
		weight = compactionBaseWeight
	}
	if charged.neededRate > 0 {
		weight += charged.neededRate / s.sumNeededRates()
	}
	charged.turn += float64(max(byteCount, minOutputBytes)) / weight
	s[reason] = charged
}
