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
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

// The steps of a new cluster key.
const (
	FaultBeforeKeyArchive fault.Point = "key_ring.before_archive"
	FaultAfterKeyArchive  fault.Point = "key_ring.after_archive"
)

const (
	maxKeyRingRetryInterval = 2 * time.Second
	// maxAccessKeyBytesPerCommand is far below replication.MaxCommandBytes, which the scopes of all keys can exceed.
	maxAccessKeyBytesPerCommand = 1 << 20
)

// KeyArchive holds copies of the key ring on the data drives.
type KeyArchive interface {
	// ArchiveKeyRing returns nil once ring satisfies the durability rule.
	ArchiveKeyRing(ctx context.Context, ring *clusterpb.KeyRing) error
	// ListArchivedKeys returns the keys of all rings, of any history of control.
	ListArchivedKeys(ctx context.Context, clusterMap *cluster.Map) ([]*clusterpb.ClusterKey, error)
}

// keyRingPlanner is the state of runKeyRing.
type keyRingPlanner struct {
	*leader
	// mergedID is the newest master key at the time when the ring last held all archived keys, or zero.
	mergedID uint64
}

// runKeyRing keeps a cluster key under the active master key, and the secrets of access keys encrypted.
func (l *leader) runKeyRing(ctx context.Context) {
	if l.config.KeyArchive == nil {
		return
	}
	planner := keyRingPlanner{leader: l}
	for retryInterval := control.RetryInterval; ctx.Err() == nil; {
		mapChanged := l.config.Client.MapChanged()
		change, err := planner.planKeyChange(ctx, l.getMap())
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
func (l *keyRingPlanner) planKeyChange(ctx context.Context, m *cluster.Map) (*clusterpb.MapUpdate, error) {
	if change, err := l.planMerge(ctx, m); change != nil || err != nil || m.MasterKey == nil {
		return change, err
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
	if err := l.config.KeyArchive.ArchiveKeyRing(ctx, m.KeyRing); err != nil {
		return nil, err
	}
	l.config.FaultHook.Reach(FaultAfterKeyArchive)
	return &clusterpb.MapUpdate{KeyRing: ring}, nil
}

// planMerge adds the archived keys that the ring lacks. Control can lose a key without a recovery, if its voters are
// restored from copies. It then also lacks a key for the newest master key, so the drives are read only in that state,
// which every rotation passes once.
func (l *keyRingPlanner) planMerge(ctx context.Context, m *cluster.Map) (*clusterpb.MapUpdate, error) {
	hasKey := func(masterKeyID uint64) bool {
		return slices.ContainsFunc(m.KeyRing.GetKeys(), func(key *clusterpb.ClusterKey) bool { return key.MasterKeyId == masterKeyID })
	}
	newestID := m.MasterKey.GetId()
	if successorIDs := m.SelectSuccessorKeys(l.config.GetMasterKey().ListIDs()); len(successorIDs) > 0 {
		newestID = successorIDs[0]
	}
	if newestID == l.mergedID || hasKey(newestID) || !m.Supports(release.Encryption) {
		return nil, nil
	}
	archived, err := l.config.KeyArchive.ListArchivedKeys(ctx, m)
	if err != nil {
		return nil, err
	}
	if ring := keyring.Merge(m.KeyRing, archived...); len(ring.Keys) > len(m.KeyRing.GetKeys()) {
		l.logger.Warn("the data drives have cluster keys that control has lost", "key_count", len(ring.Keys)-len(m.KeyRing.GetKeys()))
		return &clusterpb.MapUpdate{KeyRing: ring}, nil
	}
	l.mergedID = newestID
	return nil, nil
}

// listUnencryptedAccessKeys returns copies of those that were created before a master key was active, as many as one command takes.
func listUnencryptedAccessKeys(m *cluster.Map) (keys []*clusterpb.AccessKey) {
	byteCount := 0
	for _, key := range m.AccessKeys {
		if hasClearSecret(key) && byteCount < maxAccessKeyBytesPerCommand {
			keys = append(keys, key.CloneVT())
			byteCount += key.SizeVT()
		}
	}
	return keys
}
