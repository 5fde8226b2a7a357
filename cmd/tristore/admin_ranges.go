package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

func newRangesCommand(flags *adminFlags) *cobra.Command {
	var hotCount uint
	var showSplits bool
	command := adminAction[adminapi.RangeList]{
		fetch: func(ctx context.Context, client *adminapi.Client, _ []string) (adminapi.RangeList, error) {
			list, err := adminapi.ListRanges.Call(ctx, client, adminapi.Empty{})
			if hotCount > 0 {
				slices.SortStableFunc(list.Ranges, func(a, b adminapi.Range) int { return cmp.Compare(b.OfferedWritesPerSecond, a.OfferedWritesPerSecond) })
				list.Ranges = list.Ranges[:min(hotCount, uint(len(list.Ranges)))]
			}
			return list, err
		},
		print: func(output io.Writer, list adminapi.RangeList) {
			if showSplits {
				printSplits(output, list.Ranges)
			} else {
				printRanges(output, list.Ranges)
			}
		},
	}.attach(flags, &cobra.Command{Use: "ranges", Short: "List the index ranges with their load, or their split history"})
	command.Flags().UintVar(&hotCount, "hot", 0, "show only the `N` ranges with the most offered writes")
	command.Flags().BoolVar(&showSplits, "splits", false, "show the split history")
	return command
}

func formatBoundary(boundary *adminapi.Boundary) string {
	switch {
	case boundary == nil:
		return "(end)"
	case boundary.BucketID == 0:
		return "(start)"
	default:
		return cmp.Or(boundary.Bucket, fmt.Sprint("#", boundary.BucketID)) + "/" + boundary.Key
	}
}

func printRanges(output io.Writer, ranges []adminapi.Range) {
	rows := newTable(output, "RANGE", "STATE", "CELL", "LEADER", "SIZE", "OFFERED/S", "WRITES/S", "READS/S", "FIRST KEY", "CANNOT SPLIT")
	for _, entry := range ranges {
		rows.addRow(entry.ID, entry.State, entry.Cell, cmp.Or(entry.Leader, "-"), formatBytes(entry.SizeBytes), int(entry.OfferedWritesPerSecond),
			int(entry.AdmittedWritesPerSecond), int(entry.ReadsPerSecond), formatBoundary(&entry.Start), entry.SplitBlockedReason)
	}
	rows.flush()
}

// printSplits prints each split once, although all of its children remember it.
func printSplits(output io.Writer, ranges []adminapi.Range) {
	var splits []adminapi.Split
	for _, entry := range ranges {
		splits = append(splits, entry.Splits...)
	}
	compareSplits := func(a, b adminapi.Split) int {
		return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Parent, b.Parent), cmp.Compare(a.ParentGeneration, b.ParentGeneration))
	}
	slices.SortFunc(splits, compareSplits)
	rows := newTable(output, "TIME", "RANGE", "REASON", "INTO", "OFFERED/S")
	for _, split := range slices.CompactFunc(splits, func(a, b adminapi.Split) bool { return compareSplits(a, b) == 0 }) {
		rows.addRow(split.Time.Format(time.RFC3339), split.Parent, split.Reason, split.RangeCount, int(split.OfferedWritesPerSecond))
	}
	rows.flush()
}

func newSplitCommand(flags *adminFlags) *cobra.Command {
	return adminAction[adminapi.SplitRequest]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.SplitRequest, error) {
			request := adminapi.SplitRequest{Bucket: arguments[0], Keys: arguments[1:]}
			_, err := adminapi.SplitRanges.Call(ctx, client, request)
			return request, err
		},
		print: func(output io.Writer, request adminapi.SplitRequest) {
			fmt.Fprintf(output, "a range starts at each of the %d keys\n", len(request.Keys))
		},
	}.attach(flags, &cobra.Command{
		Use: "split BUCKET KEY...", Short: "Make each key the first key of an index range", Args: cobra.MinimumNArgs(2),
		Example: "  tristore admin split photos 2027/01/09/{2,4,6,8}",
	})
}
