package indexserver

import (
	"math"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// Nine leaders share the first cell's ranges, each of which has a load of 1.
func TestLeadersTogetherMoveTheExcessOfTheirCell(t *testing.T) {
	const leaderCount, trialCount = 9, 1000
	for name, test := range map[string]struct {
		loads, expectedMoveCounts []float64
	}{
		"three empty cells":            {[]float64{36, 0, 0, 0}, []float64{0, 9, 9, 9}},
		"its share of a new cell":      {[]float64{18, 18, 0}, []float64{0, 0, 6}},
		"in proportion to the deficit": {[]float64{36, 18, 9}, []float64{0, 3, 12}},
		"within the tolerance":         {[]float64{90, 83}, []float64{0, 0}},
		"a difference of one range":    {[]float64{9, 8}, []float64{0, 0}},
		"below the mean":               {[]float64{18, 45, 9}, []float64{0, 0, 0}},
	} {
		var cells []cellLoad
		for i, load := range test.loads[1:] {
			cells = append(cells, cellLoad{&clusterpb.Cell{Id: uint32(i) + 1}, &indexpb.StoreLoad{CellLoad: load}})
		}
		moveCounts := make([]float64, len(test.loads))
		for range trialCount * leaderCount {
			plan := newMovePlan(test.loads[0], cells, func(cell cellLoad) float64 { return cell.CellLoad })
			plan.quota /= leaderCount
			for range int(test.loads[0]) / leaderCount {
				if cellID := plan.chooseCell(1); cellID != 0 {
					moveCounts[cellID] += 1.0 / trialCount
				}
			}
		}
		for i, expected := range test.expectedMoveCounts {
			if math.Abs(moveCounts[i]-expected) > 0.15*expected {
				t.Errorf("%s: cells receive %.1f ranges on average, expected %v", name, moveCounts, test.expectedMoveCounts)
			}
		}
	}
}
