package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

func newTimeCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "reset", Short: "Set the cluster time to that of the nodes' clocks",
		Long: `Set the cluster time to that of the nodes' clocks.

Run it when health shows CLUSTER_TIME_DIFFERS and the clocks are right. Nothing else steps the cluster time back.
After a step back, presigned URLs that the wrong time had expired work until their true expiry, and objects keep
dates in the future. No quarantine or lifecycle period ends early.

It is refused unless the clocks of two sites, and that of this machine, agree within a minute.`,
	}
	isForced := command.Flags().Bool("force", false, "ignore the clock of this machine")
	return newCommandGroup("time", "Correct the cluster time", adminAction[adminapi.TimeReset]{
		fetch: func(ctx context.Context, client *adminapi.Client, _ []string) (adminapi.TimeReset, error) {
			return adminapi.ResetTime.Call(ctx, client, adminapi.ResetTimeRequest{ClientTime: time.Now(), Force: *isForced})
		},
		print: func(output io.Writer, reset adminapi.TimeReset) {
			fmt.Fprintf(output, "The cluster time was %s, and is now %s.\n", reset.PreviousTime.Format(time.RFC3339), reset.Time.Format(time.RFC3339))
		},
	}.attach(flags, command))
}
