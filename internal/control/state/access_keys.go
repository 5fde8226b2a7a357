package state

import (
	"fmt"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

// maxScopeBytes limits the encoded scopes of all access keys. With maxBucketBytes, it leaves 12 MiB of the map's
// message for the keys' other fields and the topology.
const maxScopeBytes = 20 << 20

// checkRequester rejects a change whose requester's key was revoked after the change was built.
func checkRequester(current *cluster.Map, requesterKeyID string) *controlpb.Result {
	if requesterKeyID != "" && !current.IsKeyActive(requesterKeyID) {
		return reject(controlpb.Result_MAP_CONFLICT, "access key %s is revoked", requesterKeyID)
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
		return fmt.Errorf("the scopes of all access keys would have %d bytes, and the limit is %d", totalBytes, maxScopeBytes)
	}
	return nil
}

// checkScopes repeats the requester's CheckScopeBytes, which concurrent changes can have outdated.
func checkScopes(current *cluster.Map, changed []*clusterpb.AccessKey) *controlpb.Result {
	if err := CheckScopeBytes(current, changed); err != nil && current.Supports(release.Release040) {
		return reject(controlpb.Result_INVALID, "%v", err)
	}
	return nil
}

func countScopeBytes(key *clusterpb.AccessKey) (byteCount int) {
	for _, scope := range key.GetScopes() {
		byteCount += scope.SizeVT()
	}
	return byteCount
}
