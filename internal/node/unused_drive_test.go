package node_test

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestNodeReleasesOnlyTheDirectoryOfADrainedDrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isInUse func(string) bool
		c := testcluster.New(t, testcluster.Options{NodesPerSite: 4, DrivesPerNode: 3, Log: io.Discard, ModifyEnvironment: func(nodeIndex int, environment *node.Environment) {
			if nodeIndex == 0 {
				environment.LockDirectories = func(predicate func(string) bool) (func(), error) {
					isInUse = predicate
					return func() {}, nil
				}
			}
		}})
		member := c.Config.Nodes[0]
		request := adminapi.DrainRequest{Targets: []string{member.Name + ":" + member.Drives[0]}}
		if _, err := adminapi.Drain.Call(t.Context(), c.NewAdminClient(0), request); err != nil {
			t.Fatal(err)
		}
		c.WaitUntil(func() error {
			if isInUse(member.Drives[0]) {
				return errors.New("the drained drive is in use")
			}
			return nil
		})
		if !isInUse(member.Drives[1]) || !isInUse(member.IndexDirectory) {
			t.Error("an active drive or the index directory is not in use")
		}
	})
}
