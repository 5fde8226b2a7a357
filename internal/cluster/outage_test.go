package cluster

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

func TestOutputOfAnOutageSurvivesEveryLossThatItsInputSurvives(t *testing.T) {
	const absentSite = 1
	m := NewEmptyMap()
	m.Nodes = map[uint32]*clusterpb.Node{1: {Site: 0}, 2: {Site: absentSite, Down: true}, 3: {Site: 2}}
	permittedCount := 0
	for _, input := range erasure.GroupGeometries(12) {
		output, isPermitted := m.FindOutage().ChooseOutputGeometry(input)
		if !isPermitted {
			continue
		}
		permittedCount++
		written := output.Slots().OutsideSite(absentSite)
		if !output.IsDurable(written) {
			t.Fatalf("the output %v of input %v is not durable in the live sites", output, input)
		}
		for mask := range uint64(1 << 12) {
			if remaining := erasure.DecodeSlotSet(mask, nil); input.IsDecodable(remaining) && !output.IsDecodable(remaining.Intersect(written)) {
				t.Fatalf("slots %v decode the input %v, but not the output %v", remaining, input, output)
			}
		}
	}
	if permittedCount == 0 {
		t.Error("no input may be rewritten")
	}
}
