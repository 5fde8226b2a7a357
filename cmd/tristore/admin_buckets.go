package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

func newBucketsCommand(flags *adminFlags) *cobra.Command {
	return adminAction[adminapi.BucketList]{
		fetch: fetchEndpoint(adminapi.ListBuckets),
		print: printBuckets,
	}.attach(flags, &cobra.Command{Use: "buckets", Short: "Show the objects and bytes of each bucket"})
}

func printBuckets(output io.Writer, list adminapi.BucketList) {
	rows := newTable(output, "BUCKET", "OWNER", "OBJECTS", "SIZE", "NONCURRENT", "NONCURRENT SIZE", "MARKERS", "PARTS SIZE", "AGE")
	for _, bucket := range list.Buckets {
		age := formatSeconds(bucket.AgeSeconds)
		if !bucket.Complete {
			age = "incomplete; repeat the command later"
			if bucket.ObjectCount == 0 {
				rows.addRow(bucket.Name, bucket.Owner, unknownText, "-", "-", "-", "-", "-", age)
				continue
			}
		}
		rows.addRow(bucket.Name, bucket.Owner, bucket.ObjectCount, formatBytes(bucket.ObjectBytes),
			bucket.NoncurrentCount, formatBytes(bucket.NoncurrentBytes), bucket.DeleteMarkerCount, formatBytes(bucket.PartBytes), age)
	}
	rows.flush()
}
