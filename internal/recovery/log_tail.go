package recovery

import (
	"context"
	"math"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/timing"
)

// waitForLog waits until the log of the index has the changes up to endMs, and returns those that it lacks after a
// timeout. The links cannot show them, because a stalled log resembles that of an idle group.
func (c *Client) waitForLog(ctx context.Context, endMs int64) []*backuppb.Gap {
	timing.Sleep(ctx, 2*backup.LogInterval)
	for deadline := time.Now().Add(cluster.MaxRecoveryPointAge); ; {
		gaps := c.surveyStores(ctx, backup.IndexStore).listUnarchivedChanges(endMs)
		if len(gaps) == 0 || time.Now().After(deadline) || !timing.Sleep(ctx, backup.LogInterval) {
			return gaps
		}
	}
}

// listUnarchivedChanges returns the keys and intervals up to endMs whose changes may be only on the replicas. It uses
// followers only for a range without a leader, because they can have missed what the leader has written.
func (s surveys) listUnarchivedChanges(endMs int64) (gaps []*backuppb.Gap) {
	type source struct {
		groupID  uint64
		isLeader bool
	}
	startTimes := map[source]int64{}
	for _, survey := range s {
		for _, replica := range survey.Replicas {
			key := source{replica.GroupDescriptor.GroupId, replica.IsLeader}
			if _, found := startTimes[key]; !found {
				startTimes[key] = math.MaxInt64
			}
			if replica.UnarchivedSinceMs != 0 {
				// The margin covers the delay of the apply and the error of the replica's cluster time.
				startTimes[key] = min(startTimes[key], replica.UnarchivedSinceMs-backup.LogInterval.Milliseconds())
			}
		}
	}
	for _, newest := range s.assignNewestDescriptors() {
		startMs, hasLeader := startTimes[source{newest.Candidate.GetGroupId(), true}]
		if !hasLeader { // It is zero if no replica has answered.
			startMs = startTimes[source{newest.Candidate.GetGroupId(), false}]
		}
		if startMs <= endMs {
			gaps = append(gaps, &backuppb.Gap{Span: newest.Span, StartMs: startMs, EndMs: endMs})
		}
	}
	return gaps
}
