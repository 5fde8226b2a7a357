package restore

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/metadatarecovery/backup"
)

// mergeKeyRings adds every cluster key on the data drives to restored, because objects may use keys whose commits are
// lost. For the same reason, it activates the newest master key that wraps one of them.
func (r *restoration) mergeKeyRings(ctx context.Context, h *history, restored *clusterpb.MapUpdate) error {
	found, err := r.findClusterKeys(ctx, h)
	if err != nil {
		return fmt.Errorf("read the key rings: %w", err)
	}
	ring := keyring.Merge(restored.KeyRing, found...)
	if len(ring.Keys) == 0 {
		return nil
	}
	restored.KeyRing = ring
	file := r.config.Cipher.GetKeyFiles().MasterKey
	for _, key := range ring.Keys {
		masterKeyID := encryption.KeyID(key.MasterKeyId)
		if _, err := file.UnwrapClusterKey(encryption.KeyID(key.Id), key.WrappedKey); err != nil {
			if !key.IsLost && r.request.ReplacementKey == nil {
				return fmt.Errorf("%w; %s", err, wrongKeyRemedy)
			}
			key.IsLost = true
			continue
		}
		key.IsLost = false
		if slices.Contains((&cluster.Map{MasterKey: restored.MasterKey}).SelectSuccessorKeys(file.ListIDs()), key.MasterKeyId) {
			if restored.MasterKey, err = keyring.DescribeMasterKey(file, masterKeyID); err != nil {
				return err
			}
		}
	}
	return nil
}

// findClusterKeys reads the archived rings. One expires only after a checkpoint of control has archived its keys again.
func (r *restoration) findClusterKeys(ctx context.Context, h *history) (keys []*clusterpb.ClusterKey, err error) {
	var mutex sync.Mutex
	err = visitExtents(ctx, h.inventory, cluster.CatalogExtent, func(ctx context.Context, shards []drive.Shard) error {
		found, err := backup.ReadClusterKeys(ctx, drive.NewClient(r.config.Transport), shards)
		mutex.Lock()
		defer mutex.Unlock()
		keys = append(keys, found...)
		return err
	})
	return keys, err
}
