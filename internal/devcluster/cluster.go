// Package devcluster runs a cluster of "tristore server" processes on one machine.
//
// The data directory holds cluster.toml, the security directory, logs/NAME.log, and a directory for
// each node. A node that exits is not restarted.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/config"
)

// Bucket exists in every development cluster once Start has returned.
const Bucket = "photos"

const (
	startTimeout = 2 * time.Minute
	// stopTimeout is the time between SIGINT and SIGKILL.
	stopTimeout = 10 * time.Second
)

// Options configures Start.
type Options struct {
	Layout
	DataDirectory string
	// Executable is the tristore binary.
	Executable string
	// ProcessorCounts overrides the GOMAXPROCS of nodes, by name.
	ProcessorCounts map[string]int
	// OnNodeExit, if set, is called when a node exits after Start has returned and before Stop.
	OnNodeExit func(name string, state *os.ProcessState)
}

// Cluster is a running development cluster. Its methods are safe for concurrent use.
type Cluster struct {
	Config  *config.Cluster
	RootKey config.RootKey

	options     Options
	directory   string
	lockFile    *os.File
	client      *http.Client
	adminClient *http.Client
	isServing   atomic.Bool
	stopOnce    sync.Once

	mutex     sync.Mutex
	processes map[string]*process
}

// Start creates or reopens the cluster of a data directory, and returns once every gateway serves
// the bucket. ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{options: options, directory: directory, processes: make(map[string]*process)}
	if c.lockFile, err = lockDirectory(directory); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.start(ctx); err != nil {
		c.stop(syscall.SIGKILL)
		return nil, err
	}
	c.isServing.Store(true)
	return c, nil
}

func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another cluster may be using: %w", directory, err), file.Close())
	}
	return file, nil
}

// prepareDirectory writes the cluster file and the security directory. The root key may precede the cluster, so it issues
// a creation permit whenever the cluster file or all the nodes' directories are missing.
func (c *Cluster) prepareDirectory() (err error) {
	hadConfig := !isMissing(c.ConfigPath())
	if c.Config, err = c.options.prepareConfig(c.ConfigPath()); err != nil {
		return err
	}
	if _, err := c.Config.InitializeSecurity(); err != nil {
		return err
	}
	if hadConfig && c.hasNodeDirectory() {
		return nil
	}
	return c.Config.GetCreationPermit().Issue()
}

// hasNodeDirectory reports whether a node's directory or its parent exists. An empty one may be a bare mount point.
func (c *Cluster) hasNodeDirectory() bool {
	for _, node := range c.Config.Nodes {
		for _, directory := range append([]string{node.IndexDirectory}, node.Drives...) {
			if parent := filepath.Dir(directory); directory != "" && (!isMissing(directory) || parent != c.directory && !isMissing(parent)) {
				return true
			}
		}
	}
	return false
}

func isMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, os.ErrNotExist)
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if err := c.prepareDirectory(); err != nil {
		return err
	}
	if c.client, err = newHTTPClient(c.Config.S3); err != nil {
		return err
	}
	if c.adminClient, err = newAdminHTTPClient(c.Config); err != nil {
		return err
	}
	if c.RootKey, err = c.Config.LoadRootKey(); err != nil {
		return err
	}
	for _, node := range c.Config.Nodes {
		for _, directory := range append([]string{filepath.Dir(c.LogPath(node.Name))}, node.Drives...) {
			if err := os.MkdirAll(directory, 0o700); err != nil {
				return err
			}
		}
		if err := c.StartNode(node.Name); err != nil {
			return err
		}
	}
	return c.waitUntilServing(ctx)
}

// ConfigPath returns the cluster file.
func (c *Cluster) ConfigPath() string { return filepath.Join(c.directory, "cluster.toml") }

// Stop ends every node and releases the data directory.
func (c *Cluster) Stop() { c.stopOnce.Do(func() { c.stop(syscall.SIGINT) }) }

func (c *Cluster) stop(signal syscall.Signal) {
	c.isServing.Store(false)
	var nodes sync.WaitGroup
	c.mutex.Lock()
	for name := range c.processes {
		// Both signals fail only for a process that has already exited.
		nodes.Go(func() {
			timer := time.AfterFunc(stopTimeout, func() { _ = c.SignalNode(name, syscall.SIGKILL) })
			defer timer.Stop()
			_ = c.StopNode(name, signal)
		})
	}
	c.mutex.Unlock()
	nodes.Wait()
	_ = c.lockFile.Close() // opened for reading only
}

// Description tells clients how to reach a cluster. It is the output of "tristore dev --json".
type Description struct {
	Name string `json:"name"`
	// Endpoints are the gateways' URLs. Consecutive ones are in different sites.
	Endpoints  []string          `json:"endpoints"`
	Region     string            `json:"region"`
	Bucket     string            `json:"bucket"`
	AccessKey  string            `json:"access_key"`
	SecretKey  string            `json:"secret_key"`
	PIDs       []int             `json:"pids"`
	ConfigPath string            `json:"config"`
	Nodes      []NodeDescription `json:"nodes"`
}

// NodeDescription describes one node and its most recent process.
type NodeDescription struct {
	Name           string   `json:"name"`
	Site           string   `json:"site"`
	PID            int      `json:"pid"`
	Endpoint       string   `json:"endpoint"`
	AdminEndpoint  string   `json:"admin_endpoint"`
	Drives         []string `json:"drives"`
	IndexDirectory string   `json:"index_directory"`
}

// Describe returns the cluster's current description.
func (c *Cluster) Describe() Description {
	description := Description{
		Name: "tristore", Region: c.Config.Region, Bucket: Bucket,
		AccessKey: c.RootKey.AccessKey, SecretKey: c.RootKey.SecretKey, ConfigPath: c.ConfigPath(),
	}
	for _, node := range c.Config.Nodes {
		described := NodeDescription{
			Name: node.Name, Site: node.Site, PID: c.findProcess(node.Name).command.Process.Pid,
			Endpoint: c.formatURL(node.S3Address), AdminEndpoint: c.formatURL(node.AdminAddress),
			Drives: append([]string{}, node.Drives...), IndexDirectory: node.IndexDirectory,
		}
		description.Nodes = append(description.Nodes, described)
		description.PIDs = append(description.PIDs, described.PID)
		if described.Endpoint != "" {
			description.Endpoints = append(description.Endpoints, described.Endpoint)
		}
	}
	return description
}

func (c *Cluster) formatURL(address string) string {
	if address == "" {
		return ""
	}
	return c.Config.S3.Scheme() + "://" + address
}
