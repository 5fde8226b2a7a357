package main

import (
	"fmt"
	"maps"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/release"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), "tristore version", describeVersion())
		},
	}
}

func describeVersion() string {
	return fmt.Sprintf("%s (cluster version %v, %s)", release.Name, release.SupportedVersions(), runtime.Version())
}

func describeClusterVersion(status adminapi.VersionStatus) string {
	description := fmt.Sprint(status.ClusterVersion)
	if status.Held {
		description += " (held)"
	}
	for _, name := range slices.Sorted(maps.Keys(status.NodeCounts)) {
		description += fmt.Sprintf(", %d nodes on release %s", status.NodeCounts[name], name)
	}
	return description
}
