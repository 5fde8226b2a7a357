package client

import (
	"cmp"
	"context"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/rpc"
)

// getRightsMap returns the newest map that the node has from control or from peers. Only its rights are complete.
func (c *Client) getRightsMap() *cluster.Map {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.peerRights, c.Map())
}

// serveRights answers a request with RightsOnly.
func (c *Client) serveRights(ctx context.Context, baseVersion uint64) (response *controlpb.MapResponse, err error) {
	// The age precedes the map, which is then at least as new.
	response = &controlpb.MapResponse{RightsAgeNs: new(int64(c.getRightsAge(time.Now())))}
	m := c.getRightsMap()
	if response.Version = m.Version; m.Version <= baseVersion {
		return response, nil
	}
	update := m.BuildUpdate(baseVersion)
	if !cluster.NeedsSecrets(c.config.Node.Roles) || !control.MayReadSecrets(ctx) {
		cluster.RemoveSecrets(update)
	}
	rights := &clusterpb.MapUpdate{BaseVersion: baseVersion, Version: m.Version, Header: update.Header, LacksSecrets: update.LacksSecrets}
	for _, key := range update.AccessKeys {
		rights.AccessKeys = append(rights.AccessKeys, copyKeyRights(&clusterpb.AccessKey{Id: key.Id}, key))
	}
	for _, bucket := range update.Buckets {
		rights.Buckets = append(rights.Buckets, &clusterpb.Bucket{ModifiedVersion: bucket.ModifiedVersion, Id: bucket.Id, State: bucket.State, Access: bucket.Access})
	}
	response.MapUpdate, err = rights.MarshalVT()
	return response, err
}

// fetchRights returns the changes of rights that nodeID has since baseVersion, and the age of its last check.
func (c *Client) fetchRights(nodeID uint32, baseVersion uint64) (update *clusterpb.MapUpdate, age time.Duration, err error) {
	ctx, cancel := context.WithTimeout(c.lifetime, peerFetchTimeout)
	defer cancel()
	request := &controlpb.MapRequest{ClusterId: c.config.Identity.ClusterID(), BaseVersion: baseVersion, RightsOnly: true}
	response, err := control.GetCachedMapMethod.Call(ctx, c.transport, nodeID, rpc.LaneMetadata, request)
	if err != nil {
		return nil, 0, err
	}
	update, age = &clusterpb.MapUpdate{}, unknownRightsAge
	if response.RightsAgeNs != nil {
		age = max(0, time.Duration(*response.RightsAgeNs))
	}
	return update, age, update.UnmarshalVT(response.MapUpdate)
}

// pollKeySource applies the rights of nodeID to the cached map. That keeps its version, so the next update from control
// repeats them. It returns the age of that node's last check.
func (c *Client) pollKeySource(nodeID uint32) (age time.Duration, _ error) {
	update, age, err := c.fetchRights(nodeID, c.getRightsMap().Version)
	if err == nil {
		err = c.checkSecrets(update)
	}
	if err != nil {
		return 0, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := cmp.Or(c.peerRights, c.Map())
	next, err := buildNextMap(current, update)
	if err == nil && next != current {
		c.peerRights = next
		c.publishMapLocked(c.Map())
	}
	return age, err
}

// pollOtherNode is pollKeySource for a node without secrets, which would gain rights by changing a scope. It sets only Map.Announced.
func (c *Client) pollOtherNode(nodeID uint32) (age time.Duration, _ error) {
	update, age, err := c.fetchRights(nodeID, cmp.Or(c.Map().Announced, c.getRightsMap()).Version)
	if err != nil {
		return 0, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := cmp.Or(c.Map().Announced, c.peerRights, c.Map())
	next, err := buildNextMap(current, update)
	if err == nil && next != current {
		next.Announced = nil
		c.publishMapLocked(copyWithAnnounced(c.Map(), next))
	}
	return age, err
}

// recordControlCheck is recordRightsCheck for an answer of control, which also refutes what other nodes have announced.
func (c *Client) recordControlCheck(startTime time.Time) {
	c.mutex.Lock()
	if m := c.Map(); m.Announced != nil {
		c.publishMapLocked(copyWithAnnounced(m, nil))
	}
	c.mutex.Unlock()
	c.recordRightsCheck(startTime)
}

func copyWithAnnounced(m, announced *cluster.Map) *cluster.Map {
	next := *m
	next.Announced = announced
	return &next
}

// applyPeerRights returns m with the rights of peerMap, which is newer, or m itself if they are the same.
func applyPeerRights(m, peerMap *cluster.Map) *cluster.Map {
	change := &clusterpb.MapUpdate{AccessKeys: findKeyChanges(m, peerMap), Buckets: findBucketAccessChanges(m, peerMap)}
	if m.Settings().GetAllowAnonymousReads() && !peerMap.Settings().GetAllowAnonymousReads() {
		change.Header = m.Header.CloneVT()
		change.Header.Settings.AllowAnonymousReads = false
	}
	if change.SizeVT() == 0 {
		return m
	}
	change.BaseVersion, change.Version = m.Version, m.Version+1
	next, _ := m.Apply(change) // It fails only for another base version.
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
			changed = append(changed, copyKeyRights(key.CloneVT(), peerKey))
		}
	}
	return changed
}

// copyKeyRights returns target with the fields of source that can change while a key is active.
func copyKeyRights(target, source *clusterpb.AccessKey) *clusterpb.AccessKey {
	target.ModifiedVersion, target.Revoked, target.Scopes = source.ModifiedVersion, source.Revoked, source.Scopes
	target.BypassGovernance, target.Policy, target.Role = source.BypassGovernance, source.Policy, source.Role
	target.RevokedSessionVersion, target.RevokedSubjects = source.RevokedSessionVersion, source.RevokedSubjects
	return target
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
