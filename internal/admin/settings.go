package admin

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/release"
)

func (s *Service) getSettings(ctx context.Context, _ adminapi.Empty) (adminapi.Settings, error) {
	m, err := s.Control.RefreshMap(ctx)
	if err != nil {
		return adminapi.Settings{}, err
	}
	return describeSettings(m), nil
}

func (s *Service) changeSettings(ctx context.Context, request adminapi.Settings) (adminapi.Settings, error) {
	withdrawsRights := false
	err := s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		header := m.Header.CloneVT()
		for name, value := range request.Values {
			if err := config.SetSetting(header.Settings, name, value); err != nil {
				return nil, fmt.Errorf("%w: %w", errInvalid, err)
			}
		}
		if err := config.ValidateSettings(header.Settings); err != nil {
			return nil, fmt.Errorf("%w: %w", errInvalid, err)
		}
		if err := checkPolicySupport(m); err != nil && header.Settings.AllowAnonymousReads {
			return nil, err
		}
		if !m.Supports(release.Feeds) && header.Settings.FeedRetentionMs != m.Settings().FeedRetentionMs {
			return nil, fmt.Errorf("%w: feed_retention needs cluster version %d, and the cluster is at %d", errRefused, release.Feeds, m.ClusterVersion())
		}
		if !m.Supports(release.NodeWitnesses) && header.Settings.PermanentWitnesses {
			return nil, fmt.Errorf("%w: permanent_witnesses needs cluster version %d, and the cluster is at %d", errRefused, release.NodeWitnesses, m.ClusterVersion())
		}
		withdrawsRights = withdrawsRights || m.Settings().AllowAnonymousReads && !header.Settings.AllowAnonymousReads
		return &clusterpb.MapUpdate{Header: header}, checkProtectivePeriods(ctx, m.Settings(), header.Settings)
	})
	if withdrawsRights {
		err = s.confirmWithdrawal(ctx, err)
	}
	return describeSettings(s.Control.Map()), err
}

func describeSettings(m *cluster.Map) adminapi.Settings {
	settings := adminapi.Settings{Values: map[string]string{}}
	for _, setting := range config.ListSettings(m.Settings()) {
		settings.Values[setting.Name] = setting.Value
	}
	return settings
}
