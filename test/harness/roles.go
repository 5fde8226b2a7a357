package harness

import (
	"context"
	"flag"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/placement"
)

// SeparateRoles makes the first nodes of each site of a development cluster gateways, the next ones index and
// control nodes, and the rest storage nodes.
func SeparateRoles(file *config.Cluster, gatewaysPerSite, indexNodesPerSite int) {
	for index := range file.Nodes {
		member := &file.Nodes[index]
		switch indexInSite := index / placement.SiteCount; {
		case indexInSite < gatewaysPerSite:
			member.Roles = []config.Role{config.RoleGateway}
		case indexInSite < gatewaysPerSite+indexNodesPerSite:
			member.Roles = []config.Role{config.RoleIndex, config.RoleControl}
		default:
			member.Roles = []config.Role{config.RoleStorage}
		}
		if !member.HasRole(config.RoleGateway) {
			member.S3Address = ""
		}
		if !member.HasRole(config.RoleIndex) {
			member.IndexDirectory = ""
		}
		if !member.HasRole(config.RoleStorage) {
			member.Drives = nil
		}
	}
}

// RoleOptions describes a cluster with one process per role and machine. NodesPerSite counts only the storage nodes.
type RoleOptions struct {
	devcluster.Options
	GatewaysPerSite, IndexNodesPerSite int
}

// AddFlags defines the flags that set o.
func (o *RoleOptions) AddFlags(gatewaysPerSite, indexNodesPerSite, storageNodesPerSite, drivesPerNode int) {
	AddFlags(&o.Options, storageNodesPerSite, drivesPerNode)
	flag.Lookup("nodes-per-site").Usage = "storage processes per site"
	flag.IntVar(&o.GatewaysPerSite, "gateways-per-site", gatewaysPerSite, "gateway processes per site")
	flag.IntVar(&o.IndexNodesPerSite, "index-nodes-per-site", indexNodesPerSite, "processes per site with the index and control roles")
}

// RunCluster starts the cluster, calls scenario and stops the cluster.
func (o *RoleOptions) RunCluster(ctx context.Context, scenario func(*Cluster) error) error {
	layout := o.Layout
	layout.NodesPerSite += o.GatewaysPerSite + o.IndexNodesPerSite
	file, err := layout.BuildConfig()
	if err != nil {
		return err
	}
	SeparateRoles(file, o.GatewaysPerSite, o.IndexNodesPerSite)
	processorCounts := map[config.Role]int{config.RoleGateway: 4, config.RoleIndex: 4, config.RoleStorage: 2}
	o.ProcessorCounts = map[string]int{}
	for _, member := range file.Nodes {
		o.ProcessorCounts[member.Name] = processorCounts[member.Roles[0]]
	}
	if err := WriteConfig(o.DataDirectory, file); err != nil {
		return err
	}
	return RunCluster(ctx, o.Options, scenario)
}
