package admin

import (
	"context"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestPingResultsCountOnlyWorkingDrives(t *testing.T) {
	nodes := []*clusterpb.Node{{Id: 1}}
	drives := map[uint64]*clusterpb.Drive{10: {Id: 10, NodeId: 1}, 20: {Id: 20, NodeId: 2}}
	for _, testCase := range []struct {
		name      string
		response  *adminpb.PingResponse
		err       error
		isWorking bool
	}{
		{"a working drive", &adminpb.PingResponse{DrivesExamined: true, WorkingDriveIds: []uint64{10}}, nil, true},
		{"a failed drive", &adminpb.PingResponse{DrivesExamined: true}, nil, false},
		{"an unreachable node", nil, context.DeadlineExceeded, false},
	} {
		pings := buildPingResults(nodes, drives, []nodeResult[*adminpb.PingResponse]{{response: testCase.response, err: testCase.err}})
		if pings.WorkingDrives[10] != testCase.isWorking || pings.WorkingDrives[20] {
			t.Errorf("%s: WorkingDrives is %v, expected %t for drive 10 and false for drive 20", testCase.name, pings.WorkingDrives, testCase.isWorking)
		}
	}
}
