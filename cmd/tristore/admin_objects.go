package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

func newLocationAction(shouldVerify bool) adminAction[adminapi.ObjectLocation] {
	return adminAction[adminapi.ObjectLocation]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.ObjectLocation, error) {
			return adminapi.LocateObject.Call(ctx, client, adminapi.ObjectRequest{Bucket: arguments[0], Key: arguments[1], Verify: shouldVerify})
		},
		print: printLocation,
	}
}

func newLocateCommand(flags *adminFlags) *cobra.Command {
	return newLocationAction(false).attach(flags, &cobra.Command{Use: "locate BUCKET KEY", Short: "Show an object's index range and shard files", Args: cobra.ExactArgs(2)})
}

func newVerifyCommand(flags *adminFlags) *cobra.Command {
	action := newLocationAction(true)
	action.checkResult = func(location adminapi.ObjectLocation) error {
		return cmp.Or(
			buildResultError(!location.Readable, exitCritical, "the object is not readable"),
			buildResultError(len(location.Problems) > 0, exitWarning, "the object is readable, but %d shards are not valid", len(location.Problems)),
		)
	}
	return action.attach(flags, &cobra.Command{Use: "verify BUCKET KEY", Short: "Check every shard of an object, and queue repairs", Args: cobra.ExactArgs(2)})
}

func printLocation(output io.Writer, location adminapi.ObjectLocation) {
	fields := newTable(output)
	fields.addField("Object", "%d bytes, modified %s", location.Size, location.Modified.Format(time.RFC3339))
	fields.addField("Range", "%s from %s to %s, leader %s", location.Range.ID, formatBoundary(&location.Range.Start), formatBoundary(location.Range.End), location.Range.Leader)
	if location.Readable {
		fields.addField("Checksums", "all bytes match")
	}
	for _, problem := range location.Problems {
		fields.addField("Problem", "%s", problem)
	}
	fields.flush()
	for _, extent := range location.Extents {
		fmt.Fprintf(output, "\nExtent %s: group %d, %s, code %s, margin %d, %d bytes in %d records\n",
			extent.ID, extent.Group, extent.State, extent.Code, extent.Margin, extent.Bytes, extent.RecordCount)
		rows := newTable(output, "SLOT", "SITE", "NODE", "STATE", "FILE")
		for _, shard := range extent.Shards {
			rows.addRow(shard.Slot, shard.Site, shard.Node, shard.State, shard.Path)
		}
		rows.flush()
	}
}

func printFaults(output io.Writer, faults []adminapi.ObjectFault) {
	if len(faults) == 0 {
		return
	}
	rows := newTable(output, "BUCKET", "KEY", "VERSION", "UPLOAD", "EXTENT", "REASON")
	for _, fault := range faults {
		rows.addRow(fault.Bucket, fault.Key, fault.VersionID, fault.UploadID, fault.Extent, fault.Reason)
	}
	rows.flush()
}

func newDamagedCommand(flags *adminFlags) *cobra.Command {
	return adminAction[adminapi.DamageReport]{
		fetch: fetchEndpoint(adminapi.ListDamaged),
		print: func(output io.Writer, report adminapi.DamageReport) {
			fmt.Fprintf(output, "%d unreadable objects in %d suspect extents\n", len(report.Objects), report.ExtentCount)
			printFaults(output, report.Objects)
			if report.Truncated {
				fmt.Fprintln(output, "the scan stopped at its limit; there may be more")
			}
		},
		checkResult: func(report adminapi.DamageReport) error {
			return buildResultError(len(report.Objects) > 0, exitCritical, "objects are unreadable")
		},
	}.attach(flags, &cobra.Command{Use: "damaged", Short: "List the keys of unreadable objects; scans the index if an extent is damaged or a master key is lost"})
}

func newAuditCommand(flags *adminFlags) *cobra.Command {
	return adminAction[adminapi.AuditReport]{
		fetch: fetchEndpoint(adminapi.Audit),
		print: func(output io.Writer, report adminapi.AuditReport) {
			fmt.Fprintf(output, "%d keys refer to %s; %d dangling entries\n", report.KeyCount, formatBytes(report.ReferencedBytes), report.DanglingCount)
			printFaults(output, report.Dangling)
			if len(report.Undecryptable) > 0 {
				fmt.Fprintf(output, "%d objects need a lost master key\n", len(report.Undecryptable))
				printFaults(output, report.Undecryptable)
			}
			if report.IsUndecryptableTruncated {
				fmt.Fprintln(output, "the scan for the objects of a lost master key is incomplete; there may be more")
			}
			if report.SuspectExtentCount > 0 {
				fmt.Fprintf(output, "%d extents may be undecodable; 'tristore admin damaged' lists their unreadable objects\n", report.SuspectExtentCount)
			}
		},
		checkResult: func(report adminapi.AuditReport) error {
			return cmp.Or(buildResultError(report.DanglingCount > 0, exitCritical, "the index has dangling entries"),
				buildResultError(len(report.Undecryptable) > 0, exitCritical, "objects need a lost master key"))
		},
	}.attach(flags, &cobra.Command{Use: "audit", Short: "Scan the whole index for entries that refer to no stored record, or to a lost master key"})
}
