package indexserver

import (
	"context"
	"errors"
	"time"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// maxFollowingRoutes bounds the routes that a store volunteers.
const maxFollowingRoutes = 32

// keyed is a mutation or a read.
type keyed interface{ GetKey() []byte }

// rangeShare is the part of a request that one range serves.
type rangeShare struct {
	descriptor *replication.Descriptor
	isLeader   bool
	indexes    []int // Into the request and the response.
}

// newResponse returns a response in which every result is WRONG_OWNER.
func newResponse(resultCount int) *indexpb.Response {
	results := make([]indexpb.Result, resultCount)
	response := &indexpb.Response{Results: make([]*indexpb.Result, resultCount)}
	for i := range results {
		results[i].Status = indexpb.Status_WRONG_OWNER
		response.Results[i] = &results[i]
	}
	return response
}

func setStatus(response *indexpb.Response, indexes []int, status indexpb.Status) {
	for _, i := range indexes {
		response.Results[i].Status = status
	}
}

// divideByRange returns the shares of the ranges that nodeID, the host's node, leads or is about to lead.
func divideByRange[Item keyed](host *replication.Host, nodeID uint32, items []Item) []*rangeShare {
	return divideByReplica(host, items, func(status replication.ReplicaStatus) bool { return status.IsLeader || status.LeaderNodeID == nodeID })
}

// divideByReplica returns the shares of the local replicas that match canServe.
func divideByReplica[Item keyed](host *replication.Host, items []Item, canServe func(replication.ReplicaStatus) bool) []*rangeShare {
	var shares []*rangeShare
	sharesByID := make(map[uint64]*rangeShare)
	for i, item := range items {
		status, found := host.Lookup(item.GetKey())
		if !found || !canServe(status) {
			continue
		}
		share := sharesByID[status.Descriptor.GroupId]
		if share == nil {
			share = &rangeShare{descriptor: status.Descriptor, isLeader: status.IsLeader}
			sharesByID[status.Descriptor.GroupId] = share
			shares = append(shares, share)
		}
		share.indexes = append(share.indexes, i)
	}
	return shares
}

// addRoutes tells the client what this store knows about the keys that it did not serve.
func addRoutes[Item keyed](s *Server, items []Item, response *indexpb.Response) {
	var keys [][]byte
	for i, result := range response.Results {
		if result.Status == indexpb.Status_WRONG_OWNER {
			keys = append(keys, items[i].GetKey())
		}
	}
	response.Routes = append(findRoutes(s.host, keys), s.listChildRoutes(keys)...)
}

// addFollowingRoutes adds the routes of the ranges in which a scan of span continues after result,
// if it has left the range of span.Start, so that the client can address them concurrently.
func addFollowingRoutes(host *replication.Host, span indexkey.Span, result *indexpb.Result, response *indexpb.Response) {
	nextKey := result.Details.GetNextKey()
	if len(nextKey) == 0 || !span.Contains(nextKey) {
		return
	}
	if status, found := host.Lookup(nextKey); found && status.Descriptor.ContainsKey(span.Start) {
		return
	}
	for _, status := range host.ListReplicasFrom(nextKey, maxFollowingRoutes) {
		if span.Contains(status.Descriptor.StartKey) {
			response.Routes = append(response.Routes, buildRoute(status))
		}
	}
}

func findRoutes(host *replication.Host, keys [][]byte) []*indexpb.Route {
	var routes []*indexpb.Route
	isIncluded := make(map[uint64]bool)
	for _, key := range keys {
		if status, found := host.Lookup(key); found && !isIncluded[status.Descriptor.GroupId] {
			isIncluded[status.Descriptor.GroupId] = true
			routes = append(routes, buildRoute(status))
			if !status.IsLeader {
				// A request makes a quiescent follower verify that its leader still leads.
				host.ReadIndexAsync(status.Descriptor.GroupId, func(error) {})
			}
		}
	}
	return routes
}

func buildRoute(status replication.ReplicaStatus) *indexpb.Route {
	descriptor := status.Descriptor
	route := &indexpb.Route{
		RangeId: descriptor.GroupId, Generation: descriptor.Generation, StartKey: descriptor.StartKey, EndKey: descriptor.EndKey,
		LeaderNodeId: status.LeaderNodeID, Term: status.Term,
	}
	for _, replica := range descriptor.Replicas {
		route.NodeIds = append(route.NodeIds, replica.NodeId)
	}
	return route
}

func (s *Server) handleLookup(_ context.Context, request *indexpb.LookupRequest) (*indexpb.Response, error) {
	response := &indexpb.Response{Routes: findRoutes(s.host, request.Keys)}
	if request.IncludeFollowing && len(request.Keys) > 0 {
		for _, status := range s.host.ListReplicasFrom(request.Keys[0], maxFollowingRoutes) {
			response.Routes = append(response.Routes, buildRoute(status))
		}
	}
	if request.SpanRouteLimit > 0 {
		remainingBytes := maxResponseBytes
		for _, status := range listReplicasInSpan(s.host, indexkey.Span{Start: request.SpanStartKey, End: request.SpanEndKey}, int(request.SpanRouteLimit)) {
			route := buildRoute(status)
			if remainingBytes -= route.SizeVT(); remainingBytes < 0 {
				break
			}
			response.Routes = append(response.Routes, route)
		}
	}
	return response, nil
}

// listReplicasInSpan returns the first maxCount replicas that overlap span, in key order.
func listReplicasInSpan(host *replication.Host, span indexkey.Span, maxCount int) []replication.ReplicaStatus {
	const pageSize = 256
	var replicas []replication.ReplicaStatus
	if first, found := host.Lookup(span.Start); found {
		replicas = append(replicas, first)
	}
	for key := indexkey.Successor(span.Start); ; {
		page := host.ListReplicasFrom(key, pageSize)
		for _, replica := range page {
			if len(replicas) >= maxCount || !span.Contains(replica.Descriptor.StartKey) {
				return replicas
			}
			replicas = append(replicas, replica)
		}
		if len(page) == 0 {
			return replicas
		}
		key = indexkey.Successor(page[len(page)-1].Descriptor.StartKey)
	}
}

// startReplyTimer returns a timer that fires shortly before the client's timeout, so that a range
// without a quorum does not cost the client the results of the other ranges.
func startReplyTimer(ctx context.Context) *time.Timer { return time.NewTimer(computeReplyTimeout(ctx)) }

func computeReplyTimeout(ctx context.Context) time.Duration {
	const defaultTimeout = 10 * time.Second
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return defaultTimeout
	}
	return time.Until(deadline) * 3 / 4
}

// convertError converts the error of a proposal or a ReadIndex request.
func convertError(err error) indexpb.Status {
	switch {
	case errors.Is(err, replication.ErrOutcomeUnknown):
		return indexpb.Status_UNKNOWN
	case errors.Is(err, replication.ErrOverloaded):
		return indexpb.Status_OVERLOADED
	default:
		return indexpb.Status_WRONG_OWNER
	}
}
