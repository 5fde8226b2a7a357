package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/health"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

const (
	maxSplitKeys     = 1024
	maxSplitKeyBytes = 1024
)

func (s *Service) listRanges(ctx context.Context, _ adminapi.Empty) (adminapi.RangeList, error) {
	var survey health.Survey
	var calls sync.WaitGroup
	calls.Go(func() { survey = s.surveyIndexStores(ctx) })
	statuses, err := s.Index.ListRanges(ctx)
	calls.Wait()
	if err != nil {
		return adminapi.RangeList{}, fmt.Errorf("list the index ranges: %w", err)
	}
	for _, span := range survey.FindLostSpans() {
		statuses = append(statuses, &indexpb.RangeStatus{Route: &indexpb.Route{StartKey: span.StartKey, EndKey: span.EndKey}})
	}
	slices.SortStableFunc(statuses, func(a, b *indexpb.RangeStatus) int {
		return bytes.Compare(a.Route.GetStartKey(), b.Route.GetStartKey())
	})
	list := adminapi.RangeList{Ranges: make([]adminapi.Range, 0, len(statuses))}
	m := s.Control.Map()
	unserved := survey.FindUnservedSpans()
	isListed := map[[2]uint64]bool{}
	for _, status := range statuses {
		// All descendants remember a split. Their copies would be most of the response.
		status.Splits = slices.DeleteFunc(status.Splits, func(split *indexpb.SplitRecord) bool {
			id := [2]uint64{split.ParentRangeId, split.ParentGeneration}
			isRepeated := isListed[id]
			isListed[id] = true
			return isRepeated
		})
		described := describeRange(m, status)
		span := &health.Span{StartKey: status.Route.GetStartKey(), EndKey: status.Route.GetEndKey()}
		if status.ReporterNodeId == 0 {
			described.State = adminapi.RangeLost
		} else if span.OverlapsAny(unserved) {
			described.State = adminapi.RangeLeaderless
			described.Leader = ""
		}
		list.Ranges = append(list.Ranges, described)
	}
	return list, nil
}

func describeRange(m *cluster.Map, status *indexpb.RangeStatus) adminapi.Range {
	route := status.Route
	described := adminapi.Range{
		ID: adminapi.FormatID(route.GetRangeId()), Generation: route.GetGeneration(), Start: health.DescribeBoundary(m, route.GetStartKey()),
		Cell: status.CellId, Leader: m.Nodes[route.GetLeaderNodeId()].GetName(), Replicas: health.ListNodeNames(m, route.GetNodeIds()),
		SizeBytes: status.SizeBytes, OfferedWritesPerSecond: status.OfferedWritesPerSecond,
		AdmittedWritesPerSecond: status.AdmittedWritesPerSecond, ReadsPerSecond: status.ReadsPerSecond,
		SplitBlockedReason: status.SplitBlockedReason, Splits: []adminapi.Split{}, State: adminapi.RangeServing,
	}
	if len(route.GetEndKey()) > 0 {
		described.End = new(health.DescribeBoundary(m, route.EndKey))
	}
	for _, hot := range status.HotPrefixes {
		prefix := health.DescribeBoundary(m, hot.Prefix)
		prefix.Key = strings.ToValidUTF8(prefix.Key, "") // the prefix can end inside a character
		described.HotPrefixes = append(described.HotPrefixes, adminapi.HotPrefix{Prefix: prefix, WritesPerSecond: hot.WritesPerSecond, ReadsPerSecond: hot.ReadsPerSecond})
	}
	for _, split := range status.Splits {
		described.Splits = append(described.Splits, adminapi.Split{
			Time: adminapi.ConvertTime(split.TimeMs), Reason: strings.ToLower(split.Reason.String()), Parent: adminapi.FormatID(split.ParentRangeId),
			ParentGeneration: split.ParentGeneration, RangeCount: split.RangeCount, OfferedWritesPerSecond: split.OfferedWritesPerSecond,
		})
	}
	return described
}

func (s *Service) splitRanges(ctx context.Context, request adminapi.SplitRequest) (adminapi.Empty, error) {
	if len(request.Keys) == 0 || len(request.Keys) > maxSplitKeys {
		return adminapi.Empty{}, fmt.Errorf("%w: %d split keys, expected 1 to %d", errInvalid, len(request.Keys), maxSplitKeys)
	}
	bucket, err := s.findBucket(ctx, request.Bucket)
	if err != nil {
		return adminapi.Empty{}, err
	}
	if getRequester(ctx).isRevoked(s.Control.Map()) { // findBucket has refreshed the map.
		return adminapi.Empty{}, errRevoked
	}
	keys := make([]index.Key, len(request.Keys))
	for position, name := range request.Keys {
		if len(name) > maxSplitKeyBytes {
			return adminapi.Empty{}, fmt.Errorf("%w: a split key has %d bytes, expected at most %d", errInvalid, len(name), maxSplitKeyBytes)
		}
		keys[position] = index.Key{BucketID: bucket.Id, Name: name}
	}
	return adminapi.Empty{}, s.Index.Split(ctx, keys)
}

func (s *Service) findBucket(ctx context.Context, name string) (*clusterpb.Bucket, error) {
	m, err := callWithTimeout(ctx, s.Control.RefreshMap)
	if err != nil {
		return nil, err
	}
	if bucket := m.FindBucket(name); bucket != nil {
		return bucket, nil
	}
	return nil, fmt.Errorf("bucket %q: %w", name, errNotFound)
}
