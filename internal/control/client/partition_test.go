package client

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestOnlyLastingUnreachabilityOfALiveNodeIsAPartition(t *testing.T) {
	peer := &clusterpb.Node{Id: 2, Roles: &clusterpb.Roles{Storage: true}}
	clusterMap := &cluster.Map{
		Header: &clusterpb.Header{Settings: &clusterpb.Settings{NodeDownTimeoutMs: 5000}},
		Nodes:  map[uint32]*clusterpb.Node{peer.Id: peer},
	}
	var detector partitionDetector
	for _, step := range []struct {
		second                        int64
		isDown, isReachable, expected bool
	}{
		{second: 0},
		{second: 9},
		{second: 10, isDown: true},
		{second: 30},
		{second: 40, expected: true},
		{second: 41, isReachable: true},
		{second: 42},
	} {
		peer.Down = step.isDown
		actual := detector.detectPartition(clusterMap, func(uint32) bool { return step.isReachable }, time.Unix(step.second, 0))
		if actual != step.expected {
			t.Errorf("step %+v: detectPartition returned %v", step, actual)
		}
	}
}
