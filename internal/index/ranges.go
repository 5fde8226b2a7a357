package index

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/splitpolicy"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

const listRangesTimeout = 5 * time.Second

// Split makes each of keys the first key of a range.
func (c *Client) Split(ctx context.Context, keys []Key) error {
	return c.split(ctx, encodeSorted(keys), indexpb.SplitRecord_MANUAL)
}

// Presplit is for index stores. It makes indexKey the first key of a range and, if that range is
// idle, asks for it to be in the cell and to be led by this node.
func (c *Client) Presplit(ctx context.Context, indexKey []byte, cellID uint32) error {
	if err := c.split(ctx, [][]byte{indexKey}, indexpb.SplitRecord_PRESPLIT); err != nil {
		return err
	}
	_, err := c.executeCommand(ctx, &indexpb.Mutation{
		Kind: indexpb.Mutation_MOVE, Key: indexKey, Arguments: &indexpb.Arguments{CellId: cellID, SplitReason: indexpb.SplitRecord_PRESPLIT},
	})
	return err
}

func (c *Client) split(ctx context.Context, sortedKeys [][]byte, reason indexpb.SplitRecord_Reason) error {
	for chunk := range slices.Chunk(sortedKeys, splitpolicy.MaxRangeCount-1) {
		err := c.visitKeyOwners(ctx, chunk, func(ctx context.Context, keys [][]byte) ([]byte, error) {
			result, err := c.executeCommand(ctx, &indexpb.Mutation{
				Kind: indexpb.Mutation_SPLIT, Key: keys[0], Arguments: &indexpb.Arguments{SplitKeys: keys, SplitReason: reason},
			})
			return result.GetDetails().GetNextKey(), err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Move assigns the range that owns key to a cell. Its replicas then move in the background.
func (c *Client) Move(ctx context.Context, key Key, cellID uint32) error {
	_, err := c.executeCommand(ctx, &indexpb.Mutation{Kind: indexpb.Mutation_MOVE, Key: key.encode(), Arguments: &indexpb.Arguments{CellId: cellID}})
	return err
}

// Locate returns the route of the range that owns key. The caller does not modify it.
func (c *Client) Locate(ctx context.Context, key Key) (*indexpb.Route, error) {
	result, err := c.read(ctx, &indexpb.Read{Kind: indexpb.Read_GET_EPOCH_FLOOR, Key: key.encode()})
	return result.GetDetails().GetRoute(), err
}

// ListRanges returns the status of every range that a reachable store knows, in key order. It is
// not a snapshot. A status comes from the range's leader if ReporterNodeId is the leader's.
func (c *Client) ListRanges(ctx context.Context) ([]*indexpb.RangeStatus, error) {
	return c.listRanges(ctx, &indexpb.ListRangesRequest{})
}

// ListRoutes returns the routes of ListRanges. The stores answer it without reading their files.
func (c *Client) ListRoutes(ctx context.Context) ([]*indexpb.Route, error) {
	statuses, err := c.listRanges(ctx, &indexpb.ListRangesRequest{RoutesOnly: true})
	routes := make([]*indexpb.Route, len(statuses))
	for i, status := range statuses {
		routes[i] = status.Route
	}
	return routes, err
}

// listRanges asks the leaders, and then all replicas about the span in which the leaders' reports do not fit together.
func (c *Client) listRanges(ctx context.Context, request *indexpb.ListRangesRequest) ([]*indexpb.RangeStatus, error) {
	request.OmitsIdleFollowers = c.config.Source.Map().Supports(release.SpanLookups)
	reports := rangeReports{}
	nodeIDs, err := c.collectReports(ctx, c.listLiveStores(), request, reports)
	if span, found := reports.findIncompleteSpan(); found && request.OmitsIdleFollowers && len(nodeIDs) > 0 {
		_, err = c.collectReports(ctx, nodeIDs, &indexpb.ListRangesRequest{RoutesOnly: request.RoutesOnly, StartKey: span.Start, EndKey: span.End}, reports)
	}
	if len(reports) == 0 && err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	var statuses []*indexpb.RangeStatus
	for _, startKey := range slices.Sorted(maps.Keys(reports)) {
		statuses = append(statuses, mergeReports(reports[startKey]))
	}
	return statuses, nil
}

func (c *Client) listLiveStores() (nodeIDs []uint32) {
	for _, node := range c.config.Source.Map().Nodes {
		if node.Roles.GetIndex() && !node.Down && node.State != clusterpb.Node_REMOVED {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	return nodeIDs
}

// rangeReports has the latest report of each store, by the start key of the range.
type rangeReports map[string][]*indexpb.RangeStatus

func (r rangeReports) addReport(report *indexpb.RangeStatus) {
	startKey := string(report.Route.GetStartKey())
	r[startKey] = append(slices.DeleteFunc(r[startKey], func(other *indexpb.RangeStatus) bool { return other.ReporterNodeId == report.ReporterNodeId }), report)
}

// findIncompleteSpan returns the smallest span outside of which the leaders' reports cover each key once.
func (r rangeReports) findIncompleteSpan() (span indexkey.Span, found bool) {
	var previous *indexpb.Route // Nil before the first range.
	includeGap := func(end []byte) {
		if !found {
			span.Start, found = previous.GetStartKey(), true
		}
		span.End = end
	}
	for _, startKey := range slices.Sorted(maps.Keys(r)) {
		report := slices.MaxFunc(r[startKey], compareFreshness)
		if report.ReporterNodeId != report.Route.GetLeaderNodeId() {
			continue
		}
		if startKey != string(previous.GetEndKey()) {
			includeGap(report.Route.EndKey)
		}
		previous = report.Route
	}
	if previous == nil || len(previous.EndKey) > 0 {
		includeGap(nil)
	}
	return span, found
}

// collectReports returns those of nodeIDs that have answered, and the error of any other.
func (c *Client) collectReports(ctx context.Context, nodeIDs []uint32, request *indexpb.ListRangesRequest, reports rangeReports) (answeredIDs []uint32, lastErr error) {
	ctx, cancel := context.WithTimeout(ctx, listRangesTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, nodeID := range nodeIDs {
		calls.Go(func() {
			response, err := c.listStoreRanges(ctx, nodeID, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				lastErr = err
				return
			}
			answeredIDs = append(answeredIDs, nodeID)
			for _, report := range response.Ranges {
				reports.addReport(report)
			}
		})
	}
	calls.Wait()
	return answeredIDs, lastErr
}

// listStoreRanges needs no relay for routes, which every replica has.
func (c *Client) listStoreRanges(ctx context.Context, targetID uint32, request *indexpb.ListRangesRequest) (*indexpb.RangeStatusList, error) {
	call := func(ctx context.Context, nodeID uint32) (*indexpb.RangeStatusList, error) {
		if nodeID != targetID {
			relayed := request.CloneVT()
			relayed.TargetNodeId = targetID
			return indexpb.ListRangesMethod.Call(ctx, c.config.Transport, nodeID, rpc.LaneMetadata, relayed)
		}
		return indexpb.ListRangesMethod.Call(ctx, c.config.Transport, nodeID, rpc.LaneMetadata, request)
	}
	if request.RoutesOnly {
		return call(ctx, targetID)
	}
	return cluster.CallWithRelay(ctx, c.config.Source.Map(), c.config.Transport, targetID, call)
}

// mergeReports returns the freshest report on a range, with the reads that the other replicas have served.
func mergeReports(reports []*indexpb.RangeStatus) *indexpb.RangeStatus {
	merged := slices.MaxFunc(reports, compareFreshness)
	for _, report := range reports {
		if report == merged {
			continue
		}
		merged.ReadsPerSecond += report.ReadsPerSecond
		for _, prefix := range report.HotPrefixes {
			addPrefixReads(merged, prefix)
		}
	}
	return merged
}

// addPrefixReads adds the reads of added to the first prefix of status that covers it, or to a new one.
func addPrefixReads(status *indexpb.RangeStatus, added *indexpb.HotPrefix) {
	i := slices.IndexFunc(status.HotPrefixes, func(known *indexpb.HotPrefix) bool { return bytes.HasPrefix(added.Prefix, known.Prefix) })
	if i >= 0 {
		status.HotPrefixes[i].ReadsPerSecond += added.ReadsPerSecond
	} else if added.ReadsPerSecond > 0 {
		status.HotPrefixes = append(status.HotPrefixes, &indexpb.HotPrefix{Prefix: added.Prefix, ReadsPerSecond: added.ReadsPerSecond})
	}
}

func compareFreshness(a, b *indexpb.RangeStatus) int {
	getLeaderTerm := func(status *indexpb.RangeStatus) uint64 {
		if status.ReporterNodeId != status.Route.GetLeaderNodeId() {
			return 0
		}
		return status.Route.GetTerm()
	}
	return cmp.Or(cmp.Compare(a.Route.GetGeneration(), b.Route.GetGeneration()), cmp.Compare(getLeaderTerm(a), getLeaderTerm(b)))
}
