package schedule

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/release"
)

func TestHoldOfTheClusterVersionEndsAtTheBaseline(t *testing.T) {
	newest := release.SupportedVersions().Newest
	for name, test := range map[string]struct {
		stored, binaries, expected release.Version
		isHeld                     bool
	}{
		"not held":                  {stored: release.Release030, binaries: newest, expected: newest},
		"held at the baseline":      {stored: release.Baseline, binaries: newest, expected: release.Baseline, isHeld: true},
		"held below the baseline":   {stored: release.Release030, binaries: newest, expected: release.Baseline, isHeld: true},
		"no new binary is recorded": {stored: release.Release030, binaries: release.Release030, expected: release.Release030},
	} {
		m := newModel(t, 4, 3).Map
		m.Header.ClusterVersion = uint32(test.stored)
		m.Settings().HoldClusterVersion = test.isHeld
		for _, node := range m.Nodes {
			node.Binary = &clusterpb.Binary{NewestVersion: uint32(test.binaries)}
		}
		if actual := PlanClusterVersion(m, nil); actual != uint32(test.expected) {
			t.Errorf("%s: the planned version is %d, expected %d", name, actual, test.expected)
		}
	}
}
