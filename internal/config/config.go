// Package config reads and validates the cluster file, which is the same on every node.
//
// A Cluster returned by Load or Parse has absolute paths, has its defaults filled in, and describes
// a topology that survives the loss of one site plus one drive.
package config

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/placement"
)

// FormatVersion is the version of the cluster file and of the root key file. A file without one has version 1.
const FormatVersion = 1

// Defaults of the cluster file.
const (
	DefaultRegion            = "us-east-1"
	DefaultSecurityDirectory = "security"
	DefaultMemoryLimit       = Size(1 << 30)
)

// Role is one of the four jobs of a node.
type Role string

// The roles.
const (
	RoleGateway Role = "gateway"
	RoleIndex   Role = "index"
	RoleStorage Role = "storage"
	RoleControl Role = "control"
)

// AllRoles returns the roles of a node that lists none.
func AllRoles() []Role { return []Role{RoleGateway, RoleIndex, RoleStorage, RoleControl} }

// Cluster is the contents of a cluster file; docs/configuration.md describes each key.
type Cluster struct {
	FormatVersion     int    `toml:"format_version"`
	Region            string `toml:"region,omitempty"`
	SecurityDirectory string `toml:"security_directory,omitempty"`
	MemoryLimit       Size   `toml:"memory_limit,omitempty"`
	ListenHost        string `toml:"listen_host,omitempty"`
	S3                S3     `toml:"s3,omitempty"`
	// SettingValues are the initial run-time settings, by name.
	SettingValues map[string]any `toml:"settings,omitempty"`
	// Development is nil unless fault injection is allowed.
	Development *Development `toml:"development,omitempty"`
	Nodes       []Node       `toml:"nodes"`
}

// S3 configures the S3 listener of every gateway.
type S3 struct {
	CertificateFile string `toml:"certificate_file,omitempty"`
	KeyFile         string `toml:"key_file,omitempty"`
	Domain          string `toml:"domain,omitempty"`
	// MaxConnections limits the client connections of each gateway; the default follows memory_limit.
	MaxConnections uint32 `toml:"max_connections,omitempty"`
	// TrustedProxies are the networks whose X-Forwarded-For names the client.
	TrustedProxies []netip.Prefix `toml:"trusted_proxies,omitempty"`
}

// Scheme returns the URL scheme of the S3 and admin listeners.
func (s S3) Scheme() string {
	if s.CertificateFile != "" {
		return "https"
	}
	return "http"
}

// Development holds what only a development cluster may use.
type Development struct {
	SiteRTT Duration `toml:"site_rtt"`
	// NodeBandwidth limits the bytes per second that a node sends to other nodes. Zero is unlimited.
	NodeBandwidth Size `toml:"node_bandwidth,omitempty"`
}

// Node describes one process.
type Node struct {
	Name           string   `toml:"name"`
	Site           string   `toml:"site"`
	Rack           string   `toml:"rack,omitempty"`
	Machine        string   `toml:"machine,omitempty"`
	Address        string   `toml:"address"`
	S3Address      string   `toml:"s3_address,omitempty"`
	AdminAddress   string   `toml:"admin_address,omitempty"`
	Roles          []Role   `toml:"roles,omitempty"`
	Drives         []string `toml:"drives,omitempty"`
	IndexDirectory string   `toml:"index_directory,omitempty"`
	MemoryLimit    Size     `toml:"memory_limit,omitempty"`
}

// ID returns the node's ID.
func (n *Node) ID() uint32 { return cluster.NodeID(n.Name) }

// HasRole reports whether the node runs role.
func (n *Node) HasRole(role Role) bool { return slices.Contains(n.Roles, role) }

// Complete expands ranges, fills in defaults, resolves relative paths against baseDirectory, and validates c.
func (c *Cluster) Complete(baseDirectory string) error {
	nodes, err := expandNodes(c.Nodes)
	if err != nil {
		return err
	}
	c.Nodes = nodes
	v := &validator{owners: make(map[string]string)}
	resolvePath := func(key string, path *string) {
		v.checkPath(key, *path)
		if filepath.IsAbs(*path) {
			*path = filepath.Clean(*path)
		} else if *path != "" {
			*path = filepath.Join(baseDirectory, *path)
		}
	}
	setDefault(&c.Region, DefaultRegion)
	setDefault(&c.SecurityDirectory, DefaultSecurityDirectory)
	setDefault(&c.MemoryLimit, DefaultMemoryLimit)
	resolvePath("security_directory", &c.SecurityDirectory)
	resolvePath("s3.certificate_file", &c.S3.CertificateFile)
	resolvePath("s3.key_file", &c.S3.KeyFile)
	c.S3.Domain = strings.ToLower(c.S3.Domain)
	for i := range c.Nodes {
		node := &c.Nodes[i]
		setDefault(&node.Machine, node.Name)
		setDefault(&node.MemoryLimit, c.MemoryLimit)
		if node.Roles == nil {
			node.Roles = AllRoles()
		}
		for j, role := range node.Roles {
			node.Roles[j] = Role(strings.ToLower(string(role)))
		}
		for j := range node.Drives {
			resolvePath(fmt.Sprintf("node %q drives[%d]", node.Name, j), &node.Drives[j])
		}
		resolvePath(fmt.Sprintf("node %q index_directory", node.Name), &node.IndexDirectory)
	}
	return c.validate(v)
}

func setDefault[T comparable](field *T, value T) {
	var zero T
	if *field == zero {
		*field = value
	}
}

// FindNode returns the node with the given name.
func (c *Cluster) FindNode(name string) (*Node, error) {
	index := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("the cluster file has no node named %q", name)
	}
	return &c.Nodes[index], nil
}

// SiteNames returns the sites by index. They are sorted, so the order of the nodes is irrelevant.
func (c *Cluster) SiteNames() []string {
	var names []string
	for _, node := range c.Nodes {
		if !slices.Contains(names, node.Site) {
			names = append(names, node.Site)
		}
	}
	slices.Sort(names)
	return names
}

// BuildTopology returns the nodes as the placement package models them.
func (c *Cluster) BuildTopology() placement.Topology {
	siteNames := c.SiteNames()
	topology := placement.Topology{SiteNames: [placement.SiteCount]string(siteNames)}
	for _, node := range c.Nodes {
		topology.Nodes = append(topology.Nodes, placement.Node{
			ID: node.ID(), Name: node.Name, Site: slices.Index(siteNames, node.Site), Rack: node.Rack, Machine: node.Machine,
			Gateway: node.HasRole(RoleGateway), Index: node.HasRole(RoleIndex), Control: node.HasRole(RoleControl),
			DriveCount: len(node.Drives),
		})
	}
	return topology
}

// BuildMapNodes returns the nodes as the cluster map records them.
func (c *Cluster) BuildMapNodes() []*clusterpb.Node {
	siteNames := c.SiteNames()
	nodes := make([]*clusterpb.Node, len(c.Nodes))
	for i, node := range c.Nodes {
		nodes[i] = &clusterpb.Node{
			Id: node.ID(), Name: node.Name, Site: uint32(slices.Index(siteNames, node.Site)), Rack: node.Rack, Machine: node.Machine,
			Address: node.Address, S3Address: node.S3Address, AdminAddress: node.AdminAddress,
			Roles: &clusterpb.Roles{
				Gateway: node.HasRole(RoleGateway), Index: node.HasRole(RoleIndex),
				Storage: node.HasRole(RoleStorage), Control: node.HasRole(RoleControl),
			},
		}
	}
	return nodes
}
