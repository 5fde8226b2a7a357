package indexserver

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

var twoSiteQuery = replication.TwoSiteQuery[*indexpb.ReadBatch, *indexpb.Response]{
	Method:    rpc.NewMethod[replicationpb.SecondReadRequest, replicationpb.SecondReadResponse](320, "index.SecondRead", rpc.IndexNodes),
	NewQuery:  func() *indexpb.ReadBatch { return &indexpb.ReadBatch{} },
	NewResult: func() *indexpb.Response { return &indexpb.Response{} },
	Evaluate:  evaluateReads,
	Reconcile: reconcileResponses,
}

// precedesDeletion reports whether the result of read can justify the deletion of an extent or a bucket.
func precedesDeletion(read *indexpb.Read) bool {
	isSearch := read.Kind == indexpb.Read_SCAN_REFERENCES && len(read.ExtentIds) > 0
	return isSearch || read.Kind == indexpb.Read_REFERENCES || read.Kind == indexpb.Read_BUCKET_STATE
}

// readInTwoSites serves reads on which a deletion will rest. The client repeats those on which
// replicas in two sites do not agree.
func (s *Server) readInTwoSites(ctx context.Context, reads []*indexpb.Read) *indexpb.Response {
	response := newResponse(len(reads))
	var ranges sync.WaitGroup
	for _, share := range divideByRange(s.host, s.config.Transport.NodeID(), reads) {
		ranges.Go(func() {
			query := &indexpb.ReadBatch{}
			for _, i := range share.indexes {
				query.Reads = append(query.Reads, reads[i])
			}
			agreed, err := s.twoSiteReader.Read(ctx, share.descriptor.GroupId, query)
			if err != nil {
				s.config.Logger.Debug("index read in two sites failed", "range", share.descriptor.GroupId, "error", err)
				setStatus(response, share.indexes, indexpb.Status_UNKNOWN)
				return
			}
			s.metrics.reads.Add(float64(len(share.indexes)))
			for position, i := range share.indexes {
				response.Results[i] = agreed.Results[position]
				response.Results[i].Digest = agreed.Results[position].ComputeReadDigest(reads[i].Encode())
			}
		})
	}
	ranges.Wait()
	remainingBytes := maxResponseBytes
	for i, result := range response.Results {
		if remainingBytes <= 0 {
			response.Results[i] = &indexpb.Result{Status: indexpb.Status_OVERLOADED}
		}
		remainingBytes -= result.SizeVT()
	}
	addRoutes(s, reads, response)
	return response
}

func evaluateReads(view *replication.View, query *indexpb.ReadBatch) (*indexpb.Response, error) {
	response := newResponse(len(query.Reads))
	reader := rangestate.NewReader(view)
	remainingBytes := maxResponseBytes
	for i, read := range query.Reads {
		if err := readWithinBudget(reader, read, response.Results[i], &remainingBytes); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// readWithinBudget fills in result and subtracts its size from remainingBytes, unless those are used up.
func readWithinBudget(reader *rangestate.Reader, read *indexpb.Read, result *indexpb.Result, remainingBytes *int) error {
	if *remainingBytes <= 0 {
		result.Status = indexpb.Status_OVERLOADED
		return nil
	}
	if err := reader.Read(read, result); err != nil {
		return fmt.Errorf("%v of key %s: %w", read.Kind, indexkey.Format(read.Key), err)
	}
	*remainingBytes -= len(result.Row) + result.Details.SizeVT()
	return nil
}

func reconcileResponses(first, second *indexpb.Response) (*indexpb.Response, bool) {
	if len(first.Results) != len(second.Results) {
		return nil, false
	}
	first = first.CloneVT()
	second = second.CloneVT()
	for i := range first.Results {
		// Writes of unrelated keys move the end of a page, so two pages are compared up to the earlier end.
		truncatePage(first.Results[i].Details, second.Results[i].Details.GetNextKey())
		truncatePage(second.Results[i].Details, first.Results[i].Details.GetNextKey())
	}
	return first, first.EqualVT(second)
}

// truncatePage makes a page of references end at endKey, unless it ends earlier. An empty key is unbounded.
func truncatePage(page *indexpb.Details, endKey []byte) {
	if page == nil || len(endKey) == 0 || (len(page.NextKey) > 0 && bytes.Compare(page.NextKey, endKey) <= 0) {
		return
	}
	page.NextKey = endKey
	page.Keys = slices.DeleteFunc(page.Keys, func(key *indexpb.KeyReferences) bool {
		return bytes.Compare(indexkey.Encode(key.BucketId, key.Key), endKey) >= 0
	})
}
