package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

// holdReason is the Header.RecoveryHold of a recovered cluster.
const holdReason = "metadata was recovered from the data drives; check the result, then run 'tristore admin recover --release'"

// Result describes what was recovered of one kind of store.
type Result struct {
	GroupCount uint64 `json:"group_count"`
	RowCount   uint64 `json:"row_count"`
	// SurvivorCount counts the key spans that began from a surviving replica, which may be newer than Point.
	SurvivorCount int `json:"survivor_count"`
	// Point is the time before which every change of every key was recovered, or zero.
	Point time.Time `json:"point,omitzero"`
	// Gaps lists the keys and intervals of which the log lacks changes. None begins before Point.
	Gaps []string `json:"gaps,omitempty"`
	// UndecodableStripes lists the stripes of the log that may hold changes after Point, of any key.
	UndecodableStripes []string `json:"undecodable_stripes,omitempty"`
	// LostAccessKeyCount counts the access keys that the root key of the control node could not decrypt.
	LostAccessKeyCount uint64 `json:"lost_access_key_count,omitempty"`
	// MayMixHistories reports that some rows can belong to the history that was discarded after a contradiction.
	MayMixHistories bool `json:"may_mix_histories,omitempty"`
	// HasDiscardedChanges reports that logged changes of another history were left out, although control had not recorded that fork.
	HasDiscardedChanges bool `json:"has_discarded_changes,omitempty"`
	// mayOmitGaps is Report.MayOmitGaps.
	mayOmitGaps bool
	// hasUnreportedGroups reports a node that may have restored groups without returning its response.
	hasUnreportedGroups bool
}

func (r *Result) isLogIncomplete() bool { return r != nil && len(r.Gaps)+len(r.UndecodableStripes) > 0 }

// Report is the outcome of Recover. A store that had its quorum has no result.
type Report struct {
	Control *Result `json:"control"`
	Index   *Result `json:"index"`
	// IsHeld reports that this recovery, or an earlier one that may have been interrupted, awaits its release.
	IsHeld bool `json:"held"`
	// IndexPoint is the recovery point of the index in that recovery, or zero.
	IndexPoint time.Time `json:"index_point,omitzero"`
	// MayOmitGaps reports that an earlier run of that recovery has restored keys whose log was, or may have been, incomplete.
	MayOmitGaps bool `json:"may_omit_gaps,omitempty"`
	// LostBucketCount counts the buckets that control lacked, although the index has their objects.
	LostBucketCount int `json:"lost_bucket_count,omitempty"`
	// RestoredBuckets lists them, from cluster version 5.
	RestoredBuckets []RestoredBucket `json:"restored_buckets,omitempty"`
	// DeletedKeys lists the keys of the versions and uploads that were removed again, because tombstones prove that
	// they were deleted or overwritten after the recovery point.
	DeletedKeys []DanglingKey `json:"deleted_keys,omitempty"`
	// DanglingKeys lists all keys that keep a version or a part whose data is deleted or lost.
	DanglingKeys []DanglingKey `json:"dangling_keys,omitempty"`
	// UncheckedGroupCount counts the placement groups whose keys it may omit, because drives do not answer or seals are pending.
	UncheckedGroupCount int `json:"unchecked_group_count,omitempty"`
	// ReopenedGroupCount counts the placement groups that an unfinished recovery of control had left fenced.
	ReopenedGroupCount int `json:"reopened_group_count,omitempty"`
}

// IsLogIncomplete reports whether the recovery may have lost more than the changes that were not archived yet.
// Deleted and dangling keys show that the log lacks changes for longer than a quarantine.
func (r Report) IsLogIncomplete() bool {
	return len(r.DeletedKeys)+len(r.DanglingKeys) > 0 || r.Control.isLogIncomplete() || r.Index.isLogIncomplete()
}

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

// startIncarnation is the only way to abandon history. It proves, for control and then for the index, that the old groups
// cannot continue, and creates groups whose counters exceed all used ones. Each step can be repeated after an interruption.
func (c *Client) startIncarnation(ctx context.Context, declared declaration) (report Report, err error) {
	if err := c.waitForNodes(ctx, declared); err != nil {
		return report, err
	}
	if err := c.checkGateways(ctx, declared, 0); err != nil {
		return report, err
	}
	if err := c.abandonReplicas(ctx, declared); err != nil {
		return report, err
	}
	declared.abandonedNodeIDs = nil // The surveys now show which replicas are abandoned.
	for _, store := range []string{backup.ControlStore, backup.IndexStore} {
		if err := c.applyAbandonedLogs(ctx, store); err != nil {
			return report, fmt.Errorf("apply the logs of the abandoned %s replicas: %w", store, err)
		}
	}
	report.Control, err = c.recoverControl(ctx, declared)
	if err != nil {
		return report, fmt.Errorf("recover control: %w", err)
	}
	if report.Control == nil {
		if report.ReopenedGroupCount, err = c.reopenFencedGroups(ctx); err != nil {
			return report, fmt.Errorf("reopen the placement groups that an unfinished recovery has fenced: %w", err)
		}
	}
	report.Index, err = c.recoverIndex(ctx, declared)
	if err != nil {
		return report, fmt.Errorf("recover the index: %w", err)
	}
	if err := c.restoreHold(ctx); err != nil {
		return report, err
	}
	clusterMap, err := c.readMap(ctx)
	if err != nil || clusterMap.Header.RecoveryHold == "" && report.Control == nil && report.Index == nil {
		return report, err
	}
	// An earlier call may have been interrupted before the following steps.
	report.IsHeld = true
	if pointMs := clusterMap.Header.RecoveryPointMs; pointMs != 0 {
		report.IndexPoint = time.UnixMilli(pointMs).UTC()
	} else if report.Index != nil { // A concurrent command may have finished and released the recovery.
		report.IndexPoint = report.Index.Point
	}
	report.MayOmitGaps = clusterMap.Header.MayHaveLogGaps && (report.Index == nil || report.Index.mayOmitGaps)
	if err := c.recordRecoveredSpans(ctx); err != nil {
		return report, err
	}
	fenceVersion := c.control.Map().Version
	const step = "waiting until every range has a quorum and a placement group accepts writes; if this lasts, 'tristore admin health' names the remedy"
	err = c.runStep(func() string { return step }, func() error { return c.waitUntilServing(ctx) })
	if err != nil {
		return report, err
	}
	if err := c.checkGateways(ctx, declared, fenceVersion); err != nil {
		return report, err
	}
	if err := c.reconcileBuckets(ctx, &report); err != nil {
		return report, err
	}
	if err := c.reconfigureBuckets(ctx); err != nil {
		return report, err
	}
	// The audit precedes the release, which ends the copies that it needs, and the checkpoints, which a full cluster
	// cannot write until it is released.
	const auditStep = "the cluster serves again; searching the index for objects whose data is deleted"
	if err := c.runStep(func() string { return auditStep }, func() error { return c.reportDanglingKeys(ctx, &report) }); err != nil {
		return report, err
	}
	if err := c.finishReconciliation(ctx, clusterMap.Header.RecoveryIncarnation); err != nil {
		return report, err
	}
	const lastStep = "the cluster serves again; waiting for the first checkpoints of the recovered groups"
	return report, c.runStep(func() string { return lastStep }, func() error { return c.waitForCheckpoints(ctx) })
}

// restoreHold suspends deletions again if an unfinished recovery was released, so that its remaining steps can run.
func (c *Client) restoreHold(ctx context.Context) error {
	return c.control.ModifyHeader(ctx, func(header *clusterpb.Header) {
		if header.HasUnreconciledBuckets && header.RecoveryHold == "" {
			header.RecoveryHold = holdReason
			header.DeletionsSuspendedReason = cmp.Or(header.DeletionsSuspendedReason, holdReason)
		}
	})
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
			pending = slices.DeleteFunc(pending, func(newest backup.Assignment[*replication.Descriptor]) bool {
				checkpoints := backup.AssignKeys(newest.Span, found.manifests, (*backuppb.Manifest).GetSpan)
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

// readMap returns the map of a history of control, without the access keys.
func (h *history) readMap(ctx context.Context) (*cluster.Map, error) {
	// Each row is a MapUpdate with one entity, so their concatenation is the whole map.
	var encoded []byte
	err := h.scanLatest(ctx, h.bases[0], nil, state.GetMapSpan(), func(key, value []byte) {
		if !state.IsAccessKeyRow(key) {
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

func (c *Client) recoverIndex(ctx context.Context, declared declaration) (*Result, error) {
	clusterMap, err := c.readMap(ctx)
	if err != nil {
		return nil, err
	}
	surveyed, lost, err := c.surveyLostSpans(ctx, declared, backup.IndexStore, c.listNodeIDs((*clusterpb.Roles).GetIndex))
	if len(lost) == 0 {
		return nil, err
	}
	job := restoreJob{declared: declared, store: backup.IndexStore, clusterMap: clusterMap, surveyed: surveyed, votersByCell: map[uint32][]uint32{}}
	for _, cell := range clusterMap.Cells {
		job.votersByCell[cell.Id] = cell.NodeIds
		if err := c.checkVoters(job.store, job.surveyed.isOpen, cell.NodeIds); err != nil {
			return nil, err
		}
	}
	c.reportProgress("%d spans of index keys have lost their quorum", len(lost))
	found, err := c.readCatalog(ctx, clusterMap.Header.ClusterId, job.store)
	if err := errors.Join(err, found.inventory.CheckCompleteness(clusterMap)); err != nil {
		return nil, err
	}
	if job.bases, err = c.chooseBases(surveyed, lost, found.manifests); err != nil {
		return nil, err
	}
	var earlier *clusterpb.Header // It has the results of the earlier runs that await the release.
	err = c.control.ModifyHeader(ctx, func(header *clusterpb.Header) {
		earlier = nil
		if header.RecoveryHold != "" && (surveyed.hasRecoveredGroup() || slices.ContainsFunc(found.manifests, isRecoveredCheckpoint)) {
			earlier = header.CloneVT()
		}
		job.incarnation = surveyed.chooseIncarnation(found.manifests, header.RecoveryIncarnation)
		state.BeginIncarnation(header, job.incarnation, holdReason)
		job.epochFloor = header.Epoch
		if !slices.ContainsFunc(job.bases, (*recoverypb.Base).GetIgnoresLog) { // The age of an abandoned replica is unknown.
			header.RecoveryPointMs = selectEarlierMs(header.RecoveryPointMs, findCheckpointPointMs(found.manifests)) // The log is not read yet.
			header.MayHaveLogGaps = true
		}
	})
	if err != nil {
		return nil, err
	}
	if err := c.undoQuarantines(ctx); err != nil {
		return nil, err
	}
	result, err := c.restoreSpans(ctx, job)
	if result == nil || result.hasUnreportedGroups {
		return result, err
	}
	return result, errors.Join(err, c.recordIndexResult(ctx, job, result, earlier))
}

// recordIndexResult adds the results in earlier, which may be nil, to result, and stores them in the header. result covers
// every group that job has restored, even if other groups were refused.
func (c *Client) recordIndexResult(ctx context.Context, job restoreJob, result *Result, earlier *clusterpb.Header) error {
	result.addPoint(earlier.GetRecoveryPointMs())
	result.mayOmitGaps = earlier.GetMayHaveLogGaps()
	return c.control.ModifyHeader(ctx, func(header *clusterpb.Header) {
		if header.RecoveryHold == "" || header.RecoveryIncarnation != job.incarnation { // A concurrent command has continued.
			return
		}
		header.MayHaveLogGaps = result.mayOmitGaps || result.isLogIncomplete() || result.MayMixHistories || result.HasDiscardedChanges
		if !result.Point.IsZero() { // Otherwise surviving replicas had every entry of the restored groups.
			header.RecoveryPointMs = result.Point.UnixMilli()
		} else if result.GroupCount == 0 {
			header.RecoveryPointMs = 0
		}
	})
}

// hasRecoveredGroup reports whether a recovery has created any of the replicas.
func (s surveys) hasRecoveredGroup() bool {
	return slices.ContainsFunc(s.assignNewestDescriptors(), func(newest backup.Assignment[*replication.Descriptor]) bool {
		return replication.GetIncarnation(newest.Candidate.GetGeneration()) > 0
	})
}

// isRecoveredCheckpoint reports whether a recovery has created the group of manifest, whose replicas may all be lost.
func isRecoveredCheckpoint(manifest *backuppb.Manifest) bool {
	return getIncarnation(manifest.Position) > 0
}

// selectEarlierMs ignores a time of zero.
func selectEarlierMs(aMs, bMs int64) int64 { return min(cmp.Or(aMs, bMs), cmp.Or(bMs, aMs)) }

// findCheckpointPointMs returns the recovery point of manifests, which are sorted newest first, without the log.
func findCheckpointPointMs(manifests []*backuppb.Manifest) (startMs int64) {
	for _, assignment := range backup.AssignKeys(&backuppb.KeySpan{}, manifests, (*backuppb.Manifest).GetSpan) {
		if manifest := assignment.Candidate; manifest != nil {
			startMs = min(cmp.Or(startMs, manifest.StartMs), manifest.StartMs)
		}
	}
	return startMs
}

// recordRecoveredSpans retires the old replicas of the keys whose ranges have an incarnation that the header does not
// list yet. Until no key is lost, a repeated recovery can need those replicas.
func (c *Client) recordRecoveredSpans(ctx context.Context) error {
	assignments := c.surveyStores(ctx, backup.IndexStore).assignNewestDescriptors()
	return c.control.ModifyHeader(ctx, func(header *clusterpb.Header) { addRecoveredSpans(header, assignments) })
}

func addRecoveredSpans(header *clusterpb.Header, assignments []backup.Assignment[*replication.Descriptor]) {
	var listedIncarnation uint64
	for _, span := range header.RecoveredSpans {
		listedIncarnation = max(listedIncarnation, span.Incarnation)
	}
	var previousIncarnation uint64
	for _, assignment := range assignments {
		incarnation := replication.GetIncarnation(assignment.Candidate.GetGeneration())
		if incarnation > listedIncarnation {
			if incarnation != previousIncarnation {
				header.RecoveredSpans = append(header.RecoveredSpans, &clusterpb.RecoveredSpan{StartKey: assignment.Span.Start, Incarnation: incarnation})
			}
			header.RecoveredSpans[len(header.RecoveredSpans)-1].EndKey = assignment.Span.End
		}
		previousIncarnation = incarnation
	}
}

// restoreJob is the recovery of the lost keys of one kind of store.
type restoreJob struct {
	declared     declaration
	store        string
	clusterMap   *cluster.Map
	surveyed     surveys
	bases        []*recoverypb.Base
	votersByCell map[uint32][]uint32
	incarnation  uint64
	epochFloor   uint64
	isDryRun     bool
	// mayMixHistories is the result of readArchivedMap.
	mayMixHistories bool
}

func (c *Client) restoreSpans(ctx context.Context, job restoreJob) (*Result, error) {
	requests, err := job.surveyed.planRestorations(job.clusterMap, job.votersByCell, job.bases, job.incarnation)
	if err != nil {
		return nil, err
	}
	if job.store == backup.IndexStore {
		if err := c.archiveSurvivors(ctx, job.bases); err != nil {
			return nil, err
		}
	}
	var holderIDs []uint32
	for _, base := range job.bases {
		holderIDs = append(holderIDs, job.surveyed.listHolders(base.Span)...)
	}
	if len(holderIDs) > 0 {
		c.reportProgress("%s replicas survive on %s", job.store, c.formatNodes(holderIDs))
	}
	action := "restoring"
	if job.isDryRun {
		action = "checking"
	}
	c.reportProgress("%s the %s rows on %s", action, job.store, c.formatNodes(slices.Collect(maps.Keys(requests))))
	running := c.surveyNodes(ctx, "", c.listNodeIDs((*clusterpb.Roles).GetStorage))
	storageNodes := slices.DeleteFunc(slices.Clone(c.nodes), func(member *clusterpb.Node) bool { return running[member.Id] == nil })
	awaitedDriveIDs := slices.DeleteFunc(slices.Collect(maps.Keys(job.clusterMap.Drives)), func(driveID uint64) bool {
		nodeID := job.clusterMap.Drives[driveID].NodeId
		return running[nodeID] != nil || c.isGone(job.declared, nodeID)
	})
	result := newResult(job.bases, job.clusterMap.Header.ForkVersion)
	result.MayMixHistories = result.MayMixHistories || job.mayMixHistories
	var mutex sync.Mutex
	var calls errgroup.Group
	fork := &ForkError{Store: job.store}
	for nodeID, request := range requests {
		request.HistoryMs = c.HistoryMs
		request.NowMs = time.Now().UnixMilli()
		request.Store = job.store
		if job.store == backup.ControlStore {
			request.ReplacementKey = c.ReplacementKey
		}
		request.StorageNodes = storageNodes
		request.AwaitedDriveIds = awaitedDriveIDs
		request.PlacementGroups = slices.Collect(maps.Values(job.clusterMap.Groups))
		request.EpochFloor = job.epochFloor
		request.IsDryRun = job.isDryRun
		calls.Go(func() error {
			response, err := restoreMethod.Call(ctx, c.transport, nodeID, rpc.LaneMetadata, request)
			mutex.Lock()
			defer mutex.Unlock()
			result.addResponse(response)
			fork.Heads = append(fork.Heads, response.GetHeads()...)
			result.hasUnreportedGroups = result.hasUnreportedGroups || err != nil && !isRefusal(err)
			return err
		})
	}
	describe := func() string {
		var rowCount uint64
		for _, survey := range c.surveyNodes(ctx, "", slices.Collect(maps.Keys(requests))) {
			rowCount += survey.RestoredRowCount
		}
		mutex.Lock()
		defer mutex.Unlock()
		return fmt.Sprintf("%d %s rows are restored", result.RowCount+rowCount, job.store)
	}
	// The survivors can be judged only after a history is selected.
	if err = c.runStep(describe, calls.Wait); len(fork.Heads) > 0 && (err == nil || isRefusal(err)) {
		return result, fork
	}
	return result, err
}

// isRefusal reports whether a node has returned err before it restored any group from the log.
func isRefusal(err error) bool {
	return errors.Is(err, ErrSingleSurvivor) || errors.Is(err, ErrForkedSurvivor) || errors.Is(err, errLogUnavailable)
}

func newResult(bases []*recoverypb.Base, forkVersion uint64) *Result {
	result := &Result{}
	for _, base := range bases {
		if base.Checkpoint == nil {
			result.SurvivorCount++
		}
		if !base.IgnoresLog && !areChained(bases) && base.ForkVersion < forkVersion {
			result.MayMixHistories = true
		}
	}
	return result
}

// addPoint lowers Point to pointMs, unless that is zero.
func (r *Result) addPoint(pointMs int64) {
	if point := time.UnixMilli(pointMs).UTC(); pointMs > 0 && (r.Point.IsZero() || point.Before(r.Point)) {
		r.Point = point
	}
}

func (r *Result) addResponse(response *recoverypb.RestoreResponse) {
	r.GroupCount += response.GetGroupCount()
	r.MayMixHistories = r.MayMixHistories || response.GetMayMixHistories()
	r.HasDiscardedChanges = r.HasDiscardedChanges || response.GetHasDiscardedChanges()
	r.RowCount += response.GetRowCount()
	r.LostAccessKeyCount += response.GetLostAccessKeyCount()
	r.addPoint(response.GetPointMs())
	r.UndecodableStripes = slices.Compact(slices.Sorted(slices.Values(append(r.UndecodableStripes, response.GetUndecodableStripes()...))))
	for _, gap := range response.GetGapIntervals() {
		r.Gaps = append(r.Gaps, formatGap(gap))
	}
}
