package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/health"
)

var errDriveMaintenance = fmt.Errorf("%w: maintenance applies to nodes and sites; name the drive's node", errInvalid)

// changeTargets commits the modifications that modify makes to the targets.
func (s *Service) changeTargets(
	ctx context.Context, resolve func(*cluster.Map) (health.Targets, error), modify func(*health.Snapshot, health.Targets) error,
) (change adminapi.Change, err error) {
	err = s.changeMap(ctx, func(*cluster.Map) (*clusterpb.MapUpdate, error) {
		current, err := s.takeControlSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		resolved, err := resolve(current.Map)
		if err != nil {
			return nil, err
		}
		if err := modify(current, resolved); err != nil {
			return nil, err
		}
		change.Changed = resolved.ListNames(current.Map)
		return buildGuardedChange(current, resolved), nil
	})
	return change, err
}

// buildGuardedChange adds the header to the change of targets. Two changes that were approved
// on the same snapshot then conflict even if their targets differ, and the second is checked again.
func buildGuardedChange(current *health.Snapshot, targets health.Targets) *clusterpb.MapUpdate {
	change := targets.BuildChange()
	change.Header = current.Header.CloneVT()
	if reversesRemoval(current.Map, targets.Nodes, targets.Drives) {
		change.Header.CompletedErasureMs = 0
	}
	return change
}

func resolveNames(names []string) func(*cluster.Map) (health.Targets, error) {
	return func(m *cluster.Map) (health.Targets, error) { return resolveTargets(m, names) }
}

func (s *Service) setMaintenance(ctx context.Context, request adminapi.MaintenanceRequest) (adminapi.Change, error) {
	if request.Seconds < 0 || request.Seconds > adminapi.MaxMaintenance.Seconds() {
		return adminapi.Change{}, fmt.Errorf("%w: maintenance of %.0f seconds, expected at most %v", errInvalid, request.Seconds, adminapi.MaxMaintenance)
	}
	return s.changeTargets(ctx, resolveNames(request.Targets), func(current *health.Snapshot, resolved health.Targets) error {
		if len(resolved.Drives) > 0 {
			return errDriveMaintenance
		}
		var untilMs int64
		if request.Seconds > 0 {
			if reasons := current.CheckStop(resolved); len(reasons) > 0 {
				return fmt.Errorf("%w: the targets are not safe to stop: %s", errRefused, strings.Join(reasons, "; "))
			}
			untilMs = current.Now.UnixMilli() + int64(request.Seconds*1000)
		}
		for _, node := range resolved.Nodes {
			node.MaintenanceUntilMs, node.StopRequestedUntilMs = untilMs, 0
		}
		return nil
	})
}

// activate cancels a drain, or takes back a removal. The slots that were given up stay where they are.
func (s *Service) activate(ctx context.Context, request adminapi.ActivateRequest) (adminapi.Change, error) {
	if err := requireCertificate(ctx, request.RestoreCertificate, "restoring a withdrawn certificate"); err != nil {
		return adminapi.Change{}, err
	}
	return s.changeTargets(ctx, resolveNames(request.Targets), func(current *health.Snapshot, resolved health.Targets) error {
		resolved.IncludeNodeDrives(current.Map, func(entity *clusterpb.Drive) bool {
			return entity.State != clusterpb.Drive_ACTIVE && current.IsDriveReported(entity)
		})
		for _, node := range resolved.Nodes {
			node.State = clusterpb.Node_ACTIVE
			if request.RestoreCertificate {
				cluster.RestoreCertificate(node, cluster.GetLastCertificateID(node))
			}
		}
		for _, entity := range resolved.Drives {
			entity.ResumesDrain = false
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
	if err := requireCertificate(ctx, request.AcceptDataLoss, "accepting data loss"); err != nil {
		return adminapi.Change{}, err
	}
	removesNode := false
	change, err := s.changeTargets(ctx, resolveNames(request.Targets), func(current *health.Snapshot, removed health.Targets) error {
		removesNode = len(removed.Nodes) > 0
		online := health.Targets{Nodes: maps.Clone(removed.Nodes), Drives: maps.Clone(removed.Drives)}
		maps.DeleteFunc(online.Nodes, func(_ uint32, node *clusterpb.Node) bool { return node.Down })
		maps.DeleteFunc(online.Drives, func(driveID uint64, _ *clusterpb.Drive) bool { return !current.IsDriveOnline(driveID) })
		if assignments := current.ListRemainingAssignments(online); len(assignments) > 0 {
			return fmt.Errorf("%w: drain the targets first: %s", errRefused, strings.Join(assignments, "; "))
		}
		if err := markRemoved(current, removed, request.AcceptDataLoss); err != nil || removed.Nodes[s.Transport.NodeID()] == nil {
			return err
		}
		return errSelfRemoval
	})
	if removesNode {
		err = s.confirmWithdrawal(ctx, err)
	}
	return change, err
}

func (s *Service) declareSiteLost(ctx context.Context, request adminapi.SiteLostRequest) (adminapi.Change, error) {
	if err := requireCertificate(ctx, request.AcceptDataLoss, "accepting data loss"); err != nil {
		return adminapi.Change{}, err
	}
	resolveDownNodes := func(m *cluster.Map) (health.Targets, error) {
		if !slices.ContainsFunc(m.Header.Sites, func(site *clusterpb.Site) bool { return site.Name == request.Site }) {
			return health.Targets{}, fmt.Errorf("site %q: %w", request.Site, errNotFound)
		}
		resolved, err := resolveTargets(m, []string{request.Site})
		maps.DeleteFunc(resolved.Nodes, func(_ uint32, node *clusterpb.Node) bool { return !node.Down })
		if err == nil && len(resolved.Nodes) == 0 {
			err = fmt.Errorf("%w: no node of site %q is down", errRefused, request.Site)
		}
		return resolved, err
	}
	change, err := s.changeTargets(ctx, resolveDownNodes, func(current *health.Snapshot, removed health.Targets) error {
		return markRemoved(current, removed, request.AcceptDataLoss)
	})
	return change, s.confirmWithdrawal(ctx, err)
}

func markRemoved(current *health.Snapshot, removed health.Targets, acceptDataLoss bool) error {
	if risks := current.ListDataLossRisks(removed); len(risks) > 0 && !acceptDataLoss {
		return fmt.Errorf("%w: %s; restore the offline hardware, or accept the data loss explicitly", errRefused, strings.Join(risks, "; "))
	}
	for _, node := range removed.Nodes {
		node.State = clusterpb.Node_REMOVED
		cluster.WithdrawCertificate(node, cluster.GetLastCertificateID(node))
		node.CertificateFloorMs = max(node.CertificateFloorMs, current.Now.UnixMilli())
		node.MaintenanceUntilMs = 0
	}
	for _, entity := range removed.Drives {
		entity.State = clusterpb.Drive_REMOVED
	}
	return nil
}

func (s *Service) drain(ctx context.Context, request adminapi.DrainRequest) (response adminapi.DrainResponse, err error) {
	err = s.changeMap(ctx, func(*cluster.Map) (*clusterpb.MapUpdate, error) {
		current, drained, err := s.resolveOnSnapshot(ctx, request.Targets)
		if err != nil {
			return nil, err
		}
		for _, node := range drained.Nodes {
			if node.State == clusterpb.Node_REMOVED {
				return nil, fmt.Errorf("%w: node %s is removed", errRefused, node.Name)
			}
			node.State = clusterpb.Node_DRAINING
		}
		for _, entity := range drained.Drives {
			if !current.IsDriveUsable(entity.Id) {
				return nil, fmt.Errorf("%w: drive %s has state %s", errRefused, health.FormatDrive(current.Map, entity), entity.State)
			}
			entity.State = clusterpb.Drive_DRAINING
		}
		response = current.CheckDrain(drained)
		response.Started = !request.DryRun && len(response.BlockingReasons) == 0
		if !response.Started {
			return nil, nil
		}
		return buildGuardedChange(current, drained), nil
	})
	return response, err
}
