package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
)

type devFlags struct {
	options         devcluster.Options
	siteRTT         time.Duration
	nodeBandwidth   string
	rangeWriteLimit uint32
	memoryLimit     string
	isJSON          bool
}

func newDevCommand() *cobra.Command {
	var values devFlags
	command := &cobra.Command{
		Use:   "dev --data-dir DIR",
		Short: "Run a three-site cluster on this machine",
		Long: `Run a three-site cluster of node processes on loopback, until SIGINT or SIGTERM.

On an existing directory it restarts the same cluster with the same credentials, and a flag that is
omitted keeps its earlier value. A node that exits is not restarted; to restart it, run
"tristore server --config DIR/cluster.toml --node NAME".`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runDev(command, values) },
	}
	flags := command.Flags()
	flags.StringVar(&values.options.DataDirectory, "data-dir", "", "directory for the configuration, data and logs")
	flags.IntVar(&values.options.BasePort, "base-port", devcluster.DefaultBasePort, "N nodes use the 3N ports after this one, the S3 ports first")
	flags.IntVar(&values.options.NodesPerSite, "nodes-per-site", devcluster.DefaultNodesPerSite, "nodes with every role in each site")
	flags.IntVar(&values.options.DrivesPerNode, "drives-per-node", devcluster.DefaultDrivesPerNode, "data drives of each node")
	flags.IntVar(&values.options.IndexCells, "index-cells", 1, "add index-only nodes until there are this many index cells")
	flags.DurationVar(&values.siteRTT, "site-rtt", 0, "round trip to add between sites, such as 20ms")
	flags.StringVar(&values.nodeBandwidth, "node-bandwidth", "0", "bytes per second that each node can send to other nodes, such as 100MB; 0 is unlimited")
	flags.Uint32Var(&values.rangeWriteLimit, "range-write-limit", 0, "writes per second on one index range; 0 is unlimited")
	flags.StringToStringVar(&values.options.Settings, "set", map[string]string{}, "run-time setting as NAME=VALUE; may be repeated")
	flags.StringVar(&values.memoryLimit, "memory-limit", config.DefaultMemoryLimit.String(), "memory of each node")
	flags.StringVar(&values.options.CertificateFile, "tls-cert", "", "serve HTTPS with this PEM certificate, which must be valid for 127.0.0.1")
	flags.StringVar(&values.options.KeyFile, "tls-key", "", "PEM key of --tls-cert")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	flags.BoolVar(&values.isJSON, "json", false, "print one line of JSON when the cluster is ready")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return command
}

// buildOptions leaves the fields of omitted flags zero, so that an existing cluster keeps its values.
func (values devFlags) buildOptions(command *cobra.Command) (options devcluster.Options, err error) {
	options = values.options
	isSet := command.Flags().Changed
	for name, field := range map[string]*int{
		"base-port": &options.BasePort, "nodes-per-site": &options.NodesPerSite,
		"drives-per-node": &options.DrivesPerNode, "index-cells": &options.IndexCells,
	} {
		if !isSet(name) {
			*field = 0
		} else if *field < 1 {
			return options, fmt.Errorf("--%s is %d, expected at least 1", name, *field)
		}
	}
	if options.DataDirectory == "" {
		return options, errors.New("--data-dir is empty")
	}
	for _, path := range []*string{&options.CertificateFile, &options.KeyFile} {
		if *path != "" {
			if *path, err = filepath.Abs(*path); err != nil {
				return options, err
			}
		}
	}
	if isSet("site-rtt") {
		options.SiteRTT = &values.siteRTT
	}
	if isSet("node-bandwidth") {
		options.NodeBandwidth = new(config.Size)
		if err := options.NodeBandwidth.UnmarshalText([]byte(values.nodeBandwidth)); err != nil {
			return options, fmt.Errorf("--node-bandwidth: %w", err)
		}
	}
	if isSet("range-write-limit") {
		options.Settings["range_write_limit"] = strconv.Itoa(int(values.rangeWriteLimit))
	}
	if isSet("memory-limit") {
		if err := options.MemoryLimit.UnmarshalText([]byte(values.memoryLimit)); err != nil {
			return options, fmt.Errorf("--memory-limit: %w", err)
		}
	}
	options.OnNodeExit = func(name string, state *os.ProcessState) {
		fmt.Fprintf(command.ErrOrStderr(), "tristore: node %s ended with %v\n", name, state)
	}
	options.Executable, err = os.Executable()
	return options, err
}

// slowStartDelay exceeds the usual start of a cluster.
const slowStartDelay = 20 * time.Second

func runDev(command *cobra.Command, values devFlags) error {
	options, err := values.buildOptions(command)
	if err != nil {
		return err
	}
	ctx := command.Context()
	notice := time.AfterFunc(slowStartDelay, func() {
		fmt.Fprintf(command.ErrOrStderr(), "tristore: the cluster is not ready yet; see the logs in %s. If its index directories were lost, see 'tristore admin recover --help'.\n", options.DataDirectory)
	})
	cluster, err := devcluster.Start(ctx, options)
	notice.Stop()
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer cluster.Stop()
	if !values.isJSON {
		printConnectionHelp(command.OutOrStdout(), cluster.Describe())
	} else if err := json.NewEncoder(command.OutOrStdout()).Encode(cluster.Describe()); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func printConnectionHelp(output io.Writer, cluster devcluster.Description) {
	fmt.Fprintf(output, `tristore is ready: %[1]d nodes in 3 sites, with S3 endpoints %[2]s to %[3]s.

  export AWS_ACCESS_KEY_ID=%[4]s
  export AWS_SECRET_ACCESS_KEY=%[5]s
  export AWS_REGION=%[6]s AWS_ENDPOINT_URL=%[2]s
  aws s3 cp photo.jpg s3://%[7]s/

  %[11]s admin status --config %[8]s

The dashboard is at %[10]s/; sign in with the access key and the secret key.
Logs are in %[9]s. Press Ctrl-C to stop.
`, len(cluster.Nodes), cluster.Endpoints[0], cluster.Endpoints[len(cluster.Endpoints)-1], cluster.AccessKey, cluster.SecretKey,
		cluster.Region, cluster.Bucket, cluster.ConfigPath, filepath.Join(filepath.Dir(cluster.ConfigPath), "logs"), cluster.Nodes[0].AdminEndpoint, os.Args[0])
}
