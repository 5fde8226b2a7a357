package correctness

import (
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/node"
)

func TestFailedIndexStoreLeavesNoOpenLogExtent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, rolesWithoutIndex, rolesWithoutIndex, rolesWithoutIndex, indexRole, indexRole, indexRole)
		f.putObjects(0, "photo", 1)
		time.Sleep(maxLostWrites)
		earlier := f.listExtents(func(row *clusterpb.Extent) bool {
			return cluster.GetExtentKind(row.Id) == cluster.IndexLogExtent && row.State == clusterpb.Extent_OPEN
		})
		if len(earlier) == 0 {
			t.Fatal("no log extent is open before the failure")
		}
		for _, nodeIndex := range f.listReplicaHolders(node.IndexStoreDirectory) {
			f.InjectIndexErrors(nodeIndex, func(errorfs.Op) error { return syscall.EIO })
		}
		time.Sleep(2 * maxLostWrites)
		remaining := f.listExtents(func(row *clusterpb.Extent) bool {
			return row.State == clusterpb.Extent_OPEN && slices.ContainsFunc(earlier, func(other *clusterpb.Extent) bool { return other.Id == row.Id })
		})
		if len(remaining) > 0 {
			t.Errorf("the log extents %v are open, expected that the failed stores seal them", remaining)
		}
	})
}
