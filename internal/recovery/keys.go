package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/replication"
)

func (r *restoration) discardSecretRow(rowKey []byte, cause error) {
	r.secretErr = cmp.Or(r.secretErr, cause)
	if state.IsAccessKeyRow(rowKey) {
		r.response.LostAccessKeyCount++
	}
}

// checkLostSecret returns cause, which may be nil, with its remedy, unless the operator has accepted such a loss.
func (r *restoration) checkLostSecret(cause error) error {
	if cause == nil || r.request.ReplacementKey != nil {
		return nil
	}
	return fmt.Errorf("%w; copy the right file to the running control nodes and repeat the recovery. If no copy exists, add --discard-access-keys; "+
		"the objects of a lost master-key.json are then unreadable", cause)
}

// checkKeyFiles returns the refusals of finishControl that a wrong key file causes. It restores nothing.
func (r *restoration) checkKeyFiles(ctx context.Context, spec replication.RestoreSpec) error {
	var encoded []byte // Each row is a MapUpdate with one entity.
	if err := spec.ScanRows(state.GetMapSpan(), func(_, value []byte) { encoded = append(encoded, value...) }); err != nil {
		return err
	}
	restored := &clusterpb.MapUpdate{}
	if err := cmp.Or(r.checkLostSecret(r.secretErr), restored.UnmarshalVT(encoded)); err != nil {
		return err
	}
	return r.mergeKeyRings(ctx, restored)
}

// mergeKeyRings adds every cluster key on the data drives to restored, because objects may use keys whose commits are lost or
// belong to a discarded history. For the same reason, it activates the newest master key that wraps one of them.
func (r *restoration) mergeKeyRings(ctx context.Context, restored *clusterpb.MapUpdate) error {
	found, err := backup.FindClusterKeys(ctx, drive.NewClient(r.config.Transport), r.inventory)
	if err != nil {
		return err
	}
	ring := keyring.Merge(restored.KeyRing, found...)
	if len(ring.Keys) == 0 {
		return nil
	}
	restored.KeyRing = ring
	file := r.config.Cipher.GetMasterKey()
	for _, key := range ring.Keys {
		_, err := file.UnwrapClusterKey(encryption.KeyID(key.Id), key.WrappedKey)
		if err := r.checkLostSecret(err); err != nil && !key.IsLost {
			return err
		}
		key.IsLost = err != nil
		if !key.IsLost && slices.Contains((&cluster.Map{MasterKey: restored.MasterKey}).SelectSuccessorKeys(file.ListIDs()), key.MasterKeyId) {
			if restored.MasterKey, err = keyring.DescribeMasterKey(file, encryption.KeyID(key.MasterKeyId)); err != nil {
				return err
			}
		}
	}
	return keyring.EncryptSecrets(restored.AccessKeys, restored.MasterKey)
}
