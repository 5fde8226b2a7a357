package replicator

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/destination"
)

// TargetIDHeader has a bucket's name in a request for GetBucketVersioning, which the key of every destination may send. If
// HasTargetName holds, a gateway returns the result of ReadTargetID in that header, in hexadecimal.
const TargetIDHeader = "X-Tristore-Target-Id"

// HasTargetName reports whether an enabled rule replicates bucket to one with name.
func HasTargetName(bucket *clusterpb.Bucket, name string) bool {
	return bucket.Replication.GetTargetBucket() == name &&
		slices.ContainsFunc(bucket.Replication.GetRules(), func(rule *clusterpb.ReplicationRule) bool { return rule.Filter.Enabled })
}

// ReadTargetID asks the target of bucket for its BucketIDHeader. It returns zero for another service, or a removed destination.
func (s *Service) ReadTargetID(ctx context.Context, bucket *clusterpb.Bucket) (uint64, error) {
	if findDestination(s.Source.Map(), bucket) == nil {
		return 0, nil
	}
	opened, err := s.Destinations.Open(destination.ParseARN(bucket.Replication.Role), bucket.Owner)
	if err != nil {
		return 0, err
	}
	target, err := s.newTarget(opened, bucket)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	if err := target.checkVersioning(ctx); target.traits.Load() == nil {
		return 0, err
	}
	return target.traits.Load().bucketID, nil
}

// isTwoWay reports whether the target is in a tristore cluster, and replicates to the source. A third bucket can have the
// source's name, so its ID decides, once the source's gateways send that.
func (w *worker) isTwoWay(ctx context.Context) (bool, error) {
	if w.traits.bucketID == 0 {
		return false, nil
	}
	input := &s3.GetBucketVersioningInput{Bucket: w.target.name}
	output, err := callRemote(ctx, w.target.client.GetBucketVersioning, input, withHeader(http.Header{TargetIDHeader: {w.bucket.Name}}, nil))
	if err != nil {
		return false, fmt.Errorf("ask whether the target replicates to this bucket: %w", err)
	}
	targetID := getResponseHeader(output.ResultMetadata).Get(TargetIDHeader)
	return targetID == strconv.FormatUint(w.bucket.Id, 16) || targetID != "" && !w.writesExplicitOrigins(), nil
}
