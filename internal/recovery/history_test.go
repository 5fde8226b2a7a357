package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

func makeHistoryRequest(scratchFS vfs.FS, bases ...*recoverypb.Base) historyRequest {
	return historyRequest{bases: bases, listRowSpans: backup.IndexSchema.ListRowSpans, scratchFS: scratchFS, scratchDirectory: "scratch"}
}

// newJudgedHistory returns a history of which the legacy rules need only the leaderships.
func newJudgedHistory(base *recoverypb.Base, state legacyState) *history {
	return &history{historyRequest: makeHistoryRequest(nil, base), legacyState: state}
}

// useEmptyHistory calls use with the history of an empty checkpoint of the whole index.
func useEmptyHistory(t *testing.T, use func(h *history, base *recoverypb.Base) error) {
	t.Helper()
	base := &recoverypb.Base{Position: &backuppb.Position{Generation: 1}, Checkpoint: &backuppb.Manifest{}}
	err := withHistory(t.Context(), makeHistoryRequest(vfs.NewMem(), base), func(h *history) error { return use(h, base) })
	if err != nil {
		t.Fatal(err)
	}
}

// drawChanges returns the change of each log entry, and the resulting rows.
func drawChanges(random *rand.Rand) (changes []replication.Change, rows map[string]string) {
	keys := []string{"o", "o\x00", "o\x00\x00", "o\x00\x01", "o\x00\xff", "oa", "oa\x00", "ob"}
	rows = map[string]string{}
	for index := range 40 {
		position := random.IntN(len(keys) - 2)
		change := replication.Change{Kind: replication.ChangeSet, Key: []byte(keys[position]), Value: fmt.Append(nil, index)}
		switch random.IntN(6) {
		case 0:
			change.Kind = replication.ChangeDelete
			delete(rows, keys[position])
		case 1:
			change.Kind = replication.ChangeDeleteSpan
			change.Value = []byte(keys[position+2])
			delete(rows, keys[position])
			delete(rows, keys[position+1])
		default:
			rows[keys[position]] = string(change.Value)
		}
		changes = append(changes, change)
	}
	return changes, rows
}

// encodeChangeSets divides changes into batches of random lengths, as one replica would.
func encodeChangeSets(random *rand.Rand, changes []replication.Change) (messages [][]byte) {
	for start := 0; start < len(changes); {
		end := min(len(changes), start+1+random.IntN(8))
		batch := &backuppb.ChangeBatch{Position: &backuppb.Position{Generation: 1, Index: uint64(end)}}
		for _, change := range changes[start:end] {
			batch.Changes = backup.AppendChange(batch.Changes, change)
		}
		link := &backuppb.Link{Previous: &backuppb.Position{Generation: 1, Index: uint64(start)}, Last: batch.Position}
		message, _ := (&backuppb.ChangeSet{Batches: []*backuppb.ChangeBatch{batch}, Links: []*backuppb.Link{link}}).MarshalVT()
		messages = append(messages, message)
		start = end
	}
	return messages
}

func TestRepeatedAndReorderedBatchesGiveTheLatestRows(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1))
		changes, expected := drawChanges(random)
		messages := append(encodeChangeSets(random, changes), encodeChangeSets(random, changes)...)
		useEmptyHistory(t, func(h *history, base *recoverypb.Base) (err error) {
			for _, index := range random.Perm(len(messages)) {
				err = cmp.Or(err, h.addChangeSet(messages[index], 0))
			}
			actual := map[string]string{}
			span := listVersionSpans(&backuppb.KeySpan{})[0]
			err = cmp.Or(err, h.scanLatest(t.Context(), base, nil, span, func(key, value []byte) { actual[string(key)] = string(value) }))
			if _, gaps := h.assessLog(); !maps.Equal(actual, expected) || len(gaps) > 0 {
				t.Errorf("seed %d: the rows are %q with gaps %v, expected %q", seed, actual, gaps, expected)
			}
			return err
		})
	}
}

func TestMissingChangeSetIsAGap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	changes, _ := drawChanges(random)
	useEmptyHistory(t, func(h *history, _ *recoverypb.Base) (err error) {
		for _, message := range slices.Delete(encodeChangeSets(random, changes), 1, 2) {
			err = cmp.Or(err, h.addChangeSet(message, 0))
		}
		if _, gaps := h.assessLog(); len(gaps) != 1 {
			t.Errorf("the gaps are %v, expected one", gaps)
		}
		return err
	})
}

func TestGroupLocalRowsFollowSplits(t *testing.T) {
	localKey := append(replication.GetLocalRowSpan().Start, 'n')
	set := &backuppb.ChangeSet{}
	for index, span := range []*backuppb.KeySpan{{}, {End: []byte("m")}} { // The parent, and then its left part.
		position := &backuppb.Position{Generation: uint64(1 + index), Index: 5}
		changes := backup.AppendChange(nil, replication.Change{Kind: replication.ChangeSet, Key: localKey, Value: fmt.Append(nil, index)})
		set.Batches = append(set.Batches, &backuppb.ChangeBatch{Span: span, Position: position, Changes: changes})
		set.Links = append(set.Links, &backuppb.Link{Span: span, Last: position})
	}
	useEmptyHistory(t, func(h *history, base *recoverypb.Base) error {
		message, _ := set.MarshalVT()
		err := h.addChangeSet(message, 0)
		var actual []string
		for _, keys := range h.listGroupSpans(base) {
			err = cmp.Or(err, h.scanLocalRows(t.Context(), base, keys, func(_, value []byte) { actual = append(actual, string(value)) }))
		}
		if expected := []string{"1", "0"}; !slices.Equal(actual, expected) {
			t.Errorf("the groups have the values %v, expected %v", actual, expected)
		}
		return err
	})
}

// findLastDeletions returns the value that the last deletion of each key removed, according to messages.
func findLastDeletions(t *testing.T, messages [][]byte) map[string]string {
	deletedValues := map[string]string{}
	useEmptyHistory(t, func(h *history, base *recoverypb.Base) (err error) {
		for _, message := range messages {
			err = cmp.Or(err, h.addChangeSet(message, 0))
		}
		h.visitDeletion = func(row *rowState, _ int64) error {
			deletedValues[string(row.key)] = string(row.value)
			return nil
		}
		return cmp.Or(err, h.scanLatest(t.Context(), base, nil, listVersionSpans(&backuppb.KeySpan{})[0], func(_, _ []byte) {}))
	})
	return deletedValues
}

// A new leader can repeat a deletion and the write that followed it. That write was not deleted.
func TestOverlappingBatchesReportOnlyDeletedValues(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 2))
		var changes []replication.Change
		rows, expected := map[string]string{}, map[string]string{}
		for index := range 20 {
			key := fmt.Sprint("o", random.IntN(3))
			change := replication.Change{Kind: replication.ChangeDelete, Key: []byte(key)}
			if random.IntN(3) > 0 {
				change.Kind = replication.ChangeSet
				change.Value = fmt.Append(nil, index)
			} else if rows[key] != "" {
				expected[key] = rows[key]
			}
			rows[key] = string(change.Value)
			changes = append(changes, change)
		}
		actual := findLastDeletions(t, slices.Concat(encodeChangeSets(random, changes), encodeChangeSets(random, changes), encodeChangeSets(random, changes)))
		if !maps.Equal(actual, expected) {
			t.Errorf("seed %d: the last deletions removed %q, expected %q", seed, actual, expected)
		}
	}
}

func TestHistoryFailsIfItsScratchDirectoryIsFull(t *testing.T) {
	for _, suffix := range []string{".sst", ".log"} {
		var isFull atomic.Bool
		filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, suffix) {
				return syscall.ENOSPC
			}
			return nil
		}))
		base := &recoverypb.Base{Checkpoint: &backuppb.Manifest{}}
		err := withHistory(t.Context(), makeHistoryRequest(filesystem, base), func(h *history) (err error) {
			isFull.Store(true)
			changes := backup.AppendChange(nil, replication.Change{Kind: replication.ChangeSet, Key: []byte("o"), Value: make([]byte, 1<<20)})
			for index := uint64(1); err == nil && index<<20 < 8*scratchMemTableBytes; index++ {
				set := &backuppb.ChangeSet{Batches: []*backuppb.ChangeBatch{{Position: &backuppb.Position{Index: index}, Changes: changes}}}
				message, _ := set.MarshalVT()
				err = h.addChangeSet(message, 0)
			}
			return err
		})
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("withHistory returned %v after failed writes of %s files, expected ENOSPC", err, suffix)
		}
	}
}
