package indexserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/index/splitpolicy"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

const blockedByIndivisibleSize = "the range exceeds range_max_bytes, but has too few objects to divide"

// maxBucketsPerRange bounds the configured and the deleted buckets of a range. Each replica keeps their state in
// memory, and a split copies and loads it on the event loop.
const maxBucketsPerRange = 2000

var errSplitInProgress = fmt.Errorf("another split is in progress: %w", replication.ErrOverloaded)

// splitRequest describes one multi-way split.
type splitRequest struct {
	keys   [][]byte // Those that are not strictly inside the range are ignored.
	reason indexpb.SplitRecord_Reason
	rates  rangeRates // Those that called for the split.
}

// recentSplit is a split that gateways may not know yet.
type recentSplit struct {
	span indexkey.Span // Of the parent before the split.
	time time.Time
}

// listChildRoutes returns the routes of all ranges that this store's last split created, if it is
// recent and one of keys was in its parent. Each gateway would otherwise need a redirect per child.
func (s *Server) listChildRoutes(keys [][]byte) (routes []*indexpb.Route) {
	const maxAge = 3 * time.Second
	split := s.lastSplit.Load()
	if split == nil || !slices.ContainsFunc(keys, split.span.Contains) || time.Since(split.time) > maxAge {
		return nil
	}
	for _, status := range s.host.ListReplicasFrom(split.span.Start, splitpolicy.MaxRangeCount) {
		if split.span.Contains(status.Descriptor.StartKey) {
			routes = append(routes, buildRoute(status))
		}
	}
	return routes
}

// executeRangeChange serves a SPLIT or MOVE request.
func (s *Server) executeRangeChange(ctx context.Context, descriptor *replication.Descriptor, mutation *indexpb.Mutation, result *indexpb.Result) {
	var err error
	switch arguments := mutation.Arguments; {
	case mutation.Kind == indexpb.Mutation_SPLIT && len(arguments.GetSplitKeys()) < splitpolicy.MaxRangeCount:
		err = s.split(ctx, descriptor, splitRequest{keys: arguments.GetSplitKeys(), reason: arguments.GetSplitReason()})
	case mutation.Kind == indexpb.Mutation_MOVE && s.config.Source.Map().Cells[arguments.GetCellId()] != nil:
		if arguments.GetSplitReason() == indexpb.SplitRecord_PRESPLIT {
			err = s.followPredecessor(ctx, descriptor, arguments.GetCellId(), rpc.PeerFromContext(ctx))
		} else {
			err = s.move(ctx, descriptor, arguments.GetCellId())
		}
	default:
		result.Status = indexpb.Status_INVALID
		return
	}
	if err != nil {
		result.Status = convertError(err)
		return
	}
	result.Status, result.Details = indexpb.Status_OK, &indexpb.Details{NextKey: descriptor.EndKey}
}

func (s *Server) split(ctx context.Context, descriptor *replication.Descriptor, request splitRequest) error {
	span := rangestate.GetSpan(descriptor)
	keys := slices.DeleteFunc(slices.Clone(request.keys), func(key []byte) bool {
		return len(key) < indexkey.BucketIDSize || !span.Contains(key) || bytes.Equal(key, span.Start)
	})
	slices.SortFunc(keys, bytes.Compare)
	if keys = slices.CompactFunc(keys, bytes.Equal); len(keys) == 0 {
		return nil
	}
	active := s.findActiveRange(descriptor)
	if active.isSplitting.Swap(true) {
		return errSplitInProgress
	}
	defer active.isSplitting.Store(false)

	children := make([]replication.SplitChild, len(keys))
	measured, _ := active.describe()
	currentLoad := max(s.computeLoad(measured), s.estimateLoad(request.rates))
	for i, leaderID := range s.chooseChildLeaders(descriptor, len(keys), s.computeLoad(measured), currentLoad) {
		children[i] = replication.SplitChild{GroupID: firstRangeID + 1 + rand.Uint64N(math.MaxInt64), StartKey: keys[i], LeaderNodeID: leaderID}
	}
	s.lastSplit.Store(&recentSplit{span: span, time: time.Now()})
	s.config.FaultHook.Reach(PointSplitBeforePropose)
	s.proposeSplitRecord(descriptor, request, len(children)+1)
	if err := s.host.Split(ctx, descriptor, children); err != nil {
		return fmt.Errorf("split range %d into %d ranges: %w", descriptor.GroupId, len(children)+1, err)
	}
	s.config.FaultHook.Reach(PointSplitAfterCommit)
	active.resetDetectors()
	active.setSplitBlockedReason("")
	s.metrics.splits.WithLabelValues(request.reason.String()).Inc()
	s.config.Logger.Info("index range split", "range", descriptor.GroupId, "reason", request.reason.String(), "range_count", len(children)+1,
		"offered_writes_per_second", int(request.rates.offered), "reads_per_second", int(request.rates.reads), "first_key", indexkey.Format(keys[0]))
	return nil
}

// proposeSplitRecord does not wait: the history only informs operators, and must not delay a split.
func (s *Server) proposeSplitRecord(descriptor *replication.Descriptor, request splitRequest, rangeCount int) {
	record := &indexpb.SplitRecord{
		TimeMs: s.config.Now().UnixMilli(), Reason: request.reason, RangeCount: uint32(rangeCount), OfferedWritesPerSecond: request.rates.offered,
		ParentRangeId: descriptor.GroupId, ParentGeneration: descriptor.Generation,
	}
	mutation := &indexpb.Mutation{Kind: indexpb.Mutation_RECORD_SPLIT, Key: descriptor.StartKey, Row: indexpb.EncodeRow(record)}
	s.host.ProposeAsync(descriptor.GroupId, rangestate.EncodeCommand(0, 0, mutation), func(any, error) {})
}

// noteSplitError keeps the error of an automatic split for operators. The next check tries again.
func (s *Server) noteSplitError(active *activeRange, err error) {
	if err != nil && !errors.Is(err, errSplitInProgress) && s.ctx.Err() == nil {
		active.setSplitError(err)
		s.config.Logger.Info("index range did not split", "range", active.id, "error", err)
	}
}

func (s *Server) startSplitByLoad(active *activeRange, plan *splitpolicy.Plan, rates rangeRates) {
	s.startTask(func(ctx context.Context) {
		if status, found := s.host.Status(active.id); found {
			plan.Subdivide(s.countRangesForRequests(rates, len(status.Descriptor.VoterNodeIDs())))
			s.noteSplitError(active, s.split(ctx, status.Descriptor, splitRequest{keys: plan.Keys, reason: indexpb.SplitRecord_LOAD, rates: rates}))
		}
	})
}

// findKeysByBucketCount returns the first keys of buckets that divide a range with the state of over maxBucketsPerRange.
func (s *Server) findKeysByBucketCount(descriptor *replication.Descriptor) (keys [][]byte, err error) {
	if !s.config.Source.Map().Supports(release.OwnBucketRows) { // Every child would get the state of all buckets.
		return nil, nil
	}
	view, err := s.host.ReadLocal(descriptor.GroupId)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	bucketIDs, err := rangestate.ListBucketsWithState(view)
	if len(bucketIDs) <= maxBucketsPerRange {
		return nil, err
	}
	rangeCount := min(2*len(bucketIDs)/maxBucketsPerRange, splitpolicy.MaxRangeCount)
	for i := 1; i < rangeCount; i++ {
		keys = append(keys, indexkey.BucketSpan(bucketIDs[i*len(bucketIDs)/rangeCount]).Start)
	}
	return keys, nil
}

// splitBySize divides a range that exceeds maxBytes or maxBucketsPerRange into ranges of about half that size.
func (s *Server) splitBySize(ctx context.Context, active *activeRange, descriptor *replication.Descriptor, maxBytes uint64) error {
	rates, _ := active.describe()
	bucketKeys, err := s.findKeysByBucketCount(descriptor)
	if err != nil {
		return err
	}
	if len(bucketKeys) > 0 {
		return s.split(ctx, descriptor, splitRequest{keys: bucketKeys, reason: indexpb.SplitRecord_SIZE, rates: rates})
	}
	size, err := s.host.EstimateDiskUsage(descriptor)
	if err != nil || size <= maxBytes {
		return err
	}
	keys, err := s.findKeysBySize(descriptor, size, min(2*size/maxBytes, splitpolicy.MaxRangeCount))
	if err != nil {
		return err
	}
	if len(keys) == 0 {
		active.setSplitBlockedReason(blockedByIndivisibleSize)
		return nil
	}
	return s.split(ctx, descriptor, splitRequest{keys: keys, reason: indexpb.SplitRecord_SIZE, rates: rates})
}

func (s *Server) findKeysBySize(descriptor *replication.Descriptor, size, rangeCount uint64) ([][]byte, error) {
	view, err := s.host.ReadLocal(descriptor.GroupId)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	var keys [][]byte
	for i := uint64(1); i < rangeCount; i++ {
		key, err := rangestate.FindKeyAtSize(view, size*i/rangeCount, size/rangeCount/splitpolicy.ShiftDivisor, func(key []byte) (uint64, error) {
			return s.host.EstimateDiskUsage(&replication.Descriptor{StartKey: descriptor.StartKey, EndKey: key})
		})
		if key == nil || err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}
