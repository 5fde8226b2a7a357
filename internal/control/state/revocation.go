package state

import (
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// revokeKeys has no condition, unlike a change of the map, so the holder of a stolen key cannot delay it with conflicting changes.
func (m *Machine) revokeKeys(writer Writer, revocation *controlpb.Revocation) error {
	change := new(clusterpb.MapUpdate)
	for _, id := range slices.Sorted(maps.Keys(m.workingMap.AccessKeys)) {
		key := m.workingMap.AccessKeys[id]
		if !key.Revoked && (id == revocation.AccessKeyId || key.CreatedMs >= revocation.CreatedSinceMs) {
			change.AccessKeys = append(change.AccessKeys, CopyAsRevoked(key))
		}
	}
	return m.storeMapChange(writer, change)
}

// CopyAsRevoked returns the revoked form of key. It has no scopes or policy, which would count toward the limit of the map.
func CopyAsRevoked(key *clusterpb.AccessKey) *clusterpb.AccessKey {
	revoked := key.CloneVT()
	revoked.Revoked, revoked.Scopes, revoked.Policy, revoked.Role, revoked.RevokedSubjects = true, nil, "", nil, nil
	return revoked
}
