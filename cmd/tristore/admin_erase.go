package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/timing"
)

const erasurePollInterval = 2 * time.Second

func newEraseCommand(flags *adminFlags) *cobra.Command {
	return newCommandGroup("erase", "Remove deleted objects from all drives before erasure_period ends",
		newErasureCommand(flags, true, &cobra.Command{
			Use: "start", Short: "Erase every object that was permanently deleted or overwritten until now",
			Long: `Erase every object that was permanently deleted or overwritten until now.

This removes their names and keys from every extent, and compacts every index store, in the background. It deletes
no object and no noncurrent version. Nothing skips quarantine_period, so the erasure takes at least that long.`,
		}),
		newErasureCommand(flags, false, &cobra.Command{Use: "status", Short: "List what may still hold deleted objects; exit status 2 if anything does"}),
	)
}

func newErasureCommand(flags *adminFlags, shouldStart bool, command *cobra.Command) *cobra.Command {
	shouldWait := command.Flags().Bool("wait", false, "return only when nothing remains")
	return adminAction[adminapi.Erasure]{
		fetch: func(ctx context.Context, client *adminapi.Client, _ []string) (adminapi.Erasure, error) {
			if shouldStart {
				if _, err := adminapi.StartErasure.Call(ctx, client, adminapi.Empty{}); err != nil {
					return adminapi.Erasure{}, err
				}
			}
			if *shouldWait {
				return waitForErasure(ctx, client, command.ErrOrStderr())
			}
			return adminapi.GetErasure.Call(ctx, client, adminapi.Empty{})
		},
		print: func(output io.Writer, erasure adminapi.Erasure) {
			if shouldStart && !*shouldWait {
				fmt.Fprintf(output, "Erasing the objects deleted before %s. 'tristore admin erase status' lists what remains.\n", erasure.DeletedBefore.Format(time.RFC3339))
				return
			}
			printErasure(output, erasure)
		},
		checkResult: func(erasure adminapi.Erasure) error {
			return buildResultError(!shouldStart && len(erasure.Remaining) > 0, exitWarning, "the erasure is not complete")
		},
	}.attach(flags, command)
}

func waitForErasure(ctx context.Context, client *adminapi.Client, progress io.Writer) (adminapi.Erasure, error) {
	for previousCount := 0; ; {
		erasure, err := adminapi.GetErasure.Call(ctx, client, adminapi.Empty{})
		if err != nil || len(erasure.Remaining) == 0 {
			return erasure, err
		}
		if first := erasure.Remaining[0]; len(erasure.Remaining) != previousCount {
			fmt.Fprintf(progress, "%d locations remain, such as %s of %s: %s\n", len(erasure.Remaining), first.Kind, first.Name, first.Detail)
		}
		previousCount = len(erasure.Remaining)
		timing.Sleep(ctx, erasurePollInterval)
	}
}

func printErasure(output io.Writer, erasure adminapi.Erasure) {
	deletedBefore := erasure.DeletedBefore.Format(time.RFC3339)
	if len(erasure.Remaining) == 0 {
		fmt.Fprintf(output, "The objects deleted before %s are erased from the cluster's drives.\n", deletedBefore)
	}
	heading := "Objects deleted before " + deletedBefore + " may remain in:"
	if !erasure.Requested && !erasure.Overdue {
		heading = "No erasure is requested, and no location reports a late one. These have yet to confirm that they hold nothing deleted before " + deletedBefore + ":"
	}
	printErasureLocations(output, heading, erasure.Remaining)
	printErasureLocations(output, "\nThe cluster cannot erase these. Wipe or destroy them:", erasure.Removed)
	printErasureLocations(output, "\nThe erasure does not cover these copies:", erasure.Copies)
}

func printErasureLocations(output io.Writer, heading string, locations []adminapi.ErasureLocation) {
	if len(locations) == 0 {
		return
	}
	fmt.Fprintln(output, heading)
	rows := newTable(output, "KIND", "NAME", "STATE")
	for _, location := range locations {
		rows.addRow(location.Kind, location.Name, location.Detail)
	}
	rows.flush()
}
