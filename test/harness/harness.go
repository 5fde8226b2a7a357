// Package harness has what the tests and measurements on real processes share: a development cluster, a
// connection to its control group, and clients whose history is checked.
package harness

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/config"
	controlclient "github.com/tristore/tristore/internal/control/client"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/rpc"
)

// Connection is that of an administrator to a cluster.
type Connection struct {
	// Control reads and changes the control state.
	Control   *controlclient.Client
	Transport *rpc.Transport
}

// AddFlags defines the flags that set options.
func AddFlags(options *devcluster.Options, nodesPerSite, drivesPerNode int) {
	flag.StringVar(&options.Executable, "executable", "tristore", "path of the tristore binary")
	flag.StringVar(&options.DataDirectory, "data-dir", "", "directory to create for the cluster, and to delete afterwards")
	flag.IntVar(&options.BasePort, "base-port", devcluster.DefaultBasePort, "port before the cluster's ports")
	flag.IntVar(&options.NodesPerSite, "nodes-per-site", nodesPerSite, "processes per site")
	flag.IntVar(&options.DrivesPerNode, "drives-per-node", drivesPerNode, "drive directories per process")
	options.SiteRTT = flag.Duration("site-rtt", 20*time.Millisecond, "round trip between sites")
	options.NodeBandwidth = new(config.Size)
	flag.TextVar(options.NodeBandwidth, "node-bandwidth", config.Size(0), "bytes per second that each process sends to the others, such as 100MB; 0 is unlimited")
}

// RunMain parses the flags, creates the data directory and calls run. It deletes the directory if run
// succeeds, and otherwise exits with status 1.
func RunMain(options *devcluster.Options, run func(context.Context) error) {
	flag.Parse()
	log.SetFlags(log.Ltime)
	if err := os.Mkdir(options.DataDirectory, 0o700); err != nil {
		log.Fatalf("create -data-dir: %v", err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	if stop(); err != nil {
		log.Fatal(errors.Join(err, fmt.Errorf("%s was kept for inspection", options.DataDirectory)))
	}
	if err := os.RemoveAll(options.DataDirectory); err != nil {
		log.Fatal(err)
	}
}

// WriteConfig stores the cluster file that RunCluster will use in place of the default one.
func WriteConfig(dataDirectory string, file *config.Cluster) error {
	contents, err := file.Encode()
	if err != nil {
		return err
	}
	return pki.WriteSecretFile(filepath.Join(dataDirectory, "cluster.toml"), contents)
}

// RunCluster starts a cluster, calls scenario and stops the cluster.
func RunCluster(ctx context.Context, options devcluster.Options, scenario func(*Cluster) error) error {
	if _, err := os.Stat(filepath.Join(options.DataDirectory, "cluster.toml")); err != nil {
		file, err := options.BuildConfig()
		if err != nil {
			return err
		}
		if err := WriteConfig(options.DataDirectory, file); err != nil {
			return err
		}
	}
	// The file has the settings, so the start needs no admin API, which differs between the versions that are compared.
	options.Settings = nil
	startTime := time.Now()
	c, err := StartWithOptions(ctx, Options{Options: options})
	if err != nil {
		return err
	}
	defer c.Close()
	log.Printf("started %d processes in %.1f s", len(c.Config.Nodes), time.Since(startTime).Seconds())
	return RunWithConnection(ctx, c.Config, func(connection Connection) error {
		c.Connection = connection
		return scenario(c)
	})
}

// RunWithConnection connects to the cluster of file, reads its map, calls run and closes the connection.
func RunWithConnection(ctx context.Context, file *config.Cluster, run func(Connection) error) error {
	credentials, err := pki.LoadCredentials(file.SecurityDirectory, pki.AdminName, pki.AdminNodeID)
	if err != nil {
		return err
	}
	var c Connection
	c.Control, c.Transport, err = controlclient.ConnectAsAdministrator(file.BuildMapNodes(), rpc.Config{Credentials: credentials})
	if err != nil {
		return err
	}
	defer c.Transport.Close()
	defer c.Control.Close()
	if _, err := c.Control.RefreshMap(ctx); err != nil {
		return err
	}
	return run(c)
}

// RunCommand runs a program, and includes its output in the error.
func RunCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return nil
}

// ListSiteNodes returns the nodes of sites.
func (c *Cluster) ListSiteNodes(sites ...string) []devcluster.NodeDescription {
	return slices.DeleteFunc(c.Describe().Nodes, func(member devcluster.NodeDescription) bool { return !slices.Contains(sites, member.Site) })
}

// SignalNodes sends signal to the processes of nodes.
func (c *Cluster) SignalNodes(nodes []devcluster.NodeDescription, signal syscall.Signal) (err error) {
	for _, member := range nodes {
		err = errors.Join(err, c.SignalNode(member.Name, signal))
	}
	return err
}
