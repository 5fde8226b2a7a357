package gc

import (
	"context"
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent"
)

// reclaimUnrecoverable is reclaimRecords for an extent with a stripe that cannot be decoded, whose
// directory therefore cannot name its keys. Faults within P1 produce one: recovery keeps a stripe
// that was never acknowledged because it is decodable, and a site is lost before repair completes
// it. The proof then needs a scan of the whole index.
//
// The records that can be read are moved out. If others are referenced, the extent stays.
func (c *Collector) reclaimUnrecoverable(ctx context.Context, row *clusterpb.Extent) (*clusterpb.Extent, error) {
	ageMs := c.config.Now().UnixMilli() - row.JudgedMs
	if row.GarbageBytes == 0 && ageMs >= 0 && ageMs < c.config.Source.Map().Settings().AuditPeriodMs {
		return row, nil
	}
	if err := c.config.Index.RaiseEpochFloorEverywhere(ctx, row.Epoch+1); err != nil {
		return nil, fmt.Errorf("raise every epoch floor to %d: %w", row.Epoch+1, err)
	}
	c.config.Hook.Reach(PointAfterFloor)
	referenced, err := c.searchIndex(ctx, row.Id)
	if err != nil {
		return nil, err
	}
	var measured usage
	for _, entry := range referenced {
		if err := c.rewriteRecord(ctx, entry); err != nil && !errors.Is(err, extent.ErrCorrupt) {
			return nil, fmt.Errorf("rewrite a record of key %q in bucket %d: %w", entry.Key, entry.BucketID, err)
		}
	}
	// No other key can gain a reference: the floors are raised, and locators never cross keys.
	if referenced, err = c.selectReferenced(ctx, referenced, row.Epoch); err != nil {
		return nil, err
	}
	for _, entry := range referenced {
		measured.referencedBytes += uint64(entry.Locator.Length)
	}
	if measured.recordBytes = measured.referencedBytes; measured.referencedBytes == 0 {
		c.config.Hook.Reach(PointBeforeQuarantine)
	}
	return c.recordUsage(ctx, row, measured)
}

// searchIndex returns every record of an extent that the index refers to, or an error.
func (c *Collector) searchIndex(ctx context.Context, extentID uint64) (entries []extent.DirectoryEntry, err error) {
	for cursor := []byte(nil); ; {
		cursor, err = callWithTimeout(ctx, func(ctx context.Context) ([]byte, error) {
			keys, nextCursor, err := c.config.Index.ScanReferences(ctx, cursor, auditPageSize)
			for _, key := range keys {
				for _, locator := range key.Locators {
					if locator.ExtentId == extentID {
						entries = append(entries, extent.DirectoryEntry{Owner: extent.Owner{BucketID: key.BucketId, Key: key.Key}, Locator: locator})
					}
				}
			}
			return nextCursor, err
		})
		if err != nil {
			return nil, fmt.Errorf("search the index for references: %w", err)
		}
		if cursor == nil {
			return entries, nil
		}
	}
}
