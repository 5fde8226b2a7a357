package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/placement"
)

// Exit statuses of the admin commands; 1 is a failed request.
const (
	exitWarning  = 2
	exitCritical = 3
)

const adminConnectTimeout = 2 * time.Second

// resultError is an unfavorable answer to a request that succeeded.
type resultError struct {
	message  string
	exitCode int
}

func (e resultError) Error() string { return e.message }

func (e resultError) ExitCode() int { return e.exitCode }

// adminFlags are common to all admin commands.
type adminFlags struct {
	configPath string
	urls       []string
	printJSON  bool
}

func newAdminCommand() *cobra.Command {
	flags := &adminFlags{}
	command := newCommandGroup("admin", "Inspect and operate a cluster",
		newStatusCommand(flags), newHealthCommand(flags), newNodesCommand(flags), newDrivesCommand(flags),
		newCapacityCommand(flags), newBucketsCommand(flags), newProgressCommand(flags), newScrubCommand(flags), newDiagnosticsCommand(flags), newTraceCommand(flags),
		newRangesCommand(flags), newSplitCommand(flags), newSettingsCommand(flags), newKeysCommand(flags), newRolesCommand(flags),
		newSafeToStopCommand(flags), newSafeToRemoveCommand(flags), newMaintenanceCommand(flags), newDrainCommand(flags),
		newActivateCommand(flags), newRemoveCommand(flags), newSiteLostCommand(flags), newGrowthCommand(flags), newAttestCommand(flags),
		newRecoverCommand(flags), newUndeleteCommand(flags), newMasterKeyCommand(flags), newTimeCommand(flags),
		newDestinationsCommand(flags), newJobsCommand(flags), newReplicationCommand(flags),
		newLocateCommand(flags), newVerifyCommand(flags), newDamagedCommand(flags), newAuditCommand(flags), newEraseCommand(flags),
	)
	command.Long = `Inspect and operate a cluster.

The commands call the admin listener of the first control node in the cluster file that answers, with
the admin certificate or the root key in the security directory. $TRISTORE_ACCESS_KEY and $TRISTORE_SECRET_KEY
select an administrator's key in place of both; with them and --endpoint, no cluster file is needed.

Only the admin certificate can shorten a period that protects data, such as quarantine_period, force an
erasure, accept data loss, reset the cluster time, or grant the bypass of governance retention.

A TARGET is a site, SITE/RACK, a node, NODE:PATH of a drive, or a drive ID.

Exit status: 0 success; 1 the request failed; 2 a warning or a negative answer; 3 critical.`
	persistent := command.PersistentFlags()
	persistent.StringVar(&flags.configPath, "config", cmp.Or(os.Getenv("TRISTORE_CONFIG"), defaultConfigPath), "cluster `file` ($TRISTORE_CONFIG)")
	persistent.StringSliceVar(&flags.urls, "endpoint", nil, "admin listener `URLs`, in place of those in the cluster file")
	persistent.BoolVar(&flags.printJSON, "json", false, "print JSON")
	return command
}

// newCommandGroup returns a command that only has subcommands, and that refuses an unknown one.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

func (f *adminFlags) connect() (*adminapi.Client, error) {
	client := &adminapi.Client{URLs: f.urls, AccessKey: os.Getenv("TRISTORE_ACCESS_KEY"), SecretKey: os.Getenv("TRISTORE_SECRET_KEY")}
	if (client.AccessKey == "") != (client.SecretKey == "") {
		return nil, errors.New("set both $TRISTORE_ACCESS_KEY and $TRISTORE_SECRET_KEY, or neither")
	}
	cluster, err := config.Load(f.configPath)
	if errors.Is(err, os.ErrNotExist) && len(client.URLs) > 0 && client.AccessKey != "" {
		cluster = &config.Cluster{}
	} else if err != nil {
		return nil, fmt.Errorf("--config: %w", err)
	}
	var credentials *pki.Credentials
	if client.AccessKey == "" {
		credentials, err = cluster.LoadAdminCredentials()
		if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, os.ErrPermission) {
			return nil, err
		}
		rootKey, err := cluster.LoadRootKey()
		if err != nil && (credentials == nil || !errors.Is(err, os.ErrNotExist)) {
			return nil, fmt.Errorf("%w; or set $TRISTORE_ACCESS_KEY and $TRISTORE_SECRET_KEY", err)
		}
		client.AccessKey, client.SecretKey = rootKey.AccessKey, rootKey.SecretKey
	}
	if len(client.URLs) == 0 {
		if client.URLs = listAdminURLs(cluster); len(client.URLs) == 0 {
			return nil, fmt.Errorf("no node in %s has an admin_address", f.configPath)
		}
	}
	for _, endpoint := range f.urls {
		if err := checkEndpoint(endpoint); err != nil {
			return nil, err
		}
	}
	transport, err := cluster.NewAdminTransport(adminConnectTimeout, credentials)
	if err != nil {
		return nil, err
	}
	client.HTTP = &http.Client{Transport: transport}
	return client, nil
}

// checkEndpoint refuses a URL at which the secret key would cross a network in clear text.
func checkEndpoint(endpoint string) error {
	parsed, err := url.Parse(endpoint)
	if err == nil {
		isLoopback := parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback()
		if parsed.Scheme == "https" || parsed.Scheme == "http" && isLoopback {
			return nil
		}
	}
	return fmt.Errorf("--endpoint is %q, expected https://HOST:PORT; http:// is allowed only on loopback, because requests carry the secret key", endpoint)
}

// listAdminURLs lists the control nodes, which alone may change the cluster.
// It alternates between the sites, so that an unavailable site costs one connection timeout.
func listAdminURLs(cluster *config.Cluster) []string {
	urlsBySite := map[string][]string{}
	for _, node := range cluster.Nodes {
		if node.AdminAddress != "" && node.HasRole(config.RoleControl) {
			urlsBySite[node.Site] = append(urlsBySite[node.Site], "https://"+node.AdminAddress)
		}
	}
	var urls []string
	siteNames := cluster.SiteNames()
	for position := range cluster.Nodes {
		for _, site := range siteNames {
			if position < len(urlsBySite[site]) {
				urls = append(urls, urlsBySite[site][position])
			}
		}
	}
	return urls
}

// adminAction describes an admin command by its three steps.
type adminAction[Result any] struct {
	fetch func(ctx context.Context, client *adminapi.Client, arguments []string) (Result, error)
	print func(output io.Writer, result Result)
	// checkResult, which may be nil, returns a resultError for an unfavorable result.
	checkResult func(result Result) error
}

// attach makes the action the body of command, and returns command.
func (a adminAction[Result]) attach(flags *adminFlags, command *cobra.Command) *cobra.Command {
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, err := flags.connect()
		if err != nil {
			return err
		}
		result, err := a.fetch(command.Context(), client, arguments)
		if err != nil {
			return err
		}
		if flags.printJSON {
			err = writeJSON(command.OutOrStdout(), result)
		} else {
			a.print(command.OutOrStdout(), result)
		}
		if err != nil || a.checkResult == nil {
			return err
		}
		return a.checkResult(result)
	}
	return command
}

// fetchEndpoint returns the fetch step of an endpoint without parameters.
func fetchEndpoint[Result any](endpoint adminapi.Endpoint[adminapi.Empty, Result]) func(context.Context, *adminapi.Client, []string) (Result, error) {
	return func(ctx context.Context, client *adminapi.Client, _ []string) (Result, error) {
		return endpoint.Call(ctx, client, adminapi.Empty{})
	}
}

func buildResultError(hasFailed bool, exitCode int, format string, arguments ...any) error {
	if !hasFailed {
		return nil
	}
	return resultError{fmt.Sprintf(format, arguments...), exitCode}
}

func formatVoters(liveCount int) string {
	if liveCount == 0 {
		return "some keys have no leader"
	}
	return fmt.Sprintf("%d of %d voters up", liveCount, placement.VoterCount)
}
