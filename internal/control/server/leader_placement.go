package server

import (
	"context"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/timing"
)

const (
	slotChangeInterval = time.Second
	growthInterval     = 2 * time.Second
	fenceTimeout       = 10 * time.Second
	// fenceRetryDelay keeps groups that cannot be fenced from delaying the others.
	fenceRetryDelay   = 10 * time.Second
	maxFencesPerRound = 128
	// The fences of a round start minFenceInterval apart at the leader, and fenceIntervalPerNode apart at the mean
	// node. Each costs its drive two synced writes, and all at once they would delay every client request.
	minFenceInterval     = 250 * time.Microsecond
	fenceIntervalPerNode = 20 * time.Millisecond
	// maxRowsPerCommand bounds the extent rows that one slot change command rewrites, and so the
	// time for which allocations wait behind it. A larger group is a command of its own.
	maxRowsPerCommand = 10_000
)

// runGrowth starts and cancels slot moves, and creates groups.
func (l *leader) runGrowth(ctx context.Context) {
	random := newRandom()
	var churn schedule.ChurnDetector
	for {
		observation := l.buildObservation()
		observation.Churn = &churn
		if l.commitChange(ctx, &clusterpb.MapUpdate{Groups: schedule.PlanGrowth(observation, random)}) {
			timing.Notify(l.placementWake)
		}
		l.metrics.update(observation)
		if !timing.WaitForWakeup(ctx, growthInterval, l.growthWake) {
			return
		}
	}
}

// runSlotChanges replaces the drives of slots in rounds of three steps: commit a new generation in
// state FENCING, fence the drives, and commit the new drives. A leader that finds a group in state
// FENCING resumes at the second step.
func (l *leader) runSlotChanges(ctx context.Context) {
	random := newRandom()
	retryTimes := map[uint32]time.Time{}
	for {
		observation := l.buildObservation()
		planned := schedule.PlanSlotChanges(observation, func(group *clusterpb.Group) bool {
			return !time.Now().Before(retryTimes[group.Id])
		}, random)
		planned = planned[:min(len(planned), schedule.CountPausableGroups(observation.Map), maxFencesPerRound)]
		if len(planned) > 0 && l.beginFencing(ctx, observation, planned) {
			l.config.FaultHook.Reach(FaultBeforeFence)
			fencedGenerations := l.fenceGroups(ctx, planned)
			l.config.FaultHook.Reach(FaultAfterFence)
			for _, group := range planned {
				if fencedGenerations[group.Id] == 0 {
					retryTimes[group.Id] = time.Now().Add(fenceRetryDelay)
				}
			}
			// The fences took time, so the destinations are chosen again.
			observation = l.buildObservation()
			if l.commitSlotChanges(ctx, observation, schedule.PlanSlotChanges(observation, func(group *clusterpb.Group) bool {
				return group.State == clusterpb.Group_FENCING && fencedGenerations[group.Id] == group.Generation
			}, random)) {
				timing.Notify(l.placementWake)
				timing.Notify(l.growthWake)
			}
		}
		if !timing.WaitForWakeup(ctx, slotChangeInterval, l.placementWake) {
			return
		}
	}
}

// beginFencing puts the planned groups in state FENCING, and reports whether all of them are.
func (l *leader) beginFencing(ctx context.Context, observation *schedule.Observation, planned []*clusterpb.Group) bool {
	change := &clusterpb.MapUpdate{}
	for _, group := range planned {
		if next := observation.Map.Groups[group.Id].CloneVT(); next.State != clusterpb.Group_FENCING {
			next.State, next.Generation = clusterpb.Group_FENCING, next.Generation+1
			change.Groups = append(change.Groups, next)
		}
	}
	return len(change.Groups) == 0 || l.commitChange(ctx, change)
}

// fenceGroups fences the groups concurrently, and returns the generation of each one that is fenced.
func (l *leader) fenceGroups(ctx context.Context, planned []*clusterpb.Group) map[uint32]uint64 {
	m := l.getMap()
	slotInterval := max(fenceIntervalPerNode/time.Duration(len(m.Nodes)), minFenceInterval)
	startDelays := make([]time.Duration, len(planned))
	for index := 1; index < len(planned); index++ {
		startDelays[index] = startDelays[index-1] + time.Duration(len(planned[index-1].DriveIds))*slotInterval
	}
	ctx, cancel := context.WithTimeout(ctx, startDelays[len(planned)-1]+fenceTimeout)
	defer cancel()
	// FenceGroup finds the drives in the client's map.
	if err := l.config.Client.RequireMapVersion(ctx, m.Version); err != nil {
		return nil
	}
	generations := make([]uint64, len(planned))
	var fences sync.WaitGroup
	for index := range planned {
		fences.Go(func() {
			timing.Sleep(ctx, startDelays[index])
			group := m.Groups[planned[index].Id]
			if err := l.config.FenceGroup(ctx, group); err != nil {
				l.logger.Warn("fence a placement group", "group", group.Id, "generation", group.Generation, "error", err)
				return
			}
			generations[index] = group.Generation
		})
	}
	fences.Wait()
	fenced := make(map[uint32]uint64, len(planned))
	for index, group := range planned {
		fenced[group.Id] = generations[index]
	}
	return fenced
}

// commitSlotChanges commits groups in commands of bounded cost, and reports whether any succeeded.
func (l *leader) commitSlotChanges(ctx context.Context, observation *schedule.Observation, groups []*clusterpb.Group) bool {
	hasCommitted := false
	var batchStart int
	var rowCount uint64
	for index, group := range groups {
		for _, class := range observation.Summaries[group.Id].GetClasses() {
			rowCount += class.ExtentCount
		}
		if rowCount >= maxRowsPerCommand || index == len(groups)-1 {
			hasCommitted = l.commitChange(ctx, &clusterpb.MapUpdate{Groups: groups[batchStart : index+1]}) || hasCommitted
			batchStart, rowCount = index+1, 0
		}
	}
	return hasCommitted
}
