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
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/splitpolicy"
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

func (c *Client) listRanges(ctx context.Context, request *indexpb.ListRangesRequest) ([]*indexpb.RangeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, listRangesTimeout)
	defer cancel()
	var (
		calls      sync.WaitGroup
		mutex      sync.Mutex
		byStartKey = make(map[string][]*indexpb.RangeStatus)
		lastErr    error
	)
	for _, node := range c.config.Source.Map().Nodes {
		if !node.Roles.GetIndex() || node.Down || node.State == clusterpb.Node_REMOVED {
			continue
		}
		calls.Go(func() {
			response, err := c.listStoreRanges(ctx, node.Id, request)
			mutex.Lock()
			defer mutex.Unlock()
			lastErr = cmp.Or(err, lastErr)
			for _, status := range response.GetRanges() {
				startKey := string(status.Route.GetStartKey())
				byStartKey[startKey] = append(byStartKey[startKey], status)
			}
		})
	}
	calls.Wait()
	if len(byStartKey) == 0 && lastErr != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, lastErr)
	}
	var statuses []*indexpb.RangeStatus
	for _, startKey := range slices.Sorted(maps.Keys(byStartKey)) {
		statuses = append(statuses, mergeReports(byStartKey[startKey]))
	}
	return statuses, nil
}

// listStoreRanges needs no relay for routes, which every replica has.
func (c *Client) listStoreRanges(ctx context.Context, targetID uint32, request *indexpb.ListRangesRequest) (*indexpb.RangeStatusList, error) {
	call := func(ctx context.Context, nodeID uint32) (*indexpb.RangeStatusList, error) {
		if nodeID != targetID {
			return indexpb.ListRangesMethod.Call(ctx, c.config.Transport, nodeID, rpc.LaneMetadata, &indexpb.ListRangesRequest{TargetNodeId: targetID})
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
