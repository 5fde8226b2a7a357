package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

const (
	keyPollInterval = time.Second
	// keyPollDelay is the time without a heartbeat before the first poll, so that an election causes none.
	keyPollDelay = 5 * time.Second
)

// keyPoller selects the peers from which a node without control learns of revocations, changed scopes and policies.
// If control itself is down, no peer has such a change, and the node keeps serving with its keys.
type keyPoller struct {
	disconnectedDuration time.Duration
	// queue holds the nodes that the current round has not polled, in random order.
	queue []uint32
}

func (c *Client) runKeyPolls() {
	var poller keyPoller
	for timing.Sleep(c.lifetime, keyPollInterval) {
		if nodeID := poller.choosePeer(c); nodeID != 0 {
			c.goroutines.Go(func() { c.pollKeyChanges(nodeID) })
		}
	}
}

// choosePeer returns the node to poll in this keyPollInterval, or zero.
func (p *keyPoller) choosePeer(c *Client) uint32 {
	if c.HeartbeatError() == nil || c.Refusal() != nil {
		*p = keyPoller{}
		return 0
	}
	if p.disconnectedDuration += keyPollInterval; p.disconnectedDuration < keyPollDelay {
		return 0
	}
	if len(p.queue) == 0 {
		p.queue = listKeySources(c.Map())
		rand.Shuffle(len(p.queue), func(i, j int) { p.queue[i], p.queue[j] = p.queue[j], p.queue[i] })
	}
	for len(p.queue) > 0 {
		nodeID := p.queue[0]
		if p.queue = p.queue[1:]; nodeID != c.config.Node.Id && c.transport.IsReachable(nodeID) {
			return nodeID
		}
	}
	return 0
}

// listKeySources returns the nodes that hold every secret key. Any other node would gain rights by changing a scope.
func listKeySources(m *cluster.Map) (nodeIDs []uint32) {
	for _, node := range m.Nodes {
		if node.State != clusterpb.Node_REMOVED && (node.Roles.GetGateway() || node.Roles.GetControl()) {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	return nodeIDs
}

// pollKeyChanges applies the changes of rights in the map of nodeID to the cached map. That keeps its version, so
// the next update from control repeats them. The peer's whole map is of no use, because it may lack the secrets.
func (c *Client) pollKeyChanges(nodeID uint32) {
	ctx, cancel := context.WithTimeout(c.lifetime, peerFetchTimeout)
	defer cancel()
	update := &clusterpb.MapUpdate{}
	response, err := control.GetCachedMapMethod.Call(ctx, c.transport, nodeID, rpc.LaneMetadata, c.buildMapRequest())
	if err == nil {
		err = update.UnmarshalVT(response.MapUpdate)
	}
	if err != nil {
		c.logger.Debug("fetch the access keys from a peer", "peer", nodeID, "error", err)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if next := applyPeerRights(c.Map(), update); next != nil {
		c.publishMapLocked(next)
	}
}

// applyPeerRights returns m with the newer rights of update, or nil if there are none.
func applyPeerRights(m *cluster.Map, update *clusterpb.MapUpdate) *cluster.Map {
	peerMap, err := m.Apply(update)
	if err != nil || peerMap == m {
		return nil
	}
	change := &clusterpb.MapUpdate{AccessKeys: findKeyChanges(m, peerMap), Buckets: findBucketAccessChanges(m, peerMap)}
	if m.Settings().GetAllowAnonymousReads() && !peerMap.Settings().GetAllowAnonymousReads() {
		change.Header = m.Header.CloneVT()
		change.Header.Settings.AllowAnonymousReads = false
	}
	if change.SizeVT() == 0 {
		return nil
	}
	change.BaseVersion, change.Version = m.Version, m.Version+1
	next, err := m.Apply(change)
	if err != nil {
		return nil
	}
	next.Version = m.Version
	return next
}

// findKeyChanges returns the valid keys of m that peerMap has revoked or modified. It takes only the revocations
// and the rights from peerMap, so that a peer can neither add a key nor restore one.
func findKeyChanges(m, peerMap *cluster.Map) (changed []*clusterpb.AccessKey) {
	for id, key := range m.AccessKeys {
		peerKey := peerMap.AccessKeys[id]
		if peerKey == nil { // Its tombstone was dropped.
			peerKey = &clusterpb.AccessKey{ModifiedVersion: peerMap.Version, Revoked: true}
		}
		if !key.Revoked && peerKey.ModifiedVersion > key.ModifiedVersion {
			next := key.CloneVT()
			next.ModifiedVersion, next.Revoked, next.Scopes = peerKey.ModifiedVersion, peerKey.Revoked, peerKey.Scopes
			next.BypassGovernance, next.Policy, next.Role = peerKey.BypassGovernance, peerKey.Policy, peerKey.Role
			next.RevokedSessionVersion, next.RevokedSubjects = peerKey.RevokedSessionVersion, peerKey.RevokedSubjects
			changed = append(changed, next)
		}
	}
	return changed
}

// findBucketAccessChanges keeps the ModifiedVersion of each bucket, because its other fields can be outdated.
func findBucketAccessChanges(m, peerMap *cluster.Map) (changed []*clusterpb.Bucket) {
	for id, bucket := range m.Buckets {
		if access := peerMap.Buckets[id].GetAccess(); access.GetVersion() > bucket.Access.GetVersion() {
			next := bucket.CloneVT()
			next.Access = access
			changed = append(changed, next)
		}
	}
	return changed
}
