package archive

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivepb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
)

const (
	// nodeTimeout bounds the call that finds the drives of a node, which reads only their superblocks.
	nodeTimeout = 20 * time.Second
	// driveTimeout bounds the listing of one drive, whose directories are not cached after a restart.
	driveTimeout = 5 * time.Minute
	// maxConcurrentInventories bounds the connections that are opened at once.
	maxConcurrentInventories = 256
)

// Inventory locates the shard files of extents. A slot can have several files, or none.
type Inventory struct {
	// Shards holds the files by extent ID.
	Shards map[uint64][]drive.Shard
	// DriveIDs holds the drives that were listed.
	DriveIDs map[uint64]bool
	// SlotFileCounts has an entry for each listed drive.
	SlotFileCounts map[drive.Address][]*drivepb.SlotFileCount
	// LateLogs holds the records of all listed drives.
	LateLogs []*drivepb.LateLog
}

// ListInventory asks the storage nodes for their files of the given kinds, on the drives of clusterID, whose
// sequence numbers exceed afterSequence. It omits the nodes and drives that do not answer.
func ListInventory(ctx context.Context, drives *drive.Client, nodeIDs []uint32, clusterID, afterSequence uint64, kinds ...cluster.ExtentKind) Inventory {
	request := &drivepb.InventoryRequest{AfterSequence: afterSequence}
	for _, kind := range kinds {
		request.Kinds = append(request.Kinds, uint32(kind))
	}
	inventory := Inventory{Shards: map[uint64][]drive.Shard{}, DriveIDs: map[uint64]bool{}, SlotFileCounts: map[drive.Address][]*drivepb.SlotFileCount{}}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentInventories)
	for _, nodeID := range nodeIDs {
		calls.Go(func() error {
			response := listDrivesOfNode(ctx, drives, nodeID, request)
			mutex.Lock()
			defer mutex.Unlock()
			for _, listed := range response { // A response takes more memory than its shards, so none is kept.
				if listed.GetClusterId() == clusterID {
					inventory.addDrive(drive.Address{NodeID: nodeID, DriveID: listed.DriveId}, listed)
				}
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	for _, shards := range inventory.Shards {
		slices.SortFunc(shards, func(a, b drive.Shard) int {
			return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.DriveID, b.DriveID))
		})
	}
	return inventory
}

func (i *Inventory) addDrive(address drive.Address, listed *drivepb.DriveInventory) {
	i.DriveIDs[listed.DriveId] = true
	i.SlotFileCounts[address] = listed.SlotFileCounts
	i.LateLogs = append(i.LateLogs, listed.LateLogs...)
	for _, file := range listed.Files {
		i.Shards[file.ExtentId] = append(i.Shards[file.ExtentId], drive.Shard{Address: address, ExtentID: file.ExtentId, Slot: int(file.Slot)})
	}
}

// listDrivesOfNode lists them concurrently. The result for a drive that does not answer is nil.
func listDrivesOfNode(ctx context.Context, drives *drive.Client, nodeID uint32, request *drivepb.InventoryRequest) []*drivepb.DriveInventory {
	sendRequest := func(request *drivepb.InventoryRequest, timeout time.Duration) []*drivepb.DriveInventory {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		response, _ := drives.ListInventory(ctx, nodeID, request) // CheckCompleteness finds the absent drives.
		return response.GetDrives()
	}
	found := sendRequest(&drivepb.InventoryRequest{}, nodeTimeout)
	results := make([]*drivepb.DriveInventory, len(found))
	var calls sync.WaitGroup
	for index := range found {
		driveRequest := request.CloneVT()
		driveRequest.DriveId = found[index].DriveId
		calls.Go(func() {
			for _, listed := range sendRequest(driveRequest, driveTimeout) {
				if listed.DriveId == driveRequest.DriveId {
					results[index] = listed
				}
			}
		})
	}
	calls.Wait()
	return results
}

// ListExtentIDs returns the extents of kind in ascending order.
func (i Inventory) ListExtentIDs(kind cluster.ExtentKind) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(i.Shards)), func(extentID uint64) bool { return cluster.GetExtentKind(extentID) != kind })
}

// CheckCompleteness returns an error if the listed drives cannot decode a group that may hold recovery extents.
// The newest changes could then be missed without notice.
func (i Inventory) CheckCompleteness(clusterMap *cluster.Map) error {
	return i.CheckGroups(slices.Collect(maps.Values(clusterMap.Groups)))
}

// CheckGroups is CheckCompleteness for a caller without a map.
func (i Inventory) CheckGroups(groups []*clusterpb.Group) error {
	for _, group := range groups {
		listed := cluster.SelectSlots(group, func(driveID uint64) bool { return i.DriveIDs[driveID] })
		if !cluster.IsWideGroup(group) && !erasure.DefaultGeometry(len(group.DriveIds)).IsDecodable(listed) {
			return fmt.Errorf("%w: %d of the %d drives of placement group %d answer", extent.ErrUnavailable, listed.Count(), len(group.DriveIds), group.Id)
		}
	}
	return nil
}
