package object

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/durability"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/timing"
)

// relocationBatchSize bounds the records that are copied before the index refers to them, so a repeated completion loses little work.
const relocationBatchSize = 32

// controlRetryInterval separates the reads of control during a verification at the drives.
const controlRetryInterval = 5 * time.Second

// evidencePrefetch is a read of the rows of an upload's extents that overlaps the read of its parts.
type evidencePrefetch struct {
	peeked, done chan struct{}
	extentIDs    []uint64             // Sorted. Valid after peeked.
	evidence     *durability.Evidence // Valid after done.
}

// prefetchEvidence takes the extents from a replica in this site, which may lag. It returns nil if that would save no time.
func (s *Store) prefetchEvidence(ctx context.Context, address Address, uploadID string, partLimit int) *evidencePrefetch {
	id := parseUploadID(uploadID)
	if id == nil || !s.config.Index.IsPeekUseful() {
		return nil
	}
	prefetch := &evidencePrefetch{peeked: make(chan struct{}), done: make(chan struct{})}
	go func() {
		_, parts := s.config.Index.PeekUpload(ctx, address.toKey(), id, partLimit)
		prefetch.extentIDs = listExtentIDs(parts)
		close(prefetch.peeked)
		prefetch.evidence = s.config.Writer.ReadEvidence(ctx, prefetch.extentIDs)
		close(prefetch.done)
	}()
	return prefetch
}

// waitForEvidence returns nil unless the prefetch, which may be nil, is reading the rows of all extentIDs.
func (p *evidencePrefetch) waitForEvidence(extentIDs []uint64) *durability.Evidence {
	if p == nil {
		return nil
	}
	select {
	case <-p.peeked:
	default:
		return nil
	}
	for _, extentID := range extentIDs {
		if _, isIncluded := slices.BinarySearch(p.extentIDs, extentID); !isIncluded {
			return nil
		}
	}
	<-p.done
	return p.evidence
}

func listExtentIDs(parts []*indexpb.Part) []uint64 {
	extentIDs := map[uint64]struct{}{}
	for _, part := range parts {
		for _, locator := range part.Locators {
			extentIDs[locator.ExtentId] = struct{}{}
		}
	}
	return slices.Sorted(maps.Keys(extentIDs))
}

// ensurePartDurability evaluates the durability rule again for parts, which are the result of a linearizable read. It writes
// the records below the rule again. That takes time, so it then returns index.ErrPartChanged, and the completion starts over.
func (s *Store) ensurePartDurability(ctx context.Context, address Address, parts []*indexpb.Part, prefetch *evidencePrefetch) error {
	extentIDs := listExtentIDs(parts)
	evidence := prefetch.waitForEvidence(extentIDs)
	if evidence == nil {
		evidence = s.config.Writer.ReadEvidence(ctx, extentIDs)
	}
	candidates, err := listCandidates(parts, evidence)
	if err != nil {
		return err
	}
	weak, err := s.findWeakStripes(ctx, candidates, evidence.Err != nil)
	if len(weak) == 0 {
		return err
	}
	for _, part := range parts {
		weakLocators := slices.DeleteFunc(slices.Clone(part.Locators), func(locator *clusterpb.Locator) bool {
			_, isWeak := weak[durability.LocateStripe(locator)]
			return !isWeak
		})
		for batch := range slices.Chunk(weakLocators, relocationBatchSize) {
			if err := s.relocateRecords(ctx, address, part.VersionId, batch, weak); err != nil {
				return fmt.Errorf("part %d: %w", part.Number, err)
			}
		}
	}
	return fmt.Errorf("%w: %d stripes were below the durability rule, and their records were written again", index.ErrPartChanged, len(weak))
}

// findWeakStripes ends with index.ErrPartChanged if control was silent and answers again, because the drives can take minutes to
// verify a large upload.
func (s *Store) findWeakStripes(ctx context.Context, candidates []durability.Candidate, isControlSilent bool) (writer.WeakStripes, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if isControlSilent && len(candidates) > 0 {
		go func() {
			for timing.Sleep(ctx, controlRetryInterval) {
				if s.config.Writer.ReadEvidence(ctx, []uint64{candidates[0].ExtentID}).Err == nil {
					cancel(fmt.Errorf("%w: control answers again", index.ErrPartChanged))
				}
			}
		}()
	}
	weak, err := s.config.Writer.FindWeakStripes(ctx, candidates)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return weak, err
}

// listCandidates returns the distinct stripes of parts.
func listCandidates(parts []*indexpb.Part, evidence *durability.Evidence) (candidates []durability.Candidate, err error) {
	isListed := map[durability.Stripe]bool{}
	for _, part := range parts {
		for _, locator := range part.Locators {
			switch stripe, row := durability.LocateStripe(locator), evidence.Rows[locator.ExtentId]; {
			case row == nil && evidence.Err == nil: // The part may have been relocated since its read.
				return nil, fmt.Errorf("%w: extent %#x of part %d does not exist", extent.ErrUnavailable, locator.ExtentId, part.Number)
			case stripe.IsBeyondSeal(row):
				return nil, fmt.Errorf("part %d: %w: its bytes are lost, because extent %#x was sealed with %d blocks", part.Number, ErrInvalidPart, row.Id, row.BlockCount)
			case !isListed[stripe]:
				isListed[stripe] = true
				candidates = append(candidates, durability.Candidate{Stripe: stripe, Evidence: evidence})
			}
		}
	}
	return candidates, nil
}

// relocateRecords copies the records at oldLocators, which are in weak, and makes the row of their part refer to the copies.
func (s *Store) relocateRecords(ctx context.Context, address Address, versionID uint64, oldLocators []*clusterpb.Locator, weak writer.WeakStripes) error {
	upload := s.config.Writer.NewUpload()
	defer upload.Release()
	owner, newLocators := format.Owner{BucketID: address.BucketID, Key: address.Key, VersionID: versionID}, slices.Clone(oldLocators)
	switch err := s.rewriteWeakRecords(ctx, upload, owner, newLocators, weak); {
	case errors.Is(err, format.ErrCorrupt):
		return fmt.Errorf("%w: its bytes are lost: %s", ErrInvalidPart, err.Error())
	case errors.Is(err, extent.ErrExtentDeleted):
		return fmt.Errorf("%w: %s", index.ErrPartChanged, err.Error())
	case err != nil:
		return err
	}
	epoch, err := s.prepareCommit(ctx, upload, owner, newLocators)
	if err != nil {
		return err
	}
	var relocations []*indexpb.Relocation
	var released index.Released
	for position, locator := range oldLocators {
		relocations = append(relocations, &indexpb.Relocation{OldLocators: []*clusterpb.Locator{locator}, NewLocator: newLocators[position]})
		released = append(released, &clusterpb.ExtentBytes{ExtentId: locator.ExtentId, Bytes: uint64(locator.Length)})
	}
	return s.callIndex(ctx, address.BucketID, func(ctx context.Context) error {
		switch err := s.config.Index.Relocate(ctx, address.toKey(), epoch, relocations...); {
		case errors.Is(err, index.ErrConditionFailed): // The part was replaced or moved meanwhile.
			return fmt.Errorf("%w: its records are no longer in extent %#x", index.ErrPartChanged, oldLocators[0].ExtentId)
		case errors.Is(err, index.ErrOutcomeUnknown): // Either outcome leaves the upload as the client knows it.
			return fmt.Errorf("%w: relocate %d records: %s", index.ErrUnavailable, len(relocations), err.Error())
		case err != nil:
			return err
		}
		s.reportGarbage(released)
		return nil
	})
}
