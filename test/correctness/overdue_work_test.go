package correctness

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/testcluster"
)

// listOverdueWork returns the names of the work that WORK_OVERDUE reports.
func (f *fixture) listOverdueWork(nodeIndex int) (names []string) {
	status, err := callAdmin(f, nodeIndex, adminapi.GetStatus, adminapi.Empty{})
	requireNoError(f.t, err)
	for _, finding := range status.Findings {
		for _, affected := range finding.Affected {
			if name, _, _ := strings.Cut(affected, ":"); finding.ID == "WORK_OVERDUE" {
				f.t.Log(affected)
				names = append(names, name)
			}
		}
	}
	return names
}

// The maintainer of an extent cannot reach one of its drives. Every node still reaches the control leader.
func TestPartitionedMaintainerYieldsItsScrubs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, maintainerIndex := startScrubFixture(t)
		otherIndex := firstStorageIndex + (maintainerIndex+1)%cluster.SiteCount
		f.Network.Partition(f.ListNodeIDs(maintainerIndex), f.ListNodeIDs(otherIndex))
		f.shortenScrubPeriod()
		time.Sleep(150 * time.Second)
		if names := f.listOverdueWork(0); len(names) > 0 {
			t.Fatalf("the overdue work after the bound is %v, expected none", names)
		}
	})
}

// firstStorageIndex follows the nodes of startScrubFixture that have all other roles.
const firstStorageIndex = 9

// startScrubFixture returns a cluster with one sealed extent, and that extent's maintainer.
func startScrubFixture(t *testing.T) (_ *fixture, maintainerIndex int) {
	metadata, storage := []config.Role{config.RoleGateway, config.RoleIndex, config.RoleControl}, []config.Role{config.RoleStorage}
	siteRoles := [][]config.Role{metadata, metadata, metadata, storage, storage, storage, storage}
	f := newFixture(t, testcluster.Options{
		Seed: 1, NodesPerSite: len(siteRoles), ModifyConfig: assignRoles(siteRoles), Settings: map[string]string{"extent_max_age": "20s"},
	})
	object, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: f.putObjects(0, "photo", 1)[0]})
	requireNoError(t, err)
	time.Sleep(time.Minute)
	clusterMap := f.Node(0).Control.Map()
	return f, f.findNodeIndex(clusterMap.GroupMaintainer(clusterMap.Groups[cluster.ExtentGroupID(object.Locators[0].ExtentId)]))
}

func (f *fixture) shortenScrubPeriod() {
	_, err := callAdmin(f, 0, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"scrub_period": "10s"}})
	requireNoError(f.t, err)
}

// No storage node reaches all others. Every node still reaches the control leader.
func TestScrubBehindAPartialPartitionIsReportedAfterItsShortenedBound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startScrubFixture(t)
		storageIndexes := f.ListNodes()[firstStorageIndex:]
		f.Network.Partition(f.ListNodeIDs(storageIndexes[:1]...), f.ListNodeIDs(storageIndexes[1:]...))
		f.shortenScrubPeriod()

		time.Sleep(135 * time.Second) // The bound is 140 s, and the seal is at least 175 s old.
		if names := f.listOverdueWork(0); len(names) > 0 {
			t.Fatalf("the overdue work within the new bound is %v, expected none", names)
		}
		time.Sleep(15 * time.Second)
		if names := f.listOverdueWork(0); !slices.Equal(names, []string{"scrub"}) {
			t.Fatalf("the overdue work after the bound is %v, expected scrub", names)
		}
		f.Network.Heal()
		time.Sleep(20 * time.Second)
		if names := f.listOverdueWork(0); len(names) > 0 {
			t.Fatalf("the overdue work after the partition is %v, expected none", names)
		}
	})
}
