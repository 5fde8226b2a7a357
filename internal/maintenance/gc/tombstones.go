package gc

import (
	"context"
	"errors"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/release"
)

// tombstone locates the record of an extent's deletion.
type tombstone struct {
	address  drive.Address
	extentID uint64
}

// needsTombstones reports whether a recovery could restore index rows that refer to the extent of quarantined. That happens
// when the log has no space until extents are deleted.
func needsTombstones(clusterMap *cluster.Map, quarantined *clusterpb.Extent, state cluster.DeletionState) bool {
	isUnarchived := state.UnarchivedSinceMs != 0 && quarantined.QuarantinedMs > state.UnarchivedSinceMs
	return isUnarchived && quarantined.BlockCount > 0 && !cluster.IsRecoveryExtent(quarantined.Id) && clusterMap.Supports(release.ExtentTombstones)
}

// sweepTombstones deletes those of a group's tombstones after whose listing the recovery points were current in two
// consecutive sweeps. One does not suffice, because control does not know the lag of a node that has just restarted.
func (s *sweeper) sweepTombstones(ctx context.Context, groupID uint32, tombstones []tombstone) error {
	wasExpired := s.expiredTombstones[groupID]
	delete(s.expiredTombstones, groupID)
	if len(tombstones) == 0 {
		return nil
	}
	state, err := s.readDeletionState(ctx, tombstones[0].extentID)
	if err != nil || state.UnarchivedSinceMs != 0 {
		return err
	}
	isExpired := map[tombstone]bool{}
	var failures []error
	for _, found := range tombstones {
		isExpired[found] = true
		if wasExpired[found] {
			failures = append(failures, s.config.Drives.DeleteTombstone(ctx, found.address, found.extentID))
		}
	}
	s.expiredTombstones[groupID] = isExpired
	return errors.Join(failures...)
}
