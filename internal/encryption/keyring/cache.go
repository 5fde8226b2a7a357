package keyring

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/flow"
)

// mapTimeout bounds the wait of a request for a map with its key.
const mapTimeout = 10 * time.Second

// Cache unwraps the keys of the map for a gateway, each once. It is safe for concurrent use.
type Cache struct {
	Source       cluster.Source
	GetMasterKey func() *encryption.MasterKey

	clusterKeys sync.Map // From encryption.KeyID to *encryption.ClusterKey.
	secrets     sync.Map // From the SecretDigest of an access key, as a string, to its secret.
}

// WaitForWriteKey returns the key for a new envelope, or nil if the cluster does not encrypt yet.
func (c *Cache) WaitForWriteKey(ctx context.Context) (*encryption.ClusterKey, error) {
	if key, isDecided, err := c.findWriteKey(); isDecided {
		return key, err
	}
	ctx, cancel := context.WithTimeout(ctx, mapTimeout)
	defer cancel()
	for {
		mapChanged := c.Source.MapChanged()
		if key, isDecided, err := c.findWriteKey(); isDecided {
			return key, err
		}
		select {
		case <-mapChanged:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: the gateway has no usable cluster key yet: %w", flow.ErrControlUnavailable, ctx.Err())
		}
	}
}

func (c *Cache) findWriteKey() (key *encryption.ClusterKey, isDecided bool, err error) {
	clusterMap := c.Source.Map()
	wrapped := FindWriteKey(clusterMap)
	if wrapped == nil && clusterMap.IsEncrypted() && clusterMap.MasterKey == nil {
		return nil, true, fmt.Errorf("%w: the key ring has no usable key, and no master key is active", flow.ErrMasterKeyWrong)
	}
	if wrapped == nil {
		return nil, clusterMap.Version > 0 && !clusterMap.IsEncrypted(), nil
	}
	key, err = c.unwrapKey(wrapped)
	return key, true, err
}

// OpenEnvelope opens an envelope of any key of the ring.
func (c *Cache) OpenEnvelope(ctx context.Context, envelope []byte) (dataKey *encryption.DataKey, attachment []byte, err error) {
	id, err := encryption.ParseEnvelopeKeyID(envelope)
	if err != nil {
		return nil, nil, err
	}
	wrapped := findKey(c.Source.Map().KeyRing, id)
	if wrapped == nil { // Its writer may have had a newer map.
		ctx, cancel := context.WithTimeout(ctx, mapTimeout)
		defer cancel()
		clusterMap, err := c.Source.RefreshMap(ctx)
		if err != nil {
			return nil, nil, fmt.Errorf("%w: find cluster key %v: %w", flow.ErrControlUnavailable, id, err)
		}
		if wrapped = findKey(clusterMap.KeyRing, id); wrapped == nil {
			return nil, nil, fmt.Errorf("the key ring lacks cluster key %v", id)
		}
	}
	key, err := c.unwrapKey(wrapped)
	if err != nil {
		return nil, nil, err
	}
	return key.OpenEnvelope(envelope)
}

func (c *Cache) unwrapKey(wrapped *clusterpb.ClusterKey) (*encryption.ClusterKey, error) {
	id := encryption.KeyID(wrapped.Id)
	if cached, found := c.clusterKeys.Load(id); found {
		return cached.(*encryption.ClusterKey), nil
	}
	key, err := c.GetMasterKey().UnwrapClusterKey(id, wrapped.WrappedKey)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", flow.ErrMasterKeyWrong, err)
	}
	c.clusterKeys.Store(id, key)
	return key, nil
}

// DecryptSecret returns the secret of key, whether or not it is encrypted.
func (c *Cache) DecryptSecret(key *clusterpb.AccessKey) (string, error) {
	if key.Secret != "" || len(key.WrappedSecret) == 0 {
		return key.Secret, nil
	}
	if cached, found := c.secrets.Load(string(key.SecretDigest)); found {
		return cached.(string), nil
	}
	secret, err := c.GetMasterKey().Unwrap(makeSecretLabel(key), key.WrappedSecret)
	if err != nil {
		return "", fmt.Errorf("%w: the secret of access key %s: %w", flow.ErrMasterKeyWrong, key.Id, err)
	}
	c.secrets.Store(string(key.SecretDigest), string(secret))
	return string(secret), nil
}
