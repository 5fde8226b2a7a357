package indexserver

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

var crossCheckMethod = rpc.NewMethod[replicationpb.CrossCheckRequest, replicationpb.CrossCheckResponse](321, "index.CrossCheck", rpc.IndexNodes)

// readWithCrossCheck fills in the results of share that a second replica confirms. The client repeats the other reads.
func (b *readBatch) readWithCrossCheck(ctx context.Context, share *rangeShare) {
	queries := make([][]byte, len(share.indexes))
	for j, i := range share.indexes {
		queries[j] = b.request.Reads[i].Encode()
	}
	unconfirmed, err := b.server.crossChecker.Read(ctx, share.descriptor.GroupId, queries, func(view *replication.View, positions []int) ([]uint64, error) {
		indexes := make([]int, len(positions))
		for k, j := range positions {
			indexes[k] = share.indexes[j]
		}
		if err := b.readRows(view, indexes); err != nil {
			return nil, err
		}
		digests := make([]uint64, len(positions))
		for k, j := range positions {
			if result := b.response.Results[indexes[k]]; result.Status.NeedsDigest() {
				result.Digest = result.ComputeReadDigest(queries[j])
				digests[k] = result.Digest
			}
		}
		return digests, nil
	})
	if err != nil {
		b.server.config.Logger.Debug("cross-check of index reads failed", "range", share.descriptor.GroupId, "error", err)
	}
	for _, j := range unconfirmed {
		b.response.Results[share.indexes[j]] = &indexpb.Result{Status: indexpb.Status_WRONG_OWNER}
	}
}

// digestReads is the second replica's part of readWithCrossCheck.
func digestReads(view *replication.View, queries [][]byte) ([]uint64, error) {
	reader := rangestate.NewReader(view)
	digests := make([]uint64, len(queries))
	for i, query := range queries {
		var read indexpb.Read
		var result indexpb.Result
		if err := read.UnmarshalVT(query); err != nil {
			return nil, fmt.Errorf("decode read %d of a cross-check: %w", i, err)
		}
		if err := reader.Read(&read, &result); err != nil {
			return nil, err
		}
		digests[i] = result.ComputeReadDigest(query)
	}
	return digests, nil
}

// needsCrossCheck reports whether one of results has a digest, and can depend on a row of its key. The success of an
// unconditional write depends only on the range's epoch floor and the bucket's state, which clusterMap can confirm instead.
func needsCrossCheck(clusterMap *cluster.Map, mutations []*indexpb.Mutation, results []indexpb.Result) bool {
	for i, mutation := range mutations {
		isUnconditional := (mutation.Kind == indexpb.Mutation_PUT || mutation.Kind == indexpb.Mutation_DELETE) && mutation.Arguments == nil
		if results[i].Digest != 0 && (!isUnconditional || results[i].Status != indexpb.Status_OK || !isSuccessExpected(clusterMap, mutation)) {
			return true
		}
	}
	return false
}

// isSuccessExpected reports whether clusterMap has no reason for a range to refuse an unconditional write, or to give it a version.
// The collector raises an epoch floor only above a collectable epoch.
func isSuccessExpected(clusterMap *cluster.Map, mutation *indexpb.Mutation) bool {
	bucket := clusterMap.Buckets[indexkey.BucketID(mutation.Key)]
	isPlainBucket := bucket.GetState() == clusterpb.Bucket_ACTIVE && bucket.GetVersioning() == clusterpb.Versioning_VERSIONING_OFF
	return clusterMap.Version != 0 && mutation.Epoch > clusterMap.Header.CollectableEpoch && isPlainBucket
}

// crossCheckEntry fails with replication.ErrOutcomeUnknown unless a second replica has the same results.
func (s *Server) crossCheckEntry(ctx context.Context, rangeID, entryIndex uint64) error {
	if err := s.crossChecker.CheckOutcome(ctx, rangeID, entryIndex); err != nil {
		s.config.Logger.Debug("cross-check of an index entry failed", "range", rangeID, "error", err)
		return replication.ErrOutcomeUnknown
	}
	return nil
}
