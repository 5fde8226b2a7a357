package recovery

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

// restoration is one call of restoreGroups.
type restoration struct {
	*Service
	host     *replication.Host
	request  *recoverypb.RestoreRequest
	response *recoverypb.RestoreResponse
	// inventory has the recovery extents, also for a base that ignores the log.
	inventory archive.Inventory
	// secretErr is that of the first row that could not be decrypted.
	secretErr error
}

func (s *Service) restoreGroups(ctx context.Context, request *recoverypb.RestoreRequest) (*recoverypb.RestoreResponse, error) {
	store, host, err := s.findHost(request.Store)
	if err != nil || request.Template == nil || len(request.PlacementGroups) == 0 {
		return nil, cmp.Or(err, errors.New("the request has no template or no placement_groups"))
	}
	if !s.isRestoring.CompareAndSwap(false, true) {
		return nil, errConcurrentRecovery
	}
	defer s.isRestoring.Store(false)
	defer s.restoredRowCount.Store(0)
	r := &restoration{Service: s, host: host, request: request, response: &recoverypb.RestoreResponse{}}
	schema := store.Backup.Schema()
	inventory, err := r.listInventory(ctx, 0, schema.LogKind, cluster.CheckpointExtent, cluster.CatalogExtent)
	if err != nil {
		return nil, err
	}
	r.inventory = inventory
	source := baseReader{transport: s.config.Transport, schema: schema, cipher: s.config.Cipher}
	err = r.restoreBases(ctx, source, slices.DeleteFunc(slices.Clone(request.Bases), func(base *recoverypb.Base) bool { return !base.IgnoresLog }))
	if err == nil {
		source.inventory = inventory
		err = r.restoreBases(ctx, source, slices.DeleteFunc(slices.Clone(request.Bases), (*recoverypb.Base).GetIgnoresLog))
	}
	s.config.Logger.Warn("an operator recovered metadata from the data drives", "store", request.Store, "result", r.response, "error", err)
	if fork, isFork := errors.AsType[*ForkError](err); isFork {
		r.response.Heads = fork.Heads
		return r.response, nil
	}
	return r.response, err
}

func (r *restoration) restoreBases(ctx context.Context, source baseReader, bases []*recoverypb.Base) error {
	if len(bases) == 0 {
		return nil
	}
	request := historyRequest{
		baseReader: source, bases: bases, listRowSpans: source.schema.ListRowSpans, choice: historyChoice{timeMs: r.request.HistoryMs}, nowMs: r.request.NowMs,
		scratchFS: r.config.FS, scratchDirectory: filepath.Join(r.config.Directory, scratchDirectoryName),
		storageNodeIDs: r.listStorageNodeIDs(), clusterID: r.request.Template.ClusterId,
	}
	return withHistory(ctx, request, func(h *history) error {
		if err := h.checkRequiredPositions(); err != nil {
			return err
		}
		r.response.PointMs, r.response.GapIntervals = h.assessLog()
		for _, gap := range r.response.GapIntervals {
			r.response.Gaps = append(r.response.Gaps, gap.Span)
		}
		if err := r.checkUndecodableStripes(ctx, h); err != nil {
			return err
		}
		// The rows of control depend on each other. The counter after a gap would hide the extents allocated in it.
		if r.request.Store == backup.ControlStore && len(r.response.Gaps) > 0 {
			h.endAtFirstGap()
		}
		if err := r.checkCallerVersion(ctx, h); err != nil {
			return err
		}
		r.response.MayMixHistories = h.forks.isAmbiguous || h.chain != nil && h.chain.hasUnprovedSurvivor
		r.response.HasDiscardedChanges = h.hasDiscardedChanges || h.chain != nil && h.chain.hasDiscardedWrites
		for _, base := range h.bases {
			for _, keys := range h.listGroupSpans(base) {
				if err := r.restoreGroup(ctx, h, base, keys); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// checkCallerVersion refuses a restoration of control by a command that is too old for the archived map. The node may
// have no other map. Before a restoration of the index, control has refused such a command.
func (r *restoration) checkCallerVersion(ctx context.Context, h *history) error {
	if r.request.Store != backup.ControlStore {
		return nil
	}
	archivedMap, err := h.readMap(ctx)
	if err != nil {
		return err
	}
	return control.CheckAdministratorVersion(archivedMap, rpc.IdentityFromContext(ctx))
}

func (r *restoration) listStorageNodeIDs() (nodeIDs []uint32) {
	for _, member := range r.request.StorageNodes {
		nodeIDs = append(nodeIDs, member.Id)
	}
	return nodeIDs
}

func (r *restoration) listInventory(ctx context.Context, afterSequence uint64, kinds ...cluster.ExtentKind) (archive.Inventory, error) {
	inventory := archive.ListInventory(ctx, drive.NewClient(r.config.Transport), r.listStorageNodeIDs(), r.request.Template.ClusterId, afterSequence, kinds...)
	return inventory, cmp.Or(ctx.Err(), inventory.CheckGroups(r.request.PlacementGroups))
}

func (r *restoration) restoreGroup(ctx context.Context, h *history, base *recoverypb.Base, keys *backuppb.KeySpan) error {
	spec := replication.RestoreSpec{Descriptor: r.request.Template.CloneVT()}
	spec.Descriptor.StartKey = keys.Start
	spec.Descriptor.EndKey = keys.End
	if base.IgnoresLog {
		spec.ChangeDigest = base.Digest
	} else if h.lastPosition == nil { // Otherwise the rows end before the history does.
		spec.ChangeDigest = h.findChainEnd(keys).digest
	}
	var secretCipher *backup.SecretCipher
	if r.request.Store == backup.ControlStore {
		secretCipher = r.config.Cipher
		spec.Descriptor.GroupId = control.GroupID
		spec.Finish = func(batch *replication.Batch) error { return r.finishControl(ctx, batch) }
	} else {
		spec.Descriptor.GroupId = max(rand.Uint64(), 1)
		spec.Finish = func(batch *replication.Batch) error {
			rangestate.WriteRecoveredFloor(batch, r.request.EpochFloor)
			if slices.ContainsFunc(r.response.Gaps, keys.Overlaps) {
				if err := rangestate.RepairRowsAfterGap(batch); err != nil {
					return err
				}
			}
			clusterMap, err := r.config.Source.RefreshMap(ctx)
			if err != nil {
				return err
			}
			return cmp.Or(rangestate.WriteRecoveredConfigurations(batch, clusterMap.Buckets), ctx.Err())
		}
	}
	spec.ScanRows = func(span replication.Span, set func(key, value []byte)) error {
		return h.scanLatest(ctx, base, keys, span, func(key, value []byte) {
			value, err := secretCipher.DecryptRow(key, value)
			if err != nil {
				r.discardSecretRow(key, err)
				return
			}
			set(key, value)
			r.response.RowCount++
		})
	}
	if r.request.IsDryRun {
		return r.checkKeyFiles(ctx, spec)
	}
	if err := r.host.RestoreGroup(spec); err != nil {
		return err
	}
	r.response.GroupCount++
	r.restoredRowCount.Store(r.response.RowCount)
	return nil
}

func (r *restoration) finishControl(ctx context.Context, batch *replication.Batch) error {
	completion := state.Recovery{
		Incarnation:  replication.GetIncarnation(r.request.Template.Generation),
		StorageNodes: r.request.StorageNodes,
		NewestGroups: r.request.PlacementGroups,
		MergeKeys:    func(restored *clusterpb.MapUpdate) error { return r.mergeKeyRings(ctx, restored) },
		ListNewerExtents: func(afterSequence uint64) (state.DriveListing, error) {
			inventory, err := r.listInventory(ctx, afterSequence, cluster.ObjectExtent, cluster.IndexLogExtent, cluster.CheckpointExtent, cluster.CatalogExtent)
			return state.DriveListing{FilesByExtent: inventory.Shards, SlotFileCounts: inventory.SlotFileCounts}, err
		},
	}
	if err := r.checkLostSecret(r.secretErr); err != nil {
		return err
	}
	if r.response.LostAccessKeyCount > 0 {
		completion.AccessKeys = []*clusterpb.AccessKey{r.request.ReplacementKey}
	}
	return state.FinishRecovery(batch, completion)
}
