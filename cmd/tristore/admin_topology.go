package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
)

// newTargetCommand returns a command whose arguments are targets, completed from the cluster file.
func newTargetCommand(flags *adminFlags, name, summary, details string) *cobra.Command {
	return &cobra.Command{
		Use: name + " TARGET...", Short: summary, Args: cobra.MinimumNArgs(1),
		Long:              summary + ".\n\n" + details + "\n\nA TARGET is a site, SITE/RACK, a node, NODE:PATH of a drive, or a drive ID.",
		ValidArgsFunction: flags.completeNames(listTargetNames),
	}
}

func newSafetyCheckAction(endpoint adminapi.Endpoint[adminapi.TargetRequest, adminapi.SafetyResult]) adminAction[adminapi.SafetyResult] {
	return adminAction[adminapi.SafetyResult]{
		fetch: func(ctx context.Context, client *adminapi.Client, targets []string) (adminapi.SafetyResult, error) {
			return endpoint.Call(ctx, client, adminapi.TargetRequest{Targets: targets})
		},
		print: func(output io.Writer, safety adminapi.SafetyResult) {
			if safety.Safe {
				fmt.Fprintln(output, "safe")
			}
			printLines(output, safety.Reasons)
		},
		checkResult: func(safety adminapi.SafetyResult) error {
			return buildResultError(!safety.Safe, exitWarning, "not safe")
		},
	}
}

func printLines(output io.Writer, lines []string) {
	for _, line := range lines {
		fmt.Fprintln(output, escapeText(line))
	}
}

// newChangePrinter returns a print step that lists the changed nodes and drives after a verb.
func newChangePrinter(verb string) func(io.Writer, adminapi.Change) {
	return func(output io.Writer, change adminapi.Change) {
		for _, name := range change.Changed {
			fmt.Fprintln(output, verb, escapeText(name))
		}
	}
}

func newSafeToStopCommand(flags *adminFlags) *cobra.Command {
	return newSafetyCheckAction(adminapi.CheckStop).attach(flags, newTargetCommand(flags, "safe-to-stop",
		"Check whether hardware can be stopped now",
		"It is safe if reads and writes continue, and every object and voter set survives one more failure."))
}

func newSafeToRemoveCommand(flags *adminFlags) *cobra.Command {
	return newSafetyCheckAction(adminapi.CheckRemove).attach(flags, newTargetCommand(flags, "safe-to-remove",
		"Check whether hardware still holds anything", "It lists the slots and the replicas that a drain has yet to move."))
}

func newMaintenanceCommand(flags *adminFlags) *cobra.Command {
	var duration time.Duration
	var command *cobra.Command
	command = adminAction[adminapi.Change]{
		fetch: func(ctx context.Context, client *adminapi.Client, targets []string) (adminapi.Change, error) {
			request := adminapi.MaintenanceRequest{Targets: targets, Seconds: duration.Seconds()}
			return client.StartMaintenance(ctx, request, func(step string) { fmt.Fprintln(command.ErrOrStderr(), escapeText(step)) })
		},
		print: func(output io.Writer, change adminapi.Change) {
			verb := "set"
			if duration == 0 {
				verb = "ended"
			}
			newChangePrinter(verb+" the maintenance period of")(output, change)
		},
	}.attach(flags, newTargetCommand(flags, "maintenance", "Defer the rebuilding of nodes that will be down for a while",
		`Until the period ends, the nodes keep their slots and their votes. It applies to sites and nodes.

If the stop is safe only after that, as in a site outage, the command first hands the nodes' votes to spares and
seals the open extents from before the outage, and waits for both. It is safe to interrupt and to repeat.`))
	command.Flags().DurationVar(&duration, "for", time.Hour, "length of the period, at most 168h; 0 ends it")
	return command
}

func newDrainCommand(flags *adminFlags) *cobra.Command {
	var isDryRun bool
	command := adminAction[adminapi.DrainResponse]{
		fetch: func(ctx context.Context, client *adminapi.Client, targets []string) (adminapi.DrainResponse, error) {
			return adminapi.Drain.Call(ctx, client, adminapi.DrainRequest{Targets: targets, DryRun: isDryRun})
		},
		print: func(output io.Writer, response adminapi.DrainResponse) {
			verb := "would move"
			if response.Started {
				verb = "moving"
			}
			fmt.Fprintf(output, "%s %d slots (%s) and %d voters\n", verb, response.SlotCount, formatBytes(response.Bytes), response.VoterCount)
			printLines(output, response.BlockingReasons)
		},
		checkResult: func(response adminapi.DrainResponse) error {
			return buildResultError(len(response.BlockingReasons) > 0, exitWarning, "the drain cannot complete")
		},
	}.attach(flags, newTargetCommand(flags, "drain", "Move all data and votes off hardware, without lowering redundancy",
		"Follow it with 'progress' and 'safe-to-remove'; cancel it with 'activate'."))
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only show the remaining work and what blocks it")
	return command
}

func newActivateCommand(flags *adminFlags) *cobra.Command {
	var restoreCertificate bool
	command := adminAction[adminapi.Change]{
		fetch: func(ctx context.Context, client *adminapi.Client, targets []string) (adminapi.Change, error) {
			return adminapi.Activate.Call(ctx, client, adminapi.ActivateRequest{Targets: targets, RestoreCertificate: restoreCertificate})
		},
		print: newChangePrinter("activated"),
	}.attach(flags, newTargetCommand(flags, "activate", "Cancel a drain, or put removed hardware back in use",
		"Rebalancing gives it slots again. A removed node also needs a new certificate, or --restore-certificate."))
	command.Flags().BoolVar(&restoreCertificate, "restore-certificate", false, "accept again the certificate that a node had at its removal")
	return command
}

func registerDataLossFlag(command *cobra.Command, acceptDataLoss *bool) {
	command.Flags().BoolVar(acceptDataLoss, "accept-data-loss", false, "proceed even if objects cannot be read without this hardware")
}

func newRemoveCommand(flags *adminFlags) *cobra.Command {
	var acceptDataLoss bool
	command := adminAction[adminapi.Change]{
		fetch: func(ctx context.Context, client *adminapi.Client, targets []string) (adminapi.Change, error) {
			return adminapi.Remove.Call(ctx, client, adminapi.RemoveRequest{Targets: targets, AcceptDataLoss: acceptDataLoss})
		},
		print: newChangePrinter("removed"),
	}.attach(flags, newTargetCommand(flags, "remove", "Remove hardware that is drained, failed or down", "Whatever it still holds is rebuilt at once."))
	registerDataLossFlag(command, &acceptDataLoss)
	return command
}

func newSiteLostCommand(flags *adminFlags) *cobra.Command {
	var acceptDataLoss, isConfirmed bool
	command := adminAction[adminapi.Change]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.Change, error) {
			if !isConfirmed {
				return adminapi.Change{}, errors.New("this discards the shards on the site's unreachable nodes; repeat it with --confirm")
			}
			return adminapi.DeclareLost.Call(ctx, client, adminapi.SiteLostRequest{Site: arguments[0], AcceptDataLoss: acceptDataLoss})
		},
		print: newChangePrinter("removed"),
	}.attach(flags, &cobra.Command{
		Use: "site-lost SITE", Short: "Remove every node of a site that is down, and rebuild it on the site's other nodes", Args: cobra.ExactArgs(1),
		Long:              "Remove every node of a site that is down, and rebuild it on the site's other nodes.\n\nStart the replacement nodes first, with new names and the same site name.",
		ValidArgsFunction: flags.completeNames((*config.Cluster).SiteNames),
	})
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "confirm that the nodes will not return")
	registerDataLossFlag(command, &acceptDataLoss)
	return command
}
