package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

type jobList struct {
	Jobs []adminapi.Job `json:"jobs"`
}

func newJobsCommand(flags *adminFlags) *cobra.Command {
	return adminAction[jobList]{
		fetch: func(ctx context.Context, client *adminapi.Client, _ []string) (jobList, error) {
			status, err := adminapi.GetStatus.Call(ctx, client, adminapi.Empty{})
			return jobList{status.Jobs}, err
		},
		print: func(output io.Writer, list jobList) {
			printJobs(output, list.Jobs)
			printJobErrors(output, list.Jobs)
		},
	}.attach(flags, &cobra.Command{Use: "jobs", Short: "Show the lag and the failures of feeds, notifications, replication and inventories"})
}

func newReplicationCommand(flags *adminFlags) *cobra.Command {
	verify := adminAction[adminapi.Empty]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.Empty, error) {
			return adminapi.VerifyReplication.Call(ctx, client, adminapi.BucketRequest{Bucket: arguments[0]})
		},
		print: func(output io.Writer, _ adminapi.Empty) {
			fmt.Fprintln(output, "The verification has started. 'tristore admin jobs' shows its progress and its result.")
		},
	}.attach(flags, &cobra.Command{
		Use: "verify BUCKET", Short: "Compare a bucket with its target, and copy what is missing or damaged; it deletes no version", Args: cobra.ExactArgs(1),
	})
	return newCommandGroup("replication", "Manage the replication of buckets to S3 endpoints", verify)
}

func printJobs(output io.Writer, jobs []adminapi.Job) {
	rows := newTable(output, "BUCKET", "JOB", "STATE", "LAG", "FAILED KEYS", "COUNTS")
	for _, job := range jobs {
		lag := "-"
		if job.LagSeconds != nil {
			lag = formatSeconds(*job.LagSeconds)
		}
		var counts []string
		for _, name := range slices.Sorted(maps.Keys(job.Counts)) {
			counts = append(counts, fmt.Sprintf("%s=%d", name, job.Counts[name]))
		}
		rows.addRow(job.Bucket, formatJobName(job), describeJobState(job), lag, len(job.Failures), strings.Join(counts, " "))
	}
	rows.flush()
}

func formatJobName(job adminapi.Job) string { return strings.TrimSpace(job.Kind + " " + job.Name) }

func describeJobState(job adminapi.Job) string {
	switch {
	case job.Error != "":
		return "failing"
	case job.UnreportedTasks > 0:
		return "waiting for a gateway"
	case job.Finished:
		return "finished"
	default:
		return cmp.Or(job.Phase, "running")
	}
}

func printJobErrors(output io.Writer, jobs []adminapi.Job) {
	for _, job := range jobs {
		if job.Error == "" && len(job.Failures) == 0 {
			continue
		}
		fmt.Fprintf(output, "\n%s, %s:\n", job.Bucket, escapeText(formatJobName(job)))
		if job.Error != "" {
			fmt.Fprintf(output, "  %s\n", escapeText(job.Error))
		}
		for _, key := range slices.Sorted(maps.Keys(job.Failures)) {
			fmt.Fprintf(output, "  key %q: %s\n", key, escapeText(job.Failures[key]))
		}
	}
}
