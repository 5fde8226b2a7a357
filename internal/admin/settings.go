package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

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
	var allowsAnonymousReads bool
	err := s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		header := m.Header.CloneVT()
		for name, value := range request.Values {
			if err := config.SetSetting(header.Settings, name, value); err != nil {
				return nil, fmt.Errorf("%w: %w", errInvalid, err)
			}
		}
		if err := cmp.Or(config.ValidateSettings(header.Settings), cluster.CheckFeedRetention(m.Settings(), header.Settings)); err != nil {
			return nil, fmt.Errorf("%w: %w", errInvalid, err)
		}
		if err := checkSettingVersions(m, header.Settings); err != nil {
			return nil, err
		}
		allowsAnonymousReads = header.Settings.AllowAnonymousReads
		return &clusterpb.MapUpdate{Header: header}, checkProtectivePeriods(ctx, m.Settings(), header.Settings)
	})
	// The stored value cannot show a withdrawal, because an earlier attempt may have changed it.
	isAnonymousReads := func(name string) bool { return strings.EqualFold(name, "allow_anonymous_reads") }
	if slices.ContainsFunc(slices.Collect(maps.Keys(request.Values)), isAnonymousReads) && !allowsAnonymousReads {
		err = s.confirmWithdrawal(ctx, err)
	}
	return describeSettings(s.Control.Map()), err
}

// settingVersions has the cluster version that each setting needs, unless that is release.Baseline or lower.
var settingVersions = map[string]release.Version{
	"allow_anonymous_reads": release.Policies,
	"feed_retention":        release.Feeds,
	"permanent_witnesses":   release.NodeWitnesses,
	"rebuild_deadline":      release.BackgroundOrder,
}

// checkSettingVersions refuses a change of a setting that the nodes of an earlier release do not know.
func checkSettingVersions(m *cluster.Map, changed *clusterpb.Settings) error {
	current := config.ListSettings(m.Settings())
	for i, setting := range config.ListSettings(changed) {
		if version := settingVersions[setting.Name]; !m.Supports(version) && setting != current[i] {
			return fmt.Errorf("%w: %s needs cluster version %d, and the cluster is at %d", errRefused, setting.Name, version, m.ClusterVersion())
		}
	}
	return nil
}

// describeSettings returns the values that are in effect.
func describeSettings(m *cluster.Map) adminapi.Settings {
	effective := m.Settings().CloneVT()
	if effective.GetFeedRetentionMs() > 0 {
		effective.FeedRetentionMs = cluster.ComputeFeedRetention(effective).Milliseconds()
	}
	settings := adminapi.Settings{Values: map[string]string{}}
	for _, setting := range config.ListSettings(effective) {
		settings.Values[setting.Name] = setting.Value
	}
	return settings
}
