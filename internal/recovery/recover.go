package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

// Recover restores control if it has lost its quorum, and then the index ranges that have. It returns when the
// cluster serves again. After an error it can be repeated, and continues with what is still lost.
// lostNodeNames are silent nodes whose stores the operator declares lost.
func (c *Client) Recover(ctx context.Context, lostNodeNames ...string) (Report, error) {
	lostNodeIDs, err := c.findNodeIDs(lostNodeNames)
	if err != nil {
		return Report{}, err
	}
	return c.startIncarnation(ctx, declaration{lostNodeIDs: lostNodeIDs})
}

// waitForCheckpoints returns once every recovered key has a checkpoint of its incarnation. Until then, another recovery
// would begin from the abandoned history.
func (c *Client) waitForCheckpoints(ctx context.Context) error {
	quiet := *c
	quiet.progress = io.Discard
	for _, store := range []string{backup.ControlStore, backup.IndexStore} {
		pending := c.surveyStores(ctx, store).assignNewestDescriptors()
		for interval := pollInterval; ; interval = min(2*interval, storeOpenTimeout) {
			found, err := quiet.readCatalog(ctx, c.control.Map().Header.ClusterId, store)
			manifests := backuppb.IndexManifests(found.manifests)
			pending = slices.DeleteFunc(pending, func(newest backup.Assignment[*replication.Descriptor]) bool {
				checkpoints := backup.AssignKeys(newest.Span, manifests.Find(newest.Span), (*backuppb.Manifest).GetSpan)
				return !slices.ContainsFunc(checkpoints, func(checkpoint backup.Assignment[*backuppb.Manifest]) bool {
					return replication.GetIncarnation(checkpoint.Candidate.GetPosition().GetGeneration()) < replication.GetIncarnation(newest.Candidate.GetGeneration())
				})
			})
			if len(pending) == 0 {
				break
			}
			if !timing.Sleep(ctx, interval) {
				return fmt.Errorf("the recovered %s keys %s have no checkpoint: %w", store, FormatSpan(pending[0].Span), errors.Join(ctx.Err(), err))
			}
		}
	}
	return nil
}

func (c *Client) waitUntilServing(ctx context.Context) error {
	// A floor of zero changes nothing, but needs a linearizable read of every range.
	for c.index.RaiseEpochFloorEverywhere(ctx, 0) != nil {
		if !timing.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	clusterMap, err := c.control.WaitForMap(ctx, func(clusterMap *cluster.Map) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(clusterMap.Groups)), cluster.AcceptsExtents)
	})
	// A gateway with an older map would write with an epoch that the new ranges reject.
	isBehind := func(survey *recoverypb.Survey) bool { return survey.MapVersion < clusterMap.Version }
	for deadline := time.Now().Add(storeOpenTimeout); err == nil && time.Now().Before(deadline); err = ctx.Err() {
		timing.Sleep(ctx, pollInterval)
		gateways := c.surveyNodes(ctx, "", c.listNodeIDs((*clusterpb.Roles).GetGateway))
		if !slices.ContainsFunc(slices.Collect(maps.Values(gateways)), isBehind) {
			return ctx.Err()
		}
	}
	return err
}

// findClusterID returns the cluster of more than half of the storage nodes that answer, which must be in two sites.
// Whether their drives suffice is checked against the map.
func (c *Client) findClusterID(ctx context.Context) (uint64, error) {
	nodeIDs := c.listNodeIDs((*clusterpb.Roles).GetStorage)
	surveyed := c.surveyNodes(ctx, "", nodeIDs)
	voterSites := map[uint64][]uint32{}
	for _, member := range c.nodes {
		if clusterID := surveyed[member.Id].GetClusterId(); clusterID != 0 {
			voterSites[clusterID] = append(voterSites[clusterID], member.Site)
		}
	}
	for clusterID, sites := range voterSites {
		if 2*len(sites) > len(surveyed) && slices.Min(sites) != slices.Max(sites) {
			return clusterID, nil
		}
	}
	return 0, fmt.Errorf("%d of %d storage nodes answer, expected that most of them, in at least two sites, have the drives of one cluster", len(surveyed), len(nodeIDs))
}

// surveyLostSpans waits for the stores of awaitedNodeIDs, and returns the second of two surveys that both find lost keys,
// with their surviving replicas at the same positions. One survey is not atomic, so it could miss a range that moves
// between cells, and just after a loss the survivors still apply entries.
func (c *Client) surveyLostSpans(ctx context.Context, declared declaration, store string, awaitedNodeIDs []uint32) (surveys, []*backuppb.KeySpan, error) {
	var previous surveys
	for {
		current := c.waitForStores(ctx, store, awaitedNodeIDs)
		lost, err := c.findLostSpans(declared, store, current)
		if err := cmp.Or(ctx.Err(), err); err != nil || len(lost) == 0 {
			return current, nil, err
		}
		positions := current.mapSurvivorPositions(lost)
		if previous != nil && maps.EqualFunc(previous.mapSurvivorPositions(lost), positions, (*backuppb.Position).EqualVT) {
			return current, lost, nil
		}
		if len(positions) > 0 {
			timing.Sleep(ctx, pollInterval)
		}
		previous = current
	}
}
