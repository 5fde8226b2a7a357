package maintenance

import (
	"context"
	"errors"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
)

// Tombstone locates the record of an extent's deletion.
type Tombstone struct {
	Address drive.Address
	drive.Tombstone
}

// tombstoneKey is the comparable part of a Tombstone.
type tombstoneKey struct {
	address  drive.Address
	extentID uint64
}

// ExpiredTombstones holds those that the last sweep has found while the recovery points were current.
type ExpiredTombstones map[tombstoneKey]bool

// Sweep deletes those of the listed tombstones after whose listing the recovery points were current in two consecutive
// sweeps, and returns the set for the next one. One does not suffice, because control does not know the lag of a node that has just restarted.
func (previous ExpiredTombstones) Sweep(
	ctx context.Context, table cluster.ExtentTable, log *LogProgress, drives *drive.Client, listed []Tombstone,
) (ExpiredTombstones, error) {
	if len(listed) == 0 {
		return nil, nil
	}
	state, err := CallWithTimeout(ctx, func(ctx context.Context) (cluster.DeletionState, error) {
		return table.ReadDeletionState(ctx, cluster.ExtentGroupID(listed[0].ExtentID), []uint64{listed[0].ExtentID})
	})
	isCurrent := func(maxLag time.Duration) bool { return maxLag <= cluster.MaxRecoveryPointAge }
	if err != nil || state.UnarchivedSinceMs != 0 || !log.CheckLag(ctx, isCurrent) {
		return nil, err
	}
	expired := ExpiredTombstones{}
	var failures []error
	for _, tombstone := range listed {
		key := tombstoneKey{tombstone.Address, tombstone.ExtentID}
		expired[key] = true
		if previous[key] {
			failures = append(failures, drives.DeleteTombstone(ctx, tombstone.Address, tombstone.ExtentID, tombstone.OutputIDs...))
		}
	}
	return expired, errors.Join(failures...)
}
