package gc

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/timing"
)

// distantTable has rows in the order of their IDs, and 70 ms between sites.
type distantTable struct {
	cluster.ExtentTable
	rows []*clusterpb.Extent
}

func (t distantTable) findIndex(extentID uint64) int {
	index, _ := slices.BinarySearchFunc(t.rows, extentID, func(row *clusterpb.Extent, id uint64) int { return int(int64(row.Id - id)) })
	return index
}

func (t distantTable) ListExtents(_ context.Context, query cluster.ExtentQuery) ([]*clusterpb.Extent, error) {
	rows := t.rows[t.findIndex(query.AfterID+1):]
	return rows[:min(len(rows), query.Limit)], nil
}

func (t distantTable) ReadDeletionState(ctx context.Context, _ uint32, extentIDs []uint64) (cluster.DeletionState, error) {
	timing.Sleep(ctx, 2*70*time.Millisecond)
	return cluster.NewDeletionState(nil, t.rows[t.findIndex(extentIDs[0]):][:1], 0, nil), ctx.Err()
}

// After a recovery, more extents lack their names than one search takes.
func TestFullSearchBeginsInTimeAndTakesTheUrgentExtentsFirst(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		var rows []*clusterpb.Extent
		for index := range maxSearchedExtents + 100 {
			rows = append(rows, &clusterpb.Extent{Id: f.row.Id + uint64(index), State: clusterpb.Extent_SEALED, Epoch: f.row.Epoch, LacksNames: true})
		}
		undecodable, quarantined := rows[len(rows)-1], rows[len(rows)-2]
		undecodable.Unrecoverable = true
		quarantined.State, quarantined.QuarantinedMs = clusterpb.Extent_QUARANTINED, 1
		f.Table = distantTable{rows: rows}
		selected, err := f.listDueUnrecoverable(f.t.Context())
		f.requireNoError(err)
		if len(selected) != maxSearchedExtents || selected[undecodable.Id] == nil || selected[quarantined.Id] == nil {
			f.t.Errorf("%d extents are selected, the undecodable one as {%v} and the quarantined one as {%v}, expected both among %d",
				len(selected), selected[undecodable.Id], selected[quarantined.Id], maxSearchedExtents)
		}
	})
}

// A recovery returns quarantined extents to the sealed state.
func TestRestoredUndecodableExtentWaitsForNoPause(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		f.Table = distantTable{rows: []*clusterpb.Extent{{Id: f.row.Id, State: clusterpb.Extent_SEALED, Epoch: f.row.Epoch, Unrecoverable: true}}}
		for searchedState, expected := range map[clusterpb.Extent_State]bool{clusterpb.Extent_QUARANTINED: true, clusterpb.Extent_SEALED: false} {
			searcher := indexSearcher{collector: f.collector, lastRows: map[uint64]*clusterpb.Extent{f.row.Id: {State: searchedState}}}
			if actual, err := searcher.hasUnsearchedExtent(f.t.Context()); actual != expected || err != nil {
				f.t.Errorf("after a search in the state %v, the result is %t with error %v, expected %t", searchedState, actual, err, expected)
			}
		}
	})
}
