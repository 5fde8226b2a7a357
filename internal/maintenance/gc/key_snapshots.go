package gc

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
)

// minRetainedSpanCount limits keySnapshots to the keys that would be expensive to read for every batch.
const minRetainedSpanCount = 32

// payloadSpan is the position of a locator in its extent.
type payloadSpan struct{ stripeBlock, start, end uint32 }

// keySnapshot is what one read of the index shows of a key in one extent.
type keySnapshot struct {
	// spans are ordered by stripeBlock and start. Each end is the highest in its stripe so far.
	spans       []payloadSpan
	epochFloor  uint64
	isEncrypted bool
}

func compareSpans(a, b payloadSpan) int {
	return cmp.Or(cmp.Compare(a.stripeBlock, b.stripeBlock), cmp.Compare(a.start, b.start))
}

func newKeySnapshot(references index.References) keySnapshot {
	spans := make([]payloadSpan, len(references.Locators))
	for i, locator := range references.Locators {
		spans[i] = payloadSpan{locator.StripeBlock, locator.Offset, locator.Offset + locator.Length}
	}
	slices.SortFunc(spans, compareSpans)
	for i := 1; i < len(spans); i++ {
		if spans[i].stripeBlock == spans[i-1].stripeBlock {
			spans[i].end = max(spans[i].end, spans[i-1].end)
		}
	}
	return keySnapshot{spans, references.EpochFloor, references.IsEncrypted}
}

// overlaps reports whether the key refers to any byte of locator, which is in the snapshot's extent.
func (s keySnapshot) overlaps(locator *clusterpb.Locator) bool {
	next, _ := slices.BinarySearchFunc(s.spans, payloadSpan{stripeBlock: locator.StripeBlock, start: locator.Offset + locator.Length}, compareSpans)
	return next > 0 && s.spans[next-1].stripeBlock == locator.StripeBlock && s.spans[next-1].end > locator.Offset
}

// keySnapshots retains the keys with many records during one measurement of one extent. The age of a snapshot does
// not affect its proof, and it is not older than the start of the measurement.
type keySnapshots map[index.Key]keySnapshot

// readKeys returns one snapshot for each of keys.
func (s keySnapshots) readKeys(ctx context.Context, client *index.Client, keys []index.Key, extentID uint64) ([]keySnapshot, error) {
	snapshots := make([]keySnapshot, len(keys))
	var unreadKeys []index.Key
	var unreadIndexes []int
	for i, key := range keys {
		var isRetained bool
		if snapshots[i], isRetained = s[key]; !isRetained {
			unreadKeys, unreadIndexes = append(unreadKeys, key), append(unreadIndexes, i)
		}
	}
	// Without the filter, the parts of an upload can exceed a message.
	references, err := client.GetReferences(ctx, unreadKeys, extentID)
	if err != nil {
		return nil, fmt.Errorf("read references of %d keys: %w", len(unreadKeys), err)
	}
	for i, key := range unreadKeys {
		snapshot := newKeySnapshot(references[i])
		if snapshots[unreadIndexes[i]] = snapshot; len(snapshot.spans) >= minRetainedSpanCount {
			s[key] = snapshot
		}
	}
	return snapshots, nil
}
