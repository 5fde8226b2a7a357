package administration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/maintenance/repair"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// Three machines are down until their slots are replaced, and a site is destroyed before the rebuild reaches
// the extent. Its objects then depend on the former drives, as in the phase "Seals" of journal/fault-evidence.md.
func TestRemovalGuardCountsFormerDrives(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isRepairDelayed atomic.Bool
		f := fixture.New(t, testcluster.Options{
			Seed: 1, NodesPerSite: 6, Settings: map[string]string{"rebuild_delay": "30s", "extent_max_age": "10s"},
			Hook: func(ctx context.Context, _ int, point fault.Point) {
				// This stands for the backlog of a rebuild, which takes 51 minutes for one drive of 1 TB.
				for point == repair.PointBeforeWrite && isRepairDelayed.Load() && ctx.Err() == nil {
					time.Sleep(time.Second)
				}
			},
		})
		keys := f.PutObjects(0, "photo", 3)
		row, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: keys[0]})
		fixture.RequireNoError(t, err)
		time.Sleep(20 * time.Second)
		clusterMap, groupID := f.Node(0).Control.Map(), cluster.ExtentGroupID(row.Locators[0].ExtentId)
		var absentIndexes []int
		for _, slot := range []int{0, 3, 1} {
			absentIndexes = append(absentIndexes, f.FindNodeIndex(clusterMap.Drives[clusterMap.Groups[groupID].DriveIds[slot]].NodeId))
		}
		gateways := slices.DeleteFunc(f.ListSite(1), func(nodeIndex int) bool { return slices.Contains(absentIndexes, nodeIndex) })
		isRepairDelayed.Store(true)
		f.Kill(absentIndexes...)
		f.WaitUntil(func() error {
			if group := f.Node(gateways[0]).Control.Map().Groups[groupID]; len(group.FormerDrives) < len(absentIndexes) {
				return errors.New("the slots are not replaced")
			}
			return nil
		})
		f.Kill(f.ListSite(2)...)
		time.Sleep(20 * time.Second)

		names := f.ListNodeNames(absentIndexes...)
		safety, err := fixture.CallAdmin(f, gateways[0], adminapi.CheckRemove, adminapi.TargetRequest{Targets: names})
		fixture.RequireNoError(t, err)
		_, removalErr := fixture.CallAdmin(f, gateways[0], adminapi.Remove, adminapi.RemoveRequest{Targets: names})
		time.Sleep(10 * time.Second)
		withoutTargets := f.ReadObjects(gateways[0], keys[:1])

		// Starting the targets with their drives shows that the objects depended on them.
		f.Start(absentIndexes...)
		time.Sleep(45 * time.Second)
		withTargets := f.ReadObjects(gateways[1], keys[:1])
		if (safety.Safe || removalErr == nil) && withoutTargets.IntactCount == 0 {
			t.Errorf("safe-to-remove %v returned %+v and remove returned error %v; without them: %+v; with them: %+v", names, safety, removalErr, withoutTargets, withTargets)
		}
	})
}

// A site and two more voters of an index cell are down. Without one of those two, its ranges never get a quorum again.
func TestRemovalGuardCountsIndexVoters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, IndexCells: 2})
		keys := f.PutObjects(0, "photo", 1)
		fixture.RequireNoError(t, f.Node(0).Index.Move(t.Context(), index.Key{BucketID: f.BucketID, Name: keys[0]}, 2))
		time.Sleep(20 * time.Second)
		_, status := f.FindLeader(node.IndexStoreDirectory)
		var voterIndexes []int
		for _, replica := range status.Descriptor.Replicas {
			if nodeIndex := f.FindNodeIndex(replica.NodeId); replica.Site != 2 && len(f.Config.Nodes[nodeIndex].Drives) == 0 {
				voterIndexes = append(voterIndexes, nodeIndex)
			}
		}
		f.Kill(append(f.ListSite(2), voterIndexes[:2]...)...)
		time.Sleep(20 * time.Second)
		_, siteErr := fixture.CallAdmin(f, 0, adminapi.DeclareLost, adminapi.SiteLostRequest{Site: "site3"})
		_, removalErr := fixture.CallAdmin(f, 0, adminapi.Remove, adminapi.RemoveRequest{Targets: f.ListNodeNames(voterIndexes[:2]...)})
		time.Sleep(time.Minute)
		removedCount := 0
		for _, replica := range status.Descriptor.Replicas {
			if f.Node(0).Control.Map().Nodes[replica.NodeId].State == clusterpb.Node_REMOVED {
				removedCount++
			}
		}
		if removedCount > 4 {
			t.Errorf("%d of 9 voters were removed without accept_data_loss (errors %v, %v): %s", removedCount, siteErr, removalErr, fmt.Sprintf("%+v", f.ReadObjects(0, keys)))
		}
	})
}

// The operator replaces index drives one node at a time, as docs/operations.md describes, and continues only
// while health is ok and safe-to-stop agrees. Both count a node whose new store is still empty as a live voter.
func TestSafeToStopCountsOnlyRefilledIndexStores(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isSnapshotDelayed atomic.Bool
		f := fixture.New(t, testcluster.Options{Seed: 1, IndexCells: 2, Hook: func(ctx context.Context, _ int, point fault.Point) {
			// This stands for the time that the snapshots of a large store take.
			for point == replication.PointSnapshotBeforeInstall && isSnapshotDelayed.Load() && ctx.Err() == nil {
				time.Sleep(time.Second)
			}
		}})
		keys := f.PutObjects(0, "photo", 1)
		fixture.RequireNoError(t, f.Node(0).Index.Move(t.Context(), index.Key{BucketID: f.BucketID, Name: keys[0]}, 2))
		time.Sleep(20 * time.Second)
		_, status := f.FindLeader(node.IndexStoreDirectory)
		isSnapshotDelayed.Store(true)
		replacedCount := 0
		for _, replica := range status.Descriptor.Replicas {
			nodeIndex := f.FindNodeIndex(replica.NodeId)
			if len(f.Config.Nodes[nodeIndex].Drives) > 0 || replacedCount == 5 {
				continue
			}
			report, err := fixture.CallAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
			fixture.RequireNoError(t, err)
			safety, err := fixture.CallAdmin(f, 0, adminapi.CheckStop, adminapi.TargetRequest{Targets: f.ListNodeNames(nodeIndex)})
			fixture.RequireNoError(t, err)
			t.Logf("%d intact voters: health %v, converged %v, safe-to-stop %+v", 9-replacedCount, report.Health, report.Converged, safety)
			if !safety.Safe || len(report.Findings) > 0 {
				break
			}
			f.Shutdown(nodeIndex)
			f.ReplaceDisks(nodeIndex, testcluster.Disks{Index: f.NewEmptyDisks(nodeIndex).Index})
			f.Start(nodeIndex)
			f.WaitUntilReady()
			time.Sleep(5 * time.Second)
			replacedCount++
		}
		isSnapshotDelayed.Store(false)
		time.Sleep(90 * time.Second)
		if result := f.ReadObjects(0, keys); result.IntactCount != len(keys) {
			t.Errorf("90 s after %d approved replacements, with every node running: %+v", replacedCount, result)
		}
	})
}
