// Package testcluster runs a whole cluster in one process, on a simulated network and in-memory
// disks. Use it inside a testing/synctest bubble.
//
// Nodes are numbered from 0, and node i is in site i mod 3.
package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/rpc/simnet"
)

const (
	// ClientHost is the host of the S3 clients on the simulated network.
	ClientHost uint32 = 0
	// Bucket exists once New has returned.
	Bucket = devcluster.Bucket

	// memTableBytes is small because the filesystem copies the whole write-ahead log at each sync.
	memTableBytes = 256 << 10

	localLatency  = 100 * time.Microsecond
	waitTimeout   = 10 * time.Minute
	pollInterval  = 100 * time.Millisecond
	clientTimeout = 30 * time.Second
)

// Options describes a Cluster. The zero value is 3 sites of 4 nodes with 3 drives and all roles.
type Options struct {
	Seed                                    uint64
	NodesPerSite, DrivesPerNode, IndexCells int
	SiteRTT                                 time.Duration
	// Settings are run-time settings by name, in the syntax of the cluster file.
	Settings map[string]string
	// MaxLogBytes is that of replication.Config. A small value makes lagging replicas need snapshots.
	MaxLogBytes int
	// MemTableBytes is 256 KiB by default. A smaller value gives more WALs and tables.
	MemTableBytes uint64
	// ChangeBufferBytes is that of node.Environment.
	ChangeBufferBytes int
	// RootKey is random by default.
	RootKey config.RootKey
	// MasterKey is random by default. With OmitsMasterKey, the default is none, as after an upgrade.
	MasterKey      *encryption.MasterKey
	OmitsMasterKey bool
	// RestoreDisks, if set, fills each node's empty disks with those of an earlier cluster that had
	// the same options.
	RestoreDisks func(member *config.Node, disks Disks) error
	// IsIndexMounted, if set, reports whether a filesystem is mounted at the index directory of a node.
	IsIndexMounted func(nodeIndex int) bool
	// ModifyConfig, if set, edits the cluster file before it is validated.
	ModifyConfig func(file *config.Cluster)
	// ModifyEnvironment, if set, edits a node's environment before each start.
	ModifyEnvironment func(nodeIndex int, environment *node.Environment)
	// DialExternal connects the gateways to destinations. The default is the simulated network.
	DialExternal func(ctx context.Context, network, address string) (net.Conn, error)
	// Hook, if set, is called at the fault points of running nodes. It may call Crash. If it blocks,
	// it must return when ctx ends, which happens when that node stops.
	Hook func(ctx context.Context, nodeIndex int, point fault.Point)
	// Log receives the nodes' logs. The default is the test's output.
	Log      io.Writer
	LogLevel slog.Level
}

// Cluster is a running cluster. Its methods are safe for concurrent use.
type Cluster struct {
	Config   *config.Cluster
	Network  *simnet.Network
	RootKey  config.RootKey
	BucketID uint64

	t       testing.TB
	options Options
	logger  *slog.Logger

	mutex          sync.Mutex
	random         *rand.Rand
	machines       []*machine
	creationPermit creationPermit
	masterKeys     masterKeyFiles
	// writtenRootKey is nil until WriteRootKeyFile is called.
	writtenRootKey atomic.Pointer[config.RootKey]
}

// New starts a cluster, waits until it is ready, and creates Bucket. The cluster stops when t ends.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	layout := devcluster.Layout{
		NodesPerSite: options.NodesPerSite, DrivesPerNode: options.DrivesPerNode, IndexCells: options.IndexCells,
		Settings: options.Settings, MemoryLimit: config.MinMemoryLimit,
	}
	file, err := layout.BuildConfig()
	if err == nil && options.ModifyConfig != nil {
		options.ModifyConfig(file)
	}
	if err == nil {
		err = file.Complete("/")
	}
	if err != nil {
		t.Fatal(err)
	}
	if options.Log == nil {
		options.Log = t.Output()
	}
	c := &Cluster{
		Config: file, Network: simnet.New(options.Seed), RootKey: cmp.Or(options.RootKey, config.GenerateRootKey()),
		t: t, options: options, random: rand.New(rand.NewPCG(options.Seed, 1)),
		logger: slog.New(slog.NewTextHandler(options.Log, &slog.HandlerOptions{Level: options.LogLevel})),
	}
	c.setSiteLatency()
	c.createMasterKeyFiles()
	for i := range file.Nodes {
		c.machines = append(c.machines, &machine{disks: c.NewEmptyDisks(i)})
		if options.RestoreDisks != nil {
			if err := options.RestoreDisks(&file.Nodes[i], c.Disks(i)); err != nil {
				t.Fatalf("restore the disks of node %s: %v", file.Nodes[i].Name, err)
			}
		}
	}
	t.Cleanup(func() {
		c.Kill(c.ListNodes()...)
		c.waitUntilStopped(c.ListNodes()...)
	})
	c.Start(c.ListNodes()...)
	c.WaitUntilReady()
	if options.RestoreDisks == nil {
		c.createBucket()
	}
	c.WaitUntil(c.findBucket)
	return c
}

func (c *Cluster) setSiteLatency() {
	sites := make(map[uint32]string)
	for _, member := range c.Config.Nodes {
		sites[member.ID()] = member.Site
	}
	c.Network.SetLatency(func(from, to uint32) time.Duration {
		if sites[from] == sites[to] || sites[from] == "" || sites[to] == "" {
			return localLatency
		}
		return localLatency + c.options.SiteRTT/2
	}, localLatency+c.options.SiteRTT/20)
}

func (c *Cluster) createBucket() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	client := c.Node(0).Control
	if _, err := client.CreateBucket(ctx, Bucket, client.Map().AccessKeys[c.RootKey.AccessKey].Owner); err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) findBucket() error {
	bucket := c.Node(0).Control.Map().FindBucket(Bucket)
	if bucket == nil {
		return fmt.Errorf("bucket %q is not in the cluster map", Bucket)
	}
	c.BucketID = bucket.Id
	return nil
}

// ListNodes returns the indexes of all nodes, running or not.
func (c *Cluster) ListNodes() []int {
	indexes := make([]int, len(c.Config.Nodes))
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}

// ListSite returns the indexes of the nodes of a site.
func (c *Cluster) ListSite(site int) (indexes []int) {
	for i := site; i < len(c.Config.Nodes); i += cluster.SiteCount {
		indexes = append(indexes, i)
	}
	return indexes
}

// ListNodeIDs returns the IDs of nodes, which identify them in Network and in the cluster map.
func (c *Cluster) ListNodeIDs(indexes ...int) (nodeIDs []uint32) {
	for _, index := range indexes {
		nodeIDs = append(nodeIDs, c.Config.Nodes[index].ID())
	}
	return nodeIDs
}

// WaitUntil polls check until it returns nil, and fails the test after ten virtual minutes.
func (c *Cluster) WaitUntil(check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.t.Fatalf("condition not met after %v: %v", waitTimeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// WaitUntilReady waits for the readiness of every running node.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	for _, index := range c.ListNodes() {
		if running := c.Node(index); running != nil {
			c.WaitUntil(running.CheckReady)
		}
	}
}

// Dial connects ClientHost to the S3 or admin address of a node. It suits http.Transport.DialContext.
func (c *Cluster) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	return c.Network.Dial(ctx, ClientHost, address)
}

// NewS3Client returns a client of Bucket that uses the given gateways. It is closed when the test ends.
func (c *Cluster) NewS3Client(gatewayIndexes ...int) *s3client.Client {
	clientConfig := s3client.Config{
		Region: c.Config.Region, Bucket: Bucket, AccessKey: c.RootKey.AccessKey, SecretKey: c.RootKey.SecretKey,
		Timeout: clientTimeout, PartSize: 5 << 20, Dial: c.Dial,
	}
	for _, index := range gatewayIndexes {
		clientConfig.Endpoints = append(clientConfig.Endpoints, "http://"+c.Config.Nodes[index].S3Address)
	}
	client, err := s3client.New(clientConfig)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(client.Close)
	return client
}

// NewAdminClient returns a client of the admin API that tries the given nodes in order.
func (c *Cluster) NewAdminClient(indexes ...int) *adminapi.Client {
	client := &adminapi.Client{
		HTTP:      &http.Client{Transport: &http.Transport{DialContext: c.Dial, DisableKeepAlives: true}},
		AccessKey: c.RootKey.AccessKey, SecretKey: c.RootKey.SecretKey,
	}
	for _, index := range indexes {
		client.URLs = append(client.URLs, "http://"+c.Config.Nodes[index].AdminAddress)
	}
	return client
}

func (c *Cluster) buildEnvironment(ctx context.Context, index int, indexErrors *atomic.Pointer[errorfs.InjectorFunc]) node.Environment {
	member, disks := &c.Config.Nodes[index], c.Disks(index)
	indexFS := errorfs.Wrap(disks.Index, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if inject := indexErrors.Load(); inject != nil && *inject != nil {
			return (*inject)(operation)
		}
		return nil
	}))
	bootTime := time.Now()
	rootKey := *cmp.Or(c.writtenRootKey.Load(), &c.RootKey)
	environment := node.Environment{
		ReadBootClock: func() time.Duration { return time.Since(bootTime) },
		Listen:        func(address string) (net.Listener, error) { return c.Network.Listen(member.ID(), address) },
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return c.Network.Dial(ctx, member.ID(), address)
		},
		DialExternal: func(ctx context.Context, network, address string) (net.Conn, error) {
			if c.options.DialExternal == nil {
				return c.Network.Dial(ctx, member.ID(), address)
			}
			return c.options.DialExternal(ctx, network, address)
		},
		RootKey: rootKey, LoadRootKey: c.makeRootKeyLoader(rootKey), IndexFS: indexFS, Now: time.Now,
		LoadMasterKey:  func() (*encryption.MasterKey, error) { return c.masterKeys.loadKey(index) },
		CreationPermit: &c.creationPermit,
		MemTableBytes:  cmp.Or(c.options.MemTableBytes, memTableBytes), MaxLogBytes: c.options.MaxLogBytes,
		ChangeBufferBytes: c.options.ChangeBufferBytes, Logger: c.logger.With("at", member.Name),
	}
	for _, drive := range disks.Drives {
		environment.Drives = append(environment.Drives, drive)
	}
	if c.options.IsIndexMounted != nil {
		environment.IsMountPoint = func(path string) bool { return path == member.IndexDirectory && c.options.IsIndexMounted(index) }
	}
	if c.options.Hook != nil {
		environment.Hook = func(point fault.Point) {
			if ctx.Err() == nil {
				c.options.Hook(ctx, index, point)
			}
		}
	}
	if c.options.ModifyEnvironment != nil {
		c.options.ModifyEnvironment(index, &environment)
	}
	return environment
}
