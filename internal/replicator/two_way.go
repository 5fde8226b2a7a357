package replicator

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/object"
)

// TargetIDHeader has a bucket's name in a request for GetBucketVersioning, which the key of every destination may send. If
// HasTargetName holds, a gateway returns the result of ReadTargetID in that header, in hexadecimal.
const TargetIDHeader = "X-Tristore-Target-Id"

// CopyHeader in a request tells a gateway that a replication has sent the upload.
const CopyHeader = "X-Tristore-Copy"

// MarkClientOrigin returns the stored headers for a client's upload into a replicated bucket. If they repeat the origin of a copy,
// the mark keeps a replication in each direction from taking that upload for its own. A backup that is moved there stays restorable.
func MarkClientOrigin(headers []object.Header) []object.Header {
	index := slices.IndexFunc(headers, func(header object.Header) bool { return strings.EqualFold(header.Name, originHeader) })
	if index < 0 {
		return headers
	}
	first, remainder, hasRemainder := strings.Cut(headers[index].Value, ",")
	fields := strings.Fields(first)
	if parsed, _ := parseOrigin(first); parsed == nil || parsed.isRepeatedByClient || len(fields) < originFieldCount {
		return headers
	}
	headers = slices.Clone(headers)
	if headers[index].Value = strings.Join(slices.Insert(fields, originFieldCount, clientField), " "); hasRemainder {
		headers[index].Value += "," + remainder
	}
	return headers
}

// isOwnCopy is false for a version of the target's clients. Only in a two-way replication does that include one with the mark of MarkClientOrigin.
func (c *comparison) isOwnCopy(ctx context.Context, version *remoteVersion) (bool, error) {
	if isCopy := c.backup.isCopy(version); !isCopy || !version.origin.isRepeatedByClient {
		return isCopy, nil
	}
	isTwoWay, err := c.isTwoWay(ctx)
	return !isTwoWay, err
}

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
