package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

// A gateway copies objects with copyBytesPerGateway of records at once, and an object counts as at least minCopyBytes.
const (
	copyBytesPerGateway = 64 << 20
	minCopyBytes        = 256 << 10
	// maxConcurrentCopies bounds the memory of the command.
	maxConcurrentCopies = 8192
)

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
	// VersionID is the one under which a permanently deleted version returns. It is empty for an object that returns as a new one.
	VersionID      string    `json:"version_id,omitempty"`
	IsDeleteMarker bool      `json:"delete_marker,omitempty"`
	Size           uint64    `json:"size"`
	DeletedAt      time.Time `json:"deleted_at"`
	// WrittenAt is set if the object was written after UndeleteRequest.Since.
	WrittenAt time.Time `json:"written_at,omitzero"`
	// OmittedWriteAt is set if the object is the one of that time, and a later write of the key is not restored.
	OmittedWriteAt time.Time `json:"omitted_write_at,omitzero"`
	// OmitsLaterTags reports that the object has the tags of that time, and that a later change of them is not restored.
	OmitsLaterTags bool `json:"omits_later_tags,omitempty"`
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
	endHold, err := c.holdQuarantines(ctx, request.Since)
	if err != nil {
		return nil, err
	}
	defer endHold()
	now, err := c.control.WaitForTime(ctx)
	if err != nil {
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
	if err == nil && len(sources) > 0 {
		err = u.undeleteBuckets(ctx, sources)
	}
	return u.gaps, err
}

// reportGap adds gap unless it was reported before.
func (u *undeletion) reportGap(gap string) {
	if !slices.Contains(u.gaps, gap) {
		u.gaps = append(u.gaps, gap)
	}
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
func (u *undeletion) withHistory(ctx context.Context, schema backup.Schema, found catalog, spans []*backuppb.KeySpan,
	listRowSpans func(*backuppb.KeySpan) []replication.Span, use func(*history) error,
) error {
	bases, err := assignBases(spans, listReplayBases(found.manifests, u.request.Since.UnixMilli()))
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

// undeleteBuckets takes the buckets of one name, oldest first. A key is restored once, from the deletions of all of them.
func (u *undeletion) undeleteBuckets(ctx context.Context, sources []*clusterpb.Bucket) error {
	var spans []*backuppb.KeySpan
	isVersioned := map[uint64]bool{}
	for _, source := range sources {
		prefix := indexkey.Encode(source.Id, u.request.Prefix)
		keys := &backuppb.KeySpan{Start: prefix, End: indexkey.PrefixEnd(prefix)}
		spans, isVersioned[source.Id] = append(spans, keys), source.Versioning != clusterpb.Versioning_VERSIONING_OFF
		u.reportUnarchivedChanges(keys)
	}
	var copies errgroup.Group
	copies.SetLimit(maxConcurrentCopies)
	copyBytes := semaphore.NewWeighted(copyBytesPerGateway * int64(len(u.gatewayIDs)))
	needsEarlierLog := false
	startKey := func(key deletedKey) error {
		needsEarlierLog = needsEarlierLog || key.needsEarlierLog && !u.request.RestoresLatest
		plan := key.planRestoration(u.request.RestoresLatest, u.bucket.Id, isVersioned)
		if len(plan.versions) > 0 && u.bucket.Versioning == clusterpb.Versioning_VERSIONING_OFF {
			return fmt.Errorf("the source bucket %q had versions; enable versioning on bucket %q first", u.request.Bucket, u.bucket.Name)
		}
		recordBytes := int64(max(minCopyBytes, min(plan.findLargestSize(), format.MaxRecordSize))) // A copy holds one record at a time.
		if err := copyBytes.Acquire(ctx, recordBytes); err != nil {
			return err
		}
		copies.Go(func() error {
			defer copyBytes.Release(recordBytes)
			u.undeleteKey(ctx, plan)
			return nil
		})
		return ctx.Err()
	}
	err := u.withHistory(ctx, backup.IndexSchema, u.found, spans, listVersionSpans, func(h *history) error {
		if h.forks.isAmbiguous || h.hasForkBeforeRecovery(u.request.Since.UnixMilli()) {
			for _, keys := range spans {
				u.reportGap(FormatSpan(keys) + ", because the log has two histories and does not show which was served last")
			}
		}
		if err := u.reportUndecodableStripes(ctx, h); err != nil {
			return err
		}
		// The log may be read again.
		err := cmp.Or(h.visitDeletedKeys(ctx, u.request.Since, startKey), u.reportUndecodableStripes(ctx, h))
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

// reportUnarchivedChanges reports the intervals from Since on in which changes of keys have not reached the log.
func (u *undeletion) reportUnarchivedChanges(keys *backuppb.KeySpan) {
	if sinceMs, endMs := u.request.Since.UnixMilli(), u.control.Map().Header.UnarchivedBeforeMs; sinceMs <= endMs {
		u.reportGap(formatGap(&backuppb.Gap{Span: keys, StartMs: sinceMs, EndMs: endMs}))
	}
	for _, gap := range u.unarchived {
		if gap.Span.Overlaps(keys) {
			u.reportGap(formatGap(&backuppb.Gap{Span: gap.Span, StartMs: max(gap.StartMs, u.request.Since.UnixMilli()), EndMs: gap.EndMs}))
		}
	}
}
