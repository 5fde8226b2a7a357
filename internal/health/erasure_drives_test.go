package health

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestErasureNamesNoPathThatAnotherDriveHasTaken(t *testing.T) {
	for _, test := range []struct {
		name         string
		modify       func(*model)
		expectedName string
	}{
		{"removed in place", func(m *model) { m.Drives[15].State = clusterpb.Drive_REMOVED }, "node15:/drive (000000000000000f)"},
		{"replaced", func(m *model) {
			m.Drives[99] = &clusterpb.Drive{Id: 99, NodeId: 15, Path: "/drive", State: clusterpb.Drive_REMOVED}
		}, "0000000000000063 (formerly in node15)"},
		{"replaced and not yet removed", func(m *model) {
			m.Drives[99] = &clusterpb.Drive{Id: 99, NodeId: 15, Path: "/drive", State: clusterpb.Drive_FAILED}
		}, "0000000000000063 (formerly in node15)"},
		{"successor not yet registered", func(m *model) {
			m.Drives[15].State = clusterpb.Drive_REMOVED
			m.Status.Nodes[14].LastHeartbeat.Drives[0] = &clusterpb.DriveReport{Id: 99, Path: "/drive"}
		}, "000000000000000f (formerly in node15)"},
		{"another node on the same machine", func(m *model) {
			m.Nodes[16] = &clusterpb.Node{Id: 16, Name: "node16", Machine: "node15", Site: m.Nodes[15].Site, State: clusterpb.Node_REMOVED}
			m.Drives[99] = &clusterpb.Drive{Id: 99, NodeId: 16, Path: "/drive"}
		}, "0000000000000063 (formerly in node16)"},
	} {
		m := newModel()
		m.Header.CompletedErasureMs = -1 << 62
		test.modify(m)
		erasure := m.takeSnapshot().DescribeErasure()
		var names []string
		for _, location := range append(erasure.Removed, erasure.Remaining...) {
			if location.Kind == "drive" {
				names = append(names, location.Name)
			}
		}
		if len(names) != 1 || names[0] != test.expectedName {
			t.Errorf("%s: the listed drives are %q, expected %q", test.name, names, test.expectedName)
		}
	}
}

func TestErasureListsFormerIndexStores(t *testing.T) {
	m := newModel()
	m.Nodes[13].IndexStores = &clusterpb.IndexStoreHistory{CurrentStoreId: 1}
	m.Nodes[14].IndexStores = &clusterpb.IndexStoreHistory{CurrentStoreId: 2, ReplacedCount: 1}
	m.Nodes[15].IndexStores, m.Nodes[15].Roles.Index = &clusterpb.IndexStoreHistory{CurrentStoreId: 3}, false
	removed := m.takeSnapshot().DescribeErasure().Removed
	if text := fmt.Sprint(removed); len(removed) != 2 || !strings.Contains(text, "former index drives of node14") || !strings.Contains(text, "node15") {
		t.Errorf("the locations to wipe are %v, expected the former drive of node14 and the unused store of node15", removed)
	}
}
