package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

const maxConcurrentLogs = 64

// AcceptDataLoss replaces each group that has no quorum without nodeNames. The new incarnation begins from the newest
// running replica, and ignores the recovery extents, which can belong to another history. lostNodeNames and the result
// are those of Recover, which also completes an interrupted call.
func (c *Client) AcceptDataLoss(ctx context.Context, nodeNames []string, lostNodeNames ...string) (Report, error) {
	abandonedNodeIDs, abandonedErr := c.findNodeIDs(nodeNames)
	lostNodeIDs, lostErr := c.findNodeIDs(lostNodeNames)
	if err := errors.Join(abandonedErr, lostErr); err != nil {
		return Report{}, err
	}
	return c.startIncarnation(ctx, declaration{lostNodeIDs, abandonedNodeIDs})
}

// abandonReplicas stops the replicas that AcceptDataLoss replaces. It stops none if any store is undecided,
// or if too few voters run for the new groups.
func (c *Client) abandonReplicas(ctx context.Context, declared declaration) error {
	if len(declared.abandonedNodeIDs) == 0 {
		return nil
	}
	if err := c.checkAbandonment(ctx, declared); err != nil {
		return err
	}
	requests := map[uint32][]*recoverypb.AbandonRequest{}
	for _, store := range []string{backup.ControlStore, backup.IndexStore} {
		surveyed := c.surveyStores(ctx, store)
		lost, err := c.findLostSpans(declared, store, surveyed)
		if err != nil {
			return err
		}
		if err := c.checkFutureVoters(ctx, store, surveyed, lost); err != nil {
			return err
		}
		if store == backup.IndexStore {
			if err := c.checkAgeOfCopies(ctx, surveyed, lost); err != nil {
				return err
			}
		}
		for _, nodeID := range declared.abandonedNodeIDs {
			if slices.ContainsFunc(lost, func(span *backuppb.KeySpan) bool { return len(surveyed.listReplicas(nodeID, span)) > 0 }) {
				requests[nodeID] = append(requests[nodeID], &recoverypb.AbandonRequest{Store: store, Spans: lost})
			}
		}
	}
	if len(requests) == 0 {
		return fmt.Errorf("no group needs %s for its quorum; start those nodes with empty index directories, which loses nothing", c.formatNodes(declared.abandonedNodeIDs))
	}
	c.reportProgress("stopping the replicas on %s", c.formatNodes(slices.Collect(maps.Keys(requests))))
	for nodeID, nodeRequests := range requests {
		for _, request := range nodeRequests {
			callContext, cancel := context.WithTimeout(ctx, storeOpenTimeout)
			_, err := abandonMethod.Call(callContext, c.transport, nodeID, rpc.LaneMetadata, request)
			cancel()
			if err != nil {
				return fmt.Errorf("stop the %s replicas on %s: %w", request.Store, c.formatNodes([]uint32{nodeID}), err)
			}
		}
	}
	return nil
}

// checkFutureVoters is the recovery's check of the voters, before any replica is stopped. They are those of the newest
// cached map or, if no node has one, those of the lost groups.
func (c *Client) checkFutureVoters(ctx context.Context, store string, surveyed surveys, lost []*backuppb.KeySpan) error {
	if len(lost) == 0 {
		return nil
	}
	clusterID, err := c.findClusterID(ctx)
	if err != nil {
		return err
	}
	unknownMap := cluster.NewEmptyMap()
	unknownMap.Header.ClusterId = clusterID
	clusterMap, err := c.readNewestMap(ctx, unknownMap, surveyed)
	if err != nil {
		return err
	}
	var voterSets [][]uint32
	switch {
	case clusterMap == unknownMap:
		lostIndex := backuppb.IndexSpans(lost)
		for _, newest := range surveyed.assignNewestDescriptors() {
			if newest.Candidate != nil && len(lostIndex.Find(newest.Span)) > 0 {
				voterSets = append(voterSets, newest.Candidate.VoterNodeIDs())
			}
		}
	case store == backup.ControlStore:
		voterSets = append(voterSets, clusterMap.Header.ControlNodes)
	default:
		for _, cell := range clusterMap.Cells {
			voterSets = append(voterSets, cell.NodeIds)
		}
	}
	// A store that is still closed opens once control is recovered.
	canOpen := func(nodeID uint32) bool { return surveyed[nodeID] != nil && surveyed[nodeID].Failure == "" }
	for _, voterIDs := range voterSets {
		if err := c.checkVoters(store, canOpen, voterIDs); err != nil {
			return err
		}
	}
	return nil
}

// checkAbandonment returns why no new incarnation could follow the abandonment of replicas.
func (c *Client) checkAbandonment(ctx context.Context, declared declaration) error {
	running := c.surveyNodes(ctx, "", slices.Concat(declared.abandonedNodeIDs, c.listStoreNodeIDs(backup.ControlStore)))
	if silentIDs := slices.DeleteFunc(slices.Clone(declared.abandonedNodeIDs), func(nodeID uint32) bool { return running[nodeID] != nil }); len(silentIDs) > 0 {
		return fmt.Errorf("the named nodes %s do not answer", c.formatNodes(silentIDs))
	}
	_, err := c.findClusterID(ctx)
	return err
}

func (s *Service) abandonReplicas(_ context.Context, request *recoverypb.AbandonRequest) (*rpc.Empty, error) {
	_, host, err := s.findHost(request.Store)
	if err != nil {
		return nil, err
	}
	s.config.Logger.Warn("an operator accepted a loss of data", "store", request.Store, "span_count", len(request.Spans))
	return &rpc.Empty{}, host.AbandonReplicas(func(descriptor *replication.Descriptor) bool {
		return slices.ContainsFunc(request.Spans, backup.GetKeySpan(descriptor).Overlaps)
	})
}

// applyAbandonedLogs makes the abandoned replicas with the most up-to-date log of each group apply it. Applied rows are
// not synced, so the last acknowledged writes of a copy can be only in its log.
func (c *Client) applyAbandonedLogs(ctx context.Context, store string) error {
	surveyed := c.surveyStores(ctx, store)
	newestLogs := map[uint64][]uint64{}
	holderIDs := map[uint64][]uint32{}
	for nodeID, survey := range surveyed {
		for _, survivor := range survey.Replicas {
			if !survivor.IsAbandoned || survivor.Position == nil {
				continue
			}
			groupID, log := survivor.GroupDescriptor.GroupId, []uint64{survivor.GroupDescriptor.Generation, survivor.LastTerm, survivor.LastIndex}
			switch order := slices.Compare(log, newestLogs[groupID]); {
			case order > 0:
				newestLogs[groupID], holderIDs[groupID] = log, []uint32{nodeID}
			case order == 0:
				holderIDs[groupID] = append(holderIDs[groupID], nodeID)
			}
		}
	}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentLogs)
	for groupID, nodeIDs := range holderIDs {
		for _, nodeID := range nodeIDs {
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, storeOpenTimeout)
				defer cancel()
				_, err := applyLogMethod.Call(ctx, c.transport, nodeID, rpc.LaneMetadata, &recoverypb.ApplyLogRequest{Store: store, GroupId: groupID})
				return err
			})
		}
	}
	return calls.Wait()
}

func (s *Service) applyAbandonedLog(ctx context.Context, request *recoverypb.ApplyLogRequest) (*rpc.Empty, error) {
	const applyPollInterval = 10 * time.Millisecond
	_, host, err := s.findHost(request.Store)
	if err != nil {
		return nil, err
	}
	for {
		if isDone, err := host.ApplyAbandonedLog(request.GroupId); isDone || err != nil || !timing.Sleep(ctx, applyPollInterval) {
			return &rpc.Empty{}, cmp.Or(err, ctx.Err())
		}
	}
}

// hasAbandonedReplica reports whether nodeID has one of the keys and the incarnation of newest.
func (s surveys) hasAbandonedReplica(nodeID uint32, newest backup.Assignment[*replication.Descriptor]) bool {
	incarnation := replication.GetIncarnation(newest.Candidate.GetGeneration())
	return slices.ContainsFunc(s.listReplicas(nodeID, newest.Span), func(survivor *recoverypb.Survivor) bool {
		return survivor.IsAbandoned && replication.GetIncarnation(survivor.GroupDescriptor.Generation) == incarnation
	})
}
