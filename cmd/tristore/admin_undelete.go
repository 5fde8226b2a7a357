package main

import (
	"cmp"
	"context"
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
	"github.com/tristore/tristore/internal/recovery"
)

func newUndeleteCommand(flags *adminFlags) *cobra.Command {
	request := recovery.UndeleteRequest{ScratchFS: vfs.Default}
	var timeText string
	var history historyFlag
	command := &cobra.Command{
		Use: "undelete BUCKET", Short: "Copy back the objects that were deleted since a time", Args: cobra.ExactArgs(1),
		Long: `Copy back the objects that were deleted since a time.

A deleted key gets the object that it had at --time, with its ETag, metadata and tags, and a
new modification time. If they were replaced between --time and its deletion, the command names it
and exits with 2; --latest restores the last object instead. A key that was created after --time
gets its last object. A permanently deleted version returns to its position, with its version ID
and time; first correct any lifecycle rule that would expire it again.

The time is within quarantine_period. If the bucket was deleted too, create it again first.
If another bucket has taken its name, restore it into a new bucket of its owner with --to.
Multipart uploads that were aborted do not return.

It uses the admin certificate in the security directory, and sorts the log in $TMPDIR.
With --json it prints one JSON object for each object or version.`,
		Example: "  tristore admin undelete photos --prefix 2027/01/ --time 30m --dry-run",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			request.Bucket = arguments[0]
			request.Since, err = parsePastTime(timeText, time.Now())
			if err != nil {
				return err
			}
			directory, err := os.MkdirTemp("", "tristore-undelete-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(directory)
			request.ScratchDirectory = filepath.Join(directory, "log")
			return flags.runWithRecoveryClient(command, func(client *recovery.Client) error {
				client.HistoryMs = int64(history)
				return undeleteObjects(command, flags, client, request)
			})
		},
	}
	command.Flags().StringVar(&request.Prefix, "prefix", "", "select the keys with this `prefix`")
	command.Flags().StringVar(&request.Destination, "to", "", "restore the objects into this `bucket` of the same owner")
	command.Flags().StringVar(&timeText, "time", "", "undo the deletions since this `time`: RFC 3339, or a duration before now such as 30m")
	command.Flags().BoolVar(&request.IsDryRun, "dry-run", false, "list the objects, and copy nothing")
	command.Flags().BoolVar(&request.Overwrites, "overwrite", false, "also replace the keys that exist again")
	command.Flags().BoolVar(&request.RestoresLatest, "latest", false, "restore the last object of each key, even if it had another one at --time")
	command.Flags().Var(&history, "history", historyFlagUsage+"; the default is the running one")
	return command
}

func parsePastTime(text string, now time.Time) (time.Time, error) {
	var age config.Duration
	if age.UnmarshalText([]byte(text)) == nil && age.Duration > 0 {
		return now.Add(-age.Duration), nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return parsed, fmt.Errorf("--time is %q, expected a time such as 2027-01-08T13:00:00Z or a duration such as 30m", text)
	}
	return parsed, nil
}

// undeleter is the part of recovery.Client that undeleteObjects uses.
type undeleter interface {
	Undelete(ctx context.Context, request recovery.UndeleteRequest, visit func(recovery.UndeletedObject)) (gaps []string, err error)
}

func undeleteObjects(command *cobra.Command, flags *adminFlags, client undeleter, request recovery.UndeleteRequest) error {
	verb := "restored"
	if request.IsDryRun {
		verb = "would restore"
	}
	var restoredCount, skippedCount, failedCount, overwrittenCount int
	var outputErr error
	gaps, err := client.Undelete(command.Context(), request, func(outcome recovery.UndeletedObject) {
		name := strconv.Quote(outcome.Key)
		if outcome.IsDeleteMarker {
			name += " delete marker " + outcome.VersionID
		} else if outcome.VersionID != "" {
			name += " version " + outcome.VersionID
		}
		line := fmt.Sprintf("%s %s, %s, deleted at %s", verb, name, formatBytes(outcome.Size), outcome.DeletedAt.Format(time.RFC3339))
		switch {
		case outcome.Error != "":
			failedCount++
			line = fmt.Sprintf("failed %s: %s", name, outcome.Error)
		case outcome.IsSkipped:
			skippedCount++
			line = fmt.Sprintf("skipped %s: the key exists; --overwrite replaces it", name)
			if request.Overwrites {
				line = fmt.Sprintf("skipped %s: it was written after --time, and a later object has its position", name)
			}
		default:
			restoredCount++
			if !outcome.WrittenAt.IsZero() {
				line += fmt.Sprintf("; it was written after --time, at %s", outcome.WrittenAt.Format(time.RFC3339))
			} else if !outcome.OmittedWriteAt.IsZero() {
				overwrittenCount++
				line += fmt.Sprintf("; this is the object of --time, not the one that replaced it at %s", outcome.OmittedWriteAt.Format(time.RFC3339))
			} else if outcome.OmitsLaterTags {
				overwrittenCount++
				line += "; it has the tags of --time, not those that replaced them"
			}
		}
		if flags.printJSON {
			outputErr = cmp.Or(outputErr, writeJSON(command.OutOrStdout(), outcome))
		} else {
			fmt.Fprintln(command.OutOrStdout(), line)
		}
	})
	if err = cmp.Or(err, outputErr); err == nil {
		fmt.Fprintf(command.ErrOrStderr(), "%s %d objects, skipped %d\n", verb, restoredCount, skippedCount)
	}
	if failedCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d objects were not restored; the same command tries them again", failedCount))
	}
	var warnings []string
	if overwrittenCount > 0 {
		warnings = append(warnings, fmt.Sprintf("%d keys were overwritten between --time and their deletion; "+
			"to get their last objects instead, repeat the command with --latest --overwrite", overwrittenCount))
	}
	if len(gaps) > 0 {
		warnings = append(warnings, "the log has a gap, so deletions may be missing for the keys "+strings.Join(gaps, ", and "))
	}
	warning := buildResultError(len(warnings) > 0, exitWarning, "%s", strings.Join(warnings, "\n"))
	if err != nil && warning != nil { // The exit status is that of err.
		return fmt.Errorf("%w\n%s", err, warning.Error())
	}
	return cmp.Or(err, warning)
}
