package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/replicator"
	"github.com/tristore/tristore/internal/timing"
)

const restoreProgressInterval = 10 * time.Second

// bucketFlags address a bucket. Their names begin with side.
type bucketFlags struct {
	side, bucketURL string
	endpoint        replicator.Endpoint
}

func (f *bucketFlags) getVariablePrefix() string { return "TRISTORE_" + strings.ToUpper(f.side) }

func (f *bucketFlags) register(command *cobra.Command, description string) {
	options := command.Flags()
	options.StringVar(&f.bucketURL, f.side, "", "the `URL` of "+description+", such as https://s3.example.com/photos")
	options.StringVar(&f.endpoint.Region, f.side+"-region", "us-east-1", "its `region`")
	options.StringVar(&f.endpoint.AccessKey, f.side+"-access-key", "", "its access `key` ($"+f.getVariablePrefix()+"_ACCESS_KEY)")
	options.StringVar(&f.endpoint.SecretKey, f.side+"-secret-key", "", "its secret `key` ($"+f.getVariablePrefix()+"_SECRET_KEY)")
}

func (f *bucketFlags) open() (*replicator.RemoteBucket, error) {
	parsed, err := url.Parse(f.bucketURL)
	endpoint := f.endpoint
	if err == nil && parsed.Host != "" && (parsed.Scheme == "http" || parsed.Scheme == "https") {
		endpoint.URL, endpoint.Bucket = parsed.Scheme+"://"+parsed.Host, strings.Trim(parsed.Path, "/")
	}
	if endpoint.Bucket == "" || strings.Contains(endpoint.Bucket, "/") {
		return nil, fmt.Errorf("--%s is %q, expected http://HOST/BUCKET or https://HOST/BUCKET", f.side, f.bucketURL)
	}
	endpoint.AccessKey = cmp.Or(endpoint.AccessKey, os.Getenv(f.getVariablePrefix()+"_ACCESS_KEY"))
	endpoint.SecretKey = cmp.Or(endpoint.SecretKey, os.Getenv(f.getVariablePrefix()+"_SECRET_KEY"))
	if endpoint.AccessKey == "" || endpoint.SecretKey == "" {
		return nil, fmt.Errorf("set --%[1]s-access-key and --%[1]s-secret-key, or $%[2]s_ACCESS_KEY and $%[2]s_SECRET_KEY", f.side, f.getVariablePrefix())
	}
	return replicator.NewRemoteBucket(destination.NewHTTPClient(nil), endpoint), nil
}

func newRestoreCommand() *cobra.Command {
	from, to := &bucketFlags{side: "from"}, &bucketFlags{side: "to"}
	restoration := &replicator.Restoration{}
	var printsJSON bool
	command := &cobra.Command{
		Use: "restore", Short: "Copy every version of a replication's target into a versioned bucket", Args: cobra.NoArgs,
		Long: `Copy every version of a replication's target into a versioned bucket.

The versions of each key keep their order, ETags, tags and metadata, and get new IDs and dates. The command needs only
the two S3 endpoints. Run it again to continue after an interruption. It leaves a key unchanged if clients have written it.
A local journal, with 8 bytes for each version, keeps a later run from undoing their deletions by version ID.

Exit status: 0 every key is restored; 1 the command or some keys failed; 2 clients have written some keys.`,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if restoration.Concurrency < 1 {
				return fmt.Errorf("--concurrency is %d, expected at least 1", restoration.Concurrency)
			}
			if restoration.Backup, err = from.open(); err != nil {
				return err
			}
			if restoration.Destination, err = to.open(); err != nil {
				return err
			}
			if restoration.JournalDirectory == "" {
				cacheDirectory, err := os.UserCacheDir()
				if err != nil {
					return fmt.Errorf("set --journal-directory: %w", err)
				}
				restoration.JournalDirectory = filepath.Join(cacheDirectory, "tristore", "restore")
			}
			err = runRestoration(command.Context(), restoration, command.ErrOrStderr())
			report := restoration.Report()
			if report.UnattributedVersions > 0 {
				fmt.Fprintf(command.ErrOrStderr(), "release 0.5.0 has copied %d of the versions to MinIO without naming their keys; "+
					"if the source ever had a key that begins with a slash, its versions may be under the key without it\n", report.UnattributedVersions)
			}
			if printsJSON {
				err = cmp.Or(err, writeJSON(command.OutOrStdout(), report))
			} else {
				printRestoreReport(command.OutOrStdout(), report)
			}
			return cmp.Or(err, buildResultError(report.Failures > 0, 1, "%d keys failed", report.Failures),
				buildResultError(report.Conflicts > 0, exitWarning, "%d keys have other versions in the destination", report.Conflicts))
		},
	}
	from.register(command, "the replication's target")
	to.register(command, "the bucket that receives the versions")
	options := command.Flags()
	options.StringVar(&restoration.Prefix, "prefix", "", "restore only the keys with this `prefix`")
	options.StringVar(&restoration.JournalDirectory, "journal-directory", "", "the `directory` that records the restored versions (default: tristore/restore in the user's cache)")
	options.IntVar(&restoration.Concurrency, "concurrency", 128, "the `count` of keys in progress")
	options.BoolVar(&restoration.SkipsDeleteMarkers, "skip-delete-markers", false, "make the newest version of a deleted key current")
	options.BoolVar(&printsJSON, "json", false, "print JSON")
	return command
}

func runRestoration(ctx context.Context, restoration *replicator.Restoration, progress io.Writer) error {
	restoration.OnFailure = func(key string, err error) { fmt.Fprintf(progress, "key %q: %s\n", key, escapeText(err.Error())) }
	var printer sync.WaitGroup
	defer printer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	printer.Go(func() {
		for timing.Sleep(ctx, restoreProgressInterval) {
			printRestoreReport(progress, restoration.Report())
		}
	})
	return restoration.Run(ctx)
}

func printRestoreReport(output io.Writer, report replicator.RestoreReport) {
	fmt.Fprintf(output, "%d keys: restored %d versions with %s and %d delete markers; %d versions were present; skipped %d versions that no replication wrote\n",
		report.Keys, report.Versions, formatBytes(float64(report.Bytes)), report.DeleteMarkers, report.PresentVersions, report.ForeignVersions)
}
