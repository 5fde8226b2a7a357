package undelete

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
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestFailedIndexStoreLeavesNoOpenLogExtent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
		f.PutObjects(0, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
		earlier := f.ListExtents(func(row *clusterpb.Extent) bool {
			return cluster.GetExtentKind(row.Id) == cluster.IndexLogExtent && row.State == clusterpb.Extent_OPEN
		})
		if len(earlier) == 0 {
			t.Fatal("no log extent is open before the failure")
		}
		for _, nodeIndex := range f.ListReplicaHolders(node.IndexStoreDirectory) {
			f.InjectIndexErrors(nodeIndex, func(errorfs.Op) error { return syscall.EIO })
		}
		time.Sleep(2 * fixture.MaxLostWrites)
		remaining := f.ListExtents(func(row *clusterpb.Extent) bool {
			return row.State == clusterpb.Extent_OPEN && slices.ContainsFunc(earlier, func(other *clusterpb.Extent) bool { return other.Id == row.Id })
		})
		if len(remaining) > 0 {
			t.Errorf("the log extents %v are open, expected that the failed stores seal them", remaining)
		}
	})
}
