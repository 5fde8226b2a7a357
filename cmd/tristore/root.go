package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tristore",
		Short:         "An S3-compatible object store that survives the loss of one of its three sites",
		Version:       describeVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	root.AddCommand(newDevCommand(), newInitCommand(), newServerCommand())
	root.AddCommand(newAdminCommand(), newPlanCommand(), newRestoreCommand(), newFeedCommand())

	root.AddCommand(newBenchCommand(), newCheckCommand())
	root.AddCommand(newVersionCommand())
	return root
}
