package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/jobs/jobspb"
	"github.com/tristore/tristore/internal/replicator"
	"github.com/tristore/tristore/internal/timing"
)

const reportPollInterval = 100 * time.Millisecond

// verifyReplication returns once no gateway reports the former verification, whose result would pass for that of the new one.
func (s *Service) verifyReplication(ctx context.Context, request adminapi.BucketRequest) (adminapi.Empty, error) {
	var bucket *clusterpb.Bucket
	err := s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		if bucket = m.FindBucket(request.Bucket).CloneVT(); bucket.GetReplication() == nil {
			return nil, fmt.Errorf("replication configuration of bucket %.64q: %w", request.Bucket, errNotFound)
		}
		bucket.Replication.ScanId++
		return &clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket}}, nil
	})
	isFormer := func(report *jobspb.JobReport) bool { return replicator.IsFormerScan(report.Id, bucket) }
	for err == nil && slices.ContainsFunc(s.collectJobReports(ctx), isFormer) {
		if !timing.Sleep(ctx, reportPollInterval) {
			err = fmt.Errorf("the verification has started, and a gateway still reports the former one: %w", ctx.Err())
		}
	}
	return adminapi.Empty{}, err
}
