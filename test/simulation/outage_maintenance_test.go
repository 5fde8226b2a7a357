package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/timing"
)

func (s *simulation) startMaintenance(nodeIndex int, duration time.Duration) (steps []string, err error) {
	request := adminapi.MaintenanceRequest{Targets: []string{s.cluster.Config.Nodes[nodeIndex].Name}, Seconds: duration.Seconds()}
	_, err = s.cluster.NewAdminClient(0).StartMaintenance(s.t.Context(), request, func(step string) { steps = append(steps, step) })
	return steps, err
}

// patchNode restarts a node with the approval of maintenance, and returns the steps that preceded it.
func (s *simulation) patchNode(nodeIndex int) (steps []string) {
	s.waitUntil(fmt.Sprintf("maintenance approves node %d", nodeIndex), func() error {
		attemptSteps, err := s.startMaintenance(nodeIndex, time.Hour)
		steps = append(steps, attemptSteps...)
		return err
	})
	s.cluster.Kill(nodeIndex)
	time.Sleep(5 * time.Second)
	s.putObject(0)
	status, err := callAdmin(s, adminapi.GetStatus, adminapi.Empty{})
	if err != nil || status.Control.VotersUp < 6 || status.Index.VotersUp < 6 || status.Redundancy.MinimumMargin < 1 {
		s.t.Fatalf("without node %d, the status is %+v with error %v, expected six live voters and a margin", nodeIndex, status, err)
	}
	s.cluster.Start(nodeIndex)
	_, err = s.startMaintenance(nodeIndex, 0)
	requireNoError(s.t, err)
	s.waitForFindings("SITE_DARK")
	return steps
}

func TestMaintenancePatchesMachinesDuringOutage(t *testing.T) {
	runLongOutage(t, 4, func(s *simulation) {
		for gateway := range s.workload.clients {
			s.putObject(gateway)
		}
		s.crashNodes(s.cluster.ListSite(unavailableSite)...)
		s.waitForFindings("SITE_DARK")
		startTime := time.Now()
		var steps []string
		for _, nodeIndex := range s.cluster.ListSite(holderSite)[:2] {
			steps = append(steps, s.patchNode(nodeIndex)...)
		}
		for _, expected := range []string{"seal", "vote in control", "vote in index cell 1"} {
			if !slices.ContainsFunc(steps, func(step string) bool { return strings.Contains(step, expected) }) {
				s.t.Errorf("the steps are %q, expected one with %q", steps, expected)
			}
		}
		if elapsed := time.Since(startTime); elapsed > 2*time.Minute {
			s.t.Errorf("two machines took %v, expected at most a minute each", elapsed)
		}
		s.cluster.Start(s.cluster.ListSite(unavailableSite)...)
		s.waitForFindings()
		s.readBack(history.Options{RequireReadBack: true})
	})
}

// One spare serves three requests, so the first target is the only spare of the others as soon as it has given up its votes.
func TestConcurrentMaintenanceRequestsHandOffEachVoteOnce(t *testing.T) {
	runLongOutage(t, 4, func(s *simulation) {
		s.crashNodes(s.cluster.ListSite(unavailableSite)...)
		s.waitForFindings("SITE_DARK")
		var handoffCount, approvalCount atomic.Int32
		tasks := []func(context.Context){func(ctx context.Context) {
			for previous := s.cluster.Node(0).Control.Map().Cells[1]; timing.Sleep(ctx, 100*time.Millisecond); {
				if cell := s.cluster.Node(0).Control.Map().Cells[1]; !slices.Equal(cell.NodeIds, previous.NodeIds) {
					previous = cell
					handoffCount.Add(1)
				}
			}
		}}
		for _, nodeIndex := range s.cluster.ListSite(holderSite)[:3] {
			tasks = append(tasks, func(ctx context.Context) {
				request := adminapi.MaintenanceRequest{Targets: []string{s.cluster.Config.Nodes[nodeIndex].Name}, Seconds: 3600}
				for timing.Sleep(ctx, time.Second) {
					if _, err := s.cluster.NewAdminClient(0).StartMaintenance(ctx, request, func(string) {}); err == nil {
						approvalCount.Add(1)
						return
					}
				}
			})
		}
		stop := s.startTasks(tasks...)
		time.Sleep(40 * time.Second)
		stop()
		if handoffCount.Load() != 1 || approvalCount.Load() != 1 {
			s.t.Errorf("the cell changed %d times for %d approvals, expected one of each", handoffCount.Load(), approvalCount.Load())
		}
	})
}

func TestDrainDoesNotLowerTheMarginOfAnApprovedStop(t *testing.T) {
	runLongOutage(t, 4, func(s *simulation) {
		s.putObject(0)
		s.crashNodes(s.cluster.ListSite(unavailableSite)...)
		s.waitForFindings("SITE_DARK")
		holders := s.cluster.ListSite(holderSite)
		s.waitUntil("maintenance approves the spare", func() error {
			_, err := s.startMaintenance(holders[3], time.Hour)
			return err
		})
		drained := s.cluster.Config.Nodes[holders[0]]
		_, err := callAdmin(s, adminapi.Drain, adminapi.DrainRequest{Targets: []string{drained.Name + ":" + drained.Drives[0], drained.Name + ":" + drained.Drives[1]}})
		requireNoError(s.t, err)
		s.waitUntil("the node is drained", func() error {
			clusterMap := s.cluster.Node(0).Control.Map()
			for _, group := range clusterMap.Groups {
				if slices.ContainsFunc(group.DriveIds, func(driveID uint64) bool { return clusterMap.Drives[driveID].NodeId == drained.ID() }) {
					return fmt.Errorf("group %d has a slot on %s", group.Id, drained.Name)
				}
			}
			return nil
		})
		s.cluster.Kill(holders[3])
		time.Sleep(5 * time.Second)
		if status, err := callAdmin(s, adminapi.GetStatus, adminapi.Empty{}); err != nil || status.Redundancy.MinimumMargin < 1 {
			s.t.Errorf("the redundancy is %+v with error %v, expected a margin", status.Redundancy, err)
		}
		s.readBack(history.Options{RequireReadBack: true})
	})
}

func TestMaintenanceWithoutASpareIsRefusedAndChangesNothing(t *testing.T) {
	runLongOutage(t, 4, func(s *simulation) {
		holders := s.cluster.ListSite(holderSite)
		s.crashNodes(append(s.cluster.ListSite(unavailableSite), holders[3])...)
		time.Sleep(time.Minute)
		before := s.cluster.Node(0).Control.Map()
		steps, err := s.startMaintenance(holders[0], time.Hour)
		if len(steps) > 0 || err == nil || !strings.Contains(err.Error(), "would have 5 live voters") {
			s.t.Fatalf("the steps are %q and the error is %v, expected a refusal for the voters", steps, err)
		}
		if after := s.cluster.Node(0).Control.Map(); !after.Cells[1].EqualVT(before.Cells[1]) || !slices.Equal(after.Header.ControlNodes, before.Header.ControlNodes) {
			s.t.Errorf("the voters changed to %v and %v", after.Cells[1], after.Header.ControlNodes)
		}
	})
}

func TestSlotMovesInsideALiveSiteDuringOutage(t *testing.T) {
	runLongOutage(t, 4, func(s *simulation) {
		_, threeSite := s.putObject(0)
		s.crashNodes(s.cluster.ListSite(unavailableSite)...)
		s.waitForFindings("SITE_DARK")
		s.putObject(0)
		s.moveSlot(threeSite, holderSite)
		s.waitUntil("no slot is rebuilding or moving", s.checkGroupsSettled)
		s.readBack(history.Options{RequireReadBack: true})
		s.cluster.Start(s.cluster.ListSite(unavailableSite)...)
		s.waitUntil("every abandoned extent is sealed", s.checkNoAbandonedExtent)
		s.waitForFindings()
		s.readBack(history.Options{RequireReadBack: true})
	})
}
