package undelete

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
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestStalledLogIsAFindingWithoutControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole)
		keys := f.PutObjects(0, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
		f.Kill(12, 13, 14, 15, 16, 17)
		time.Sleep(fixture.MaxLostWrites)
		if actual := f.ListFindingIDs(); slices.Contains(actual, "RECOVERY_POINT_OLD") {
			t.Errorf("the findings are %v, expected no RECOVERY_POINT_OLD while the log has an extent", actual)
		}
		f.StallIndexLog()
		f.DeleteKeys(keys)
		time.Sleep(2 * fixture.MaxLostWrites)
		if actual := f.ListFindingIDs(); !slices.Contains(actual, "RECOVERY_POINT_OLD") || !slices.Contains(actual, "CONTROL_UNAVAILABLE") {
			t.Errorf("the findings are %v, expected RECOVERY_POINT_OLD and CONTROL_UNAVAILABLE", actual)
		}
	})
}

func TestLogContinuesAfterAChangeOfLeaderWithoutControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole)
		f.PutObjects(0, "earlier", 1)
		time.Sleep(fixture.MaxLostWrites)
		f.Kill(9, 10, 11, 12, 13, 14, 15, 16, 17)
		leaderIndex := slices.IndexFunc(f.ListNodes()[:9], func(nodeIndex int) bool {
			return f.FindHost(nodeIndex, node.IndexStoreDirectory).ListReplicas()[0].IsLeader
		})
		f.Kill(leaderIndex)
		time.Sleep(2 * fixture.MaxLostWrites)
		keys := f.PutObjects((leaderIndex+1)%9, "later", 1)
		time.Sleep(2 * fixture.MaxLostWrites)
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		f.RequireKeys(0, keys, nil)
	})
}

// separateControlNodes are the control voters of newFixtureWithSeparateControl.
var separateControlNodes = []int{9, 10, 11, 12, 13, 14, 15, 16, 17}

// newFixtureWithSeparateControl returns a cluster whose log has the objects of keys.
func newFixtureWithSeparateControl(t *testing.T) (f *fixture.Fixture, keys []string) {
	f = fixture.NewWithRoles(t, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole)
	keys = f.PutObjects(0, "photo", 8)
	time.Sleep(fixture.MaxLostWrites)
	return f, keys
}

// findIndexLeader returns the first of nodeIndexes that leads the only range. It needs no control.
func findIndexLeader(f *fixture.Fixture, nodeIndexes ...int) (leaderIndex int) {
	f.WaitUntil(func() error {
		for _, leaderIndex = range nodeIndexes {
			if status, _ := f.FindHost(leaderIndex, node.IndexStoreDirectory).Status(fixture.FirstGroupID); status.IsLeader {
				return nil
			}
		}
		return fmt.Errorf("none of the nodes %v leads the range", nodeIndexes)
	})
	return leaderIndex
}

func listSpareIDs(f *fixture.Fixture) (extentIDs []uint64) {
	for _, row := range f.ListExtents((*clusterpb.Extent).GetIsSpare) {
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
				time.Sleep(fixture.MaxLostWrites)
				gatewayIndex := f.ListSite((site + 1) % cluster.SiteCount)[0]
				f.Network.Isolate(f.ListNodeIDs(f.ListSite(site)...)...)
				requireSuccessfulDeletion(f, gatewayIndex, keys[0])
				time.Sleep(fixture.MaxLostWrites)
				f.Crash(f.ListNodes()...)
				f.Network.Heal()
				f.LoseAndRecoverMetadata(f.ListNodes()...)
				f.RequireKeys(0, keys[1:], keys[:1])
			})
		})
	}
}

func requireSuccessfulDeletion(f *fixture.Fixture, gatewayIndex int, key string) {
	f.T.Helper()
	f.WaitUntil(func() error { return f.NewS3Client(gatewayIndex).Delete(key).Err })
}

// The writes fail more often than the store has extents.
func TestFailedWritesWithoutControlConsumeNoExtent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, keys := newFixtureWithSeparateControl(t)
		f.Kill(separateControlNodes...)
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListNodes()[:9]
		leaderIndex := findIndexLeader(f, voters...)
		for _, key := range keys[1:] {
			f.StallIndexLog()
			requireSuccessfulDeletion(f, 0, key)
			time.Sleep(3 * time.Second)
			f.FailReads()
			time.Sleep(fixture.MaxLostWrites)
		}
		if actualIndex := findIndexLeader(f, voters...); actualIndex != leaderIndex {
			t.Errorf("node %d leads, expected node %d", actualIndex, leaderIndex)
		}
		f.Crash(f.ListNodes()...)
		if report := f.LoseAndRecoverMetadata(f.ListNodes()...); report.IsLogIncomplete() {
			t.Errorf("the recovery gave %+v, expected a complete log", report.Index)
		}
		f.RequireKeys(0, keys[:1], keys[1:])
	})
}

// Control has sealed the extents of one voter, which leads when control fails.
func TestLeaderWithoutAnExtentHandsOffWithoutControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, keys := newFixtureWithSeparateControl(t)
		voters := f.ListNodes()[:9]
		leaderIndex := findIndexLeader(f, voters...)
		fencedIndex := (leaderIndex + 1) % len(voters)
		f.Network.Partition(f.ListNodeIDs(fencedIndex), f.ListNodeIDs(separateControlNodes...))
		time.Sleep(time.Minute)
		f.Kill(separateControlNodes...)
		time.Sleep(fixture.MaxLostWrites)
		f.FindHost(findIndexLeader(f, voters...), node.IndexStoreDirectory).TransferLeadership(fixture.FirstGroupID, f.ListNodeIDs(fencedIndex)[0])
		findIndexLeader(f, fencedIndex)
		requireSuccessfulDeletion(f, leaderIndex, keys[0])
		time.Sleep(2 * fixture.MaxLostWrites)
		f.Crash(f.ListNodes()...)
		f.Network.Heal()
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		f.RequireKeys(0, keys[1:], keys[:1])
	})
}

func TestWrittenAndFencedSparesAreReplacedWhenControlReturns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, keys := newFixtureWithSeparateControl(t)
		spareIDs := listSpareIDs(f)
		voters := f.ListNodes()[:9]
		leaderIndex := findIndexLeader(f, voters...)
		f.Network.Partition(f.ListNodeIDs((leaderIndex+2)%len(voters)), f.ListNodeIDs(separateControlNodes...))
		time.Sleep(time.Minute)
		f.Kill(separateControlNodes...)
		time.Sleep(fixture.MaxLostWrites)
		successorIndex := (leaderIndex + 1) % len(voters)
		f.FindHost(findIndexLeader(f, voters...), node.IndexStoreDirectory).TransferLeadership(fixture.FirstGroupID, f.ListNodeIDs(successorIndex)[0])
		requireSuccessfulDeletion(f, findIndexLeader(f, successorIndex), keys[0])
		time.Sleep(fixture.MaxLostWrites)
		f.Network.Heal()
		f.Start(separateControlNodes...)
		f.WaitUntilReady()
		time.Sleep(3 * fixture.MaxLostWrites)
		written := f.ListExtents(func(row *clusterpb.Extent) bool { return slices.Contains(spareIDs, row.Id) && row.BlockCount > 0 })
		if len(written) != 1 || written[0].State != clusterpb.Extent_SEALED {
			t.Errorf("the former spares with blocks are %v, expected one that is sealed", written)
		}
		if actual := listSpareIDs(f); len(actual) != len(spareIDs) || len(actual) != 3*len(voters) {
			t.Errorf("%d spares remain of %d, expected three for each of %d stores", len(actual), len(spareIDs), len(voters))
		}
	})
}

func TestSparesOutlastTheirEpochAndDelayNoErasure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{
			"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "15s",
		}})
		time.Sleep(fixture.MaxLostWrites)
		// No store knows this spare, as after an allocation whose response was lost.
		control := f.Node(0).Control
		request := cluster.AllocationRequest{WriterID: f.ListExtents((*clusterpb.Extent).GetIsSpare)[0].WriterId, Count: 1, Kind: cluster.IndexLogExtent, IsSpare: true}
		unknown, err := control.AllocateExtents(t.Context(), request)
		fixture.RequireNoError(t, err)
		spareIDs := listSpareIDs(f)
		f.WaitUntil(func() error {
			if epoch := control.Map().Header.CollectableEpoch; epoch < unknown[0].Epoch+5 {
				return fmt.Errorf("the collectable epoch is %d, expected at least %d", epoch, unknown[0].Epoch+5)
			}
			return nil
		})
		if actual := listSpareIDs(f); !slices.Equal(actual, spareIDs) {
			t.Fatalf("the spares are %x, expected %x", actual, spareIDs)
		}
		_, err = fixture.CallAdmin(f, 0, adminapi.StartErasure, adminapi.Empty{})
		fixture.RequireNoError(t, err)
		f.WaitForErasure()
		actual := listSpareIDs(f)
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
		f.StallIndexLog()
		f.DeleteKeys(keys)
		_, err := fixture.CallAdmin(f, separateControlNodes[0], adminapi.StartErasure, adminapi.Empty{})
		fixture.RequireNoError(t, err)
		time.Sleep(fixture.MaxLostWrites)
		spareIDs := listSpareIDs(f)
		f.Kill(separateControlNodes...)
		f.Kill(findIndexLeader(f, f.ListNodes()[:9]...))
		f.FailReads()
		time.Sleep(2 * fixture.MaxLostWrites)
		if len(spareIDs) == 0 {
			t.Error("no spare follows the request")
		}
		for _, extentID := range spareIDs {
			if err := f.CheckFilesDeleted(extentID); err != nil {
				t.Errorf("a spare was written: %v", err)
			}
		}
	})
}

func TestNoSpareIsAllocatedBelowItsClusterVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewAtVersion(t, release.SpareLogExtents-1)
		time.Sleep(fixture.MaxLostWrites)
		if spareIDs := listSpareIDs(f); len(spareIDs) > 0 {
			t.Errorf("the spares are %x, expected none", spareIDs)
		}
	})
}
