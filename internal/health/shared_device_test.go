package health

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestSharedDevicesRefuseAStopOnlyIfOneExceedsTheRemainingMargin(t *testing.T) {
	openExtentOn := func(sharingNodeIDs ...uint32) func(*model) {
		return func(m *model) {
			m.class.State = clusterpb.Extent_OPEN
			m.shareDevice(sharingNodeIDs...)
		}
	}
	runGuardCases(t, (*Snapshot).CheckStop, []guardCase{
		{"one slot per device", openExtentOn(1, 13), []uint32{11}, ""},
		{"two slots on a device", openExtentOn(1, 4), []uint32{11}, ""},
		{"three slots on a device", openExtentOn(1, 4, 7), []uint32{11}, "margin of 0"},
	})
}
