package admin

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/drive"
)

// maxMaintenance bounds the time for which repair can be deferred by one request.
const maxMaintenance = 7 * 24 * time.Hour

// changeTargets commits the modifications that modify makes to the targets.
func (s *Service) changeTargets(
	ctx context.Context, resolve func(*cluster.Map) (targets, error), modify func(*snapshot, targets) error,
) (change adminapi.Change, err error) {
	err = s.Control.ChangeMap(ctx, func(*cluster.Map) (*clusterpb.MapUpdate, error) {
		current := s.takeSnapshot(ctx)
		if current.controlErr != nil {
			return nil, current.controlErr
		}
		resolved, err := resolve(current.Map)
		if err != nil {
			return nil, err
		}
		if err := modify(current, resolved); err != nil {
			return nil, err
		}
		change.Changed = resolved.listNames(current.Map)
		return resolved.buildChange(), nil
	})
	return change, err
}

func resolveNames(names []string) func(*cluster.Map) (targets, error) {
	return func(m *cluster.Map) (targets, error) { return resolveTargets(m, names) }
}

func (s *Service) setMaintenance(ctx context.Context, request adminapi.MaintenanceRequest) (adminapi.Change, error) {
	if request.Seconds < 0 || request.Seconds > maxMaintenance.Seconds() {
		return adminapi.Change{}, fmt.Errorf("%w: maintenance of %.0f seconds, expected at most %v", errInvalid, request.Seconds, maxMaintenance)
	}
	return s.changeTargets(ctx, resolveNames(request.Targets), func(current *snapshot, resolved targets) error {
		if len(resolved.drives) > 0 {
			return fmt.Errorf("%w: maintenance applies to nodes and sites; name the drive's node", errInvalid)
		}
		for _, node := range resolved.nodes {
			if node.MaintenanceUntilMs = 0; request.Seconds > 0 {
				node.MaintenanceUntilMs = current.now.UnixMilli() + int64(request.Seconds*1000)
			}
		}
		return nil
	})
}

// activate cancels a drain, or takes back a removal. The slots that were given up stay where they are.
func (s *Service) activate(ctx context.Context, request adminapi.TargetRequest) (adminapi.Change, error) {
	return s.changeTargets(ctx, resolveNames(request.Targets), func(current *snapshot, resolved targets) error {
		resolved.includeNodeDrives(current.Map, func(entity *clusterpb.Drive) bool {
			return entity.State != clusterpb.Drive_ACTIVE && slices.ContainsFunc(current.heartbeats[entity.NodeId].GetDrives(),
				func(report *clusterpb.DriveReport) bool { return report.Id == entity.Id })
		})
		for _, node := range resolved.nodes {
			node.State = clusterpb.Node_ACTIVE
		}
		for _, entity := range resolved.drives {
			switch entity.State {
			case clusterpb.Drive_DRAINING:
				entity.State = clusterpb.Drive_ACTIVE
			case clusterpb.Drive_REMOVED:
				entity.State = clusterpb.Drive_FAILED // until its node reports it as working
			}
		}
		return nil
	})
}

func (s *Service) remove(ctx context.Context, request adminapi.RemoveRequest) (adminapi.Change, error) {
	return s.changeTargets(ctx, resolveNames(request.Targets), func(current *snapshot, removed targets) error {
		online := targets{nodes: maps.Clone(removed.nodes), drives: maps.Clone(removed.drives)}
		maps.DeleteFunc(online.nodes, func(_ uint32, node *clusterpb.Node) bool { return node.Down })
		maps.DeleteFunc(online.drives, func(driveID uint64, _ *clusterpb.Drive) bool { return !current.IsDriveOnline(driveID) })
		if len(online.nodes) > 0 && current.indexErr != nil {
			return current.indexErr
		}
		if duties := current.listRemainingDuties(online); len(duties) > 0 {
			return fmt.Errorf("%w: drain the targets first: %s", errRefused, strings.Join(duties, "; "))
		}
		return markRemoved(current, removed, request.AcceptDataLoss)
	})
}

func (s *Service) declareSiteLost(ctx context.Context, request adminapi.SiteLostRequest) (adminapi.Change, error) {
	resolveDownNodes := func(m *cluster.Map) (targets, error) {
		if !slices.ContainsFunc(m.Header.Sites, func(site *clusterpb.Site) bool { return site.Name == request.Site }) {
			return targets{}, fmt.Errorf("site %q: %w", request.Site, errNotFound)
		}
		resolved, err := resolveTargets(m, []string{request.Site})
		maps.DeleteFunc(resolved.nodes, func(_ uint32, node *clusterpb.Node) bool { return !node.Down })
		if err == nil && len(resolved.nodes) == 0 {
			err = fmt.Errorf("%w: no node of site %q is down", errRefused, request.Site)
		}
		return resolved, err
	}
	return s.changeTargets(ctx, resolveDownNodes, func(current *snapshot, removed targets) error {
		return markRemoved(current, removed, request.AcceptDataLoss)
	})
}

func markRemoved(current *snapshot, removed targets, acceptDataLoss bool) error {
	if groupCount := current.countGroupsLosingData(removed); groupCount > 0 && !acceptDataLoss {
		return fmt.Errorf("%w: %d placement groups have objects that cannot be read without the targets; restore them, or accept the data loss explicitly", errRefused, groupCount)
	}
	for _, node := range removed.nodes {
		node.State, node.MaintenanceUntilMs = clusterpb.Node_REMOVED, 0
	}
	for _, entity := range removed.drives {
		entity.State = clusterpb.Drive_REMOVED
	}
	return nil
}

func (s *Service) drain(ctx context.Context, request adminapi.DrainRequest) (response adminapi.DrainResponse, err error) {
	err = s.Control.ChangeMap(ctx, func(*cluster.Map) (*clusterpb.MapUpdate, error) {
		current, drained, err := s.resolveOnSnapshot(ctx, request.Targets)
		if err != nil {
			return nil, err
		}
		for _, node := range drained.nodes {
			if node.State == clusterpb.Node_REMOVED {
				return nil, fmt.Errorf("%w: node %s is removed", errRefused, node.Name)
			}
			node.State = clusterpb.Node_DRAINING
		}
		for _, entity := range drained.drives {
			if !current.IsDriveUsable(entity.Id) {
				return nil, fmt.Errorf("%w: drive %s has state %s", errRefused, formatDrive(current.Map, entity), entity.State)
			}
			entity.State = clusterpb.Drive_DRAINING
		}
		after, err := current.withChange(drained.buildChange())
		if err != nil {
			return nil, err
		}
		response = after.previewDrain(drained)
		if response.Started = !request.DryRun && len(response.Obstacles) == 0; !response.Started {
			return nil, nil
		}
		return drained.buildChange(), nil
	})
	return response, err
}

// previewDrain runs the schedulers' choices on a snapshot in which the targets are draining.
func (s *snapshot) previewDrain(drained targets) adminapi.DrainResponse {
	var response adminapi.DrainResponse
	obstacles := map[string]bool{}
	layout := schedule.BuildLayout(s.Map, s.summaries, func(uint32) bool { return false }, rand.New(rand.NewPCG(0, 0)))
	for _, groupID := range s.ListGroupIDs() {
		group := s.Groups[groupID]
		for slot := range cluster.SelectSlots(group, func(driveID uint64) bool { return schedule.IsDriveDraining(s.Map, driveID) }).All() {
			if drained.containsDrive(s.Map, group.DriveIds[slot]) {
				response.SlotCount++
				response.Bytes += cluster.CountSlotBlocks(s.summaries[groupID]) * drive.BlockSize
			}
			if _, err := layout.ReplaceSlot(groupID, slot); err != nil {
				obstacles[fmt.Sprintf("site %s has too few other online drives with free space", getSiteName(s.Map, uint32(slot%cluster.SiteCount)))] = true
			}
		}
	}
	observation := &schedule.Observation{Map: s.Map, NowMs: s.now.UnixMilli(), Nodes: map[uint32]schedule.NodeObservation{}}
	for nodeID, heartbeat := range s.heartbeats {
		if node := s.Nodes[nodeID]; node != nil && !node.Down {
			observation.Nodes[nodeID] = schedule.NodeObservation{Heartbeat: heartbeat}
		}
	}
	plannedVoters, changedCells := schedule.PlanControlVoters(observation), schedule.PlanCells(observation)
	for nodeID, node := range drained.nodes {
		if slices.Contains(s.Header.ControlNodes, nodeID) {
			response.VoterCount++
		}
		if slices.Contains(plannedVoters, nodeID) {
			obstacles[fmt.Sprintf("no spare node with the control role can replace %s", node.Name)] = true
		}
		if cell := s.findCell(nodeID); cell != nil {
			response.VoterCount++
			if !slices.ContainsFunc(changedCells, func(next *clusterpb.Cell) bool { return next.Id == cell.Id && !slices.Contains(next.NodeIds, nodeID) }) {
				obstacles[fmt.Sprintf("no spare node with the index role can replace %s", node.Name)] = true
			}
		}
	}
	if response.SlotCount > 0 && s.Settings().MaxConcurrentMoves == 0 {
		obstacles["max_concurrent_moves is 0"] = true
	}
	if darkSites := s.FindDarkSites(); slices.Contains(darkSites[:], true) {
		obstacles["a site is dark"] = true
	}
	response.Obstacles = ensureList(slices.Sorted(maps.Keys(obstacles)))
	return response
}
