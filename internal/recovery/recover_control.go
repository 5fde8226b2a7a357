package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

func (c *Client) recoverControl(ctx context.Context, declared declaration) (*Result, error) {
	const store = backup.ControlStore
	surveyed, lost, err := c.surveyLostSpans(ctx, declared, store, nil)
	if len(lost) == 0 {
		return nil, err
	}
	clusterID, err := c.findClusterID(ctx)
	if err != nil {
		return nil, err
	}
	c.reportProgress("control has lost its quorum")
	found, err := c.readCatalog(ctx, clusterID, store)
	if err != nil {
		return nil, err
	}
	clusterMap, mayMixHistories, err := c.readArchivedMap(ctx, found, surveyed)
	if err != nil {
		return nil, err
	}
	if err := found.inventory.CheckCompleteness(clusterMap); err != nil {
		return nil, err
	}
	if err := c.admitVoters(ctx, clusterMap, surveyed); err != nil {
		return nil, err
	}
	// The stores that had only lost their label are open now, and may have a quorum.
	voterIDs := clusterMap.Header.ControlNodes
	surveyed, lost, err = c.surveyLostSpans(ctx, declared, store, voterIDs)
	if len(lost) == 0 {
		return nil, err
	}
	if err := c.checkVoters(store, surveyed.isOpen, voterIDs); err != nil {
		return nil, err
	}
	job := restoreJob{declared: declared, store: store, clusterMap: clusterMap, surveyed: surveyed, votersByCell: map[uint32][]uint32{0: voterIDs}}
	job.mayMixHistories = mayMixHistories
	job.inventory = found.inventory
	if job.bases, err = c.chooseBases(surveyed, lost, found.manifests); err != nil {
		return nil, err
	}
	// A refusal must precede the fence, which is durable.
	dryRun := job
	dryRun.isDryRun = true
	if _, err := c.restoreSpans(ctx, dryRun); err != nil {
		return nil, err
	}
	running := c.surveyNodes(ctx, "", c.listNodeIDs(func(*clusterpb.Roles) bool { return true }))
	newestMap, err := c.readNewestMap(ctx, clusterMap, running)
	if err != nil {
		return nil, err
	}
	if err := c.fenceWriters(ctx, newestMap, running); err != nil {
		return nil, err
	}
	job.incarnation = surveyed.chooseIncarnation(found.manifests, max(clusterMap.Header.RecoveryIncarnation, newestMap.Header.RecoveryIncarnation))
	if err := c.reserveIncarnation(ctx, job); err != nil {
		return nil, err
	}
	return c.restoreSpans(ctx, job)
}

// readArchivedMap returns the newest state of each entity of the map, even if it follows a gap in the log.
// mayMixHistories reports evidence that the checkpoint or the log belongs to the history that a fork has discarded.
func (c *Client) readArchivedMap(ctx context.Context, found catalog, surveyed surveys) (clusterMap *cluster.Map, mayMixHistories bool, err error) {
	bases, err := c.chooseBases(surveyed, []*backuppb.KeySpan{{}}, found.manifests)
	if err != nil {
		return nil, false, err
	}
	source := baseReader{transport: c.transport, schema: backup.ControlSchema, inventory: found.inventory}
	listRowSpans := func(*backuppb.KeySpan) []replication.Span { return []replication.Span{state.GetMapSpan()} }
	request := historyRequest{
		baseReader: source, bases: bases, listRowSpans: listRowSpans, choice: historyChoice{timeMs: c.HistoryMs}, nowMs: time.Now().UnixMilli(),
		scratchFS: vfs.NewMem(), scratchDirectory: scratchDirectoryName,
	}
	err = withHistory(ctx, request, func(h *history) error {
		mayMixHistories = h.hasDiscardedBatch || h.chain == nil && !bases[0].IgnoresLog && slices.ContainsFunc(found.manifests, func(manifest *backuppb.Manifest) bool {
			return manifest.ForkVersion > h.bases[0].ForkVersion && !h.forks.isCheckpointDiscarded(manifest)
		})
		clusterMap, err = h.readMap(ctx)
		return err
	})
	return clusterMap, mayMixHistories, err
}

// readMap returns the map of a history of control, without the access keys and the master key.
func (h *history) readMap(ctx context.Context) (*cluster.Map, error) {
	// Each row is a MapUpdate with one entity, so their concatenation is the whole map.
	var encoded []byte
	err := h.scanLatest(ctx, h.bases[0], nil, state.GetMapSpan(), func(key, value []byte) {
		if !state.IsSecretRow(key) {
			encoded = append(encoded, value...)
		}
	})
	update := &clusterpb.MapUpdate{Version: 1}
	if err := errors.Join(err, update.UnmarshalVT(encoded)); err != nil {
		return nil, err
	}
	return cluster.NewEmptyMap().Apply(update)
}

// admitVoters lets the running control voters open their stores.
func (c *Client) admitVoters(ctx context.Context, clusterMap *cluster.Map, surveyed surveys) error {
	ctx, cancel := context.WithTimeout(ctx, storeOpenTimeout)
	defer cancel()
	for _, nodeID := range clusterMap.Header.ControlNodes {
		if surveyed[nodeID] == nil || surveyed.isOpen(nodeID) || surveyed[nodeID].Failure != "" {
			continue
		}
		request := &recoverypb.AdmitRequest{ClusterId: clusterMap.Header.ClusterId, IndexMountPoint: clusterMap.Nodes[nodeID].GetIndexMountPoint()}
		if _, err := admitMethod.Call(ctx, c.transport, nodeID, rpc.LaneMetadata, request); err != nil {
			return fmt.Errorf("node %s: %w", clusterMap.Nodes[nodeID].GetName(), err)
		}
	}
	return nil
}
