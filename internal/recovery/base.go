package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	survivorPageBytes = 2 << 20
	callTimeout       = 10 * time.Second
)

var errPageFull = errors.New("the page is full")

// baseReader reads the rows of checkpoints and of surviving replicas.
type baseReader struct {
	transport *rpc.Transport
	schema    backup.Schema
	inventory archive.Inventory
	// forkVersion is Header.ForkVersion. Only undelete sets it.
	forkVersion uint64
	// cipher is nil in a Client, which reads no access key.
	cipher *backup.SecretCipher
	// cachedChunks belong to cachedManifest.
	cachedManifest *backuppb.Manifest
	cachedChunks   []*backuppb.Chunk
	// cachedRows belong to cachedChunk, in which the next span often begins.
	cachedChunk *backuppb.Chunk
	cachedRows  []byte
}

func containsRow(span replication.Span, key []byte) bool {
	return bytes.Compare(key, span.Start) >= 0 && bytes.Compare(key, span.End) < 0
}

// scanBase visits the rows of base in span, in key order.
func (r *baseReader) scanBase(ctx context.Context, base *recoverypb.Base, span replication.Span, visit func(replication.Change) error) error {
	if base.Checkpoint == nil {
		return r.scanSurvivor(ctx, base, span, visit)
	}
	chunks, err := r.loadChunks(ctx, base.Checkpoint)
	if err != nil {
		return err
	}
	for _, chunk := range chunks {
		if bytes.Compare(chunk.LastKey, span.Start) < 0 || bytes.Compare(chunk.FirstKey, span.End) >= 0 {
			continue
		}
		if !chunk.EqualVT(r.cachedChunk) {
			rows, err := archive.ReadMessage(ctx, drive.NewClient(r.transport), r.inventory.Shards[chunk.ExtentId], chunk.Block)
			if err != nil {
				return fmt.Errorf("read the checkpoint at block %d of extent %#x: %w", chunk.Block, chunk.ExtentId, err)
			}
			r.cachedChunk = chunk
			r.cachedRows = rows
		}
		err := backup.VisitChanges(r.cachedRows, func(row replication.Change) error {
			if !containsRow(span, row.Key) {
				return nil
			}
			return visit(row)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *baseReader) loadChunks(ctx context.Context, manifest *backuppb.Manifest) ([]*backuppb.Chunk, error) {
	if manifest != r.cachedManifest {
		chunks, err := backup.ReadChunks(ctx, drive.NewClient(r.transport), r.inventory, manifest)
		if err != nil {
			return nil, err
		}
		r.cachedManifest, r.cachedChunks = manifest, chunks
	}
	return r.cachedChunks, nil
}

func (r *baseReader) scanSurvivor(ctx context.Context, base *recoverypb.Base, span replication.Span, visit func(replication.Change) error) error {
	request := &recoverypb.SurvivorRequest{Store: r.schema.Store, GroupId: base.SurvivorGroupId, Position: base.Position, StartKey: span.Start, EndKey: span.End}
	for len(request.StartKey) > 0 {
		page, err := r.readAgreedPage(ctx, base, request)
		if err != nil {
			return err
		}
		if err := backup.VisitChanges(page.Rows, visit); err != nil {
			return err
		}
		request.StartKey = page.NextKey
	}
	return nil
}

// readSurvivor serves the rows of a replica in the form that a checkpoint would have.
func (s *Service) readSurvivor(ctx context.Context, request *recoverypb.SurvivorRequest) (*recoverypb.SurvivorPage, error) {
	store, host, err := s.findHost(request.Store)
	if err != nil {
		return nil, err
	}
	if err := rpc.Authorize(ctx, store.Callers); err != nil {
		return nil, err
	}
	if len(request.StartKey) == 0 {
		return nil, errors.New("start_key is empty")
	}
	view, position, _, err := openSurvivor(host, request.GroupId)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	if position.Compare(request.Position) != 0 {
		return nil, fmt.Errorf("the replica of group %d is at {%v}, expected {%v}; repeat the recovery", request.GroupId, position, request.Position)
	}
	page := &recoverypb.SurvivorPage{}
	err = view.ScanPortable(replication.Span{Start: request.StartKey, End: request.EndKey}, func(key, value []byte) error {
		if len(page.Rows) >= survivorPageBytes {
			page.NextKey = bytes.Clone(key)
			return errPageFull
		}
		page.Rows = store.Backup.AppendRow(page.Rows, replication.Change{Kind: replication.ChangeSet, Key: key, Value: value})
		return nil
	})
	if errors.Is(err, errPageFull) {
		return page, nil
	}
	return page, err
}

// openSurvivor returns a view of a replica, which the caller closes, with its position and its change digest.
func openSurvivor(host *replication.Host, groupID uint64) (view *replication.View, position *backuppb.Position, digest uint64, err error) {
	view, err = host.ReadSurvivor(groupID)
	if err != nil {
		return nil, nil, 0, err
	}
	descriptor, applied, err := view.ReadChangeDigest()
	if err != nil {
		view.Close()
		return nil, nil, 0, err
	}
	return view, &backuppb.Position{Generation: descriptor.Generation, Index: applied.Index}, applied.Value, nil
}
