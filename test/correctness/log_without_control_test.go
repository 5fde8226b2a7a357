package correctness

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestStalledLogIsAFindingWithoutControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, rolesWithoutControl, rolesWithoutControl, rolesWithoutControl, controlRole, controlRole, controlRole)
		keys := f.putObjects(0, "photo", 1)
		time.Sleep(maxLostWrites)
		f.Kill(12, 13, 14, 15, 16, 17)
		time.Sleep(maxLostWrites)
		if actual := f.listFindingIDs(); slices.Contains(actual, "RECOVERY_POINT_OLD") {
			t.Errorf("the findings are %v, expected no RECOVERY_POINT_OLD while the log has an extent", actual)
		}
		f.stallIndexLog()
		f.deleteKeys(keys)
		time.Sleep(2 * maxLostWrites)
		if actual := f.listFindingIDs(); !slices.Contains(actual, "RECOVERY_POINT_OLD") || !slices.Contains(actual, "CONTROL_UNAVAILABLE") {
			t.Errorf("the findings are %v, expected RECOVERY_POINT_OLD and CONTROL_UNAVAILABLE", actual)
		}
	})
}

func TestLogContinuesAfterAChangeOfLeaderWithoutControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, rolesWithoutControl, rolesWithoutControl, rolesWithoutControl, controlRole, controlRole, controlRole)
		f.putObjects(0, "earlier", 1)
		time.Sleep(maxLostWrites)
		f.Kill(9, 10, 11, 12, 13, 14, 15, 16, 17)
		leaderIndex := slices.IndexFunc(f.ListNodes()[:9], func(nodeIndex int) bool {
			return f.findHost(nodeIndex, node.IndexStoreDirectory).ListReplicas()[0].IsLeader
		})
		f.Kill(leaderIndex)
		time.Sleep(2 * maxLostWrites)
		keys := f.putObjects((leaderIndex+1)%9, "later", 1)
		time.Sleep(2 * maxLostWrites)
		f.loseAndRecoverMetadata(f.ListNodes()...)
		f.requireKeys(0, keys, nil)
	})
}

// separateControlNodes are the control voters of newFixtureWithSeparateControl.
var separateControlNodes = []int{9, 10, 11, 12, 13, 14, 15, 16, 17}

// newFixtureWithSeparateControl returns a cluster whose log has the objects of keys.
func newFixtureWithSeparateControl(t *testing.T) (f *fixture, keys []string) {
	f = newFixtureWithRoles(t, rolesWithoutControl, rolesWithoutControl, rolesWithoutControl, controlRole, controlRole, controlRole)
	keys = f.putObjects(0, "photo", 8)
	time.Sleep(maxLostWrites)
	return f, keys
}

// findIndexLeader returns the first of nodeIndexes that leads the only range. It needs no control.
func (f *fixture) findIndexLeader(nodeIndexes ...int) (leaderIndex int) {
	f.WaitUntil(func() error {
		for _, leaderIndex = range nodeIndexes {
			if status, _ := f.findHost(leaderIndex, node.IndexStoreDirectory).Status(firstGroupID); status.IsLeader {
				return nil
			}
		}
		return fmt.Errorf("none of the nodes %v leads the range", nodeIndexes)
	})
	return leaderIndex
}

func (f *fixture) listSpareIDs() (extentIDs []uint64) {
	for _, row := range f.listExtents((*clusterpb.Extent).GetIsSpare) {
		extentIDs = append(extentIDs, row.Id)
	}
	return extentIDs
}

func TestLogContinuesAfterTheFailureOfASiteWithoutControl(t *testing.T) {
	t.Parallel()
	for site := range cluster.SiteCount { // One of them has the leader.
		t.Run(fmt.Sprint("site ", site), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, keys := newFixtureWithSeparateControl(t)
				f.Kill(separateControlNodes...)
				time.Sleep(maxLostWrites)
				gatewayIndex := f.ListSite((site + 1) % cluster.SiteCount)[0]
				f.Network.Isolate(f.ListNodeIDs(f.ListSite(site)...)...)
				requireSuccessfulDeletion(f, gatewayIndex, keys[0])
				time.Sleep(maxLostWrites)
				f.Crash(f.ListNodes()...)
				f.Network.Heal()
				f.loseAndRecoverMetadata(f.ListNodes()...)
				f.requireKeys(0, keys[1:], keys[:1])
			})
		})
	}
}

func requireSuccessfulDeletion(f *fixture, gatewayIndex int, key string) {
	f.t.Helper()
	f.WaitUntil(func() error { return f.NewS3Client(gatewayIndex).Delete(key).Err })
}

// The writes fail more often than the store has extents.
func TestFailedWritesWithoutControlConsumeNoExtent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, keys := newFixtureWithSeparateControl(t)
		f.Kill(separateControlNodes...)
		time.Sleep(maxLostWrites)
		voters := f.ListNodes()[:9]
		leaderIndex := f.findIndexLeader(voters...)
		for _, key := range keys[1:] {
			f.stallIndexLog()
			requireSuccessfulDeletion(f, 0, key)
			time.Sleep(3 * time.Second)
			f.failReads()
			time.Sleep(maxLostWrites)
		}
		if actualIndex := f.findIndexLeader(voters...); actualIndex != leaderIndex {
			t.Errorf("node %d leads, expected node %d", actualIndex, leaderIndex)
		}
		f.Crash(f.ListNodes()...)
		if report := f.loseAndRecoverMetadata(f.ListNodes()...); report.IsLogIncomplete() {
			t.Errorf("the recovery gave %+v, expected a complete log", report.Index)
		}
		f.requireKeys(0, keys[:1], keys[1:])
	})
}

// Control has sealed the extents of one voter, which leads when control fails.
func TestLeaderWithoutAnExtentHandsOffWithoutControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, keys := newFixtureWithSeparateControl(t)
		voters := f.ListNodes()[:9]
		leaderIndex := f.findIndexLeader(voters...)
		fencedIndex := (leaderIndex + 1) % len(voters)
		f.Network.Partition(f.ListNodeIDs(fencedIndex), f.ListNodeIDs(separateControlNodes...))
		time.Sleep(time.Minute)
		f.Kill(separateControlNodes...)
		time.Sleep(maxLostWrites)
		f.findHost(f.findIndexLeader(voters...), node.IndexStoreDirectory).TransferLeadership(firstGroupID, f.ListNodeIDs(fencedIndex)[0])
		f.findIndexLeader(fencedIndex)
		requireSuccessfulDeletion(f, leaderIndex, keys[0])
		time.Sleep(2 * maxLostWrites)
		f.Crash(f.ListNodes()...)
		f.Network.Heal()
		f.loseAndRecoverMetadata(f.ListNodes()...)
		f.requireKeys(0, keys[1:], keys[:1])
	})
}

func TestWrittenAndFencedSparesAreReplacedWhenControlReturns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, keys := newFixtureWithSeparateControl(t)
		spareIDs := f.listSpareIDs()
		voters := f.ListNodes()[:9]
		leaderIndex := f.findIndexLeader(voters...)
		f.Network.Partition(f.ListNodeIDs((leaderIndex+2)%len(voters)), f.ListNodeIDs(separateControlNodes...))
		time.Sleep(time.Minute)
		f.Kill(separateControlNodes...)
		time.Sleep(maxLostWrites)
		successorIndex := (leaderIndex + 1) % len(voters)
		f.findHost(f.findIndexLeader(voters...), node.IndexStoreDirectory).TransferLeadership(firstGroupID, f.ListNodeIDs(successorIndex)[0])
		requireSuccessfulDeletion(f, f.findIndexLeader(successorIndex), keys[0])
		time.Sleep(maxLostWrites)
		f.Network.Heal()
		f.Start(separateControlNodes...)
		f.WaitUntilReady()
		time.Sleep(3 * maxLostWrites)
		written := f.listExtents(func(row *clusterpb.Extent) bool { return slices.Contains(spareIDs, row.Id) && row.BlockCount > 0 })
		if len(written) != 1 || written[0].State != clusterpb.Extent_SEALED {
			t.Errorf("the former spares with blocks are %v, expected one that is sealed", written)
		}
		if actual := f.listSpareIDs(); len(actual) != len(spareIDs) || len(actual) != 3*len(voters) {
			t.Errorf("%d spares remain of %d, expected three for each of %d stores", len(actual), len(spareIDs), len(voters))
		}
	})
}

func (f *fixture) waitForErasure() {
	f.WaitUntil(func() error {
		time.Sleep(time.Second)
		status, err := callAdmin(f, 0, adminapi.GetErasure, adminapi.Empty{})
		if err == nil && len(status.Remaining) > 0 {
			err = fmt.Errorf("the erasure is incomplete in %v", status.Remaining)
		}
		return err
	})
}

func TestSparesOutlastTheirEpochAndDelayNoErasure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{
			"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "15s",
		}})
		time.Sleep(maxLostWrites)
		// No store knows this spare, as after an allocation whose response was lost.
		control := f.Node(0).Control
		request := cluster.AllocationRequest{WriterID: f.listExtents((*clusterpb.Extent).GetIsSpare)[0].WriterId, Count: 1, Kind: cluster.IndexLogExtent, IsSpare: true}
		unknown, err := control.AllocateExtents(t.Context(), request)
		requireNoError(t, err)
		spareIDs := f.listSpareIDs()
		f.WaitUntil(func() error {
			if epoch := control.Map().Header.CollectableEpoch; epoch < unknown[0].Epoch+5 {
				return fmt.Errorf("the collectable epoch is %d, expected at least %d", epoch, unknown[0].Epoch+5)
			}
			return nil
		})
		if actual := f.listSpareIDs(); !slices.Equal(actual, spareIDs) {
			t.Fatalf("the spares are %x, expected %x", actual, spareIDs)
		}
		_, err = callAdmin(f, 0, adminapi.StartErasure, adminapi.Empty{})
		requireNoError(t, err)
		f.waitForErasure()
		actual := f.listSpareIDs()
		if len(actual) != len(spareIDs)-1 || slices.ContainsFunc(actual, func(extentID uint64) bool { return slices.Contains(spareIDs, extentID) }) {
			t.Errorf("after the erasure the spares are %x, expected %d others than %x", actual, len(spareIDs)-1, spareIDs)
		}
	})
}

// The erasure does not cover the spares that follow its request, so they must not receive the key.
func TestSpareTakesNoChangeFromBeforeAnErasureRequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, keys := newFixtureWithSeparateControl(t)
		f.stallIndexLog()
		f.deleteKeys(keys)
		_, err := callAdmin(f, separateControlNodes[0], adminapi.StartErasure, adminapi.Empty{})
		requireNoError(t, err)
		time.Sleep(maxLostWrites)
		spareIDs := f.listSpareIDs()
		f.Kill(separateControlNodes...)
		f.Kill(f.findIndexLeader(f.ListNodes()[:9]...))
		f.failReads()
		time.Sleep(2 * maxLostWrites)
		if len(spareIDs) == 0 {
			t.Error("no spare follows the request")
		}
		for _, extentID := range spareIDs {
			if err := f.checkFilesDeleted(extentID); err != nil {
				t.Errorf("a spare was written: %v", err)
			}
		}
	})
}

func TestNoSpareIsAllocatedBelowItsClusterVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureAtVersion(t, release.SpareLogExtents-1)
		time.Sleep(maxLostWrites)
		if spareIDs := f.listSpareIDs(); len(spareIDs) > 0 {
			t.Errorf("the spares are %x, expected none", spareIDs)
		}
	})
}
