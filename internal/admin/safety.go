package admin

import (
	"context"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/health"
)

func (s *Service) checkStop(ctx context.Context, request adminapi.TargetRequest) (adminapi.SafetyResult, error) {
	return s.runGuard(ctx, request.Targets, (*health.Snapshot).CheckStop)
}

func (s *Service) prepareStop(ctx context.Context, request adminapi.TargetRequest) (response adminapi.StopPreparation, err error) {
	err = s.changeMap(ctx, func(*cluster.Map) (*clusterpb.MapUpdate, error) {
		current, targets, err := s.resolveOnSnapshot(ctx, request.Targets)
		if err != nil {
			return nil, err
		}
		if len(targets.Drives) > 0 {
			return nil, errDriveMaintenance
		}
		reasons := current.CheckStop(targets)
		response = adminapi.StopPreparation{SafetyResult: adminapi.SafetyResult{Safe: len(reasons) == 0, Reasons: ensureList(reasons)}, PendingSteps: []string{}}
		if response.Safe {
			return nil, nil
		}
		change, steps := current.PlanStop(targets)
		response.PendingSteps = ensureList(steps)
		return change, nil
	})
	return response, err
}

func (s *Service) checkRemove(ctx context.Context, request adminapi.TargetRequest) (adminapi.SafetyResult, error) {
	return s.runGuard(ctx, request.Targets, (*health.Snapshot).CheckRemove)
}

func (s *Service) runGuard(ctx context.Context, names []string, guard func(*health.Snapshot, health.Targets) []string) (adminapi.SafetyResult, error) {
	current, targets, err := s.resolveOnSnapshot(ctx, names)
	if err != nil {
		return adminapi.SafetyResult{}, err
	}
	reasons := guard(current, targets)
	return adminapi.SafetyResult{Safe: len(reasons) == 0, Reasons: ensureList(reasons)}, nil
}

func (s *Service) resolveOnSnapshot(ctx context.Context, names []string) (*health.Snapshot, health.Targets, error) {
	current, err := s.takeControlSnapshot(ctx)
	if err != nil {
		return nil, health.Targets{}, err
	}
	resolved, err := resolveTargets(current.Map, names)
	return current, resolved, err
}
