package drive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivepb"
	"github.com/tristore/tristore/internal/rpc"
)

var (
	inventoryMethod    = rpc.NewMethod[drivepb.InventoryRequest, drivepb.Inventory](421, "drive.ListInventory", rpc.IndexNodes|rpc.ControlNodes)
	readRecoveryMethod = rpc.NewMethod[drivepb.ShardRequest, rpc.Empty](422, "drive.ReadRecovery", rpc.IndexNodes|rpc.ControlNodes|rpc.StorageNodes)
)

// probeTimeout is the time after which a node lists its drives without one whose superblock it is still reading.
// It is below the timeout of the callers, who would otherwise miss all drives of the node.
const probeTimeout = 15 * time.Second

// recoveryAccess lists shard files and reads those of recovery extents. It uses the directories directly,
// because drives open only after control has a leader. It writes only the records of late logs.
type recoveryAccess struct {
	directories []drivefs.FS
	// listedDrives maps the ID of each drive whose superblock was read to its drivefs.FS.
	listedDrives sync.Map
	// probes has the directory indexes as keys, so that a hung drive blocks one thread.
	probes singleflight.Group
	// probeStartTimes maps the index of each directory with a running probe to the time.Time of its start.
	probeStartTimes sync.Map
}

// ServeRecoveryAccess registers the methods that a metadata recovery needs.
func ServeRecoveryAccess(transport *rpc.Transport, directories []drivefs.FS) {
	access := &recoveryAccess{directories: directories}
	inventoryMethod.Handle(transport, access.listInventory)
	recordLateLogMethod.Handle(transport, access.recordLateLog)
	readRecoveryMethod.HandleWithPayload(transport, access.readBlocks)
}

func checkRecoveryExtent(extentID uint64) error {
	if !cluster.IsRecoveryExtent(extentID) {
		return fmt.Errorf("%w: extent %016x is not a recovery extent", ErrInvalidRequest, extentID)
	}
	return nil
}

// startProbe reads the superblock of a directory, or joins the read in progress.
func (a *recoveryAccess) startProbe(index int) <-chan singleflight.Result {
	return a.probes.DoChan(strconv.Itoa(index), func() (any, error) {
		a.probeStartTimes.Store(index, time.Now())
		defer a.probeStartTimes.Delete(index)
		loaded, _, err := loadSuperblock(a.directories[index])
		if err == nil {
			a.listedDrives.Store(loaded.driveID, a.directories[index])
		}
		return nil, err
	})
}

// listResponsiveDirectories omits the directories whose probes have lasted probeTimeout.
func (a *recoveryAccess) listResponsiveDirectories(ctx context.Context) []drivefs.FS {
	responsive := make([]drivefs.FS, len(a.directories))
	var waiters sync.WaitGroup
	for index, filesystem := range a.directories {
		timeout := probeTimeout
		if startTime, isRunning := a.probeStartTimes.Load(index); isRunning {
			timeout -= time.Since(startTime.(time.Time))
		}
		waiters.Go(func() {
			select {
			case <-a.startProbe(index):
				responsive[index] = filesystem
			case <-time.After(timeout):
			case <-ctx.Done():
			}
		})
	}
	waiters.Wait()
	return slices.DeleteFunc(responsive, func(filesystem drivefs.FS) bool { return filesystem == nil })
}

// findDirectory returns that of driveID, or nil. It probes the directories concurrently, because another drive may hang.
func (a *recoveryAccess) findDirectory(ctx context.Context, driveID uint64) drivefs.FS {
	if filesystem, isListed := a.listedDrives.Load(driveID); isListed {
		return filesystem.(drivefs.FS)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var waiters sync.WaitGroup
	for index := range a.directories {
		result := a.startProbe(index)
		waiters.Go(func() {
			select {
			case <-result:
				if _, isListed := a.listedDrives.Load(driveID); isListed {
					cancel()
				}
			case <-ctx.Done():
			}
		})
	}
	waiters.Wait()
	listed, _ := a.listedDrives.Load(driveID)
	filesystem, _ := listed.(drivefs.FS)
	return filesystem
}

// listInventory omits the drives that fail. The erasure code makes up for them.
func (a *recoveryAccess) listInventory(ctx context.Context, request *drivepb.InventoryRequest) (*drivepb.Inventory, error) {
	inventory := &drivepb.Inventory{}
	var directories []drivefs.FS
	if request.DriveId == 0 {
		directories = a.listResponsiveDirectories(ctx)
	} else if filesystem := a.findDirectory(ctx, request.DriveId); filesystem != nil {
		directories = []drivefs.FS{filesystem}
	}
	for _, filesystem := range directories {
		loaded, _, err := loadSuperblock(filesystem)
		if err != nil || request.DriveId != 0 && request.DriveId != loaded.driveID {
			continue
		}
		files, counts, err := selectShardFiles(filesystem, request)
		lateLogs, listErr := listLateLogs(filesystem)
		if err != nil || listErr != nil {
			continue
		}
		a.listedDrives.Store(loaded.driveID, filesystem)
		inventory.Drives = append(inventory.Drives,
			&drivepb.DriveInventory{DriveId: loaded.driveID, ClusterId: loaded.clusterID, Files: files, SlotFileCounts: counts, LateLogs: lateLogs})
	}
	return inventory, nil
}

func selectShardFiles(filesystem drivefs.FS, request *drivepb.InventoryRequest) (files []*drivepb.ShardFile, counts []*drivepb.SlotFileCount, err error) {
	if len(request.Kinds) == 0 {
		return nil, nil, nil
	}
	groups, err := filesystem.ListNames(shardsDirectory)
	if err != nil {
		return nil, nil, err
	}
	for _, group := range groups {
		groupID, err := strconv.ParseUint(group, 10, 32)
		if err != nil {
			continue
		}
		names, err := filesystem.ListNames(formatGroupDirectory(uint32(groupID)))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
		countsBySlot := map[uint32]uint64{}
		for _, name := range names {
			key, isValid := parseShardFileName(uint32(groupID), name)
			if isValid {
				countsBySlot[uint32(key.slot)]++
			}
			isSelected := slices.Contains(request.Kinds, uint32(cluster.GetExtentKind(key.extentID)))
			if isValid && isSelected && cluster.GetExtentSequence(key.extentID) > request.AfterSequence {
				files = append(files, &drivepb.ShardFile{ExtentId: key.extentID, Slot: uint32(key.slot)})
			}
		}
		for slot, count := range countsBySlot {
			counts = append(counts, &drivepb.SlotFileCount{GroupId: uint32(groupID), Slot: slot, FileCount: count})
		}
	}
	return files, counts, nil
}

func (a *recoveryAccess) readBlocks(ctx context.Context, request *drivepb.ShardRequest, _ rpc.Payload) (*rpc.Empty, rpc.Payload, error) {
	if err := checkRecoveryExtent(request.ExtentId); err != nil {
		return nil, rpc.Payload{}, err
	}
	if err := checkBlockRange(request.FirstBlock, int(request.BlockCount)); err != nil {
		return nil, rpc.Payload{}, err
	}
	filesystem := a.findDirectory(ctx, request.DriveId)
	if filesystem == nil {
		return nil, rpc.Payload{}, fmt.Errorf("%w: node has no drive %016x", ErrUnavailable, request.DriveId)
	}
	file, err := filesystem.Open(ShardFilePath(request.ExtentId, int(request.Slot)), drivefs.ModeRead)
	if errors.Is(err, fs.ErrNotExist) {
		return &rpc.Empty{}, rpc.Payload{}, nil
	}
	if err != nil {
		return nil, rpc.Payload{}, err
	}
	defer file.Close()
	blocks := buffer.Get(int(request.BlockCount) * BlockSize)
	byteCount, err := file.ReadAt(blocks.Bytes, int64(request.FirstBlock)*BlockSize)
	return &rpc.Empty{}, rpc.Payload{Buffer: blocks, Bytes: blocks.Bytes[:byteCount]}, err
}

// ListInventory returns the selected shard files on the drives of a node. It works without control.
func (c *Client) ListInventory(ctx context.Context, nodeID uint32, request *drivepb.InventoryRequest) (*drivepb.Inventory, error) {
	return inventoryMethod.Call(ctx, c.transport, nodeID, rpc.LaneRepair, request)
}

// ReadRecovery returns unverified blocks of a recovery extent's file: fewer than blockCount at its end, and
// none if it does not exist. It works without control.
func (c *Client) ReadRecovery(ctx context.Context, shard Shard, firstBlock, blockCount uint32) ([]byte, error) {
	request := newShardRequest(ClassRepair, shard, firstBlock, blockCount)
	_, payload, err := readRecoveryMethod.CallWithPayload(ctx, c.transport, shard.NodeID, rpc.LaneRepair, request, rpc.Payload{})
	defer payload.Release()
	return slices.Clone(payload.Bytes[:len(payload.Bytes)/BlockSize*BlockSize]), annotateError(shard, err)
}
