package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/identity"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

var (
	surveyMethod       = rpc.NewMethod[recoverypb.SurveyRequest, recoverypb.Survey](710, "recovery.Survey", rpc.AdminOnly)
	admitMethod        = rpc.NewMethod[recoverypb.AdmitRequest, rpc.Empty](711, "recovery.Admit", rpc.AdminOnly)
	abandonMethod      = rpc.NewMethod[recoverypb.AbandonRequest, rpc.Empty](719, "recovery.Abandon", rpc.AdminOnly)
	applyLogMethod     = rpc.NewMethod[recoverypb.ApplyLogRequest, rpc.Empty](721, "recovery.ApplyLog", rpc.AdminOnly)
	reserveMethod      = rpc.NewMethod[recoverypb.Reservation, rpc.Empty](720, "recovery.ReserveIncarnation", rpc.AdminOnly)
	restoreMethod      = rpc.NewMethod[recoverypb.RestoreRequest, recoverypb.RestoreResponse](712, "recovery.Restore", rpc.AdminOnly)
	readSurvivorMethod = rpc.NewMethod[recoverypb.SurvivorRequest, recoverypb.SurvivorPage](713, "recovery.ReadSurvivor", rpc.IndexNodes|rpc.ControlNodes)
	undeleteMethod     = rpc.NewMethod[recoverypb.UndeleteRequest, recoverypb.UndeleteResponse](714, "recovery.Undelete", rpc.AdminOnly)
	archiveMethod      = rpc.NewMethod[recoverypb.ArchiveRequest, rpc.Empty](718, "recovery.ArchiveSurvivors", rpc.AdminOnly)
)

var errConcurrentRecovery = errors.New("another recovery is running on this node")

// scratchDirectoryName is the subdirectory of the index directory in which a restoration sorts the log.
const scratchDirectoryName = "recovery"

// Store is the index or control store of a node.
type Store struct {
	Backup *backup.Service
	// Callers may read its rows.
	Callers rpc.Callers
	// GetHost returns the host, or the store's failure, or neither while the node waits to join the cluster.
	GetHost func() (*replication.Host, error)
}

// ControlReader provides the cluster map and the rows of extents.
type ControlReader interface {
	cluster.Source
	GetExtent(ctx context.Context, extentID uint64) (*clusterpb.Extent, error)
}

// Config configures a Service.
type Config struct {
	Transport *rpc.Transport
	Source    ControlReader
	Identity  *identity.Resolver
	// FS and Directory locate the index directory.
	FS        vfs.FS
	Directory string
	// Stores holds those of the node's roles, by the name of their directory.
	Stores map[string]Store
	// Cipher comes from root-key.json and master-key.json.
	Cipher *backup.SecretCipher
	// GetClusterVersion also works without a control leader, on a node with a control replica.
	GetClusterVersion func() release.Version
	// Objects is nil without the gateway role.
	Objects *object.Store
	// Drives is nil without the storage role.
	Drives *drive.Service
	Logger *slog.Logger
}

// Service serves the recovery methods of one node. It has no goroutine of its own.
type Service struct {
	config           Config
	isRestoring      atomic.Bool
	restoredRowCount atomic.Uint64
}

// Serve registers the handlers of a node.
func Serve(config Config) *Service {
	s := &Service{config: config}
	surveyMethod.Handle(config.Transport, s.surveyStore)
	admitMethod.Handle(config.Transport, func(_ context.Context, request *recoverypb.AdmitRequest) (*rpc.Empty, error) {
		return &rpc.Empty{}, config.Identity.AdmitForRecovery(request.ClusterId, request.IndexMountPoint)
	})
	archiveMethod.Handle(config.Transport, s.archiveSurvivors)
	abandonMethod.Handle(config.Transport, s.abandonReplicas)
	applyLogMethod.Handle(config.Transport, s.applyAbandonedLog)
	reserveMethod.Handle(config.Transport, s.reserveIncarnation)
	restoreMethod.Handle(config.Transport, s.restoreGroups)
	readSurvivorMethod.Handle(config.Transport, s.readSurvivor)
	if config.Objects != nil {
		undeleteMethod.Handle(config.Transport, s.undeleteObject)
	}
	return s
}

// RemoveScratchDirectory removes the rows that a restoration has left because its process ended.
func (s *Service) RemoveScratchDirectory() error {
	directory := filepath.Join(s.config.Directory, scratchDirectoryName)
	if _, err := s.config.FS.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		if !s.isRestoring.CompareAndSwap(false, true) {
			return errConcurrentRecovery
		}
		defer s.isRestoring.Store(false)
		if err := s.config.FS.RemoveAll(directory); err != nil {
			return err
		}
	}
	// A restoration that has ended has removed the directory without a sync, so a power loss could bring it back.
	parent, err := s.config.FS.OpenDir(s.config.Directory)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

func (s *Service) findHost(name string) (Store, *replication.Host, error) {
	store, hasRole := s.config.Stores[name]
	if !hasRole {
		return store, nil, fmt.Errorf("the node has no %q store", name)
	}
	host, err := store.GetHost()
	if host == nil {
		return store, nil, cmp.Or(err, identity.ErrUndecided)
	}
	return store, host, nil
}

func (s *Service) surveyStore(_ context.Context, request *recoverypb.SurveyRequest) (*recoverypb.Survey, error) {
	survey := &recoverypb.Survey{ClusterId: s.config.Identity.ClusterID(), MapVersion: s.config.Source.Map().Version, RestoredRowCount: s.restoredRowCount.Load()}
	survey.ReadsSummaries = true
	survey.ClusterVersion = uint32(s.config.GetClusterVersion())
	if s.config.Drives != nil {
		survey.AwaitsCommittedMap = s.config.Drives.AwaitsCommittedMap()
		survey.UnmappedFences = s.config.Drives.ListUnmappedFences()
	}
	store, host, err := s.findHost(request.Store)
	if errors.Is(err, identity.ErrUndecided) {
		_, statErr := s.config.FS.Stat(filepath.Join(s.config.Directory, request.Store))
		survey.IsAbsent = errors.Is(statErr, os.ErrNotExist)
	} else if err != nil {
		survey.Failure = err.Error()
	}
	if host == nil {
		return survey, nil
	}
	if request.Store == backup.ControlStore {
		if survey.ReservedIncarnation, err = s.readReservedIncarnation(); err != nil {
			return nil, err
		}
	}
	survey.StoreId = host.StoreID()
	for _, status := range host.ListReplicas() {
		survivor := &recoverypb.Survivor{GroupDescriptor: status.Descriptor, IsAbandoned: status.IsAbandoned, LastIndex: status.LastIndex, LastTerm: status.LastTerm}
		survivor.IsLeader = status.IsLeader
		survivor.UnarchivedSinceMs = store.Backup.FindUnarchivedSinceMs(status.Descriptor.GroupId)
		survivor.LacksDigest = !host.HasChangeDigest(status.Descriptor.GroupId)
		if leadership := host.GetLeadership(status.Descriptor.GroupId); leadership != nil && status.IsLeader {
			survivor.LeadershipId = leadership.ID
		}
		if view, position, digest, err := openSurvivor(host, status.Descriptor.GroupId); err == nil {
			view.Close()
			survivor.Position = position
			survivor.Digest = digest
		}
		if request.Store == backup.ControlStore { // Its position advances with every time record.
			survivor.LastChange = store.Backup.FindLastChange(status.Descriptor.GroupId)
		}
		survey.Replicas = append(survey.Replicas, survivor)
	}
	return survey, nil
}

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
