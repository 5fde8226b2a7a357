package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

const (
	scrubPollInterval = time.Second
	unknownText       = "unknown"
)

type statusReport struct {
	adminapi.Status
	Traffic adminapi.Traffic `json:"traffic"`
}

func newStatusCommand(flags *adminFlags) *cobra.Command {
	return adminAction[statusReport]{
		fetch: func(ctx context.Context, client *adminapi.Client, _ []string) (report statusReport, err error) {
			var calls errgroup.Group
			calls.Go(func() (err error) {
				report.Status, err = adminapi.GetStatus.Call(ctx, client, adminapi.Empty{})
				return err
			})
			calls.Go(func() (err error) {
				report.Traffic, err = adminapi.GetTraffic.Call(ctx, client, adminapi.Empty{})
				return err
			})
			err = calls.Wait()
			return report, flags.completeRemedies(report.Findings, err)
		},
		print:       printStatus,
		checkResult: func(report statusReport) error { return checkHealth(report.Health) },
	}.attach(flags, &cobra.Command{Use: "status", Short: "Show health, redundancy, sites, quorums, capacity and throughput"})
}

// completeRemedies makes an attest command in findings or in err work as printed. It returns err, with the lack of a
// quorum as a critical result instead of a failed request.
func (f *adminFlags) completeRemedies(findings []adminapi.Finding, err error) error {
	for index := range findings {
		findings[index].Remedy = f.completeAttestCommand(findings[index].Remedy)
	}
	if errors.Is(err, adminapi.ErrNoQuorum) {
		return resultError{"health is critical: " + f.completeAttestCommand(err.Error()), exitCritical}
	}
	return err
}

func checkHealth(health adminapi.Severity) error {
	if health == adminapi.SeverityCritical {
		return resultError{"health is critical", exitCritical}
	}
	return buildResultError(health != adminapi.SeverityOK, exitWarning, "health is %s", health)
}

func printStatus(output io.Writer, report statusReport) {
	redundancy, capacity := report.Redundancy, report.Capacity
	fields := newTable(output)
	fields.addField("Health", "%s", report.Health)
	fields.addField("Version", "%s", describeClusterVersion(report.Version))
	if report.Control.Reachable {
		fields.addField("Redundancy", "%s", describeMargins(redundancy))
		fields.addField("Recovery", "the last verified recovery point is %.0f s old", report.Recovery.PointAgeSeconds)
		fields.addField("Master key", "%s", cmp.Or(report.Recovery.MasterKeyID, "none is active; see 'tristore admin master-key --help'"))
		fields.addField("Groups", "%d with code %s, %d writable", redundancy.GroupCount, strings.Join(redundancy.Codes, " and "), redundancy.WritableGroups)
		fields.addField("Control", "%s, leader %s", formatVoters(report.Control.VotersUp), report.Control.Leader)
		fields.addField("Capacity", "%s of shards, %s available of %s", formatBytes(capacity.ShardBytes), formatBytes(capacity.AvailableBytes), formatBytes(capacity.TotalBytes))
		fields.addField("Repair", "%s", describeProgress(report.Repair))
		fields.addField("Moves", "%s", describeProgress(report.Moves))
		fields.addField("Repacking", "%s", describeRepacking(report.Status))
	} else {
		fields.addField("Control", "unreachable, so redundancy and capacity are unknown")
	}
	fields.addField("Index", "%s", describeIndex(report.Index))
	fields.addField("Clients", "%s/s in, %s/s out, %d gateways", formatBytes(report.Traffic.ReceivedBytesPerSecond), formatBytes(report.Traffic.SentBytesPerSecond), report.Traffic.GatewayCount)
	for _, operation := range report.Traffic.Operations {
		fields.addField("  "+operation.Name, "%.0f/s, %.0f errors/s, p50 %.0f ms, p99 %.0f ms",
			operation.RequestsPerSecond, operation.ErrorsPerSecond, operation.P50Seconds*1000, operation.P99Seconds*1000)
	}
	fields.flush()
	fmt.Fprintln(output)
	sites := newTable(output, "SITE", "NODES UP", "DRIVES ONLINE", "SHARDS", "AVAILABLE")
	for _, site := range report.Sites {
		if !report.Control.Reachable {
			sites.addRow(site.Name, unknownText, unknownText, unknownText, unknownText)
			continue
		}
		sites.addRow(site.Name, fmt.Sprintf("%d/%d", site.NodesUp, site.NodeCount), fmt.Sprintf("%d/%d", site.DrivesOnline, site.DriveCount),
			formatBytes(site.ShardBytes), formatBytes(site.AvailableBytes))
	}
	sites.flush()
	if len(report.Jobs) > 0 {
		fmt.Fprintln(output)
		printJobs(output, report.Jobs)
	}
	printFindings(output, report.Findings)
}

func describeIndex(index adminapi.IndexStatus) string {
	text := formatVoters(index.VotersUp)
	if index.VotersUp == 0 {
		text = "some keys have no leader"
	}
	text += fmt.Sprintf(", %d serving ranges in %d cells", index.RangeCount, len(index.Cells))
	if index.SizeBytes > 0 { // A new store has its rows only in memory and in its write-ahead log.
		text += fmt.Sprintf(", at least %s per replica", formatBytes(index.SizeBytes))
	}
	return text
}

func describeRepacking(status adminapi.Status) string {
	if status.Capacity.RepackBacklogExtents == 0 {
		return "idle"
	}
	text := fmt.Sprintf("%s in %d extents", formatBytes(status.Capacity.RepackBacklogBytes), status.Capacity.RepackBacklogExtents)
	if count := status.Redundancy.TwoSiteExtents; count > 0 {
		text += fmt.Sprintf(", of which %d lack a site and await re-encoding", count)
	}
	return text
}

func describeMargins(redundancy adminapi.Redundancy) string {
	switch {
	case redundancy.GroupCount == 0:
		return "no placement group exists yet"
	case redundancy.MinimumMargin < 0:
		return fmt.Sprintf("the weakest object is unreadable until %d of its drives return", -redundancy.MinimumMargin)
	case redundancy.MinimumSiteMargin < 0:
		return fmt.Sprintf("the weakest object survives %d more drive failures, but may not survive the loss of a site while shards are offline, missing or unverified",
			redundancy.MinimumMargin)
	default:
		return fmt.Sprintf("the weakest object survives %d more drive failures, or a site and %d", redundancy.MinimumMargin, redundancy.MinimumSiteMargin)
	}
}

func describeProgress(progress adminapi.Progress) string {
	if progress.GroupCount == 0 {
		return "idle"
	}
	text := fmt.Sprintf("%s left in %d extents of %d groups, %s/s", formatBytes(progress.BacklogBytes), progress.BacklogExtents, progress.GroupCount, formatBytes(progress.BytesPerSecond))
	if progress.ETASeconds > 0 {
		text += ", ETA " + formatSeconds(progress.ETASeconds)
	}
	return text
}

func printFindings(output io.Writer, findings []adminapi.Finding) {
	for _, finding := range findings {
		fmt.Fprintf(output, "\n%s %s: %s\n", strings.ToUpper(string(finding.Severity)), finding.ID, finding.Summary)
		affected := strings.Join(finding.Affected, ", ")
		if omittedCount := finding.AffectedCount - len(finding.Affected); omittedCount > 0 {
			affected += fmt.Sprintf(", and %d more", omittedCount)
		}
		fmt.Fprintf(output, "  affected: %s\n  remedy:   %s\n", escapeText(affected), finding.Remedy)
	}
}

type healthReport struct {
	Health   adminapi.Severity  `json:"health"`
	Findings []adminapi.Finding `json:"findings"`
}

func newHealthCommand(flags *adminFlags) *cobra.Command {
	return adminAction[healthReport]{
		fetch: func(ctx context.Context, client *adminapi.Client, _ []string) (healthReport, error) {
			status, err := adminapi.GetStatus.Call(ctx, client, adminapi.Empty{})
			return healthReport{status.Health, status.Findings}, flags.completeRemedies(status.Findings, err)
		},
		print: func(output io.Writer, report healthReport) {
			fmt.Fprintln(output, report.Health)
			printFindings(output, report.Findings)
		},
		checkResult: func(report healthReport) error { return checkHealth(report.Health) },
	}.attach(flags, &cobra.Command{Use: "health", Short: "List problems with their remedies"})
}

// fetchCompleteStatus fails if the status lacks the figures that come from control.
func fetchCompleteStatus(ctx context.Context, client *adminapi.Client) (adminapi.Status, error) {
	status, err := adminapi.GetStatus.Call(ctx, client, adminapi.Empty{})
	if err == nil && !status.Control.Reachable {
		err = errors.New("no control leader answers; see 'tristore admin health'")
	}
	return status, err
}

type capacityReport struct {
	adminapi.Capacity
	Uploads adminapi.UploadUsage `json:"incomplete_uploads"`
}

func describeTwoSiteWrites(capacity adminapi.Capacity) string {
	if capacity.TwoSiteWriteDays == nil {
		return "of new objects fit in two sites"
	}
	return fmt.Sprintf("of new objects fit in two sites: %.1f days at the rate of this outage", *capacity.TwoSiteWriteDays)
}

func newCapacityCommand(flags *adminFlags) *cobra.Command {
	return adminAction[capacityReport]{
		fetch: func(ctx context.Context, client *adminapi.Client, _ []string) (capacityReport, error) {
			status, err := fetchCompleteStatus(ctx, client)
			if err != nil {
				return capacityReport{}, err
			}
			uploads, err := adminapi.CountUploads.Call(ctx, client, adminapi.Empty{})
			return capacityReport{status.Capacity, uploads}, err
		},
		print: func(output io.Writer, report capacityReport) {
			uploadCount := fmt.Sprint(report.Uploads.UploadCount)
			if report.Uploads.Truncated {
				uploadCount = "the first " + uploadCount
			}
			rows := newTable(output, "USE", "BYTES", "NOTE")
			rows.addRow("live data", formatBytes(report.LiveBytes), fmt.Sprintf("object bytes in %d sealed extents", report.SealedExtents))
			rows.addRow("  to repack", formatBytes(report.RepackBacklogBytes), fmt.Sprintf("in %d extents", report.RepackBacklogExtents))
			rows.addRow("padding", formatBytes(report.PaddingBytes), "with headers and checksums")
			rows.addRow("garbage", formatBytes(report.GarbageBytes), "deleted data that awaits compaction")
			rows.addRow("parity", formatBytes(report.ParityBytes), "of live data, padding and garbage")
			rows.addRow("quarantined", formatBytes(report.QuarantinedBytes), fmt.Sprintf("%d extents", report.QuarantinedExtents))
			rows.addRow("recovery", formatBytes(report.RecoveryBytes), fmt.Sprintf("checkpoints and change logs in %d extents", report.RecoveryExtents))
			rows.addRow("open", formatBytes(report.OpenBytes), fmt.Sprintf("%d open extents, preallocation and files that await deletion", report.OpenExtents))
			rows.addRow("all shards", formatBytes(report.ShardBytes), fmt.Sprintf("including %s of data in %s incomplete uploads", formatBytes(report.Uploads.Bytes), uploadCount))
			rows.addRow("available", formatBytes(report.AvailableBytes), "of "+formatBytes(report.TotalBytes)+" online")
			rows.addRow("  without a site", formatBytes(report.TwoSiteWriteBytes), describeTwoSiteWrites(report.Capacity))
			rows.flush()
		},
	}.attach(flags, &cobra.Command{Use: "capacity", Short: "Divide the drives' bytes into live data, padding, parity and garbage"})
}

type progressReport struct {
	Repair     adminapi.Progress    `json:"repair"`
	Moves      adminapi.Progress    `json:"moves"`
	Scrub      adminapi.ScrubStatus `json:"scrub"`
	Redundancy adminapi.Redundancy  `json:"redundancy"`
}

func fetchProgress(ctx context.Context, client *adminapi.Client, _ []string) (progressReport, error) {
	status, err := fetchCompleteStatus(ctx, client)
	return progressReport{status.Repair, status.Moves, status.Scrub, status.Redundancy}, err
}

func printProgress(output io.Writer, report progressReport) {
	scrub := report.Scrub
	fields := newTable(output)
	fields.addField("Repair", "%s; %s rebuilt in total", describeProgress(report.Repair), formatBytes(report.Repair.CompletedBytes))
	fields.addField("Moves", "%s; %s copied in total", describeProgress(report.Moves), formatBytes(report.Moves.CompletedBytes))
	fields.addField("Recovery", "%d extents await a seal, %d two-site extents await re-encoding", report.Redundancy.AbandonedExtents, report.Redundancy.TwoSiteExtents)
	if count := report.Redundancy.UnmeasuredTwoSiteExtents; count > 0 {
		fields.addField("", "%d of those wait until the extents that were open with them are sealed, after extent_max_age, and collected", count)
	}
	fields.addField("Scrub", "%s every %s; longest unverified time %s", formatBytes(scrub.TotalBytes), formatSeconds(scrub.PeriodSeconds), formatSeconds(scrub.OldestSeconds))
	if scrub.PassSeconds > 0 {
		fields.addField("", "%s/s, which is one pass in %s", formatBytes(scrub.BytesPerSecond), formatSeconds(scrub.PassSeconds))
	}
	if scrub.RequestPending {
		fields.addField("", "a requested pass is in progress")
	}
	fields.flush()
	fmt.Fprintln(output)
	histogram := newTable(output, "MARGIN", "EXTENTS", "DATA")
	for _, bar := range report.Redundancy.Histogram {
		histogram.addRow(bar.Margin, bar.ExtentCount, formatBytes(bar.DataBytes))
	}
	histogram.flush()
}

func newProgressCommand(flags *adminFlags) *cobra.Command {
	return adminAction[progressReport]{fetch: fetchProgress, print: printProgress}.attach(flags, &cobra.Command{
		Use: "progress", Aliases: []string{"repair"}, Short: "Show the backlog, rate and ETA of repair, moves and scrubbing",
	})
}

func newScrubCommand(flags *adminFlags) *cobra.Command {
	var shouldWait bool
	command := adminAction[progressReport]{
		fetch: func(ctx context.Context, client *adminapi.Client, _ []string) (progressReport, error) {
			if _, err := adminapi.StartScrub.Call(ctx, client, adminapi.Empty{}); err != nil {
				return progressReport{}, err
			}
			for {
				report, err := fetchProgress(ctx, client, nil)
				if err != nil || !shouldWait || !report.Scrub.RequestPending {
					return report, err
				}
				select {
				case <-time.After(scrubPollInterval):
				case <-ctx.Done():
					return report, ctx.Err()
				}
			}
		},
		print: printProgress,
	}.attach(flags, &cobra.Command{Use: "scrub", Short: "Scrub every sealed or quarantined extent now, at up to scrub_bytes_per_second"})
	command.Flags().BoolVar(&shouldWait, "wait", false, "return when the pass is complete")
	return command
}

func newDiagnosticsCommand(flags *adminFlags) *cobra.Command {
	return adminAction[map[string]any]{
		fetch: func(ctx context.Context, client *adminapi.Client, _ []string) (map[string]any, error) {
			sections := map[string]any{"version": describeVersion()}
			err := addDiagnostics(ctx, client, sections, adminapi.GetStatus)
			if err == nil { // The other sections record their errors, since an unhealthy cluster is the use case.
				_ = addDiagnostics(ctx, client, sections, adminapi.ListNodes)
				_ = addDiagnostics(ctx, client, sections, adminapi.ListRanges)
				_ = addDiagnostics(ctx, client, sections, adminapi.GetSettings)
				_ = addDiagnostics(ctx, client, sections, adminapi.GetTraffic)
			}
			return sections, err
		},
		print: func(output io.Writer, sections map[string]any) { _ = writeJSON(output, sections) },
	}.attach(flags, &cobra.Command{Use: "diagnostics", Short: "Print status, nodes, ranges and settings as one JSON document without secrets"})
}

func addDiagnostics[Result any](ctx context.Context, client *adminapi.Client, sections map[string]any, endpoint adminapi.Endpoint[adminapi.Empty, Result]) error {
	result, err := endpoint.Call(ctx, client, adminapi.Empty{})
	if sections[endpoint.Path] = result; err != nil {
		sections[endpoint.Path] = adminapi.ErrorResponse{Error: err.Error()}
	}
	return err
}
