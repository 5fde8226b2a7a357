package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
)

func newSettingsCommand(flags *adminFlags) *cobra.Command {
	return adminAction[adminapi.Settings]{
		fetch: func(ctx context.Context, client *adminapi.Client, assignments []string) (adminapi.Settings, error) {
			if len(assignments) == 0 {
				return adminapi.GetSettings.Call(ctx, client, adminapi.Empty{})
			}
			request := adminapi.Settings{Values: map[string]string{}}
			for _, assignment := range assignments {
				name, value, hasValue := strings.Cut(assignment, "=")
				name = strings.ToLower(strings.TrimSpace(name))
				if _, isRepeated := request.Values[name]; !hasValue || isRepeated {
					return request, fmt.Errorf("argument %q: expected NAME=VALUE, with each name once", assignment)
				}
				request.Values[name] = value
			}
			return adminapi.ChangeSettings.Call(ctx, client, request)
		},
		print: func(output io.Writer, settings adminapi.Settings) {
			rows := newTable(output, "SETTING", "VALUE")
			for _, name := range slices.Sorted(maps.Keys(settings.Values)) {
				rows.addRow(name, settings.Values[name])
			}
			rows.flush()
		},
	}.attach(flags, &cobra.Command{
		Use: "settings [NAME=VALUE...]", Short: "Show or change the run-time settings", Args: cobra.ArbitraryArgs,
		Example: "  tristore admin settings repair_bytes_per_second=50MB scrub_period=7d",
		ValidArgsFunction: func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
			var prefixes []string
			for _, setting := range config.ListSettings(cluster.DefaultSettings()) {
				prefixes = append(prefixes, setting.Name+"=")
			}
			return prefixes, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
		},
	})
}
