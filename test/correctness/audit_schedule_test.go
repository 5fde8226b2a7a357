package correctness

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestAuditIsNotRecordedWhileACellIsUnreachable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const firstIndexOnly = 9
		f := newFixture(t, testcluster.Options{
			Seed: 1, NodesPerSite: 10, DrivesPerNode: 2, Settings: map[string]string{"audit_period": "10s", "collection_interval": "2s"},
			ModifyConfig: func(file *config.Cluster) {
				for nodeIndex := range file.Nodes {
					member := &file.Nodes[nodeIndex]
					member.Roles = []config.Role{config.RoleGateway, config.RoleStorage, config.RoleControl}
					if nodeIndex >= firstIndexOnly {
						member.Roles, member.S3Address, member.Drives = []config.Role{config.RoleIndex}, "", nil
					}
				}
			},
		})
		time.Sleep(10 * time.Second)
		var secondCell []int
		for _, nodeID := range f.Node(0).Control.Map().Cells[2].GetNodeIds() {
			secondCell = append(secondCell, f.findNodeIndex(nodeID))
		}
		key := index.Key{BucketID: f.BucketID, Name: "m"}
		requireNoError(t, f.Node(0).Index.Split(t.Context(), []index.Key{key}))
		requireNoError(t, f.Node(0).Index.Move(t.Context(), key, 2))
		time.Sleep(30 * time.Second)
		f.Crash(secondCell...)
		time.Sleep(20 * time.Second)
		expected := f.Node(0).Control.Map().Header.AuditedUntilMs
		time.Sleep(30 * time.Second)
		if actual := f.Node(0).Control.Map().Header.AuditedUntilMs; !slices.Equal(actual, expected) {
			t.Fatal("a share was recorded as audited, although it may contain the ranges of the stopped cell")
		}
		f.Start(secondCell...)
		time.Sleep(40 * time.Second)
		if actual := f.Node(0).Control.Map().Header.AuditedUntilMs; slices.Equal(actual, expected) {
			t.Fatal("the audit did not resume after the cell's return")
		}
	})
}
