package replicator

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/destination"
)

// TargetIDHeader in a request for GetBucketReplication makes a gateway return the result of ReadTargetID in it, in hexadecimal.
const TargetIDHeader = "X-Tristore-Target-Id"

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
	input := &s3.GetBucketReplicationInput{Bucket: w.target.name}
	output, err := callRemote(ctx, w.target.client.GetBucketReplication, input)
	if err != nil {
		if getRemoteError(err).status/100 == 4 {
			err = nil
		}
		return false, err
	}
	namesSource := output.ReplicationConfiguration != nil && slices.ContainsFunc(output.ReplicationConfiguration.Rules, func(rule types.ReplicationRule) bool {
		return rule.Status == types.ReplicationRuleStatusEnabled && rule.Destination != nil && strings.HasSuffix(aws.ToString(rule.Destination.Bucket), ":"+w.bucket.Name)
	})
	if !namesSource || !w.writesExplicitOrigins() {
		return namesSource, nil
	}
	if output, err = callRemote(ctx, w.target.client.GetBucketReplication, input, withHeader(http.Header{TargetIDHeader: {"true"}}, nil)); err != nil {
		return false, fmt.Errorf("ask whether the target replicates to this bucket: %w", err)
	}
	return getResponseHeader(output.ResultMetadata).Get(TargetIDHeader) == strconv.FormatUint(w.bucket.Id, 16), nil
}
