package recovery

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

const filterSinceMs = 1000

func makeObjectChange(name string, versionID uint64, modifiedMs int64) replication.Change {
	row := indexpb.EncodeRow(&indexpb.Object{VersionId: versionID, ModifiedMs: modifiedMs})
	return replication.Change{Kind: replication.ChangeSet, Key: rangestate.MakeObjectKey(indexkey.Encode(1, name)), Value: row}
}

func encodeLink(logIndex uint64, timeMs int64, changes ...replication.Change) []byte {
	batch := &backuppb.ChangeBatch{Position: &backuppb.Position{Generation: 1, Index: logIndex}, TimeMs: timeMs}
	for _, change := range changes {
		batch.Changes = backup.AppendChange(batch.Changes, change)
	}
	link := &backuppb.Link{Previous: &backuppb.Position{Generation: 1, Index: logIndex - 1}, Last: batch.Position, CompleteMs: timeMs}
	message, _ := (&backuppb.ChangeSet{StoreId: 1, Batches: []*backuppb.ChangeBatch{batch}, Links: []*backuppb.Link{link}}).MarshalVT()
	return message
}

func useFilteredHistory(t *testing.T, checkpoint *backuppb.Manifest, messages [][]byte, use func(*history) error) {
	t.Helper()
	base := &recoverypb.Base{Span: &backuppb.KeySpan{}, Position: &backuppb.Position{Generation: 1}, Checkpoint: checkpoint, ReplayFromMs: filterSinceMs}
	request := makeHistoryRequest(vfs.NewMem(), base)
	request.listRowSpans, request.deletedSinceMs = listVersionSpans, filterSinceMs
	err := withHistory(t.Context(), request, func(h *history) (err error) {
		for _, message := range messages {
			err = cmp.Or(err, h.addChangeSet(message, 0))
		}
		return cmp.Or(err, use(h))
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestUndeleteReadsOnlyTheChunksOfRewrittenRows(t *testing.T) {
	deleteRow := func(change replication.Change) []replication.Change {
		return []replication.Change{change, {Kind: replication.ChangeDelete, Key: change.Key}}
	}
	checkpoint := &backuppb.Manifest{}
	for index, bounds := range [][2]string{{"a", "b"}, {"c", "d"}, {"e", "f"}} {
		checkpoint.Chunks = append(checkpoint.Chunks, &backuppb.Chunk{
			Block: uint32(index), FirstKey: makeObjectChange(bounds[0], 0, 0).Key, LastKey: makeObjectChange(bounds[1], 0, 0).Key,
		})
	}
	messages := [][]byte{
		encodeLink(1, filterSinceMs-1, deleteRow(makeObjectChange("b", 1, 1))...),
		encodeLink(2, filterSinceMs, slices.Concat(
			deleteRow(makeObjectChange("a", 2, 1)), deleteRow(makeObjectChange("c", 3, filterSinceMs)), deleteRow(makeObjectChange("d", 4, 1)),
			[]replication.Change{makeObjectChange("e", 5, filterSinceMs)}, deleteRow(makeObjectChange("f", 6, 1)),
		)...),
	}
	useFilteredHistory(t, checkpoint, messages, func(h *history) error {
		// The other chunks are unreadable. The row of "d" is out of date, because the changes of that row are not all sorted.
		h.cachedChunk = checkpoint.Chunks[1]
		h.cachedRows = backup.AppendChange(backup.AppendChange(nil, makeObjectChange("c", 7, 1)), makeObjectChange("d", 8, 2))
		var actual []string
		err := h.visitDeletedKeys(t.Context(), time.UnixMilli(filterSinceMs), func(key deletedKey) error {
			actual = append(actual, fmt.Sprintf("%s:%d:%d", key.rows[0].key, key.rows[0].object.VersionId, key.original.GetVersionId()))
			return nil
		})
		if expected := []string{"a:2:2", "c:3:7", "d:4:4", "f:6:6"}; !slices.Equal(actual, expected) {
			t.Errorf("the deleted keys, versions and originals are %q, expected %q", actual, expected)
		}
		return err
	})
}

func TestMergedLinksShowEveryGapThatMatters(t *testing.T) {
	const linkCount = filterSinceMs + 20
	for _, missingIndex := range []uint64{0, 500, filterSinceMs - 2, filterSinceMs - 1, filterSinceMs, filterSinceMs + 1} {
		var messages [][]byte
		for logIndex := uint64(1); logIndex <= linkCount; logIndex++ {
			if logIndex != missingIndex {
				messages = append(messages, encodeLink(logIndex, int64(logIndex)))
			}
		}
		random := rand.New(rand.NewPCG(missingIndex, 1))
		for extent := range slices.Chunk(messages, 16) {
			random.Shuffle(len(extent), func(i, j int) { extent[i], extent[j] = extent[j], extent[i] })
		}
		useFilteredHistory(t, &backuppb.Manifest{}, messages, func(h *history) error {
			recentCount, allCount := len(h.listDeletionGaps(nil, filterSinceMs)), len(h.listDeletionGaps(nil, 0))
			if (recentCount == 1) != (missingIndex >= filterSinceMs-1) || (allCount == 1) != (missingIndex > 0) || len(h.links[h.bases[0]]) > 60 {
				t.Errorf("without link %d, %d links show %d gaps, of which %d are recent", missingIndex, len(h.links[h.bases[0]]), allCount, recentCount)
			}
			return nil
		})
	}
}
