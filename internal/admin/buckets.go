package admin

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/health"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

var reportUsageMethod = rpc.NewMethod[rpc.Empty, indexpb.UsageReport](830, "admin.ReportUsage", rpc.AnyNode)

// RunUsageMeter measures the node's index store on request, until ctx ends.
func (s *Service) RunUsageMeter(ctx context.Context) { s.usageMeter.Run(ctx) }

func (s *Service) reportUsage(ctx context.Context, _ *rpc.Empty) (*indexpb.UsageReport, error) {
	server := s.IndexServer()
	if server == nil {
		return nil, replication.ErrClosed
	}
	return s.usageMeter.Report(ctx, server.Host()), nil
}

func (s *Service) listBuckets(ctx context.Context, _ adminapi.Empty) (adminapi.BucketList, error) {
	m := s.Control.Map()
	stores := m.ListNodesInService((*clusterpb.Roles).GetIndex)
	var ranges []*indexpb.RangeUsage
	for _, result := range callNodes(ctx, stores, func(ctx context.Context, nodeID uint32) (*indexpb.UsageReport, error) {
		return reportUsageMethod.Call(ctx, s.Transport, nodeID, rpc.LaneMetadata, &rpc.Empty{})
	}) {
		ranges = append(ranges, result.response.GetRanges()...) // the ranges of a store that failed count as not measured
	}
	return adminapi.BucketList{Buckets: sumBucketUsage(m.Buckets, ranges)}, nil
}

// selectDisjointRanges keeps the newest measurement for each start key, unless that of its parent covers it.
func selectDisjointRanges(ranges []*indexpb.RangeUsage) (selected []*indexpb.RangeUsage, spans []*health.Span) {
	slices.SortFunc(ranges, func(a, b *indexpb.RangeUsage) int {
		return cmp.Or(bytes.Compare(a.StartKey, b.StartKey), cmp.Compare(a.AgeMs, b.AgeMs))
	})
	for _, usage := range ranges {
		if len(spans) == 0 || !spans[len(spans)-1].EndsAfter(usage.StartKey) {
			selected = append(selected, usage)
			spans = append(spans, &health.Span{StartKey: usage.StartKey, EndKey: usage.EndKey})
		}
	}
	return selected, spans
}

func sumBucketUsage(entities map[uint64]*clusterpb.Bucket, ranges []*indexpb.RangeUsage) []adminapi.Bucket {
	ranges, spans := selectDisjointRanges(ranges)
	buckets := []adminapi.Bucket{}
	for _, entity := range entities {
		if entity.State == clusterpb.Bucket_DELETED {
			continue
		}
		firstIndex, _ := slices.BinarySearchFunc(spans, indexkey.BucketSpan(entity.Id).Start, func(span *health.Span, key []byte) int {
			if span.EndsAfter(key) {
				return 1
			}
			return -1
		})
		buckets = append(buckets, describeBucket(entity, ranges[firstIndex:]))
	}
	slices.SortFunc(buckets, func(a, b adminapi.Bucket) int { return strings.Compare(a.Name, b.Name) })
	return buckets
}

// describeBucket takes disjoint ranges in key order, none of which ends before the bucket's first key.
func describeBucket(entity *clusterpb.Bucket, ranges []*indexpb.RangeUsage) adminapi.Bucket {
	bucket := adminapi.Bucket{Name: entity.Name, Owner: entity.Owner}
	keys := indexkey.BucketSpan(entity.Id)
	coveredEnd := keys.Start
	hasGap := false
	for _, measured := range ranges {
		if bytes.Compare(measured.StartKey, keys.End) >= 0 {
			break
		}
		hasGap = hasGap || bytes.Compare(measured.StartKey, coveredEnd) > 0
		coveredEnd = measured.EndKey
		usage := measured.Buckets[entity.Id]
		bucket.ObjectCount += usage.GetObjectCount()
		bucket.ObjectBytes += usage.GetObjectBytes()
		bucket.NoncurrentCount += usage.GetNoncurrentCount()
		bucket.NoncurrentBytes += usage.GetNoncurrentBytes()
		bucket.DeleteMarkerCount += usage.GetDeleteMarkerCount()
		bucket.PartBytes += usage.GetPartBytes()
		bucket.AgeSeconds = max(bucket.AgeSeconds, cluster.Duration(measured.AgeMs).Seconds())
	}
	bucket.Complete = !hasGap && !keys.Contains(coveredEnd)
	return bucket
}
