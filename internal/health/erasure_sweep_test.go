package health

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestSweepBeforeAGroupChangeProvesNoErasure(t *testing.T) {
	for _, staleKind := range []clusterpb.ErasureReport_Kind{clusterpb.ErasureReport_STRAY_FILES, clusterpb.ErasureReport_MOVED_FILES} {
		m := newModel()
		m.Header.ErasureRequestedMs = m.Now.UnixMilli()
		var reports []*clusterpb.ErasureReport
		for kind := range clusterpb.ErasureReport_Kind_name {
			for groupID := range uint32(2) {
				report := &clusterpb.ErasureReport{Kind: clusterpb.ErasureReport_Kind(kind), GroupId: groupID, ErasedBeforeMs: m.Now.UnixMilli(), MapVersion: 8}
				if report.Kind == staleKind {
					report.MapVersion = 7
				}
				reports = append(reports, report)
			}
		}
		for _, node := range m.Status.Nodes {
			node.LastHeartbeat.ErasureReports = reports
		}
		for groupVersion, expectedComplete := range map[uint64]bool{7: true, 8: false} {
			m.group.ModifiedVersion = groupVersion
			if remaining := m.takeSnapshot().DescribeErasure().Remaining; (len(remaining) == 0) != expectedComplete {
				t.Errorf("with %s swept at map version 7 and the group modified at %d, %v remain", staleKind, groupVersion, remaining)
			}
		}
	}
}
