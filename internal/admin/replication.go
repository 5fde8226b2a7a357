package admin

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func (s *Service) verifyReplication(ctx context.Context, request adminapi.BucketRequest) (adminapi.Empty, error) {
	return adminapi.Empty{}, s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		bucket := m.FindBucket(request.Bucket).CloneVT()
		if bucket.GetReplication() == nil {
			return nil, fmt.Errorf("replication configuration of bucket %.64q: %w", request.Bucket, errNotFound)
		}
		bucket.Replication.ScanId++
		return &clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket}}, nil
	})
}
