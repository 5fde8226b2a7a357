package objects

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/object"
)

func (f *fixture) findControlLeader() int {
	return slices.IndexFunc(f.ListNodes(), func(nodeIndex int) bool {
		server := f.Node(nodeIndex).ControlServer()
		if server == nil {
			return false
		}
		status, _ := server.Host().Status(1)
		return status.IsLeader
	})
}

// The gateway reaches the control leader, but two nodes in each of two sites are unreachable for it.
func TestGatewayWithoutWritableGroupDoesNotStopCollection(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		leader := f.findControlLeader()
		gateway := slices.DeleteFunc(f.ListSite(0)[1:], func(nodeIndex int) bool { return nodeIndex == leader })[0]
		var unreachable []int
		for _, site := range []int{1, 2} {
			unreachable = append(unreachable, slices.DeleteFunc(f.ListSite(site), func(nodeIndex int) bool { return nodeIndex == leader })[:2]...)
		}
		f.Network.Partition(f.ListNodeIDs(gateway), f.ListNodeIDs(unreachable...))
		time.Sleep(20 * time.Second)
		f.putObject("key", generateBytes(1, 100_000))
		f.deleteObject("key")
		time.Sleep(90 * time.Second)
		if shardBytes := f.countShardBytes(); shardBytes > 0 {
			status, err := adminapi.GetStatus.Call(t.Context(), f.NewAdminClient(0), adminapi.Empty{})
			requireError(t, err, nil)
			header := f.Node(0).Control.Map().Header
			t.Fatalf("the drives hold %d bytes, expected 0; the epoch is %d, the collectable epoch is %d, and health is %q with findings %v",
				shardBytes, header.Epoch, header.CollectableEpoch, status.Health, status.Findings)
		}
		f.Network.Heal()
		time.Sleep(5 * time.Second)
		_, err := f.Node(gateway).Store.Put(t.Context(), f.toAddress("key"), newContent(generateBytes(1, 100_000)), object.Metadata{}, object.Conditions{})
		requireError(t, err, nil)
	})
}

// The link between the sites of the group's maintainer and of the damaged slot is down.
func TestRepairContinuesWhileALinkBetweenSitesIsDown(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.putObject("key", generateBytes(1, 100_000))
		extentID, clusterMap := f.getFirstLocator("key").ExtentId, f.Node(0).Control.Map()
		site := int(clusterMap.Nodes[clusterMap.GroupMaintainer(clusterMap.Groups[cluster.ExtentGroupID(extentID)])].Site)
		slot, observer := (site+1)%cluster.SiteCount, f.Node((site+2)%cluster.SiteCount)
		time.Sleep(15 * time.Second)
		f.Network.Partition(f.ListNodeIDs(f.ListSite(site)...), f.ListNodeIDs(f.ListSite(slot)...))
		shard := drive.LocateShard(clusterMap, extentID, slot)
		requireError(t, observer.Drives.Delete(t.Context(), shard), nil)
		observer.Control.ReportDamage(extentID, erasure.SlotSetOf(slot))
		f.WaitUntil(func() error {
			states, err := observer.Drives.Verify(t.Context(), drive.ClassClient, shard, 0, 1)
			return errors.Join(err, states.Err(0))
		})
	})
}
