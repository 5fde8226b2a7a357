package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

// copiesPerGateway is the number of objects that each gateway copies at once.
const copiesPerGateway = 8

// UndeleteRequest selects deleted objects.
type UndeleteRequest struct {
	Bucket, Prefix string
	// Since is the time of the earliest deletion to undo. It is within the quarantine period.
	Since                time.Time
	Overwrites, IsDryRun bool
	// ScratchFS and ScratchDirectory locate a directory that is replaced, and removed afterwards.
	ScratchFS        vfs.FS
	ScratchDirectory string
}

// UndeletedObject is the outcome for one key.
type UndeletedObject struct {
	Key       string    `json:"key"`
	Size      uint64    `json:"size"`
	DeletedAt time.Time `json:"deleted_at"`
	// IsSkipped reports that the key exists, and was not replaced.
	IsSkipped bool   `json:"skipped"`
	Error     string `json:"error,omitempty"`
}

// Undelete stores a copy of the object that the last deletion of each selected key removed. It includes the
// deleted buckets of the same name. It calls visit serially, and returns the keys of which the log lacks changes.
func (c *Client) Undelete(ctx context.Context, request UndeleteRequest, visit func(UndeletedObject)) (gaps []string, err error) {
	clusterMap, err := c.readMap(ctx)
	if err != nil {
		return nil, err
	}
	bucket := clusterMap.FindBucket(request.Bucket)
	if bucket == nil {
		return nil, fmt.Errorf("bucket %q does not exist; create it again if it was deleted", request.Bucket)
	}
	if err := c.checkUndeleteTime(ctx, request.Since); err != nil {
		return nil, err
	}
	timing.Sleep(ctx, 2*backup.LogInterval) // The latest deletions reach the log meanwhile.
	found, err := c.readCatalog(ctx, clusterMap.Header.ClusterId, backup.IndexStore)
	if err := errors.Join(err, found.inventory.CheckCompleteness(clusterMap)); err != nil {
		return nil, err
	}
	u := &undeletion{Client: c, request: request, bucketID: bucket.Id, found: found, visit: visit}
	for _, member := range clusterMap.ListNodesInService((*clusterpb.Roles).GetGateway) {
		u.gatewayIDs = append(u.gatewayIDs, member.Id)
	}
	if len(u.gatewayIDs) == 0 {
		return nil, errors.New("no gateway is running")
	}
	// If several of the buckets had a key, the newest one's object must be the result.
	sourceIDs := slices.Sorted(maps.Keys(clusterMap.Buckets))
	if !request.Overwrites {
		slices.Reverse(sourceIDs)
	}
	for _, sourceID := range sourceIDs {
		if clusterMap.Buckets[sourceID].Name == request.Bucket && err == nil {
			err = u.undeleteBucket(ctx, sourceID)
		}
	}
	return u.gaps, err
}

func (c *Client) checkUndeleteTime(ctx context.Context, since time.Time) error {
	now, err := c.control.WaitForTime(ctx)
	if err != nil {
		return err
	}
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
	bucketID   uint64
	found      catalog
	gatewayIDs []uint32
	gaps       []string

	mutex sync.Mutex // Serializes visit.
	visit func(UndeletedObject)
}

// listBases prefers the newest checkpoint that precedes the first deletion, and then the oldest of the others.
func (u *undeletion) listBases() []*recoverypb.Base {
	var earlier, later []*backuppb.Manifest
	for _, manifest := range u.found.manifests {
		// A checkpoint includes the commits between its start and the end of its read round.
		if manifest.StartMs <= u.request.Since.Add(-backup.LogInterval).UnixMilli() {
			earlier = append(earlier, manifest)
		} else {
			later = append(later, manifest)
		}
	}
	slices.Reverse(later)
	return listCheckpointBases(append(earlier, later...))
}

func (u *undeletion) undeleteBucket(ctx context.Context, sourceID uint64) error {
	prefix := indexkey.Encode(sourceID, u.request.Prefix)
	bases, err := assignBases([]*backuppb.KeySpan{{Start: prefix, End: indexkey.PrefixEnd(prefix)}}, u.listBases())
	if err != nil {
		return err
	}
	listRowSpans := func(keys *backuppb.KeySpan) []replication.Span {
		return []replication.Span{{Start: rangestate.MakeObjectKey(keys.Start), End: rangestate.MakeObjectKey(keys.End)}}
	}
	var copies errgroup.Group
	copies.SetLimit(copiesPerGateway * len(u.gatewayIDs))
	startCopy := func(row *rowState) error {
		if row.deletedMs >= u.request.Since.UnixMilli() {
			request := &recoverypb.UndeleteRequest{
				BucketId: u.bucketID, Key: bytes.Clone(row.key[1+indexkey.BucketIDSize:]), Row: row.deletedValue,
				Overwrites: u.request.Overwrites, IsDryRun: u.request.IsDryRun,
			}
			deletedAt := time.UnixMilli(row.deletedMs).UTC()
			copies.Go(func() error { return u.copyObject(ctx, request, deletedAt) })
		}
		return ctx.Err()
	}
	source := baseReader{transport: u.transport, schema: backup.IndexSchema, inventory: u.found.inventory}
	err = withHistory(ctx, source, bases, listRowSpans, u.request.ScratchFS, u.request.ScratchDirectory, func(h *history) error {
		for _, gap := range h.findGaps() {
			u.gaps = append(u.gaps, FormatSpan(gap))
		}
		for _, base := range bases {
			if err := h.scanRows(ctx, base, listRowSpans(base.Span)[0], startCopy); err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(err, copies.Wait())
}

// copyObject reports the failure of one copy to visit, so that the others continue.
func (u *undeletion) copyObject(ctx context.Context, request *recoverypb.UndeleteRequest, deletedAt time.Time) error {
	row := &indexpb.Object{}
	if err := indexpb.DecodeRow(request.Row, row); err != nil {
		return err
	}
	response, err := undeleteMethod.Call(ctx, u.transport, u.gatewayIDs[rand.IntN(len(u.gatewayIDs))], rpc.LaneMetadata, request)
	outcome := UndeletedObject{Key: string(request.Key), Size: row.Size, DeletedAt: deletedAt, IsSkipped: response.GetIsSkipped()}
	if err != nil {
		outcome.Error = err.Error()
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.visit(outcome)
	return nil
}

func (s *Service) undeleteObject(ctx context.Context, request *recoverypb.UndeleteRequest) (*recoverypb.UndeleteResponse, error) {
	row := &indexpb.Object{}
	if err := indexpb.DecodeRow(request.Row, row); err != nil {
		return nil, err
	}
	address := object.Address{BucketID: request.BucketId, Key: string(request.Key)}
	if !request.Overwrites {
		exists, err := s.config.Objects.HasObject(ctx, address)
		if exists || err != nil {
			return &recoverypb.UndeleteResponse{IsSkipped: exists}, err
		}
	}
	if request.IsDryRun {
		return &recoverypb.UndeleteResponse{}, nil
	}
	isStored, err := s.config.Objects.Undelete(ctx, address, row, request.Overwrites)
	if isStored {
		s.config.Logger.Info("an operator undeleted an object", "bucket_id", address.BucketID, "key", address.Key)
	}
	return &recoverypb.UndeleteResponse{IsSkipped: !isStored}, err
}
