package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/erasure"
)

func TestRepairRateCountsRunningTasksAndNotEarlierSmallRepairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		class := &clusterpb.ExtentClass{State: clusterpb.Extent_SEALED, BlockCount: 10}
		class.SetMissingSlots(erasure.SlotSetOf(0))
		summary := &clusterpb.GroupSummary{Classes: []*clusterpb.ExtentClass{class}}
		heartbeat := &controlpb.HeartbeatRequest{}
		observation := &schedule.Observation{
			Map: cluster.NewEmptyMap(), Summaries: map[uint32]*clusterpb.GroupSummary{1: summary}, Nodes: map[uint32]schedule.NodeObservation{1: {Heartbeat: heartbeat}},
		}
		var window progressWindow
		for second := range 65 {
			if second < 60 {
				summary.RepairedBlocks++
			} else {
				class.BlockCount = 50_000
				heartbeat.RunningRebuildBlocks += 1000
			}
			window.addSample(observation)
			time.Sleep(time.Second)
		}
		if rate, _, _ := window.computeRates(); rate != 1000 {
			t.Errorf("the rate is %v blocks per second, expected 1000", rate)
		}
	})
}

func TestRateOmitsSlowStart(t *testing.T) {
	var samples []progressSample
	for second, blockCount := range []int64{0, 0, 1, 2, 1002, 2002} {
		samples = append(samples, progressSample{takenAt: time.Unix(int64(second), 0), repaired: blockCount})
	}
	if rate := computeRate(samples, func(sample progressSample) int64 { return sample.repaired }); rate != 1000 {
		t.Errorf("the rate is %v blocks per second, expected 1000", rate)
	}
}
