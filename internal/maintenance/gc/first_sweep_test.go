package gc

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/release"
)

type fixedClock time.Time

func (c fixedClock) Now() time.Time { return time.Time(c) }

func (fixedClock) IsTimeKnown() bool { return true }

func TestFirstSweepsAreSpreadOnlyInALargeCluster(t *testing.T) {
	const groupCount = 1500
	const month = 30 * 24 * time.Hour
	for _, test := range []struct {
		name               string
		nodeCount          uint32
		erasurePeriod      time.Duration
		hasRequest         bool
		expectedRoundCount int
	}{
		{"small cluster", 12, month, false, 1},
		{"large cluster", 1000, month, false, intervalsPerSweep},
		{"short erasure period", 1000, time.Hour, false, 1},
		{"erasure request", 1000, month, true, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			now := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
			header := &clusterpb.Header{ClusterVersion: uint32(release.SupportedVersions().Newest), Settings: cluster.DefaultSettings()}
			header.Settings.ErasurePeriodMs = test.erasurePeriod.Milliseconds()
			if test.hasRequest {
				header.ErasureRequestedMs = now.UnixMilli()
			}
			clusterMap := &cluster.Map{Header: header, Nodes: map[uint32]*clusterpb.Node{}}
			for nodeID := range test.nodeCount {
				clusterMap.Nodes[nodeID] = &clusterpb.Node{Id: nodeID}
			}
			s := &sweeper{collector: &collector{Runner: &maintenance.Runner{}}}
			isSwept := map[uint32]bool{}
			for round := range test.expectedRoundCount {
				s.previousRound = now
				now = now.Add(cluster.Duration(header.Settings.CollectionIntervalMs))
				s.Clock = fixedClock(now)
				previousCount := len(isSwept)
				for groupID := range uint32(groupCount) {
					if s.advanceErasureSchedule(clusterMap, groupID, now) {
						isSwept[groupID] = true
					}
				}
				if actual, limit := len(isSwept)-previousCount, 2*groupCount/test.expectedRoundCount; actual > limit {
					t.Errorf("round %d sweeps %d groups, expected at most %d", round, actual, limit)
				}
			}
			if len(isSwept) != groupCount {
				t.Errorf("%d groups were swept, expected %d", len(isSwept), groupCount)
			}
		})
	}
}
