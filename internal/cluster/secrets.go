package cluster

import (
	"crypto/sha256"
	"crypto/subtle"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// NeedsSecrets reports whether a node with roles verifies signatures or manages access keys.
func NeedsSecrets(roles *clusterpb.Roles) bool { return roles.GetGateway() || roles.GetControl() }

// ListKeyHolders returns the nodes that must hold the master key, by name: those that need secrets and are not removed.
func (m *Map) ListKeyHolders() (holders []*clusterpb.Node) {
	for _, node := range m.Nodes {
		if NeedsSecrets(node.Roles) && node.State != clusterpb.Node_REMOVED {
			holders = append(holders, node)
		}
	}
	slices.SortFunc(holders, func(a, b *clusterpb.Node) int { return strings.Compare(a.Name, b.Name) })
	return holders
}

// SelectSuccessorKeys takes the IDs of a master key and its predecessors, newest first. It returns those that may
// replace the active key, because they hold it.
func (m *Map) SelectSuccessorKeys(keyIDs []uint64) []uint64 {
	if m.MasterKey == nil {
		return keyIDs
	}
	return keyIDs[:max(slices.Index(keyIDs, m.MasterKey.Id), 0)]
}

// IsEncrypted reports whether new objects must be encrypted.
func (m *Map) IsEncrypted() bool { return len(m.KeyRing.GetKeys()) > 0 }

// RemoveSecrets prepares an update from BuildUpdate for a node that gets no secrets. An administrator's
// key keeps a digest, with which the node authenticates operators. Any other key appears as revoked.
func RemoveSecrets(update *clusterpb.MapUpdate) {
	update.LacksSecrets = true
	update.KeyRing = update.KeyRing.CloneVT()
	for _, key := range update.KeyRing.GetKeys() { // Health needs the rest.
		key.WrappedKey = nil
	}
	if update.MasterKey != nil {
		update.MasterKey = &clusterpb.MasterKey{ModifiedVersion: update.MasterKey.ModifiedVersion, Id: update.MasterKey.Id}
	}
	for i, key := range update.AccessKeys {
		redacted := &clusterpb.AccessKey{
			ModifiedVersion: key.ModifiedVersion, Id: key.Id, Admin: key.Admin, ReadOnlyAdmin: key.ReadOnlyAdmin,
			Revoked: key.Revoked || !key.Admin && !key.ReadOnlyAdmin,
		}
		if !redacted.Revoked {
			redacted.SecretDigest = GetSecretDigest(key)
		}
		update.AccessKeys[i] = redacted
	}
}

// CanSign reports whether the row key is an access key, whose secret signs requests.
func CanSign(key *clusterpb.AccessKey) bool { return key.Role == nil && key.Destination == nil }

// MatchesSecret reports, in constant time, whether secret is that of key. It also works after RemoveSecrets.
func MatchesSecret(key *clusterpb.AccessKey, secret string) bool {
	digest := sha256.Sum256([]byte(secret))
	return subtle.ConstantTimeCompare(digest[:], GetSecretDigest(key)) == 1
}

// GetSecretDigest returns the SHA-256 of the secret of key, which may be encrypted or removed.
func GetSecretDigest(key *clusterpb.AccessKey) []byte {
	if key.Secret == "" && len(key.SecretDigest) > 0 {
		return key.SecretDigest
	}
	digest := sha256.Sum256([]byte(key.Secret))
	return digest[:]
}
