package keyring

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
)

func makeSecretLabel(key *clusterpb.AccessKey) []byte { return []byte("secret of " + key.Id) }

// EncryptSecrets replaces each of keys that has a secret in clear text by an encrypted copy, unless masterKey is nil.
func EncryptSecrets(keys []*clusterpb.AccessKey, masterKey *clusterpb.MasterKey) (err error) {
	for index, key := range keys {
		if masterKey == nil || key.Secret == "" {
			continue
		}
		encrypted := key.CloneVT()
		encrypted.Secret = ""
		encrypted.SecretDigest = cluster.GetSecretDigest(key)
		encrypted.WrappedSecret, err = encryption.Wrap(encryption.KeyID(masterKey.Id), masterKey.WrappingKey, makeSecretLabel(key), []byte(key.Secret))
		if err != nil {
			return err
		}
		keys[index] = encrypted
	}
	return nil
}
