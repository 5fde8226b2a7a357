package client

import (
	"fmt"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/rpc"
)

// Authorize implements rpc.Config.Authorize.
//
// A node's roles come from its certificate, which only the holder of the authority's key can issue, and
// never from what the node says about itself. The map withdraws authority: that of a removed node, of a
// replaced certificate, and of a binary that cannot run at the cluster version. Every node applies a
// withdrawal from the moment at which it has that map, and the control leader from the commit.
func (c *Client) Authorize(peer rpc.Identity, callers rpc.Callers) error {
	if peer.NodeID == pki.AdminNodeID {
		return nil
	}
	if err := control.CheckMembership(c.getWithdrawals(), peer); err != nil {
		return err
	}
	if callers&(rpc.AnyNode|c.FindGrantedRoles(c.getNewestMap(), peer)) == 0 {
		return fmt.Errorf("node %d lacks %v: %w", peer.NodeID, callers, control.ErrForbidden)
	}
	return nil
}

// SetLocalReplica sets the function that returns the map of the node's control replica.
func (c *Client) SetLocalReplica(readMap func() *cluster.Map) { c.readReplicaMap.Store(&readMap) }

// getNewestMap returns the cached map or, if it is newer, that of the local control replica. A voter
// therefore knows of withdrawals after a restart, before any leader has answered.
func (c *Client) getNewestMap() *cluster.Map {
	m := c.Map()
	if readMap := c.readReplicaMap.Load(); readMap != nil {
		if replicated := (*readMap)(); replicated.Version > m.Version {
			return replicated
		}
	}
	return m
}

// getWithdrawals returns the newest map or, until the node has received one, the withdrawals that it has stored, if those are newer.
func (c *Client) getWithdrawals() *cluster.Map {
	m := c.getNewestMap()
	if c.Map().Version == 0 && c.storedWithdrawals.Version > m.Version {
		return c.storedWithdrawals
	}
	return m
}

// FindGrantedRoles returns the roles in the peer's certificate. One of an earlier release has none, and
// grants those with which its node is registered or, failing that, listed in the local cluster file.
func (c *Client) FindGrantedRoles(m *cluster.Map, peer rpc.Identity) rpc.Callers {
	if len(peer.Certificate.Roles) > 0 {
		return rpc.ParseRoles(peer.Certificate.Roles)
	}
	if node := m.Nodes[peer.NodeID]; node != nil {
		return control.ConvertRoles(node.Roles)
	}
	return control.ConvertRoles(c.seeds[peer.NodeID].GetRoles())
}
