package admin

import (
	"context"
	"fmt"
	"strings"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

const (
	maxSplitKeys     = 1024
	maxSplitKeyBytes = 1024
)

func (s *Service) listRanges(ctx context.Context, _ adminapi.Empty) (adminapi.RangeList, error) {
	statuses, err := s.Index.ListRanges(ctx)
	if err != nil {
		return adminapi.RangeList{}, fmt.Errorf("list the index ranges: %w", err)
	}
	list, m := adminapi.RangeList{Ranges: []adminapi.Range{}}, s.Control.Map()
	for _, status := range statuses {
		list.Ranges = append(list.Ranges, describeRange(m, status))
	}
	return list, nil
}

func describeRange(m *cluster.Map, status *indexpb.RangeStatus) adminapi.Range {
	route := status.Route
	described := adminapi.Range{
		ID: adminapi.FormatID(route.GetRangeId()), Generation: route.GetGeneration(), Start: describeBoundary(m, route.GetStartKey()),
		Cell: status.CellId, Leader: m.Nodes[route.GetLeaderNodeId()].GetName(), Replicas: listNodeNames(m, route.GetNodeIds()),
		SizeBytes: status.SizeBytes, OfferedWritesPerSecond: status.OfferedWritesPerSecond,
		AdmittedWritesPerSecond: status.AdmittedWritesPerSecond, ReadsPerSecond: status.ReadsPerSecond,
		SplitObstacle: status.SplitObstacle, Splits: []adminapi.Split{},
	}
	if len(route.GetEndKey()) > 0 {
		described.End = new(describeBoundary(m, route.EndKey))
	}
	for _, split := range status.Splits {
		described.Splits = append(described.Splits, adminapi.Split{
			Time: convertTime(split.TimeMs), Reason: strings.ToLower(split.Reason.String()), Parent: adminapi.FormatID(split.ParentRangeId),
			ParentGeneration: split.ParentGeneration, RangeCount: split.RangeCount, OfferedWritesPerSecond: split.OfferedWritesPerSecond,
		})
	}
	return described
}

func describeBoundary(m *cluster.Map, key []byte) adminapi.Boundary {
	if len(key) < indexkey.BucketIDSize {
		return adminapi.Boundary{}
	}
	bucketID := indexkey.BucketID(key)
	return adminapi.Boundary{BucketID: bucketID, Bucket: m.Buckets[bucketID].GetName(), Key: string(indexkey.Name(key))}
}

func (s *Service) splitRanges(ctx context.Context, request adminapi.SplitRequest) (adminapi.Empty, error) {
	if len(request.Keys) == 0 || len(request.Keys) > maxSplitKeys {
		return adminapi.Empty{}, fmt.Errorf("%w: %d split keys, expected 1 to %d", errInvalid, len(request.Keys), maxSplitKeys)
	}
	bucket, err := s.findBucket(ctx, request.Bucket)
	if err != nil {
		return adminapi.Empty{}, err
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
