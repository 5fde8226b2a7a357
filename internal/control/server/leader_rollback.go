package server

import (
	"context"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/drive/drivepb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/timing"
)

const (
	inventoryTimeout       = 2 * time.Minute
	inventoryRetryInterval = 250 * time.Millisecond
	// rollbackWitnessCount is the number of drives that must hold an unallocated extent.
	rollbackWitnessCount = 2
)

// checkForRollback returns control.ErrOutdated if the data drives hold an extent with a sequence number above lastSequence.
// Before release.AsyncWitnesses, nothing else reveals that voters without data drives were all restored from copies.
// The later extents would be deleted as stray files, and writers would get their IDs again.
//
// Such a restore restarts every voter, so there is no check if this process has heard that a leader has passed it.
func (l *leader) checkForRollback(ctx context.Context, lastSequence uint64) error {
	if l.config.Drives == nil || len(l.getMap().Groups) == 0 || l.config.Client.IsRollbackExcluded() {
		return nil
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	inventories := make(chan *drivepb.DriveInventory)
	isAsked, isListed := map[uint64]bool{}, map[uint64]bool{}
	for witnessCount := 0; witnessCount < rollbackWitnessCount; {
		m := l.getMap()
		if coversWritableGroups(m, isListed) {
			return nil
		}
		for driveID := range m.Drives {
			if len(isAsked) == len(m.Drives) {
				break
			}
			if !isAsked[driveID] {
				isAsked[driveID] = true
				calls.Go(func() { l.listNewerExtents(ctx, driveID, lastSequence, inventories) })
			}
		}
		select {
		case inventory := <-inventories:
			isListed[inventory.DriveId] = true
			if len(inventory.Files) > 0 {
				witnessCount++
			}
		case <-time.After(inventoryRetryInterval): // A silent drive may be offline by now.
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return control.ErrOutdated
}

// listNewerExtents sends the files of a drive after lastSequence to inventories. It retries until ctx ends.
func (l *leader) listNewerExtents(ctx context.Context, driveID, lastSequence uint64, inventories chan<- *drivepb.DriveInventory) {
	request := &drivepb.InventoryRequest{DriveId: driveID, AfterSequence: lastSequence}
	for kind := cluster.ObjectExtent; kind <= cluster.CatalogExtent; kind++ {
		request.Kinds = append(request.Kinds, uint32(kind))
	}
	for {
		m := l.getMap()
		callContext, cancel := context.WithTimeout(ctx, inventoryTimeout)
		response, err := l.config.Drives.ListInventory(callContext, m.Drives[driveID].GetNodeId(), request)
		cancel()
		if err == nil && len(response.Drives) > 0 && response.Drives[0].ClusterId == m.Header.ClusterId {
			select {
			case inventories <- response.Drives[0]:
			case <-ctx.Done():
			}
			return
		}
		if !timing.Sleep(ctx, inventoryRetryInterval) {
			return
		}
	}
}

// coversWritableGroups reports whether some group is writable, and each such group is writable on its listed drives.
// Those then share two drives with every acknowledged stripe of the group.
func coversWritableGroups(m *cluster.Map, isListed map[uint64]bool) (hasWritableGroup bool) {
	for _, group := range m.Groups {
		width := len(group.DriveIds)
		if erasure.CanGroupAcknowledge(width, cluster.SelectSlots(group, func(driveID uint64) bool { return isListed[driveID] })) {
			hasWritableGroup = true
		} else if erasure.CanGroupAcknowledge(width, m.FindOnlineSlots(group)) {
			return false
		}
	}
	return hasWritableGroup
}
