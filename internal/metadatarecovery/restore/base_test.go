package restore

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/metadatarecovery/backup"
	"github.com/tristore/tristore/internal/metadatarecovery/backup/backuppb"
	"github.com/tristore/tristore/internal/metadatarecovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

// A group-local row has the same key in the checkpoint of every group.
func TestChunkHasOnlyItsOwnRowsOfASharedMessage(t *testing.T) {
	reader := baseReader{cachedLocation: archive.Location{ExtentID: 1}}
	for _, value := range []string{"a", "b", "c"} {
		reader.cachedMessage = backup.AppendChange(reader.cachedMessage, replication.Change{Kind: replication.ChangeSet, Key: []byte("k"), Value: []byte(value)})
	}
	rowLength := uint32(len(reader.cachedMessage) / 3)
	for _, test := range []struct {
		offset, length uint32
		expected       []string // nil expects an error.
	}{
		{0, 0, []string{"a", "b", "c"}},
		{0, rowLength, []string{"a"}},
		{rowLength, rowLength, []string{"b"}},
		{2 * rowLength, 2 * rowLength, nil},
	} {
		chunk := &backuppb.Chunk{ExtentId: 1, FirstKey: []byte("k"), LastKey: []byte("k"), Offset: test.offset, Length: test.length}
		base := &recoverypb.Base{Checkpoint: &backuppb.Manifest{Chunks: []*backuppb.Chunk{chunk}}}
		var actual []string
		err := reader.scanBase(t.Context(), base, replication.Span{End: []byte("z")}, func(row replication.Change) error {
			actual = append(actual, string(row.Value))
			return nil
		})
		if !slices.Equal(actual, test.expected) || (err != nil) != (test.expected == nil) {
			t.Errorf("offset %d and length %d gave the values %v and the error %v, expected %v", test.offset, test.length, actual, err, test.expected)
		}
	}
}
