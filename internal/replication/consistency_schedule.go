package replication

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/replication/logstore"
	"github.com/tristore/tristore/internal/timing"
)

const (
	minConsistencyPollInterval = time.Second
	maxConsistencyPollInterval = time.Minute
	consistencyCheckTimeout    = 10 * time.Minute
)

// ConsistencySchedule configures RunConsistencyChecks.
type ConsistencySchedule struct {
	// GetPeriod returns the current interval between the checks of one group; 0 suspends them.
	GetPeriod func() time.Duration
	// Now is the cluster time.
	Now func() time.Time
	// OnOutcome, if set, receives "consistent", "diverged" or "failed" after each check.
	OnOutcome func(outcome string)
}

// RunConsistencyChecks compares the replicas of every group that this store leads, one group at a time
// and once per period, until ctx ends. A group's ID fixes its phase in the period. Every store runs it,
// because every replica records when it last took part in a comparison: whichever replica leads after a
// restart or an election then makes up for a comparison that was missed.
func (h *Host) RunConsistencyChecks(ctx context.Context, schedule ConsistencySchedule) {
	recordedChecks := map[uint64]uint64{}
	for {
		period := schedule.GetPeriod()
		if !timing.Sleep(ctx, min(max(period/4, minConsistencyPollInterval), maxConsistencyPollInterval)) {
			return
		}
		now := schedule.Now()
		dueGroups := make(chan []uint64, 1)
		h.inbox.postTask(func() { dueGroups <- h.checks.updateComparisonTimes(recordedChecks, period, now) })
		select {
		case groupIDs := <-dueGroups:
			for _, groupID := range groupIDs {
				if status, _ := h.Status(groupID); status.IsLeader {
					h.checks.runScheduledCheck(ctx, groupID, schedule.OnOutcome)
				}
			}
		case <-ctx.Done():
		}
	}
}

// checkScheduler starts a store's consistency checks, and bounds how many run at once.
type checkScheduler struct {
	host                   *Host
	runningChecksumCount   int
	comparisonQueue        []*replica
	runningComparisonCount int
}

// updateComparisonTimes stores now as the comparison time of each replica that has none, or that has the result of a
// check other than the one in recordedChecks. It returns the groups that are due, and runs in the event loop.
func (s *checkScheduler) updateComparisonTimes(recordedChecks map[uint64]uint64, period time.Duration, now time.Time) (dueGroupIDs []uint64) {
	h := s.host
	prefix := []byte{logstore.PrefixStore, logstore.KindComparisonTime}
	comparisonTimes := map[uint64]time.Time{}
	batch := h.store.NewBatch(nil)
	failStoreOnError(h.store.Scan(logstore.MakePrefixSpan(prefix), func(key, value []byte) error {
		groupID := binary.BigEndian.Uint64(key[len(prefix):])
		comparisonTimes[groupID] = time.Unix(0, int64(binary.BigEndian.Uint64(value)))
		if h.replicaTable.find(groupID) == nil {
			batch.Delete(key)
			delete(recordedChecks, groupID)
		}
		return nil
	}))
	for _, status := range h.ListReplicas() {
		groupID := status.Descriptor.GroupId
		checkID := recordedChecks[groupID]
		if checksum := h.replicaTable.find(groupID).comparer.checksum; checksum.hasMajorityDigest() {
			checkID = checksum.checkID
		}
		comparisonTime, isRecorded := comparisonTimes[groupID]
		if !isRecorded || checkID != recordedChecks[groupID] {
			recordedChecks[groupID] = checkID
			batch.Set(logstore.MakeStoreRowKey(logstore.KindComparisonTime, groupID), binary.BigEndian.AppendUint64(nil, uint64(now.UnixNano())))
		} else if period > 0 && hasPhasePassed(groupID, period, comparisonTime, now) {
			dueGroupIDs = append(dueGroupIDs, groupID)
		}
	}
	failStoreOnError(h.store.Commit(batch, pebble.NoSync))
	return dueGroupIDs
}

func hasPhasePassed(groupID uint64, period time.Duration, from, to time.Time) bool {
	phase := int64(groupID % uint64(period))
	return (from.UnixNano()-phase)/int64(period) != (to.UnixNano()-phase)/int64(period)
}

func (s *checkScheduler) runScheduledCheck(ctx context.Context, groupID uint64, onOutcome func(string)) {
	h := s.host
	checkCtx, cancel := context.WithTimeout(ctx, consistencyCheckTimeout)
	defer cancel()
	outcome := "consistent"
	switch report, err := h.CheckConsistency(checkCtx, groupID); {
	case ctx.Err() != nil:
		return
	case err != nil:
		outcome = "failed"
		h.config.Logger.Warn("replicas of a group could not be compared", "group_id", groupID, "error", err)
	case len(report.DivergedNodeIDs) > 0:
		outcome = "diverged"
		h.config.Logger.Error("replicas of a group differ from the majority, and are being replaced", "group_id", groupID, "nodes", report.DivergedNodeIDs)
	}
	if onOutcome != nil {
		onOutcome(outcome)
	}
}
