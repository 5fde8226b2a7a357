package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/rpc"
)

// maxPrintedUnindexed bounds the list of unindexed uploads in the text output.
const maxPrintedUnindexed = 20

// runWithRecoveryClient connects with the admin certificate. Progress goes to the standard error.
func (f *adminFlags) runWithRecoveryClient(command *cobra.Command, run func(*recovery.Client) error) error {
	// Without a limit, the heap grows to twice the manifests and links of a large index.
	if os.Getenv("GOMEMLIMIT") == "" {
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(computeHeapLimit(config.DefaultMemoryLimit)))
	}
	cluster, err := config.Load(f.configPath)
	if err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	credentials, err := pki.LoadCredentials(cluster.SecurityDirectory, pki.AdminName, pki.AdminNodeID)
	if err != nil {
		return err
	}
	client, err := recovery.NewClient(cluster.BuildMapNodes(), rpc.Config{Credentials: credentials}, command.ErrOrStderr())
	if err != nil {
		return err
	}
	defer client.Close()
	if client.MasterKey, err = cluster.LoadMasterKey(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return run(client)
}

func newRecoverCommand(flags *adminFlags) *cobra.Command {
	var isConfirmed, releases, discardsKeys, trustsSingleSurvivor bool
	var unindexedListPath string
	var history historyFlag
	var lostNodeNames []string
	command := &cobra.Command{
		Use: "recover", Short: "Restore lost metadata from the data drives", Args: cobra.NoArgs,
		Long: `Restore lost metadata from the data drives.

It restores control, and each index range, if five or more of its nine replicas are gone. It leaves
every group alone that has a quorum, or could have one with the nodes that do not answer. Start the
nodes of at least two sites first, with empty index directories where theirs are lost. Name the
nodes that cannot start again with --lost.

The last 10 s of writes may be lost, revocations of access keys among them. Do not run it while the
index drives are only unmounted, and never mount the old ones afterwards. Garbage collection stays
suspended until --release. If voters were restored from copies and have served, it lists the
histories of the log, and needs --history to select one. See docs/recovery.md.

It uses the admin certificate in the security directory, and works without a control quorum.`,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isConfirmed && !releases {
				return errors.New("a recovery can lose the last 10 s of writes; read 'tristore admin recover --help', then repeat it with --confirm")
			}
			return flags.runWithRecoveryClient(command, func(client *recovery.Client) error {
				if releases {
					return releaseHold(command, flags, client)
				}
				client.TrustsSingleSurvivor = trustsSingleSurvivor
				client.HistoryMs = int64(history)
				if discardsKeys {
					client.ReplacementKey = generateReplacementKey(command.ErrOrStderr())
				}
				result, err := client.Recover(command.Context(), lostNodeNames...)
				if err != nil {
					return describeUnfinishedRecovery(result, err)
				}
				return reportRecovery(command, flags, client, result, unindexedListPath)
			})
		},
	}
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "confirm that the lost index directories will not return")
	command.Flags().BoolVar(&releases, "release", false, "let garbage collection resume after a recovery")
	command.Flags().StringVar(&unindexedListPath, "salvage-list", "", "`file` for the list of unindexed records (default unindexed-TIME.json)")
	command.Flags().BoolVar(&discardsKeys, "discard-access-keys", false, "give up the access keys and the objects that the key files do not decrypt, and print a new administrator's key")
	command.Flags().BoolVar(&trustsSingleSurvivor, "trust-single-survivor", false, "copy the rows of the newest surviving replica although nothing confirms them")
	command.Flags().Var(&history, "history", historyFlagUsage)
	addLostFlag(command, flags, &lostNodeNames)
	command.MarkFlagsMutuallyExclusive("confirm", "release")
	command.MarkFlagsMutuallyExclusive("lost", "release")
	command.MarkFlagsMutuallyExclusive("history", "release")
	return command
}

const historyFlagUsage = "if the log has several histories, use the one that the command lists with this `time`, or 'latest'"

// historyFlag is recovery.Client.HistoryMs as a pflag.Value.
type historyFlag int64

func (*historyFlag) String() string { return "" }
func (*historyFlag) Type() string   { return "time" }

func (f *historyFlag) Set(text string) error {
	if strings.EqualFold(text, "latest") {
		*f = recovery.LatestHistoryMs
		return nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil || parsed.UnixMilli() <= 0 {
		return errors.New("expected 'latest' or a time such as 2027-01-08T13:00:00Z")
	}
	*f = historyFlag(parsed.UnixMilli())
	return nil
}

func addLostFlag(command *cobra.Command, flags *adminFlags, names *[]string) {
	command.Flags().StringSliceVar(names, "lost", nil, "`nodes` that do not answer, and whose index directories will not return")
	_ = command.RegisterFlagCompletionFunc("lost", flags.completeNames(listNodeNames)) // The flag exists.
}

// generateReplacementKey prints the key before its use, because the recovery can be interrupted after installing it.
func generateReplacementKey(output io.Writer) *clusterpb.AccessKey {
	key := config.GenerateRootKey()
	fmt.Fprintf(output, "if this run discards access keys, it installs the root key %s with the secret %s\n", key.AccessKey, key.SecretKey)
	return &clusterpb.AccessKey{Id: key.AccessKey, Secret: key.SecretKey, Owner: node.RootOwner, Admin: true, CreatedMs: time.Now().UnixMilli()}
}

func releaseHold(command *cobra.Command, flags *adminFlags, client *recovery.Client) error {
	wasHeld, err := client.ReleaseHold(command.Context())
	switch {
	case err != nil:
	case flags.printJSON:
		err = writeJSON(command.OutOrStdout(), map[string]bool{"released": wasHeld})
	case wasHeld:
		fmt.Fprintln(command.OutOrStdout(), "Garbage collection resumes.")
	default:
		fmt.Fprintln(command.OutOrStdout(), "No recovery holds garbage collection.")
	}
	return err
}

// recoveryReport is the output of `tristore admin recover --confirm`.
type recoveryReport struct {
	recovery.Report
	UnindexedCount        int    `json:"unindexed_count"`
	IncompleteUploadCount int    `json:"incomplete_upload_count"`
	UploadListingError    string `json:"upload_listing_error,omitempty"`
	UnscannedExtentCount  int    `json:"unscanned_extent_count"`
	UnindexedListPath     string `json:"salvage_list,omitempty"`
	unindexed             []*recovery.UnindexedObject
}

// describeUnfinishedRecovery adds the results so far to err, because a repeated recovery does not report them again.
func describeUnfinishedRecovery(report recovery.Report, err error) error {
	var results strings.Builder
	if report.Control != nil && report.Control.GroupCount > 0 {
		printRecoveryResult(&results, "Control", report.Control)
	}
	if report.Index != nil && report.Index.GroupCount > 0 {
		printRecoveryResult(&results, "Index", report.Index)
	}
	printRecoveryWarnings(&results, report)
	if results.Len() == 0 {
		return err
	}
	return fmt.Errorf("%w\nBefore that:\n%s", err, strings.TrimSpace(results.String()))
}

// checkRecovery returns a resultError if more than the writes after the recovery point may be lost.
func checkRecovery(report recovery.Report) error {
	hasWarning := func(result *recovery.Result) bool {
		return result != nil && (len(result.Gaps) > 0 || result.LostAccessKeyCount > 0 || result.MayMixHistories || result.HasDiscardedChanges)
	}
	return buildResultError(hasWarning(report.Control) || hasWarning(report.Index) || report.MayOmitGaps || report.LostBucketCount+report.UncheckedGroupCount > 0, exitWarning, "the recovery has finished with warnings")
}

// reportRecovery prints result, and lists the uploads that the recovered index lacks.
func reportRecovery(command *cobra.Command, flags *adminFlags, client *recovery.Client, result recovery.Report, unindexedListPath string) (err error) {
	report := recoveryReport{Report: result}
	if !report.IndexPoint.IsZero() {
		fmt.Fprintln(command.ErrOrStderr(), "the cluster serves again; listing the records that are newer than the recovery point")
		report.unindexed, report.UnscannedExtentCount, err = client.ListUnindexed(command.Context(), report.IndexPoint)
		incomplete, listErr := client.ListIncompleteUploads(command.Context())
		report.UnindexedCount, report.IncompleteUploadCount = len(report.unindexed), len(incomplete)
		report.unindexed = append(report.unindexed, incomplete...)
		if listErr != nil { // Like an unscanned extent, it does not fail the finished recovery.
			report.UploadListingError = listErr.Error()
		}
	}
	if len(report.unindexed) > 0 {
		report.UnindexedListPath = cmp.Or(unindexedListPath, time.Now().UTC().Format("unindexed-20060102T150405Z.json"))
		var list bytes.Buffer
		err = errors.Join(err, writeJSON(&list, report.unindexed))
		err = errors.Join(err, os.WriteFile(report.UnindexedListPath, list.Bytes(), 0o600))
	}
	err = cmp.Or(err, buildResultError(report.IsLogIncomplete(), exitWarning, "the cluster serves again, but parts of the log were missing"))
	if flags.printJSON {
		return cmp.Or(errors.Join(err, writeJSON(command.OutOrStdout(), report)), checkRecovery(result))
	}
	printRecovery(command.OutOrStdout(), report)
	return cmp.Or(err, checkRecovery(result))
}

func printRecovery(output io.Writer, report recoveryReport) {
	if report.ReopenedGroupCount > 0 {
		fmt.Fprintf(output, "%d placement groups that an unfinished recovery had fenced accept writes again.\n", report.ReopenedGroupCount)
	} else if !report.IsHeld {
		fmt.Fprintln(output, "Control and every index range have a quorum of stores. Nothing was changed.")
	}
	if !report.IsHeld {
		return
	}
	printRecoveryResult(output, "Control", report.Control)
	printRecoveryResult(output, "Index", report.Index)
	if report.Index == nil && !report.IndexPoint.IsZero() {
		fmt.Fprintf(output, "  An earlier run restored it; the recovery point is %s or later.\n", report.IndexPoint.Format(time.RFC3339))
	}
	if report.UnindexedCount > 0 {
		fmt.Fprintf(output, "%d recent uploads have records and no index entry: they were lost, refused, overwritten or deleted. %s lists them.\n", report.UnindexedCount, report.UnindexedListPath)
	}
	for _, upload := range report.unindexed[:min(report.UnindexedCount, maxPrintedUnindexed)] {
		fmt.Fprintf(output, "  %s %q, %s\n", upload.Bucket, upload.Key, formatBytes(upload.Bytes))
	}
	if report.UnscannedExtentCount > 0 {
		fmt.Fprintf(output, "%d recent extents could not be scanned for such uploads.\n", report.UnscannedExtentCount)
	}
	if report.IncompleteUploadCount > 0 {
		fmt.Fprintf(output, "%d multipart uploads are incomplete, and may have lost their completion. %s lists them with upload_id.\n", report.IncompleteUploadCount, report.UnindexedListPath)
	}
	if report.UploadListingError != "" {
		fmt.Fprintf(output, "Some incomplete uploads may not be listed; use ListMultipartUploads. The cause: %s\n", report.UploadListingError)
	}
	printRecoveryWarnings(output, report.Report)
	fmt.Fprintln(output, "A recovery of control loses the revocations of access keys and removals of nodes after its recovery point: repeat them.")
	fmt.Fprintln(output, "Retentions, legal holds and object lock configurations from after a recovery point are lost too: set them again.")
	fmt.Fprintln(output, "Garbage collection is suspended. Run 'tristore admin audit', and then 'tristore admin recover --release'.")
}

func printRecoveryWarnings(output io.Writer, report recovery.Report) {
	if report.MayOmitGaps {
		fmt.Fprintln(output, "WARNING: an earlier run was interrupted, found the log incomplete, or may have mixed two histories. Its warnings still hold, and any write after the recovery point may be lost.")
	}
	if report.LostBucketCount > len(report.RestoredBuckets) {
		fmt.Fprintf(output, "WARNING: the index has objects of %d buckets that control lacks. They cannot be read.\n", report.LostBucketCount)
	}
	for _, bucket := range report.RestoredBuckets {
		fmt.Fprintf(output, "WARNING: the index has objects of a bucket that control lacked (former name: %s). They are in bucket %s of owner %q; copy or delete them.\n",
			cmp.Or(bucket.FormerName, "unknown"), bucket.Name, bucket.Owner)
	}
	if len(report.DeletedKeys) > 0 {
		fmt.Fprintf(output, "WARNING: %d keys had a version or an upload that was deleted or overwritten after the recovery point, and whose space was freed. It was removed again:\n", len(report.DeletedKeys))
	}
	for _, key := range report.DeletedKeys {
		fmt.Fprintf(output, "  %s %q\n", key.Bucket, key.Key)
	}
	if len(report.DanglingKeys) > 0 {
		fmt.Fprintf(output, "WARNING: %d keys have a version or a part that cannot be read, because its extent was deleted after the recovery point:\n", len(report.DanglingKeys))
	}
	for _, key := range report.DanglingKeys {
		fmt.Fprintf(output, "  %s %q\n", key.Bucket, key.Key)
	}
	if report.UncheckedGroupCount > 0 {
		fmt.Fprintf(output, "WARNING: keys in %d placement groups may refer to deleted extents. To list them, run 'tristore admin recover --confirm' when all drives answer.\n", report.UncheckedGroupCount)
	}
}

func printRecoveryResult(output io.Writer, name string, result *recovery.Result) {
	if result == nil {
		fmt.Fprintf(output, "%s: had its quorum.\n", name)
		return
	}
	point := "the state of the surviving replicas"
	if !result.Point.IsZero() {
		point = result.Point.Format(time.RFC3339)
	}
	fmt.Fprintf(output, "%s: restored %d rows in %d groups; the recovery point is %s.\n", name, result.RowCount, result.GroupCount, point)
	if result.SurvivorCount > 0 {
		fmt.Fprintf(output, "  %d key spans also have the entries of a surviving replica.\n", result.SurvivorCount)
	}
	for _, stripe := range result.UndecodableStripes {
		fmt.Fprintf(output, "  WARNING: the log's %s is undecodable, so any write after the recovery point may be lost.\n", stripe)
	}
	if !result.LateChange.IsZero() {
		fmt.Fprintf(output, "  WARNING: the log was late from %s on, so any write after the recovery point may be lost.\n", result.LateChange.Format(time.RFC3339))
	}
	for _, gap := range result.Gaps {
		fmt.Fprintf(output, "  WARNING: the log has a gap, so writes may be lost for the keys %s.\n", gap)
	}
	if result.MayMixHistories {
		fmt.Fprintln(output, "  WARNING: the log may have two histories, as after a restore from copies, and rows of the discarded one may have replaced later ones.")
	}
	if result.HasDiscardedChanges {
		fmt.Fprintln(output, "  WARNING: the log has two histories, as after a restore from copies. Only one was recovered; the writes of the other are missing, whatever the recovery point.")
	}
	if result.LostAccessKeyCount > 0 {
		fmt.Fprintf(output, "  WARNING: %d access keys were saved under another key file, and are lost. Write the new root key above to root-key.json.\n", result.LostAccessKeyCount)
	}
}
