package restore

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/metadatarecovery/backup/backuppb"
)

// The marker of a checkpoint can commit long after its start, so an earlier checkpoint can have the deletion too.
func TestUndeleteReplaysADeletionThatItsCheckpointHas(t *testing.T) {
	u := &undeletion{request: UndeleteRequest{Since: time.UnixMilli(20_000)}}
	deletion := &backuppb.ChangeBatch{Position: &backuppb.Position{Generation: 1, Index: 5}, TimeMs: 21_000}
	for _, startMs := range []int64{10_000, 30_000} {
		manifest := &backuppb.Manifest{Position: &backuppb.Position{Generation: 1, Index: 6}, StartMs: startMs}
		if base := u.listBases(catalog{manifests: []*backuppb.Manifest{manifest}})[0]; !base.ReplaysBatch(deletion) {
			t.Errorf("the base {%v} skips the batch {%v}, expected a replay", base, deletion)
		}
	}
}
