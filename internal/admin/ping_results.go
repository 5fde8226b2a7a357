package admin

import (
	"slices"

	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/health"
)

// buildPingResults combines the responses of nodes, which results has in the same order.
func buildPingResults(nodes []*clusterpb.Node, drives map[uint64]*clusterpb.Drive, results []nodeResult[*adminpb.PingResponse]) health.PingResults {
	pings := health.PingResults{Unreachable: map[uint32]bool{}, WorkingDrives: map[uint64]bool{}}
	responses := map[uint32]*adminpb.PingResponse{}
	for index, result := range results {
		pings.Unreachable[nodes[index].Id] = result.err != nil
		if result.err == nil {
			responses[nodes[index].Id] = result.response
		}
	}
	for _, drive := range drives {
		if response, hasResponded := responses[drive.NodeId]; hasResponded {
			pings.WorkingDrives[drive.Id] = slices.Contains(response.WorkingDriveIds, drive.Id)
		}
	}
	return pings
}
