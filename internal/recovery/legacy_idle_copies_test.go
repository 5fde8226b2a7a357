package recovery

import (
	"testing"

	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

// A leader that is elected after the start of idle copies logs the pending batches of its predecessor.
func TestPendingBatchesThatIdleLeadersHaveLoggedAreKept(t *testing.T) {
	forked, unforked := &backuppb.KeySpan{End: []byte("m")}, &backuppb.KeySpan{Start: []byte("m")}
	table := leadershipTable{}
	addLink := func(id uint64, span *backuppb.KeySpan, generation, previous, first, last uint64) *backuppb.Link {
		makePosition := func(index uint64) *backuppb.Position { return &backuppb.Position{Generation: generation, Index: index} }
		leadership := &backuppb.Leadership{Id: id, Span: span, First: makePosition(first), Last: makePosition(last), StartMs: int64(id)}
		link := &backuppb.Link{Span: span, Previous: makePosition(previous), Last: leadership.Last, Leadership: leadership}
		table.addLink(link, id, 0)
		return link
	}
	addLink(1, forked, 1, 9, 10, 20)
	restored, restarted := addLink(3, forked, 1, 5, 10, 10), addLink(4, unforked, 1, 5, 10, 10)
	beforeRecovery := newJudgedHistory(&recoverypb.Base{}, legacyState{leaderships: table, lastChangeMs: 2}).judgeForks()
	if !beforeRecovery.isDiscarded(restored, restored.Last) || beforeRecovery.isDiscarded(restarted, restarted.Last) {
		t.Errorf("recover has the truncations %v, expected only that of the restored leader", beforeRecovery.truncations)
	}
	recovered := &replication.Descriptor{}
	replication.AssignIncarnation(recovered, 1)
	addLink(5, forked, recovered.Generation, 0, 1, 1)
	h := newJudgedHistory(&recoverypb.Base{ReplayFromMs: 1}, legacyState{leaderships: table, lastChangeMsByIncarnation: map[uint64]int64{0: 2}})
	resolution := h.judgeForks()
	for link, expectedLinkCount := range map[*backuppb.Link]int{restored: 0, restarted: 1} {
		pending := &backuppb.ChangeBatch{Span: link.Span, Position: &backuppb.Position{Generation: 1, Index: 7}}
		set := &backuppb.ChangeSet{Links: []*backuppb.Link{link}, Batches: []*backuppb.ChangeBatch{pending}}
		if resolution.removeDiscarded(set); len(set.Batches) != 1 || len(set.Links) != expectedLinkCount {
			t.Errorf("leadership %d keeps %d batches and %d links, expected 1 and %d", link.Leadership.Id, len(set.Batches), len(set.Links), expectedLinkCount)
		}
	}
}
