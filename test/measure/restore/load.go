package restore

import (
	"cmp"
	"context"
	"log"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

const (
	// generation exceeds that of the cluster's own, empty range, so a recovery prefers the synthetic checkpoints.
	generation = 1 << 20
	// entriesPerChangeSet is what one store logs in an interval at 2,500 commits per second.
	entriesPerChangeSet = 5000
)

// loader writes what the leaders of the ranges would have written.
type loader struct {
	config   archive.WriterConfig
	bucketID uint64
}

func loadEntries(ctx context.Context, connection harness.Connection) error {
	status, statusErr := connection.Control.GetStatus(ctx)
	bucketID, err := findBucketID(connection.Control.Map())
	if err := cmp.Or(statusErr, err); err != nil {
		return err
	}
	l := loader{bucketID: bucketID, config: archive.WriterConfig{
		Dependencies: extent.Dependencies{Source: connection.Control, Table: connection.Control, Drives: drive.NewClient(connection.Transport)},
		// Control seals the extents of a writer without heartbeats.
		WriterID:           status.Nodes[0].LastHeartbeat.GetWriterId(),
		IsControlConnected: func() bool { return true },
	}}
	startTime := time.Now()
	var writers errgroup.Group
	writers.SetLimit(2 * runtime.GOMAXPROCS(0))
	writers.Go(func() error { return l.writeLog(ctx, listOwnRanges()) })
	for _, entries := range listOwnRanges() {
		writers.Go(func() error { return l.writeCheckpoint(ctx, entries, startTime) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	log.Printf("wrote %d ranges in %.1f s", len(listOwnRanges()), time.Since(startTime).Seconds())
	timing.Sleep(ctx, cluster.MaxRecoveryPointAge)
	return nil
}

func (l loader) makeKeySpan(entries entryRange) *backuppb.KeySpan {
	span := &backuppb.KeySpan{}
	if entries.first > 0 {
		span.Start = indexkey.Encode(l.bucketID, formatUserPrefix(entries.first))
	}
	if entries.end < *entryCount {
		span.End = indexkey.Encode(l.bucketID, formatUserPrefix(entries.end))
	}
	return span
}

func (l loader) appendEntry(changes []byte, number int) []byte {
	name, row := generateEntry(number)
	key := rangestate.MakeObjectKey(indexkey.Encode(l.bucketID, name))
	return backup.AppendChange(changes, replication.Change{Kind: replication.ChangeSet, Key: key, Value: indexpb.EncodeRow(row)})
}

func makePosition(index int) *backuppb.Position {
	return &backuppb.Position{Generation: generation, Index: uint64(index)}
}

func (l loader) writeCheckpoint(ctx context.Context, entries entryRange, startTime time.Time) error {
	cellIDs := slices.Sorted(maps.Keys(l.config.Source.Map().Cells))
	manifest := &backuppb.Manifest{
		Store: backup.IndexStore, Span: l.makeKeySpan(entries), Position: makePosition(0), StartMs: startTime.UnixMilli(), CellId: cellIDs[entries.index%len(cellIDs)],
	}
	rowWriter := archive.NewWriter(l.config, cluster.CheckpointExtent)
	var rows []byte
	for number := entries.first; number < entries.end; number++ {
		if (number-entries.first)%*logDivisor != 0 {
			rows = l.appendEntry(rows, number)
		}
		if len(rows) >= backup.ChunkBytes || number == entries.end-1 && len(rows) > 0 {
			chunk, err := writeChunk(ctx, rowWriter, rows)
			if err != nil {
				return err
			}
			manifest.Chunks = append(manifest.Chunks, chunk)
			rows = rows[:0]
		}
	}
	manifestWriter := archive.NewWriter(l.config, cluster.CatalogExtent)
	message, _ := manifest.MarshalVT() // It has no field that can fail.
	_, err := manifestWriter.Append(ctx, backup.ManifestLabel, message)
	return cmp.Or(err, rowWriter.SealDueExtents(ctx, 0), manifestWriter.SealDueExtents(ctx, 0))
}

func writeChunk(ctx context.Context, writer *archive.Writer, rows []byte) (*backuppb.Chunk, error) {
	location, err := writer.Append(ctx, backup.RowsLabel, rows)
	chunk := &backuppb.Chunk{ExtentId: location.ExtentID, Block: location.Block}
	return chunk, cmp.Or(err, backup.VisitChanges(rows, func(row replication.Change) error {
		if chunk.FirstKey == nil {
			chunk.FirstKey = slices.Clone(row.Key)
		}
		chunk.LastKey = append(chunk.LastKey[:0], row.Key...)
		return nil
	}))
}

// writeLog scatters each change set over all of ranges, and over all keys of each.
func (l loader) writeLog(ctx context.Context, ranges []entryRange) error {
	writer := archive.NewWriter(l.config, cluster.IndexLogExtent)
	setCount := 1 + *entryCount / *clientCount / *logDivisor / entriesPerChangeSet
	for setIndex := range setCount {
		set := &backuppb.ChangeSet{}
		for _, entries := range ranges {
			batch := &backuppb.ChangeBatch{Span: l.makeKeySpan(entries), Position: makePosition(setIndex + 1), TimeMs: time.Now().UnixMilli()}
			for number := entries.first + setIndex**logDivisor; number < entries.end; number += setCount * *logDivisor {
				batch.Changes = l.appendEntry(batch.Changes, number)
			}
			set.Batches = append(set.Batches, batch)
			set.Links = append(set.Links, &backuppb.Link{Span: batch.Span, Previous: makePosition(setIndex), Last: batch.Position})
		}
		message, _ := set.MarshalVT() // It has no field that can fail.
		if _, err := writer.Append(ctx, backup.ChangesLabel, message); err != nil {
			return err
		}
	}
	return writer.SealDueExtents(ctx, 0)
}
