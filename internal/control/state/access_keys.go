package state

import (
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

// MaxActiveKeys limits the access keys that are not revoked, because every node caches them.
const MaxActiveKeys = 10_000

// maxScopeBytes limits the encoded scopes, policies, roles and revoked subjects of all access keys. With maxBucketBytes and its reserve, it leaves 8.8 MiB of the map's
// message for the keys' other fields and the topology.
const maxScopeBytes = 20 << 20

// revokedSubjectBytes bounds an encoded RevokedSubject.
const revokedSubjectBytes = 23

// checkRequester rejects a change whose requester's key was revoked after the change was built.
func checkRequester(current *cluster.Map, requesterKeyID string) *controlpb.Result {
	if requesterKeyID != "" && !current.IsKeyActive(requesterKeyID) {
		return reject(controlpb.Result_MAP_CONFLICT, "access key %s is revoked", requesterKeyID)
	}
	return nil
}

// CountActiveKeys returns the number of access keys that are not revoked.
func CountActiveKeys(m *cluster.Map) int {
	activeCount := 0
	for _, key := range m.AccessKeys {
		if !key.Revoked {
			activeCount++
		}
	}
	return activeCount
}

// checkKeyCount rejects an administrator's new key if concurrent changes have reached MaxActiveKeys since it was built.
func checkKeyCount(current *cluster.Map, change *clusterpb.MapUpdate) *controlpb.Result {
	isNew := func(key *clusterpb.AccessKey) bool { return current.AccessKeys[key.Id] == nil }
	if change.RequesterKeyId != "" && slices.ContainsFunc(change.AccessKeys, isNew) && CountActiveKeys(current) >= MaxActiveKeys {
		return reject(controlpb.Result_MAP_CONFLICT, "the cluster has %d active keys", MaxActiveKeys)
	}
	return nil
}

// CheckScopeBytes returns an error if changed adds bytes to the scopes of current beyond their limit.
func CheckScopeBytes(current *cluster.Map, changed []*clusterpb.AccessKey) error {
	addedBytes := 0
	for _, next := range changed {
		addedBytes += countScopeBytes(next) - countScopeBytes(current.AccessKeys[next.Id])
	}
	if addedBytes <= 0 {
		return nil
	}
	totalBytes := addedBytes
	for _, key := range current.AccessKeys {
		totalBytes += countScopeBytes(key)
	}
	if totalBytes > maxScopeBytes {
		return fmt.Errorf("the scopes of all access keys, with the policies and roles, would have %d bytes, and the limit is %d", totalBytes, maxScopeBytes)
	}
	return nil
}

// checkScopes repeats the requester's CheckScopeBytes, which concurrent changes can have outdated.
func checkScopes(current *cluster.Map, changed []*clusterpb.AccessKey) *controlpb.Result {
	if err := CheckScopeBytes(current, changed); err != nil && current.StoredVersion() >= release.Release040 {
		return reject(controlpb.Result_INVALID, "%v", err)
	}
	return nil
}

func countScopeBytes(key *clusterpb.AccessKey) (byteCount int) {
	for _, scope := range key.GetScopes() {
		byteCount += scope.SizeVT()
	}
	return byteCount + len(key.GetPolicy()) + key.GetRole().SizeVT() + revokedSubjectBytes*len(key.GetRevokedSubjects())
}
