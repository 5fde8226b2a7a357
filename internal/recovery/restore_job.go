package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/rpc"
)

// restoreJob is the recovery of the lost keys of one kind of store.
type restoreJob struct {
	declared   declaration
	store      string
	clusterMap *cluster.Map
	surveyed   surveys
	// inventory has the catalog extents of bases.
	inventory    archive.Inventory
	bases        []*recoverypb.Base
	votersByCell map[uint32][]uint32
	incarnation  uint64
	epochFloor   uint64
	isDryRun     bool
	// mayMixHistories is the result of readArchivedMap.
	mayMixHistories bool
}

func (c *Client) restoreSpans(ctx context.Context, job restoreJob) (*Result, error) {
	requests, err := job.surveyed.planRestorations(job.clusterMap, job.votersByCell, job.bases, job.incarnation)
	if err != nil {
		return nil, err
	}
	for nodeID, request := range requests {
		if !job.surveyed[nodeID].ReadsSummaries {
			if err := c.restoreChunks(ctx, job.inventory, request.Bases); err != nil {
				return nil, err
			}
		}
	}
	if job.store == backup.IndexStore {
		if err := c.archiveSurvivors(ctx, job.bases); err != nil {
			return nil, err
		}
	}
	var holderIDs []uint32
	for _, base := range job.bases {
		holderIDs = slices.Compact(slices.Sorted(slices.Values(append(holderIDs, job.surveyed.listHolders(base.Span)...))))
	}
	if len(holderIDs) > 0 {
		c.reportProgress("%s replicas survive on %s", job.store, c.formatNodes(holderIDs))
	}
	action := "restoring"
	if job.isDryRun {
		action = "checking"
	}
	c.reportProgress("%s the %s rows on %s", action, job.store, c.formatNodes(slices.Collect(maps.Keys(requests))))
	running := c.surveyNodes(ctx, "", c.listNodeIDs((*clusterpb.Roles).GetStorage))
	storageNodes := slices.DeleteFunc(slices.Clone(c.nodes), func(member *clusterpb.Node) bool { return running[member.Id] == nil })
	awaitedDriveIDs := slices.DeleteFunc(slices.Collect(maps.Keys(job.clusterMap.Drives)), func(driveID uint64) bool {
		nodeID := job.clusterMap.Drives[driveID].NodeId
		return running[nodeID] != nil || c.isGone(job.declared, nodeID)
	})
	result := newResult(job.bases, job.clusterMap.Header.ForkVersion)
	result.MayMixHistories = result.MayMixHistories || job.mayMixHistories
	var mutex sync.Mutex
	var calls errgroup.Group
	fork := &ForkError{Store: job.store}
	for nodeID, request := range requests {
		request.HistoryMs = c.HistoryMs
		request.NowMs = time.Now().UnixMilli()
		request.Store = job.store
		if job.store == backup.ControlStore {
			request.ReplacementKey = c.ReplacementKey
		}
		request.StorageNodes = storageNodes
		request.AwaitedDriveIds = awaitedDriveIDs
		request.PlacementGroups = slices.Collect(maps.Values(job.clusterMap.Groups))
		request.EpochFloor = job.epochFloor
		request.IsDryRun = job.isDryRun
		calls.Go(func() error {
			response, err := restoreMethod.Call(ctx, c.transport, nodeID, rpc.LaneMetadata, request)
			mutex.Lock()
			defer mutex.Unlock()
			result.addResponse(response)
			fork.Heads = append(fork.Heads, response.GetHeads()...)
			result.hasUnreportedGroups = result.hasUnreportedGroups || err != nil && !isRefusal(err)
			return err
		})
	}
	describe := func() string {
		var rowCount uint64
		for _, survey := range c.surveyNodes(ctx, "", slices.Collect(maps.Keys(requests))) {
			rowCount += survey.RestoredRowCount
		}
		mutex.Lock()
		defer mutex.Unlock()
		return fmt.Sprintf("%d %s rows are restored", result.RowCount+rowCount, job.store)
	}
	err = c.runStep(describe, calls.Wait)
	result.addLateLogs(job.store, job.inventory.LateLogs)
	// The survivors can be judged only after a history is selected.
	if len(fork.Heads) > 0 && (err == nil || isRefusal(err)) {
		return result, fork
	}
	return result, err
}

// restoreChunks replaces the summaries in the checkpoints of bases by their chunks, for a node of release 0.4.0.
func (c *Client) restoreChunks(ctx context.Context, inventory archive.Inventory, bases []*recoverypb.Base) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentExtents)
	for _, base := range bases {
		if base.Checkpoint.GetSummary() == nil {
			continue
		}
		reads.Go(func() error {
			chunks, err := backup.ReadChunks(ctx, c.drives, inventory, base.Checkpoint)
			base.Checkpoint.Chunks, base.Checkpoint.Summary = chunks, nil
			return err
		})
	}
	return reads.Wait()
}

// isRefusal reports whether a node has returned err before it restored any group from the log.
func isRefusal(err error) bool {
	return errors.Is(err, ErrSingleSurvivor) || errors.Is(err, ErrForkedSurvivor) || errors.Is(err, errLogUnavailable)
}
