package health

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestSpareExtentRefusesNoStop(t *testing.T) {
	openExtent := func(isSpare bool) func(*model) {
		return func(m *model) {
			m.class.State = clusterpb.Extent_OPEN
			m.class.IsSpare = isSpare
			m.shareDevice(1, 4, 7)
		}
	}
	runGuardCases(t, (*Snapshot).CheckStop, []guardCase{
		{"open extent", openExtent(false), []uint32{11}, "margin of 0"},
		{"spare extent", openExtent(true), []uint32{11}, ""},
	})
}
