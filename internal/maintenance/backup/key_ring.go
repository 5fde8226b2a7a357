package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

// keyRingRequest passes a call of ArchiveKeyRing to the job that owns manifestWriter.
type keyRingRequest struct {
	ring   *clusterpb.KeyRing
	result chan error
}

// ArchiveKeyRing stores ring in a catalog extent, and reads it back. Control has committed its keys, so the
// checkpoints that end the extent's retention store them again.
func (s *Service) ArchiveKeyRing(ctx context.Context, ring *clusterpb.KeyRing) error {
	request := keyRingRequest{ring, make(chan error, 1)}
	select {
	case s.keyRingRequests <- request:
	case <-ctx.Done():
		return ctx.Err()
	}
	timing.Notify(s.checkpointWakeups)
	select {
	case err := <-request.result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Service) serveKeyRingRequest(ctx context.Context) {
	select {
	case request := <-s.keyRingRequests:
		s.manifestWriter.MayUseReserve = true
		s.setOldestDataTime(s.config.Clock.Now().UnixMilli(), s.manifestWriter.Writer)
		request.result <- s.storeKeyRing(ctx, request.ring)
	default:
	}
}

func (s *Service) storeKeyRing(ctx context.Context, ring *clusterpb.KeyRing) error {
	_, err := s.appendAndVerify(ctx, s.manifestWriter, KeyRingLabel, encodeMessage(ring))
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
	return s.storeKeyRing(ctx, ring)
}

// ListArchivedKeys is FindClusterKeys on the storage nodes that are up. It fails if those do not suffice.
// clusterMap is that of the control leader, because the cached map of a restarted node can be empty.
func (s *Service) ListArchivedKeys(ctx context.Context, clusterMap *cluster.Map) ([]*clusterpb.ClusterKey, error) {
	var nodeIDs []uint32
	for _, member := range clusterMap.ListNodesInService((*clusterpb.Roles).GetStorage) {
		nodeIDs = append(nodeIDs, member.Id)
	}
	inventory := archive.ListInventory(ctx, s.config.Drives, nodeIDs, clusterMap.Header.ClusterId, 0, cluster.CatalogExtent)
	if err := cmp.Or(ctx.Err(), inventory.CheckCompleteness(clusterMap)); err != nil {
		return nil, err
	}
	return FindClusterKeys(ctx, s.config.Drives, inventory)
}

// FindClusterKeys returns the keys of all rings in inventory, of any history, in the order of their extents.
func FindClusterKeys(ctx context.Context, drives *drive.Client, inventory archive.Inventory) ([]*clusterpb.ClusterKey, error) {
	const maxConcurrentReads = 16
	extentIDs := inventory.ListExtentIDs(cluster.CatalogExtent)
	slices.SortFunc(extentIDs, func(a, b uint64) int { return cmp.Compare(cluster.GetExtentSequence(a), cluster.GetExtentSequence(b)) })
	keysByExtent := make([][]*clusterpb.ClusterKey, len(extentIDs))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReads)
	for index, extentID := range extentIDs {
		reads.Go(func() (err error) {
			keysByExtent[index], err = ReadClusterKeys(ctx, drives, inventory.Shards[extentID])
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, fmt.Errorf("read the archived key rings: %w", err)
	}
	return slices.Concat(keysByExtent...), nil
}

// ReadClusterKeys returns the keys of all rings in the catalog extent whose files are shards.
func ReadClusterKeys(ctx context.Context, drives *drive.Client, shards []drive.Shard) (keys []*clusterpb.ClusterKey, err error) {
	_, err = ScanLabel(ctx, drives, shards, KeyRingLabel, func(message []byte) error {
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
			return fmt.Errorf("catalog extent %#x is kept, because it has cluster key %016x and control does not; 'tristore admin master-key rotate' adds it", extentID, key.Id)
		}
	}
	return nil
}
