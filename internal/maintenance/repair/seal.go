package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/timing"
)

const (
	maxConcurrentSeals = 32
	minSealRetryDelay  = 2 * pollInterval
	maxSealRetryDelay  = time.Minute
)

// runSeals seals the open extents that are cluster.AbandonedExtents. An extent that cannot be sealed yet delays no other.
func (s *Service) runSeals(ctx context.Context) {
	var running sync.Map
	limit := semaphore.NewWeighted(maxConcurrentSeals)
	for timing.Sleep(ctx, pollInterval) {
		rows, err := s.listExtents(ctx, s.listGroupsToPoll(s.config.Source.Map()), cluster.AbandonedExtents)
		s.logFailure(ctx, "abandoned extents could not be listed", err)
		for _, row := range rows {
			if _, isRunning := running.LoadOrStore(row.Id, nil); isRunning {
				continue
			}
			s.workers.Go(func(context.Context) {
				s.sealWithRetries(ctx, row.Id, limit)
				running.Delete(row.Id)
			})
		}
	}
}

// sealWithRetries returns when the extent is sealed, or another node maintains its group. The delay between two
// attempts doubles. It ends and starts over when the map shows a change of the group, its drives or their nodes.
func (s *Service) sealWithRetries(ctx context.Context, extentID uint64, limit *semaphore.Weighted) {
	groupID := cluster.ExtentGroupID(extentID)
	var version uint64
	var delay time.Duration
	for {
		clusterMap := s.config.Source.Map()
		if clusterMap.GroupMaintainer(clusterMap.Groups[groupID]) != s.config.Transport.NodeID() || limit.Acquire(ctx, 1) != nil {
			return
		}
		err := s.sealExtent(ctx, extentID)
		limit.Release(1)
		if err == nil || errors.Is(err, cluster.ErrExtentNotFound) {
			return
		}
		delay = min(2*delay, maxSealRetryDelay)
		if attemptedVersion := findLastChange(clusterMap, groupID); attemptedVersion != version || delay == 0 {
			version = attemptedVersion
			delay = minSealRetryDelay
			if !errors.Is(err, extent.ErrSealProvisional) { // That is the state of every open extent of an absent site's writers.
				s.logFailure(ctx, "abandoned extent could not be sealed", err, "extent_id", extentID)
			}
		}
		retryTime := time.Now().Add(delay)
		for timing.Sleep(ctx, pollInterval) {
			if !time.Now().Before(retryTime) || findLastChange(s.config.Source.Map(), groupID) != version {
				break
			}
		}
	}
}

// findLastChange returns the map version of the last change of a group, its current and former drives, or their nodes.
func findLastChange(clusterMap *cluster.Map, groupID uint32) uint64 {
	group := clusterMap.Groups[groupID]
	driveIDs := slices.Clone(group.DriveIds)
	for _, former := range group.FormerDrives {
		driveIDs = append(driveIDs, former.DriveId)
	}
	version := group.ModifiedVersion
	for _, driveID := range driveIDs {
		entity := clusterMap.Drives[driveID]
		version = max(version, entity.GetModifiedVersion(), clusterMap.Nodes[entity.GetNodeId()].GetModifiedVersion())
	}
	return version
}

// sealExtent has no timeout of its own, because the next attempt would survey every block again.
func (s *Service) sealExtent(ctx context.Context, extentID uint64) error {
	if _, err := s.config.Sealer.Seal(ctx, extentID); err != nil {
		return err
	}
	s.metrics.seals.Inc()
	return nil
}
