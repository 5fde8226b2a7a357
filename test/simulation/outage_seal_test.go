package simulation

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/history"
)

// moveSlots moves each of slots of locator to another drive, and keeps its former drive in use.
func (s *simulation) moveSlots(locator *clusterpb.Locator, slots erasure.SlotSet) {
	for slot := range slots.All() {
		nodeIndex, path := s.findDrive(locator, slot)
		s.moveSlot(locator, slot)
		_, err := callAdmin(s, adminapi.Activate, adminapi.ActivateRequest{Targets: []string{s.cluster.Config.Nodes[nodeIndex].Name + ":" + path}})
		requireNoError(s.t, err)
	}
}

func (s *simulation) getExtent(extentID uint64) *clusterpb.Extent {
	row, err := s.cluster.Node(0).Control.GetExtent(s.t.Context(), extentID)
	requireNoError(s.t, err)
	return row
}

func TestEmptyExtentIsNotReportedAsLostAfterMovesDuringOutage(t *testing.T) {
	runLongOutage(t, 4, func(s *simulation) {
		s.crashNodes(s.cluster.ListSite(unavailableSite)...)
		s.waitForFindings("SITE_DARK")
		rows, err := s.cluster.Node(0).Control.AllocateExtents(s.t.Context(), cluster.AllocationRequest{WriterID: 1, Count: 1})
		requireNoError(s.t, err)
		empty := &clusterpb.Locator{ExtentId: rows[0].Id}
		time.Sleep(10 * time.Second)
		s.moveSlots(empty, erasure.AllSlots(12).OutsideSite(unavailableSite))
		s.cluster.Start(s.cluster.ListSite(unavailableSite)...)
		s.waitUntil("every abandoned extent is sealed", s.checkNoAbandonedExtent)
		if row := s.getExtent(empty.ExtentId); row.Unrecoverable {
			s.t.Errorf("the extent was never written, and has the row {%v}", row)
		}
		s.waitForFindings()
	})
}

// The gateway fails with a stripe in five live slots, of which 6+6 needs six. Two of the other three then lose their evidence.
func TestProvisionalSealExcludesUnacknowledgedStripeThroughoutOutage(t *testing.T) {
	for name, hideSlots := range map[string]func(*simulation, *clusterpb.Locator, erasure.SlotSet){
		"moved slots": (*simulation).moveSlots,
		"moved slot and stopped node": func(s *simulation, locator *clusterpb.Locator, slots erasure.SlotSet) {
			s.moveSlots(locator, slots.Lowest(1))
			for slot := range slots.Subtract(slots.Lowest(1)).All() {
				nodeIndex, _ := s.findDrive(locator, slot)
				s.cluster.Kill(nodeIndex)
				time.Sleep(6 * time.Second)
				s.cluster.Start(nodeIndex)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runLongOutage(t, 4, func(s *simulation) {
				_, locator := s.putObject(unavailableSite)
				lacking := erasure.AllSlots(12).InSite(holderSite).Lowest(3)
				for slot := range lacking.All() {
					nodeIndex, _ := s.findDrive(locator, slot)
					s.cluster.Network.Partition(s.cluster.ListNodeIDs(unavailableSite), s.cluster.ListNodeIDs(nodeIndex))
				}
				put := s.workload.preparePut(unavailableSite, "unacknowledged", 100_000)
				go put()
				time.Sleep(20 * time.Millisecond)
				s.crashNodes(s.cluster.ListSite(unavailableSite)...)
				s.waitForFindings("SITE_DARK")
				time.Sleep(10 * time.Second)
				before := s.getExtent(locator.ExtentId)
				if !before.HasProvisionalSeal {
					s.t.Fatalf("the extent has the row {%v}, expected a provisional seal", before)
				}

				hideSlots(s, locator, lacking.Lowest(2))
				time.Sleep(10 * time.Second)
				if after := s.getExtent(locator.ExtentId); after.BlockCount != before.BlockCount {
					s.t.Errorf("the provisional seal has grown from %d to %d blocks", before.BlockCount, after.BlockCount)
				}
				s.waitForFindings("SITE_DARK")
				s.cluster.Start(s.cluster.ListSite(unavailableSite)...)
				s.waitUntil("every abandoned extent is sealed", s.checkNoAbandonedExtent)
				s.waitForFindings()
				s.readBack(history.Options{RequireReadBack: true})
			})
		})
	}
}

// The final seal marks every moved slot as missing, and those are all that remain.
func TestSiteIsDeclaredLostAfterAllLiveSlotsOfAnOpenExtentHaveMoved(t *testing.T) {
	runLongOutage(t, 4, func(s *simulation) {
		_, locator := s.putTwoSiteObject()
		s.crashNodes(s.cluster.ListSite(unavailableSite)...)
		s.waitForFindings("SITE_DARK")
		s.moveSlots(locator, erasure.AllSlots(12).InSite(holderSite))
		s.requireOpenExtent(locator.ExtentId)
		_, err := callAdmin(s, adminapi.DeclareLost, adminapi.SiteLostRequest{Site: s.cluster.Config.Nodes[unavailableSite].Site})
		requireNoError(s.t, err)
		s.waitUntil("every abandoned extent is sealed", s.checkNoAbandonedExtent)
		time.Sleep(time.Minute)
		if row := s.getExtent(locator.ExtentId); row.Unrecoverable || !row.MissingSlots().InSite(holderSite).IsEmpty() {
			s.t.Errorf("the extent has the row {%v}, expected all slots of site %d", row, holderSite)
		}
		s.readBack(history.Options{RequireReadBack: true})
	})
}
