package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
)

// ArchiveKeyRing stores ring in a catalog extent, and reads it back. Control has committed its keys, so the
// checkpoints that end the extent's retention store them again.
func (s *Service) ArchiveKeyRing(ctx context.Context, ring *clusterpb.KeyRing) error {
	message, err := ring.MarshalVT()
	if err != nil {
		return err
	}
	_, err = s.manifestWriter.storeMessage(ctx, KeyRingLabel, message)
	return err
}

// renewKeyRing precedes each manifest of control, so the catalog always has every key that was used. The rows of the
// checkpoint do not suffice: a recovery that continues from an abandoned replica ignores them.
func (s *Service) renewKeyRing(ctx context.Context, host *replication.Host, groupID uint64) error {
	view, err := host.Read(ctx, groupID)
	if err != nil {
		return err
	}
	ring, err := state.ReadKeyRing(view)
	view.Close()
	if ring == nil || err != nil {
		return err
	}
	return s.ArchiveKeyRing(ctx, ring)
}

// ReadClusterKeys returns the keys of all rings in the catalog extent whose files are shards.
func ReadClusterKeys(ctx context.Context, drives *drive.Client, shards []drive.Shard) (keys []*clusterpb.ClusterKey, err error) {
	err = ScanLabel(ctx, drives, shards, KeyRingLabel, func(message []byte) error {
		var ring clusterpb.KeyRing
		err := ring.UnmarshalVT(message)
		keys = append(keys, ring.Keys...)
		return err
	})
	return keys, err
}

// CheckArchivedKeys returns an error if an extent may hold the only copy of a cluster key. Control commits each key
// before it archives it, so its ring lacks one only if all its voters were restored from older copies.
func CheckArchivedKeys(ctx context.Context, clusterMap *cluster.Map, drives *drive.Client, table cluster.ExtentTable, extentID uint64) error {
	if cluster.GetExtentKind(extentID) != cluster.CatalogExtent || !clusterMap.Supports(release.Encryption) {
		return nil
	}
	shards := extent.LocateShards(clusterMap, extentID)
	slotCount := len(shards)
	shards = slices.DeleteFunc(shards, func(shard drive.Shard) bool { return !clusterMap.IsDriveOnline(shard.DriveID) })
	// With more than a site and a drive offline, the scan could skip a ring as undecodable.
	if offlineCount, limit := slotCount-len(shards), slotCount/3+1; offlineCount > limit {
		return fmt.Errorf("%d drives of catalog extent %#x are offline, expected at most %d: %w", offlineCount, extentID, limit, drive.ErrUnavailable)
	}
	keys, err := ReadClusterKeys(ctx, drives, shards)
	if len(keys) == 0 || err != nil {
		return err
	}
	state, err := maintenance.CallWithTimeout(ctx, func(ctx context.Context) (cluster.DeletionState, error) {
		return table.ReadDeletionState(ctx, cluster.ExtentGroupID(extentID), []uint64{extentID})
	})
	if err != nil {
		return err
	}
	for _, key := range keys {
		if !slices.Contains(state.ClusterKeyIDs, key.Id) {
			return fmt.Errorf("catalog extent %#x is kept, because it has cluster key %016x and control does not; see 'tristore admin attest --help'", extentID, key.Id)
		}
	}
	return nil
}
