package object

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/durability"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/writer"
)

const (
	// maxRewriteCount bounds how often one commit writes records again.
	maxRewriteCount = 2
	// rewriteConcurrency bounds the records that one request copies at a time.
	rewriteConcurrency = 4
)

// prepareCommit returns the epoch for a commit of locators, which upload has written. It first replaces those that
// have fallen below the durability rule by the locators of copies. Without locators, the only record of upload is an empty marker.
func (s *Store) prepareCommit(ctx context.Context, upload *writer.Upload, owner format.Owner, locators []*clusterpb.Locator) (epoch uint64, err error) {
	for rewriteCount := 0; ; rewriteCount++ {
		if epoch, err = upload.PrepareCommit(ctx); err == nil {
			return epoch, nil
		}
		var weak writer.WeakStripes
		if !errors.As(err, &weak) || rewriteCount == maxRewriteCount {
			return 0, err
		}
		if len(locators) == 0 {
			err = writeEmptyMarker(ctx, upload, owner)
		} else {
			err = s.rewriteWeakRecords(ctx, upload, owner, locators, weak)
		}
		if err != nil {
			return 0, fmt.Errorf("%w: %s", extent.ErrUnavailable, err.Error()) // The client still has the bytes.
		}
		upload.ExcludeStripes(weak)
	}
}

// rewriteWeakRecords replaces those of locators that are in weak by the locators of copies in upload.
func (s *Store) rewriteWeakRecords(ctx context.Context, upload *writer.Upload, owner format.Owner, locators []*clusterpb.Locator, weak writer.WeakStripes) error {
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(rewriteConcurrency)
	for position, locator := range locators {
		if _, isWeak := weak[durability.LocateStripe(locator)]; !isWeak {
			continue
		}
		copies.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, stepTimeout)
			defer cancel()
			memory, err := s.uploadMemory.Reserve(ctx, int(locator.Length), false)
			if err != nil {
				return err
			}
			defer memory.Release()
			if locators[position], err = s.copyRecord(ctx, upload, owner, locator); err != nil {
				return fmt.Errorf("copy a record of extent %#x, which is below the durability rule: %w", locator.ExtentId, err)
			}
			return nil
		})
	}
	return copies.Wait()
}

// copyRecord appends the record at locator to upload, and returns the locator of the copy.
func (s *Store) copyRecord(ctx context.Context, upload *writer.Upload, owner format.Owner, locator *clusterpb.Locator) (*clusterpb.Locator, error) {
	record, err := s.config.Reader.ReadRecord(ctx, format.RecordEntry{Owner: owner, Locator: locator})
	if err != nil {
		return nil, err
	}
	pending := upload.Append(record)
	record.Data.Release()
	return pending.Wait(ctx)
}
