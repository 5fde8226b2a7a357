package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

// A gateway copies objects with copyBytesPerGateway of records at once, and an object counts as at least minCopyBytes.
const (
	copyBytesPerGateway = 64 << 20
	minCopyBytes        = 256 << 10
	// maxConcurrentCopies bounds the memory of the command.
	maxConcurrentCopies = 8192
)

// errPositionTaken is the outcome of a version that UndeleteRequest.Overwrites does not suffice to restore.
var errPositionTaken = errors.New("a later object of the key has its position, as in a bucket that was created again; " +
	"create an empty bucket with versioning, and repeat the command with --to and its name")

// UndeleteRequest selects deleted objects.
type UndeleteRequest struct {
	Bucket, Prefix string
	// Destination, unless empty, is the bucket that receives the objects in place of Bucket, which then need not exist.
	Destination string
	// Since is the time of the earliest deletion to undo. It is within the quarantine period.
	Since                time.Time
	Overwrites, IsDryRun bool
	// RestoresLatest selects the last object of a key that was overwritten after Since, instead of the one that it had then.
	RestoresLatest bool
	// ScratchFS and ScratchDirectory locate a directory that is replaced, and removed afterwards.
	ScratchFS        vfs.FS
	ScratchDirectory string
}

// UndeletedObject is the outcome for one object or version.
type UndeletedObject struct {
	Key string `json:"key"`
	// VersionID is that of a permanently deleted version. It is empty for an object that returns as a new one.
	VersionID      string    `json:"version_id,omitempty"`
	IsDeleteMarker bool      `json:"delete_marker,omitempty"`
	Size           uint64    `json:"size"`
	DeletedAt      time.Time `json:"deleted_at"`
	// WrittenAt is set if the object was written after UndeleteRequest.Since.
	WrittenAt time.Time `json:"written_at,omitzero"`
	// OmittedWriteAt is set if the object is the one of that time, and a later write of the key is not restored.
	OmittedWriteAt time.Time `json:"omitted_write_at,omitzero"`
	// IsSkipped reports that the key exists, and was not replaced.
	IsSkipped bool   `json:"skipped"`
	Error     string `json:"error,omitempty"`
}

// Undelete restores the deleted objects and versions of the selected keys, as undeleteKey describes. It includes the
// deleted buckets of that name, and only those of the destination's owner. It calls visit serially, and returns the gaps of the log.
func (c *Client) Undelete(ctx context.Context, request UndeleteRequest, visit func(UndeletedObject)) (gaps []string, err error) {
	clusterMap, err := c.readMap(ctx)
	if err != nil {
		return nil, err
	}
	destinationName := cmp.Or(request.Destination, request.Bucket)
	bucket := clusterMap.FindBucket(destinationName)
	if bucket == nil {
		return nil, fmt.Errorf("bucket %q does not exist; create it again if it was deleted", destinationName)
	}
	now, err := c.control.WaitForTime(ctx)
	if err != nil {
		return nil, err
	}
	if err := c.checkUndeleteTime(request.Since, now); err != nil {
		return nil, err
	}
	unarchived := c.waitForLog(ctx, now.UnixMilli())
	found, err := c.readCatalog(ctx, clusterMap.Header.ClusterId, backup.IndexStore)
	if err := errors.Join(err, found.inventory.CheckCompleteness(clusterMap)); err != nil {
		return nil, err
	}
	u := &undeletion{Client: c, request: request, bucket: bucket, found: found, visit: visit, unarchived: unarchived}
	if lowest, found := c.control.Map().Header.ClockHistory.FindStepBelow(request.Since, now); found {
		u.gaps = append(u.gaps, fmt.Sprintf("of bucket %q, because the cluster time stepped back to %s", request.Bucket, lowest.UTC().Format(time.RFC3339)))
	}
	for _, member := range clusterMap.ListNodesInService((*clusterpb.Roles).GetGateway) {
		u.gatewayIDs = append(u.gatewayIDs, member.Id)
	}
	if len(u.gatewayIDs) == 0 {
		return nil, errors.New("no gateway is running")
	}
	sources, err := u.listSourceBuckets(ctx, clusterMap)
	for _, pass := range u.planPasses(sources) {
		if err == nil {
			err = u.undeleteBucket(ctx, pass.source, pass.isSelected)
		}
	}
	return u.gaps, err
}

// undeletePass restores the keys of source whose newest deleted row is selected.
type undeletePass struct {
	source     *clusterpb.Bucket
	isSelected func(deletedRow) bool
}

// planPasses takes the buckets of one name, oldest first. If several of them had a key, the result must be its object
// of Since, and otherwise that of the newest bucket. Versions return to their positions instead.
func (u *undeletion) planPasses(sources []*clusterpb.Bucket) (passes []undeletePass) {
	prefersOriginals := !u.request.RestoresLatest && u.bucket.Versioning == clusterpb.Versioning_VERSIONING_OFF
	hasOriginal := func(row deletedRow) bool { return row.original != nil || !row.isRecent }
	var originalPasses []undeletePass
	for index, source := range sources {
		sinceMs := u.request.Since.UnixMilli()
		if prefersOriginals && index+1 < len(sources) && source.CreatedMs < sinceMs && sources[index+1].CreatedMs >= sinceMs {
			passes = append(passes, undeletePass{source, func(row deletedRow) bool { return !hasOriginal(row) }})
			originalPasses = append(originalPasses, undeletePass{source, hasOriginal})
		} else {
			passes = append(passes, undeletePass{source, func(deletedRow) bool { return true }})
		}
	}
	passes = append(passes, originalPasses...)
	if !u.request.Overwrites { // The first copy of a key remains.
		slices.Reverse(passes)
	}
	return passes
}

// reportGap adds gap unless an earlier pass has.
func (u *undeletion) reportGap(gap string) {
	if !slices.Contains(u.gaps, gap) {
		u.gaps = append(u.gaps, gap)
	}
}

func (c *Client) checkUndeleteTime(since, now time.Time) error {
	earliest := now.Add(-cluster.Duration(c.control.Map().Settings().QuarantinePeriodMs))
	if since.Before(earliest) || since.After(now) {
		return fmt.Errorf("the time is %s, expected one within quarantine_period: from %s to %s",
			since.UTC().Format(time.RFC3339), earliest.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// undeletion is one call of Undelete.
type undeletion struct {
	*Client
	request    UndeleteRequest
	bucket     *clusterpb.Bucket // The destination.
	found      catalog
	gatewayIDs []uint32
	gaps       []string
	// unarchived has the changes before the call that are not in the log yet.
	unarchived []*backuppb.Gap

	mutex sync.Mutex // Serializes visit.
	visit func(UndeletedObject)
}

// listReplayBases prefers the newest checkpoint that precedes the first deletion, then the oldest of the others, and then none.
//
// The log has the value of each deleted row, so it is replayed from the first deletion whatever the base. A checkpoint
// supplies the earlier values of rewritten rows; see deletionFilter. An earlier one also starts the chain of links, which
// otherwise starts at the creation of the cluster.
func listReplayBases(manifests []*backuppb.Manifest, sinceMs int64) []*recoverypb.Base {
	isWholeLogChained := len(manifests) > 0 && !slices.ContainsFunc(manifests, func(manifest *backuppb.Manifest) bool { return manifest.Digest == 0 })
	var earlier, later []*recoverypb.Base
	for _, base := range listCheckpointBases(manifests) {
		// A checkpoint includes the commits between its start and its marker.
		if base.Checkpoint.StartMs <= sinceMs-backup.LogInterval.Milliseconds() {
			base.IsChained = base.Digest != 0
			earlier = append(earlier, base)
		} else {
			base.Position = nil
			later = append(later, base)
		}
	}
	slices.Reverse(later)
	bases := slices.Concat(earlier, later, []*recoverypb.Base{{Span: &backuppb.KeySpan{}, Checkpoint: &backuppb.Manifest{}}})
	for _, base := range bases {
		base.ReplayFromMs = sinceMs
		base.IsChained = base.IsChained || isWholeLogChained
	}
	return bases
}

// withHistory reads the log of the running history, or of the one that the operator has selected, from the first deletion on.
func (u *undeletion) withHistory(ctx context.Context, schema backup.Schema, found catalog, keys *backuppb.KeySpan,
	listRowSpans func(*backuppb.KeySpan) []replication.Span, use func(*history) error,
) error {
	bases, err := assignBases([]*backuppb.KeySpan{keys}, listReplayBases(found.manifests, u.request.Since.UnixMilli()))
	if err != nil {
		return err
	}
	if u.HistoryMs != 0 && !areChained(bases) {
		return errLegacyHistory
	}
	choice := historyChoice{timeMs: u.HistoryMs, leadershipIDs: map[uint64]bool{}}
	for _, survey := range u.surveyStores(ctx, schema.Store) {
		for _, replica := range survey.Replicas {
			choice.leadershipIDs[replica.LeadershipId] = replica.LeadershipId != 0
		}
	}
	header := u.control.Map().Header
	var deletedSinceMs int64
	if schema.Store == backup.IndexStore {
		deletedSinceMs = u.request.Since.UnixMilli()
	}
	return withHistory(ctx, historyRequest{
		deletedSinceMs: deletedSinceMs,
		baseReader:     baseReader{transport: u.transport, schema: schema, inventory: found.inventory, forkVersion: header.ForkVersion},
		bases:          bases, listRowSpans: listRowSpans, choice: choice, nowMs: time.Now().UnixMilli(),
		scratchFS: u.request.ScratchFS, scratchDirectory: u.request.ScratchDirectory,
		storageNodeIDs: u.listNodeIDs((*clusterpb.Roles).GetStorage), clusterID: header.ClusterId,
	}, use)
}

func (u *undeletion) undeleteBucket(ctx context.Context, sourceBucket *clusterpb.Bucket, isSelected func(deletedRow) bool) error {
	prefix := indexkey.Encode(sourceBucket.Id, u.request.Prefix)
	keys := &backuppb.KeySpan{Start: prefix, End: indexkey.PrefixEnd(prefix)}
	if sinceMs, endMs := u.request.Since.UnixMilli(), u.control.Map().Header.UnarchivedBeforeMs; sinceMs <= endMs {
		u.reportGap(formatGap(&backuppb.Gap{Span: keys, StartMs: sinceMs, EndMs: endMs}))
	}
	for _, gap := range u.unarchived {
		if gap.Span.Overlaps(keys) {
			u.reportGap(formatGap(&backuppb.Gap{Span: gap.Span, StartMs: max(gap.StartMs, u.request.Since.UnixMilli()), EndMs: gap.EndMs}))
		}
	}
	var copies errgroup.Group
	copies.SetLimit(maxConcurrentCopies)
	copyBytes := semaphore.NewWeighted(copyBytesPerGateway * int64(len(u.gatewayIDs)))
	needsEarlierLog := false
	startKey := func(rows []deletedRow) error {
		if !isSelected(rows[0]) {
			return ctx.Err()
		}
		needsEarlierLog = needsEarlierLog || rows[0].wasCurrent && rows[0].isRecent && !u.request.RestoresLatest
		hasVersions := sourceBucket.Versioning != clusterpb.Versioning_VERSIONING_OFF || rows[0].object.VersionNumber > 0
		if hasVersions && u.bucket.Versioning == clusterpb.Versioning_VERSIONING_OFF {
			return fmt.Errorf("the source bucket %q had versions; enable versioning on bucket %q first", u.request.Bucket, u.bucket.Name)
		}
		recordBytes := int64(minCopyBytes) // A copy holds one record at a time.
		for _, row := range rows {
			recordBytes = max(recordBytes, int64(min(max(row.object.Size, row.original.GetSize()), format.MaxRecordSize)))
		}
		if err := copyBytes.Acquire(ctx, recordBytes); err != nil {
			return err
		}
		copies.Go(func() error {
			defer copyBytes.Release(recordBytes)
			u.undeleteKey(ctx, rows, hasVersions)
			return nil
		})
		return ctx.Err()
	}
	err := u.withHistory(ctx, backup.IndexSchema, u.found, keys, listVersionSpans, func(h *history) error {
		if h.forks.isAmbiguous || h.hasForkBeforeRecovery(u.request.Since.UnixMilli()) {
			u.reportGap(FormatSpan(keys) + ", because the log has two histories and does not show which was served last")
		}
		if err := u.reportUndecodableStripes(ctx, h); err != nil {
			return err
		}
		// The log may be read again.
		err := cmp.Or(h.visitDeletedRows(ctx, u.request.Since, startKey), u.reportUndecodableStripes(ctx, h))
		sinceMs := u.request.Since.UnixMilli()
		if needsEarlierLog { // A deletion logs its row, but an overwrite does not: the object of Since comes from the changes after the base.
			sinceMs = 0
		}
		for _, gap := range h.listDeletionGaps(u.found.manifests, sinceMs) {
			u.reportGap(formatGap(gap))
		}
		return err
	})
	return errors.Join(err, copies.Wait())
}

// undeleteKey takes the deleted rows of one key, newest first. It reports a failure to visit, so that other keys continue.
//
// Each version that the key no longer has returns to its position. The newest is first, and a failure ends the work
// on the key, so that an older version is never current by mistake. If the newest row was the current object and is
// not current after that, for example because a delete marker hides it, a copy of the key's object becomes a new one.
func (u *undeletion) undeleteKey(ctx context.Context, rows []deletedRow, hasVersions bool) {
	isNewestCurrent := false
	if hasVersions {
		// An overwrite before the bucket was versioned has left no version, so the original returns as the null version.
		if rows[0].original != nil && rows[0].object.VersionNumber == 0 && !u.request.RestoresLatest {
			rows[0] = rows[0].selectOriginal()
		}
		selected, err := u.dropUnneededMarkers(ctx, rows)
		if err != nil {
			u.reportOutcome(rows[0].describeVersion(), false, err)
			return
		}
		rows = selected
		hasNullVersion := false // A dry run cannot learn that from the gateway.
		for index, row := range rows {
			// With Overwrites, the null version that the key had at Since returns under a version ID.
			if hasNullVersion && !row.object.HasVersionId && (row.isRecent || !u.request.Overwrites) {
				continue
			}
			response, err := u.callGateway(ctx, row, true, u.request.IsDryRun)
			hasNullVersion = hasNullVersion || !row.object.HasVersionId && !response.GetIsSkipped()
			isNewestCurrent = isNewestCurrent || index == 0 && response.GetIsCurrent()
			isSkippedSilently := response.GetIsSkipped() && (row.object.IsDeleteMarker || index == 0 && row.wasCurrent)
			switch {
			case response.GetVersionExists() || isSkippedSilently:
			case response.GetIsSkipped() && u.request.Overwrites && !row.isRecent:
				u.reportOutcome(row.describeVersion(), false, errPositionTaken)
			default:
				u.reportOutcome(row.describeVersion(), response.GetIsSkipped(), err)
			}
			if err != nil {
				return
			}
		}
	}
	if len(rows) > 0 && rows[0].wasCurrent && !isNewestCurrent {
		u.undeleteObject(ctx, rows[0])
	}
}

// undeleteObject copies the object that the key of row had at Since. It copies that of row if the key had none, or
// with RestoresLatest.
func (u *undeletion) undeleteObject(ctx context.Context, row deletedRow) {
	if row.original != nil && !u.request.RestoresLatest {
		row = row.selectOriginal()
	}
	response, err := u.callGateway(ctx, row, false, u.request.IsDryRun)
	u.reportOutcome(row.describeObject(), response.GetIsSkipped(), err)
}

// dropUnneededMarkers keeps a delete marker only if it is older than the deletions to undo, and either hid a version
// that will be restored or was restored by an earlier run.
func (u *undeletion) dropUnneededMarkers(ctx context.Context, rows []deletedRow) ([]deletedRow, error) {
	isOldMarker := func(row deletedRow) bool {
		return row.object.IsDeleteMarker && row.object.ModifiedMs < u.request.Since.UnixMilli()
	}
	hasOldMarker := slices.ContainsFunc(rows, isOldMarker)
	hasMissingVersion := false
	var selected []deletedRow
	for _, row := range slices.Backward(rows) {
		isMarker := row.object.IsDeleteMarker
		if isMarker && !isOldMarker(row) {
			continue
		}
		exists := false
		if hasOldMarker && !hasMissingVersion {
			response, err := u.callGateway(ctx, row, true, true)
			if err != nil {
				return nil, err
			}
			exists = response.VersionExists
			hasMissingVersion = !exists && !isMarker
		}
		if exists || hasMissingVersion || !isMarker {
			selected = append(selected, row)
		}
	}
	slices.Reverse(selected)
	return selected, nil
}

// callGateway tries the gateways until one receives the request. The map can still list those of a site that has just failed.
func (u *undeletion) callGateway(ctx context.Context, row deletedRow, restoresVersion, isDryRun bool) (response *recoverypb.UndeleteResponse, err error) {
	request := &recoverypb.UndeleteRequest{
		BucketId: u.bucket.Id, Key: []byte(row.key), Row: indexpb.EncodeRow(row.object),
		Overwrites: u.request.Overwrites, IsDryRun: isDryRun, RestoresVersion: restoresVersion,
	}
	for _, index := range rand.Perm(len(u.gatewayIDs)) {
		response, err = undeleteMethod.Call(ctx, u.transport, u.gatewayIDs[index], rpc.LaneMetadata, request)
		if !errors.Is(err, rpc.ErrNotSent) {
			break
		}
	}
	return response, err
}

func (u *undeletion) reportOutcome(outcome UndeletedObject, isSkipped bool, err error) {
	outcome.IsSkipped = isSkipped
	if err != nil {
		outcome.Error = err.Error()
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.visit(outcome)
}
