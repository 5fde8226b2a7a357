package server

import (
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/timing"
)

// The steps of a new cluster key.
const (
	FaultBeforeKeyArchive fault.Point = "key_ring.before_archive"
	FaultAfterKeyArchive  fault.Point = "key_ring.after_archive"
)

const maxKeyRingRetryInterval = 2 * time.Second

// runKeyRing keeps a cluster key under the active master key, and the secrets of access keys encrypted.
func (l *leader) runKeyRing(ctx context.Context) {
	for retryInterval := control.RetryInterval; ctx.Err() == nil; {
		mapChanged := l.config.Client.MapChanged()
		change, err := l.planKeyChange(ctx, l.getMap())
		switch {
		case err == nil && change == nil:
			select {
			case <-mapChanged:
			case <-ctx.Done():
			}
		case err != nil:
			l.logger.Debug("a change of the key ring will be repeated", "error", err)
			timing.WaitForWakeup(ctx, retryInterval, mapChanged)
			retryInterval = min(2*retryInterval, maxKeyRingRetryInterval)
		case !l.commitChange(ctx, change):
			timing.Sleep(ctx, control.RetryInterval)
		}
	}
}

// planKeyChange returns the next step, or nil. A key is committed before it is archived, so every checkpoint that
// begins after the seal of the archive's extent has the key, and may replace that extent.
func (l *leader) planKeyChange(ctx context.Context, m *cluster.Map) (*clusterpb.MapUpdate, error) {
	if m.MasterKey == nil || l.config.ArchiveKeyRing == nil {
		return nil, nil
	}
	if keys := listUnencryptedAccessKeys(m); len(keys) > 0 {
		return &clusterpb.MapUpdate{AccessKeys: keys}, nil // propose encrypts them.
	}
	isCurrent := func(key *clusterpb.ClusterKey) bool { return key.MasterKeyId == m.MasterKey.Id }
	if !slices.ContainsFunc(m.KeyRing.GetKeys(), isCurrent) {
		ring, err := keyring.AppendNewKey(m.KeyRing, m.MasterKey)
		return &clusterpb.MapUpdate{KeyRing: ring}, err
	}
	ring := m.KeyRing.CloneVT()
	for _, key := range ring.Keys {
		key.IsArchived = key.IsArchived || isCurrent(key)
	}
	if ring.EqualVT(m.KeyRing) {
		return nil, nil
	}
	l.config.FaultHook.Reach(FaultBeforeKeyArchive)
	if err := l.config.ArchiveKeyRing(ctx, m.KeyRing); err != nil {
		return nil, err
	}
	l.config.FaultHook.Reach(FaultAfterKeyArchive)
	return &clusterpb.MapUpdate{KeyRing: ring}, nil
}

// listUnencryptedAccessKeys returns copies of those that were created before a master key was active.
func listUnencryptedAccessKeys(m *cluster.Map) (keys []*clusterpb.AccessKey) {
	for _, key := range m.AccessKeys {
		if key.Secret != "" {
			keys = append(keys, key.CloneVT())
		}
	}
	return keys
}
