package harness

import (
	"github.com/tristore/tristore/internal/config"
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
