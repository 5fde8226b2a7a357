package index_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
)

func TestHotPrefixSpreadsOverCellsDuringOutage(t *testing.T) {
	const absentSite = 2
	options := limitWrites(50, true)
	options.CellCount = 2
	runFixture(t, options, func(f *fixture) {
		absentIDs := slices.DeleteFunc(f.ListNodeIDs(), func(nodeID uint32) bool { return indextest.GetSite(nodeID) != absentSite })
		f.Crash(absentIDs...)
		for _, nodeID := range absentIDs {
			f.Source.MarkDown(nodeID)
		}
		time.Sleep(5 * time.Second)
		report := f.runLoad(makePhotoNames(1, "2027/01/08"), 200, 10*time.Second)
		if cellCount := countDistinct(f.listRanges(), func(status *indexpb.RangeStatus) uint32 { return status.CellId }); cellCount != 2 {
			t.Fatalf("the ranges are in %d cells, expected 2", cellCount)
		}
		countForeignVoters := func(isSelected func(nodeID uint32) bool) (voterCount int) {
			for _, status := range f.listRanges() {
				var siteCounts [3]int
				for _, nodeID := range status.Route.NodeIds {
					siteCounts[indextest.GetSite(nodeID)]++
					if isSelected(nodeID) && !slices.Contains(f.Source.Map().Cells[status.CellId].NodeIds, nodeID) {
						voterCount++
					}
				}
				if slices.Min(siteCounts[:]) < 3 {
					t.Fatalf("range %d has the voters %v, expected three in each site", status.Route.RangeId, status.Route.NodeIds)
				}
			}
			return voterCount
		}
		f.WaitUntil("the live voters have moved", func() bool {
			return countForeignVoters(func(nodeID uint32) bool { return !slices.Contains(absentIDs, nodeID) }) == 0
		})
		f.expectListed("2027/01/08", report.names)
		f.Start(absentIDs...)
		f.WaitUntil("all voters have moved", func() bool { return countForeignVoters(func(uint32) bool { return true }) == 0 })
		f.expectListed("2027/01/08", report.names)
	})
}
