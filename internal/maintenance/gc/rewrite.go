package gc

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/maintenance"
)

const (
	// rewriteBufferBytes and concurrentRewrites bound the records of one extent that are being moved.
	rewriteBufferBytes = 2 * format.MaxRecordSize
	concurrentRewrites = 64
)

// rewriteRecords moves records to other extents. It serves compaction and re-encoding alike.
func (c *collector) rewriteRecords(ctx context.Context, entries []format.DirectoryEntry) error {
	var workers errgroup.Group
	workers.SetLimit(concurrentRewrites)
	memory := semaphore.NewWeighted(rewriteBufferBytes)
	// An unreadable record does not stop the others, but a writer that cannot store stripes does.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, entry := range entries {
		size := int64(entry.Locator.Length)
		if err := memory.Acquire(ctx, size); err != nil {
			return errors.Join(workers.Wait(), err)
		}
		workers.Go(func() error {
			defer memory.Release(size)
			err := c.rewriteRecord(ctx, entry)
			if err == nil {
				return nil
			}
			if !errors.Is(err, format.ErrCorrupt) {
				cancel()
			}
			return fmt.Errorf("rewrite a record of key %q in bucket %d: %w", entry.Key, entry.BucketID, err)
		})
	}
	return workers.Wait()
}

func (c *collector) rewriteRecord(ctx context.Context, entry format.DirectoryEntry) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	record, err := c.config.Reader.ReadRecord(ctx, entry)
	if err != nil {
		return err
	}
	upload := c.config.Writer.NewUpload()
	defer upload.Release()
	pending := upload.Append(record)
	record.Data.Release()
	locator, err := pending.Wait(ctx)
	if err != nil {
		return err
	}
	epoch, err := upload.PrepareCommit(ctx)
	if err != nil {
		return err
	}
	c.config.Hook.Reach(PointBeforeRelocate)
	err = c.Index.Relocate(ctx, index.Key{BucketID: entry.BucketID, Name: entry.Key}, epoch, entry.Locator, locator)
	c.config.Hook.Reach(PointAfterRelocate)
	switch {
	case err == nil:
		c.metrics.rewrittenBytes.Add(float64(locator.Length))
	case errors.Is(err, index.ErrConditionFailed), errors.Is(err, index.ErrBucketDeleted):
		// The object was replaced or moved meanwhile. The copy is an orphan of its own extent.
		return nil
	}
	return err
}
