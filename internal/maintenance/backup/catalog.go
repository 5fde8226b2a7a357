package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/release"
)

// ScanLabel is archive.ScanMessages for the messages with label. It refuses a label that this release does not know.
func ScanLabel(ctx context.Context, drives *drive.Client, shards []drive.Shard, label string, visit func(message []byte) error) (*archive.UndecodableStripe, error) {
	return scanLocatedLabel(ctx, drives, shards, label, func(_ uint32, message []byte) error { return visit(message) })
}

func scanLocatedLabel(
	ctx context.Context, drives *drive.Client, shards []drive.Shard, label string, visit func(block uint32, message []byte) error,
) (*archive.UndecodableStripe, error) {
	return archive.ScanLocatedMessages(ctx, drives, shards, func(block uint32, actual string, message []byte) error {
		switch actual {
		case label:
			return visit(block, message)
		case ChangesLabel, RowsLabel, ManifestLabel, KeyRingLabel:
			return nil
		default:
			return fmt.Errorf("extent %#x has a message with the label %q: %w", shards[0].ExtentID, actual, release.ErrUnknownEncoding)
		}
	})
}

// ReadManifests returns the manifests in the catalog extent whose files are shards, with summaries in place of their chunks.
func ReadManifests(ctx context.Context, drives *drive.Client, shards []drive.Shard) (manifests []*backuppb.Manifest, err error) {
	_, err = scanLocatedLabel(ctx, drives, shards, ManifestLabel, func(block uint32, message []byte) error {
		manifest := &backuppb.Manifest{}
		if err := manifest.UnmarshalVT(message); err != nil {
			return err
		}
		manifest.Summarize(shards[0].ExtentID, block)
		manifests = append(manifests, manifest)
		return nil
	})
	return manifests, err
}

// ReadChunks returns the chunks of manifest, from its catalog extent in inventory if it has a summary.
func ReadChunks(ctx context.Context, drives *drive.Client, inventory archive.Inventory, manifest *backuppb.Manifest) ([]*backuppb.Chunk, error) {
	summary := manifest.GetSummary()
	if summary.GetChunkCount() == 0 {
		return manifest.GetChunks(), nil
	}
	stored := &backuppb.Manifest{}
	message, err := archive.ReadMessage(ctx, drives, inventory.Shards[summary.CatalogExtentId], summary.Block)
	if err == nil {
		err = stored.UnmarshalVT(message)
	}
	if err == nil && (stored.StartMs != manifest.StartMs || !stored.Span.EqualVT(manifest.Span) || len(stored.Chunks) != manifest.CountChunks()) {
		err = fmt.Errorf("it has start_ms %d and %d chunks, expected %d, %d and the same keys", stored.StartMs, len(stored.Chunks), manifest.StartMs, manifest.CountChunks())
	}
	if err != nil {
		return nil, fmt.Errorf("read the manifest at block %d of extent %#x: %w", summary.Block, summary.CatalogExtentId, err)
	}
	return stored.Chunks, nil
}

// SelectManifests is SortManifests without the manifests that a fork has superseded.
func SelectManifests(manifests []*backuppb.Manifest, store string, exists func(extentID uint64) bool) []*backuppb.Manifest {
	return removeSupersededManifests(SortManifests(manifests, store, exists))
}

// SortManifests returns the manifests of store whose chunks are all in extents that satisfy exists, highest position first.
func SortManifests(manifests []*backuppb.Manifest, store string, exists func(extentID uint64) bool) []*backuppb.Manifest {
	selected := slices.DeleteFunc(slices.Clone(manifests), func(manifest *backuppb.Manifest) bool {
		return manifest.Store != store || slices.ContainsFunc(manifest.ListExtentIDs(), func(extentID uint64) bool { return !exists(extentID) })
	})
	slices.SortFunc(selected, func(a, b *backuppb.Manifest) int {
		return cmp.Or(b.Position.Compare(a.Position), cmp.Compare(b.StartMs, a.StartMs))
	})
	return selected
}

// removeSupersededManifests removes each manifest from before a fork whose keys all have a checkpoint after it. Positions
// cannot order those two, because the earlier one can belong to the history that was discarded.
func removeSupersededManifests(manifests []*backuppb.Manifest) []*backuppb.Manifest {
	byFork := map[uint64][]*backuppb.Manifest{}
	for _, manifest := range manifests {
		if manifest.ForkVersion != 0 {
			byFork[manifest.ForkVersion] = append(byFork[manifest.ForkVersion], manifest)
		}
	}
	for forkVersion, later := range byFork {
		uncovered := slices.DeleteFunc(AssignKeys(&backuppb.KeySpan{}, later, (*backuppb.Manifest).GetSpan), func(assignment Assignment[*backuppb.Manifest]) bool {
			return assignment.Candidate != nil
		})
		uncoveredIndex := backuppb.NewSpanIndex(uncovered, func(assignment Assignment[*backuppb.Manifest]) *backuppb.KeySpan { return assignment.Span })
		manifests = slices.DeleteFunc(manifests, func(manifest *backuppb.Manifest) bool {
			return manifest.MapVersion < forkVersion && len(uncoveredIndex.Find(manifest.Span)) == 0
		})
	}
	return manifests
}

// Assignment is a span of keys, and the candidate that AssignKeys has chosen for it, or the zero value if none.
type Assignment[Candidate any] struct {
	Span      *backuppb.KeySpan
	Candidate Candidate
}

// AssignKeys divides keys into maximal spans, in key order, and gives each to the first of candidates that contains it.
func AssignKeys[Candidate any](keys *backuppb.KeySpan, candidates []Candidate, getSpan func(Candidate) *backuppb.KeySpan) []Assignment[Candidate] {
	starts := [][]byte{keys.GetStart()}
	for _, candidate := range candidates {
		span := getSpan(candidate)
		starts = append(starts, span.GetStart(), span.GetEnd())
	}
	starts = slices.DeleteFunc(starts, func(key []byte) bool { return !keys.Contains(key) })
	slices.SortFunc(starts, bytes.Compare)
	starts = slices.CompactFunc(starts, bytes.Equal)
	owners := make([]int, len(starts)) // One more than the index of a candidate.
	for index, candidate := range slices.Backward(candidates) {
		span := getSpan(candidate)
		position, _ := slices.BinarySearchFunc(starts, span.GetStart(), bytes.Compare)
		for ; position < len(starts) && span.EndsAfter(starts[position]); position++ {
			owners[position] = index + 1
		}
	}
	var assignments []Assignment[Candidate]
	for position, owner := range owners {
		if position > 0 && owner == owners[position-1] {
			continue
		}
		if position > 0 {
			assignments[len(assignments)-1].Span.End = starts[position]
		}
		assignment := Assignment[Candidate]{Span: &backuppb.KeySpan{Start: starts[position], End: keys.GetEnd()}}
		if owner > 0 {
			assignment.Candidate = candidates[owner-1]
		}
		assignments = append(assignments, assignment)
	}
	return assignments
}
