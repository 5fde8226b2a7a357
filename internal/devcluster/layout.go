package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/placement"
)

// Defaults of Layout.
const (
	DefaultBasePort      = 9000
	DefaultNodesPerSite  = 4
	DefaultDrivesPerNode = 3
)

// Layout describes a cluster on one machine. A zero field selects the default for a new cluster,
// and the stored value for an existing one.
type Layout struct {
	// BasePort precedes the cluster's ports: N nodes use the next 3N, the S3 ports first.
	BasePort      int
	NodesPerSite  int
	DrivesPerNode int
	// IndexCells adds nodes with only the index role until the cluster has that many cells.
	IndexCells int
	SiteRTT    *time.Duration
	// NodeBandwidth is in bytes per second; zero removes the limit.
	NodeBandwidth *config.Size
	MemoryLimit   config.Size
	// CertificateFile and KeyFile are absolute paths that enable HTTPS. The certificate must be
	// valid for 127.0.0.1.
	CertificateFile, KeyFile string
	// Settings are run-time settings by name, in the syntax of the cluster file.
	Settings map[string]string
}

// BuildConfig returns the cluster file of a new cluster, with relative paths. Consecutive nodes
// are in different sites.
func (l Layout) BuildConfig() (*config.Cluster, error) {
	nodesPerSite, drivesPerNode := cmp.Or(l.NodesPerSite, DefaultNodesPerSite), cmp.Or(l.DrivesPerNode, DefaultDrivesPerNode)
	const maxCount = 1000
	if min(nodesPerSite, drivesPerNode, l.IndexCells) < 0 || max(nodesPerSite, drivesPerNode, l.IndexCells) > maxCount {
		return nil, fmt.Errorf("%d nodes per site, %d drives per node and %d index cells requested, expected each from 1 to %d",
			nodesPerSite, drivesPerNode, l.IndexCells, maxCount)
	}
	file := &config.Cluster{FormatVersion: config.FormatVersion, S3: config.S3{Domain: "localhost"}}
	var indexNodes []placement.Node
	for number := 1; number <= nodesPerSite || len(placement.FormCells(indexNodes, 0)) < l.IndexCells; number++ {
		for site := range placement.SiteCount {
			name := fmt.Sprintf("site%d-node%d", site+1, number)
			node := config.Node{Name: name, Site: fmt.Sprintf("site%d", site+1), IndexDirectory: filepath.Join(name, "index")}
			if number > nodesPerSite {
				node.Roles = []config.Role{config.RoleIndex}
			} else {
				for drive := range drivesPerNode {
					node.Drives = append(node.Drives, filepath.Join(name, fmt.Sprintf("drive%d", drive+1)))
				}
			}
			file.Nodes = append(file.Nodes, node)
			indexNodes = append(indexNodes, placement.Node{ID: node.ID(), Name: name, Site: site, Index: true})
		}
	}
	l.BasePort = cmp.Or(l.BasePort, DefaultBasePort)
	return file, l.applyAdjustableFields(file)
}

// applyAdjustableFields applies the fields that may differ from one start to the next.
func (l Layout) applyAdjustableFields(file *config.Cluster) error {
	nodeCount := len(file.Nodes)
	if l.BasePort < 0 || l.BasePort > math.MaxUint16-3*nodeCount {
		return fmt.Errorf("base port is %d, expected 1 to %d for %d nodes", l.BasePort, math.MaxUint16-3*nodeCount, nodeCount)
	}
	if l.BasePort != 0 {
		for i := range file.Nodes {
			formatAddress := func(block int) string { return fmt.Sprintf("127.0.0.1:%d", l.BasePort+1+block*nodeCount+i) }
			node := &file.Nodes[i]
			if node.Roles == nil || node.HasRole(config.RoleGateway) {
				node.S3Address = formatAddress(0)
			}
			node.Address, node.AdminAddress = formatAddress(1), formatAddress(2)
		}
	}
	file.Development = cmp.Or(file.Development, new(config.Development))
	if l.SiteRTT != nil {
		file.Development.SiteRTT.Duration = *l.SiteRTT
	}
	if l.NodeBandwidth != nil {
		file.Development.NodeBandwidth = *l.NodeBandwidth
	}
	if l.CertificateFile != "" {
		file.S3.CertificateFile, file.S3.KeyFile = l.CertificateFile, l.KeyFile
	}
	file.MemoryLimit = cmp.Or(l.MemoryLimit, file.MemoryLimit)
	for name, value := range l.Settings {
		if file.SettingValues == nil {
			file.SettingValues = make(map[string]any)
		}
		file.SettingValues[name] = value
	}
	return nil
}

// checkTopology refuses a layout that asks for other nodes or drives than an existing cluster has.
func (l Layout) checkTopology(file *config.Cluster, path string) error {
	storageNodeCount, driveCount := 0, 0
	for _, node := range file.Nodes {
		if len(node.Drives) > 0 {
			storageNodeCount++
			driveCount = max(driveCount, len(node.Drives))
		}
	}
	nodesPerSite := storageNodeCount / placement.SiteCount
	l.NodesPerSite, l.DrivesPerNode = cmp.Or(l.NodesPerSite, nodesPerSite), cmp.Or(l.DrivesPerNode, driveCount)
	requested, err := l.BuildConfig()
	if err != nil {
		return err
	}
	if l.NodesPerSite != nodesPerSite || l.DrivesPerNode != driveCount || len(requested.Nodes) > len(file.Nodes) {
		return fmt.Errorf("%s describes %d nodes, of which %d per site have %d drives each, which the flags contradict; "+
			"omit them, or use another data directory", path, len(file.Nodes), nodesPerSite, driveCount)
	}
	return nil
}

// prepareConfig creates or updates the cluster file at path, and returns its completed contents.
func (l Layout) prepareConfig(path string) (*config.Cluster, error) {
	var file *config.Cluster
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = l.BuildConfig()
	} else if err == nil {
		if file, err = config.Decode(contents); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if err = l.checkTopology(file, path); err == nil {
			err = l.applyAdjustableFields(file)
		}
	}
	if err != nil {
		return nil, err
	}
	if contents, err = file.Encode(); err != nil {
		return nil, err
	}
	completed, err := config.Parse(contents, filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	return completed, pki.WriteSecretFile(path, contents)
}
