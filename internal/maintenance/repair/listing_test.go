package repair

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/timing"
)

// slowTable has the rows from 1 to rowCount, and needs half of callTimeout for each page.
type slowTable struct {
	cluster.ExtentTable
	rowCount uint64
}

func (s slowTable) ListExtents(ctx context.Context, query cluster.ExtentQuery) (rows []*clusterpb.Extent, _ error) {
	for id := query.AfterID + 1; id <= s.rowCount && len(rows) < query.Limit; id++ {
		rows = append(rows, &clusterpb.Extent{Id: id})
	}
	timing.Sleep(ctx, callTimeout/2)
	return rows, ctx.Err()
}

func TestListingOfDegradedExtentsMayOutlastOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 5000
		service := &Service{config: Config{Table: slowTable{rowCount: rowCount}}}
		if rows, err := service.listExtents(t.Context(), []uint32{1}, cluster.DegradedExtents); err != nil || len(rows) != rowCount {
			t.Errorf("the listing has %d rows and error %v, expected %d", len(rows), err, rowCount)
		}
	})
}
