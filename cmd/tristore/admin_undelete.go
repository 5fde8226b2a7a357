package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/metadatarecovery/restore"
)

func newUndeleteCommand(flags *adminFlags) *cobra.Command {
	request := restore.UndeleteRequest{ScratchFS: vfs.Default}
	var timeText, untilText string
	command := &cobra.Command{
		Use: "undelete BUCKET", Short: "Copy back the objects that were deleted since a time", Args: cobra.ExactArgs(1),
		Long: `Copy back the objects that were deleted since a time.

A deleted object returns with its ETag and metadata, and a new modification time. A permanently
deleted version returns to its position, with its version ID and time; first correct any lifecycle
rule that would expire it again. The time is within quarantine_period. If the bucket was deleted
too, create it again first, for the same owner. Aborted multipart uploads do not return.

It uses the admin certificate in the security directory, and sorts the log in $TMPDIR.
With --json it prints one JSON object for each object or version.`,
		Example: "  tristore admin undelete photos --prefix 2027/01/ --time 30m --dry-run",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			request.Bucket = arguments[0]
			request.Since, err = parsePastTime("--time", timeText, time.Now())
			if err == nil && command.Flags().Changed("until") {
				request.Until, err = parsePastTime("--until", untilText, time.Now())
			}
			if err != nil {
				return err
			}
			if command.Flags().Changed("deleted-by") && request.AccessKeyID == "" {
				return errors.New("--deleted-by is empty, expected the ID of an access key")
			}
			directory, err := os.MkdirTemp("", "tristore-undelete-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(directory)
			request.ScratchDirectory = filepath.Join(directory, "log")
			return flags.runWithRecoveryClient(command, func(client *restore.Client) error { return undeleteObjects(command, flags, client, request) })
		},
	}
	command.Flags().StringVar(&request.Prefix, "prefix", "", "select the keys with this `prefix`")
	command.Flags().StringVar(&timeText, "time", "", "undo the deletions since this `time`: RFC 3339, or a duration before now such as 30m")
	command.Flags().StringVar(&untilText, "until", "", "undo no deletion after this `time`, in the same form")
	command.Flags().StringVar(&request.AccessKeyID, "deleted-by", "", "undo only the deletions of the access key with this `ID`")
	command.Flags().BoolVar(&request.IsDryRun, "dry-run", false, "list the objects, and copy nothing")
	command.Flags().BoolVar(&request.Overwrites, "overwrite", false, "also replace the keys that exist again")
	return command
}

func parsePastTime(flagName, text string, now time.Time) (time.Time, error) {
	var age config.Duration
	if age.UnmarshalText([]byte(text)) == nil && age.Duration > 0 {
		return now.Add(-age.Duration), nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return parsed, fmt.Errorf("%s is %q, expected a time such as 2027-01-08T13:00:00Z or a duration such as 30m", flagName, text)
	}
	return parsed, nil
}

func undeleteObjects(command *cobra.Command, flags *adminFlags, client *restore.Client, request restore.UndeleteRequest) error {
	verb := "restored"
	if request.IsDryRun {
		verb = "would restore"
	}
	var restoredCount, skippedCount, failedCount int
	var outputErr error
	gaps, err := client.Undelete(command.Context(), request, func(outcome restore.UndeletedObject) {
		name := strconv.Quote(outcome.Key)
		if outcome.IsDeleteMarker {
			name += " delete marker " + outcome.VersionID
		} else if outcome.VersionID != "" {
			name += " version " + outcome.VersionID
		}
		line := fmt.Sprintf("%s %s, %s, deleted at %s", verb, name, formatBytes(outcome.Size), outcome.DeletedAt.Format(time.RFC3339Nano))
		if outcome.DeletedBy != "" {
			line += " by " + outcome.DeletedBy
		}
		switch {
		case outcome.Error != "":
			failedCount++
			line = fmt.Sprintf("failed %s: %s", name, outcome.Error)
		case outcome.IsSkipped:
			skippedCount++
			line = fmt.Sprintf("skipped %s: the key exists; --overwrite replaces it", name)
		default:
			restoredCount++
		}
		if flags.printJSON {
			outputErr = cmp.Or(outputErr, writeJSON(command.OutOrStdout(), outcome))
		} else {
			fmt.Fprintln(command.OutOrStdout(), line)
		}
	})
	if err != nil || outputErr != nil {
		return cmp.Or(err, outputErr)
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s %d objects, skipped %d\n", verb, restoredCount, skippedCount)
	if failedCount > 0 {
		return fmt.Errorf("%d objects were not restored; the same command tries them again", failedCount)
	}
	return buildResultError(len(gaps) > 0, exitWarning, "the log has a gap, so deletions may be missing for the keys %s", strings.Join(gaps, ", and "))
}
