package simulation

import (
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/testcluster"
)

var outageDuration = flag.Duration("outage-duration", 0, "virtual time that each long-outage test adds to its outage")

// In these tests, the seals of extents wait for nodes that stay down. Node 0 always runs.
const (
	// unavailableSite goes down. The gateway with that index is in it.
	unavailableSite = 1
	// holderSite then has the only reachable shards of the two-site extents.
	holderSite = 2
)

func runLongOutage(t *testing.T, nodesPerSite int, test func(s *simulation)) {
	t.Parallel()
	runWithWatchdog(t, func(t *testing.T) {
		s := newSimulation(t, testcluster.Options{
			Seed: 1, NodesPerSite: nodesPerSite, DrivesPerNode: 2, LogLevel: slog.LevelWarn,
			Settings: map[string]string{"node_down_timeout": "3s", "writer_lease": "4s", "rebuild_delay": "4s", "voter_replacement_delay": "2s"},
		})
		s.plan = &schedule{suspectIndexDisks: map[int]bool{}}
		test(s)
	})
}

func callAdmin[Request, Response any](s *simulation, endpoint adminapi.Endpoint[Request, Response], request Request) (Response, error) {
	ctx, cancel := newCheckContext()
	defer cancel()
	return endpoint.Call(ctx, s.cluster.NewAdminClient(0), request)
}

// putObject writes a new key, and returns it with its locator.
func (s *simulation) putObject(gateway int) (string, *clusterpb.Locator) {
	key := formatKey(len(s.workload.keys))
	requireNoError(s.t, s.workload.preparePut(gateway, key, 100_000)().Err)
	row, err := s.cluster.Node(0).Index.Get(s.t.Context(), index.Key{BucketID: s.cluster.BucketID, Name: key})
	requireNoError(s.t, err)
	return key, row.Locators[0]
}

// putTwoSiteObject writes through a gateway of unavailableSite that it first cuts off from site 0.
func (s *simulation) putTwoSiteObject() (string, *clusterpb.Locator) {
	s.cluster.Network.Partition(s.cluster.ListNodeIDs(unavailableSite), s.cluster.ListNodeIDs(s.cluster.ListSite(0)[1:]...))
	time.Sleep(3 * time.Second)
	key, locator := s.putObject(unavailableSite)
	if site, isExcluded := erasure.Geometry(locator.Geometry).ExcludedSite(); !isExcluded || site != 0 {
		s.t.Fatalf("the object has geometry %v, expected one without site 0", erasure.Geometry(locator.Geometry))
	}
	return key, locator
}

// crashNodes leaves the workload only the gateway of node 0.
func (s *simulation) crashNodes(indexes ...int) {
	s.cluster.Crash(indexes...)
	s.cluster.Network.Heal()
	s.workload.clients = s.workload.clients[:1]
}

func (s *simulation) findDrive(locator *clusterpb.Locator, slot int) (nodeIndex int, path string) {
	clusterMap := s.cluster.Node(0).Control.Map()
	entity := clusterMap.Drives[drive.LocateShard(clusterMap, locator.ExtentId, slot).DriveID]
	return slices.Index(s.cluster.ListNodeIDs(s.cluster.ListNodes()...), entity.NodeId), entity.Path
}

// destroyDrive empties the drive of a slot of locator, and waits until its replacement has the stripe.
func (s *simulation) destroyDrive(locator *clusterpb.Locator, slot int) {
	nodeIndex, path := s.findDrive(locator, slot)
	s.cluster.Disks(nodeIndex).Drives[slices.Index(s.cluster.Config.Nodes[nodeIndex].Drives, path)].Empty()
	s.waitUntil(fmt.Sprintf("slot %d has the stripe again", slot), func() error {
		ctx, cancel := newCheckContext()
		defer cancel()
		shard := drive.LocateShard(s.cluster.Node(0).Control.Map(), locator.ExtentId, slot)
		states, err := s.cluster.Node(0).Drives.Verify(ctx, drive.ClassClient, shard, locator.StripeBlock, locator.UnitBlockCount)
		if err != nil {
			return err
		}
		return states.Err(locator.StripeBlock)
	})
	s.waitUntil("no slot is rebuilding or moving", s.checkGroupsSettled)
}

// moveSlot drains the drive of a slot of locator, and waits until that slot has another drive.
func (s *simulation) moveSlot(locator *clusterpb.Locator, slot int) {
	nodeIndex, path := s.findDrive(locator, slot)
	_, err := callAdmin(s, adminapi.Drain, adminapi.DrainRequest{Targets: []string{s.cluster.Config.Nodes[nodeIndex].Name + ":" + path}})
	requireNoError(s.t, err)
	s.waitUntil("the slot has moved", func() error {
		if _, current := s.findDrive(locator, slot); current == path {
			return fmt.Errorf("slot %d is on drive %s", slot, path)
		}
		return nil
	})
}

func (s *simulation) checkGroupsSettled() error {
	for _, group := range s.cluster.Node(0).Control.Map().Groups {
		if !cluster.AcceptsExtents(group) || !group.RebuildingSlots().IsEmpty() {
			return fmt.Errorf("group %d is %v with rebuilding slots %v and move %v", group.Id, group.State, group.RebuildingSlots(), group.Move)
		}
	}
	return nil
}

// waitForFindings returns the first status that has exactly the expected findings.
func (s *simulation) waitForFindings(expectedIDs ...string) (status adminapi.Status) {
	s.waitUntil(fmt.Sprint("the findings are ", expectedIDs), func() (err error) {
		status, err = callAdmin(s, adminapi.GetStatus, adminapi.Empty{})
		if !slices.EqualFunc(status.Findings, expectedIDs, func(finding adminapi.Finding, id string) bool { return finding.ID == id }) {
			return fmt.Errorf("the findings are %+v", status.Findings)
		}
		return err
	})
	return status
}

func (s *simulation) checkNoAbandonedExtent() error {
	status, err := callAdmin(s, adminapi.GetStatus, adminapi.Empty{})
	if status.Redundancy.AbandonedExtents > 0 {
		return fmt.Errorf("%d extents await a seal", status.Redundancy.AbandonedExtents)
	}
	return err
}

func (s *simulation) requireOpenExtent(extentID uint64) {
	row, err := s.cluster.Node(0).Control.GetExtent(s.t.Context(), extentID)
	if err != nil || row.State != clusterpb.Extent_OPEN {
		s.t.Fatalf("the extent has row {%v} and error %v, expected that its seal waits", row, err)
	}
}

// destroyDrivesDuringOutage crashes unavailableSite with an open two-site extent, and kills a gateway of another site. It
// then destroys, one after another, so many drives of holderSite that only rebuilt shards can decode that extent.
func (s *simulation) destroyDrivesDuringOutage() {
	const killedGateway = 3
	for gateway := range s.workload.clients {
		s.putObject(gateway)
	}
	_, locator := s.putTwoSiteObject()
	s.crashNodes(s.cluster.ListSite(unavailableSite)...)
	s.cluster.Kill(killedGateway)
	s.cluster.Start(killedGateway)
	s.waitForFindings("SITE_DARK")
	destroyed := erasure.Geometry(locator.Geometry).Slots().InSite(holderSite).Lowest(3)
	for slot := range destroyed.All() {
		time.Sleep(*outageDuration / time.Duration(destroyed.Count()))
		s.destroyDrive(locator, slot)
		s.putObject(0)
	}
	s.waitForFindings("SITE_DARK")
	s.requireOpenExtent(locator.ExtentId)
	s.readBack(history.Options{RequireReadBack: true})
}

func TestLongOutageEndsWithReturnOfSite(t *testing.T) {
	runLongOutage(t, 4, func(s *simulation) {
		s.destroyDrivesDuringOutage()
		s.cluster.Start(s.cluster.ListSite(unavailableSite)...)
		s.waitUntil("every abandoned extent is sealed", s.checkNoAbandonedExtent)
		s.waitForFindings()
		s.waitUntil("the audit completes", s.checkAudit)
		s.readBack(history.Options{RequireReadBack: true})
	})
}

func TestLongOutageEndsWithDeclaredLossOfSite(t *testing.T) {
	runLongOutage(t, 4, func(s *simulation) {
		s.destroyDrivesDuringOutage()
		_, err := callAdmin(s, adminapi.DeclareLost, adminapi.SiteLostRequest{Site: s.cluster.Config.Nodes[unavailableSite].Site})
		requireNoError(s.t, err)
		s.waitUntil("every abandoned extent is sealed", s.checkNoAbandonedExtent)
		s.putObject(0)
		s.waitUntil("the audit completes", s.checkAudit)
		s.readBack(history.Options{RequireReadBack: true})
	})
}

// With 6+6, the former drives of two nodes of one site could decode a two-site stripe of an extent that appears empty.
func TestLongOutageOfTwoNodesEndsWithTheirRemoval(t *testing.T) {
	runLongOutage(t, 6, func(s *simulation) {
		rows, err := s.cluster.Node(0).Control.AllocateExtents(s.t.Context(), cluster.AllocationRequest{WriterID: 1, Count: 1})
		requireNoError(s.t, err)
		empty := &clusterpb.Locator{ExtentId: rows[0].Id}
		var deadNames []string
		for _, slot := range []int{unavailableSite, unavailableSite + cluster.SiteCount} {
			nodeIndex, _ := s.findDrive(empty, slot)
			s.crashNodes(nodeIndex)
			deadNames = append(deadNames, s.cluster.Config.Nodes[nodeIndex].Name)
		}
		status := s.waitForFindings("NODE_DOWN", "SEAL_WAITING")
		slices.Sort(deadNames)
		if affected := status.Findings[1].Affected; !slices.Equal(affected, deadNames) {
			s.t.Fatalf("SEAL_WAITING names %s, expected %v", strings.Join(affected, ", "), deadNames)
		}
		time.Sleep(*outageDuration)
		s.moveSlot(empty, 0)
		s.waitUntil("no slot is rebuilding or moving", s.checkGroupsSettled)
		s.putObject(0)
		s.requireOpenExtent(empty.ExtentId)

		_, err = callAdmin(s, adminapi.Remove, adminapi.RemoveRequest{Targets: deadNames})
		requireNoError(s.t, err)
		s.waitUntil("every abandoned extent is sealed", s.checkNoAbandonedExtent)
		s.waitUntil("the drain has ended", func() error {
			for _, entity := range s.cluster.Node(0).Control.Map().Drives {
				if entity.State == clusterpb.Drive_DRAINING {
					return fmt.Errorf("drive %s is draining", entity.Path)
				}
			}
			return nil
		})
		s.waitForFindings()
		s.readBack(history.Options{RequireReadBack: true})
	})
}

func TestLongOutageLetsRecoveryListUploadsInOpenExtents(t *testing.T) {
	runLongOutage(t, 4, func(s *simulation) {
		time.Sleep(cluster.MaxRecoveryPointAge)
		key, locator := s.putTwoSiteObject()
		requireNoError(s.t, s.workload.delete(0, key).Err)
		s.crashNodes(s.cluster.ListSite(unavailableSite)...)
		time.Sleep(cluster.MaxRecoveryPointAge)
		running := slices.Concat(s.cluster.ListSite(0), s.cluster.ListSite(holderSite))
		s.cluster.WipeIndexDisks(running...)
		s.cluster.Start(running...)

		client := s.cluster.NewRecoveryClient()
		defer client.Close()
		report, err := client.Recover(s.t.Context())
		requireNoError(s.t, err)
		unindexed, skippedCount, err := client.ListUnindexed(s.t.Context(), report.IndexPoint)
		if err != nil || skippedCount > 0 || len(unindexed) != 1 || unindexed[0].Key != key {
			s.t.Fatalf("listed %+v with %d skipped extents and error %v, expected key %s", unindexed, skippedCount, err, key)
		}
		s.requireOpenExtent(locator.ExtentId)
	})
}
