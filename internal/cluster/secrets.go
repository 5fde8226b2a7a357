package cluster

import (
	"crypto/sha256"
	"crypto/subtle"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// NeedsSecrets reports whether a node with roles verifies signatures or manages access keys.
func NeedsSecrets(roles *clusterpb.Roles) bool { return roles.GetGateway() || roles.GetControl() }

// RemoveSecrets prepares an update from BuildUpdate for a node that gets no secrets. An administrator's
// key keeps a digest, with which the node authenticates operators. Any other key appears as revoked.
func RemoveSecrets(update *clusterpb.MapUpdate) {
	update.LacksSecrets = true
	for i, key := range update.AccessKeys {
		redacted := &clusterpb.AccessKey{
			ModifiedVersion: key.ModifiedVersion, Id: key.Id, Admin: key.Admin, ReadOnlyAdmin: key.ReadOnlyAdmin,
			Revoked: key.Revoked || !key.Admin && !key.ReadOnlyAdmin,
		}
		if !redacted.Revoked {
			redacted.SecretDigest = getSecretDigest(key)
		}
		update.AccessKeys[i] = redacted
	}
}

// MatchesSecret reports, in constant time, whether secret is that of key. It also works after RemoveSecrets.
func MatchesSecret(key *clusterpb.AccessKey, secret string) bool {
	digest := sha256.Sum256([]byte(secret))
	return subtle.ConstantTimeCompare(digest[:], getSecretDigest(key)) == 1
}

func getSecretDigest(key *clusterpb.AccessKey) []byte {
	if len(key.SecretDigest) > 0 {
		return key.SecretDigest
	}
	digest := sha256.Sum256([]byte(key.Secret))
	return digest[:]
}
