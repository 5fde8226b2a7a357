package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

const (
	membershipInterval = 500 * time.Millisecond
	// minimumMembershipInterval batches the registrations of a starting cluster.
	minimumMembershipInterval = 20 * time.Millisecond
)

// runMembership keeps the nodes, drives, voters and epochs of the map current. All changes of one
// pass form one map version, so the loss or return of a site costs each node one or two updates.
func (l *leader) runMembership(ctx context.Context) {
	epochStart := time.Now()
	for timing.Sleep(ctx, minimumMembershipInterval) {
		observation := l.buildObservation()
		current := observation.Map.Header
		header := current.CloneVT()
		header.ControlNodes = schedule.PlanControlVoters(observation)
		if nodeIDs, reason := schedule.PlanDeletionSuspension(observation); !slices.Equal(nodeIDs, current.ContradictedNodes) {
			header.ContradictedNodes = nodeIDs
			header.DeletionsSuspendedReason = cmp.Or(reason, header.RecoveryHold)
			// The new checkpoints supersede the archives of the other history.
			header.ForkVersion = observation.Map.Version + 1
			header.CheckpointRequestedMs = max(observation.NowMs, cluster.DiscardFutureTime(header.CheckpointRequestedMs, observation.NowMs))
		}
		var keptKeys []*clusterpb.AccessKey
		if time.Since(epochStart) >= cluster.Duration(current.Settings.EpochIntervalMs) {
			l.advanceEpoch(header)
			header.TombstoneFloor = observation.Map.ChooseTombstoneFloor()
			// The nodes have had time to learn of the deletions before the previous header, so they need no complete update.
			if observation.Map.IsBucketDropDue(header.Epoch) {
				keptKeys = observation.Map.DropDeletedBuckets(header, current.ModifiedVersion)
			}
		}
		change := &clusterpb.MapUpdate{
			Nodes: schedule.PlanNodes(observation), Drives: schedule.PlanDrives(observation), Cells: schedule.PlanCells(observation), AccessKeys: keptKeys,
		}
		if header.Epoch != current.Epoch {
			change.Nodes = schedule.RecordDownEpoch(observation.Map, change.Nodes, header.Epoch)
		}
		header.ClusterVersion = schedule.PlanClusterVersion(observation.Map, change.Nodes)
		if len(observation.Map.Groups) > 0 && !observation.Map.Supports(release.ChainedLog) && release.Version(header.ClusterVersion) >= release.ChainedLog {
			header.CheckpointRequestedMs = max(observation.NowMs, cluster.DiscardFutureTime(header.CheckpointRequestedMs, observation.NowMs))
		}
		cluster.ApplyMissingDefaults(header.Settings)
		if header.Settings.RebuildDeadlineMs == 0 && observation.Map.Supports(release.BackgroundOrder) {
			header.Settings.RebuildDeadlineMs = cluster.DefaultRebuildDeadlineMs
		}
		schedule.PlanFeeds(observation, header)
		header.ClockHistory = l.timeSource.updateTime(observation.Map, !header.EqualVT(current))
		if !header.EqualVT(current) {
			change.Header = header
		}
		if l.commitChange(ctx, change) {
			if header.Epoch != current.Epoch {
				epochStart = time.Now()
			}
			if len(change.Drives) > 0 {
				timing.Notify(l.placementWake)
				timing.Notify(l.growthWake)
			}
		}
		l.activateMasterKey(ctx, observation)
		l.progress.addSample(observation)
		timing.WaitForWakeup(ctx, membershipInterval, l.membershipWake)
	}
}

// advanceEpoch starts the next epoch. The collectable epoch stays two below the writers' minimum:
// a mutation without locators, which no heartbeat reports, may still be in flight with the epoch
// that precedes its node's current one.
func (l *leader) advanceEpoch(header *clusterpb.Header) {
	header.Epoch++
	if minimum := l.liveness.findMinimumEpoch(header.Epoch, cluster.Duration(header.Settings.WriterLeaseMs)); minimum > 2 {
		header.CollectableEpoch = max(header.CollectableEpoch, minimum-2)
	}
}
