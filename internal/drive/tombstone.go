package drive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivepb"
	"github.com/tristore/tristore/internal/rpc"
)

// A tombstone is an empty file which records that the collector has proved an extent unreferenced, and deletes it. It needs
// no block, so a full drive can store it. It has a name of its own, because a shard file can also become empty through damage.

var (
	writeTombstoneMethod  = rpc.NewMethod[drivepb.ShardRequest, rpc.Empty](423, "drive.ReplaceWithTombstone", rpc.StorageNodes)
	deleteTombstoneMethod = rpc.NewMethod[drivepb.ShardRequest, rpc.Empty](424, "drive.DeleteTombstone", rpc.StorageNodes)
	createTombstoneMethod = rpc.NewMethod[drivepb.ShardRequest, rpc.Empty](429, "drive.CreateTombstone", rpc.StorageNodes)
)

// tombstoneSuffix is short enough for a tombstone without outputs to fit the directory entry of a shard file in ext4.
const tombstoneSuffix = ".del"

// Tombstone is the name of such a file.
type Tombstone struct {
	ExtentID uint64
	// OutputIDs are those of the extent's row. They need release.RecordedOutputs.
	OutputIDs []uint64
}

// TombstonePath returns the path of the tombstone of an extent, relative to its drive directory.
func TombstonePath(extentID uint64, outputIDs ...uint64) string {
	path := fmt.Appendf(nil, "%s/%016x", formatGroupDirectory(cluster.ExtentGroupID(extentID)), extentID)
	for _, outputID := range outputIDs {
		path = fmt.Appendf(path, ".%016x", outputID)
	}
	return string(path) + tombstoneSuffix
}

// listTombstones adds to list those of a group's file names that TombstonePath produces.
func listTombstones(list *drivepb.ShardFileList, groupID uint32, names []string) {
	for _, name := range names {
		stem, hasSuffix := strings.CutSuffix(name, tombstoneSuffix)
		if !hasSuffix {
			continue
		}
		var extentIDs []uint64
		for text := range strings.SplitSeq(stem, ".") {
			extentID, _ := strconv.ParseUint(text, 16, 64) // After an error, the path differs.
			extentIDs = append(extentIDs, extentID)
		}
		switch {
		case TombstonePath(extentIDs[0], extentIDs[1:]...) != formatGroupDirectory(groupID)+"/"+name:
		case len(extentIDs) == 1:
			list.TombstoneExtentIds = append(list.TombstoneExtentIds, extentIDs[0])
		default:
			list.RepackedTombstones = append(list.RepackedTombstones, &drivepb.RepackedTombstone{ExtentId: extentIDs[0], OutputIds: extentIDs[1:]})
		}
	}
}

func decodeTombstones(list *drivepb.ShardFileList) (tombstones []Tombstone) {
	for _, extentID := range list.GetTombstoneExtentIds() {
		tombstones = append(tombstones, Tombstone{ExtentID: extentID})
	}
	for _, repacked := range list.GetRepackedTombstones() {
		tombstones = append(tombstones, Tombstone{ExtentID: repacked.ExtentId, OutputIDs: repacked.OutputIds})
	}
	return tombstones
}

func newTombstoneRequest(class Class, shard Shard, outputIDs []uint64) *drivepb.ShardRequest {
	request := newShardRequest(class, shard, 0, 0)
	request.OutputIds = outputIDs
	return request
}

// ReplaceWithTombstone is DeleteFinally that leaves a tombstone, unless the drive has no space for it even afterwards.
// It needs release.ExtentTombstones.
func (c *Client) ReplaceWithTombstone(ctx context.Context, shard Shard, outputIDs ...uint64) error {
	_, err := writeTombstoneMethod.Call(ctx, c.transport, shard.NodeID, rpc.LaneData, newTombstoneRequest(ClassClient, shard, outputIDs))
	return annotateError(shard, err)
}

// CreateTombstone is ReplaceWithTombstone that keeps the shard file. It needs release.EarlyTombstones.
func (c *Client) CreateTombstone(ctx context.Context, shard Shard, outputIDs ...uint64) error {
	_, err := createTombstoneMethod.Call(ctx, c.transport, shard.NodeID, rpc.LaneData, newTombstoneRequest(ClassClient, shard, outputIDs))
	return annotateError(shard, err)
}

// DeleteTombstone succeeds if the drive has no tombstone of extentID with outputIDs.
func (c *Client) DeleteTombstone(ctx context.Context, address Address, extentID uint64, outputIDs ...uint64) error {
	shard := Shard{Address: address, ExtentID: extentID}
	_, err := deleteTombstoneMethod.Call(ctx, c.transport, shard.NodeID, rpc.LaneRepair, newTombstoneRequest(ClassRepair, shard, outputIDs))
	return annotateError(shard, err)
}

func (s *Service) registerTombstoneHandlers() {
	handleShardMethod(s, writeTombstoneMethod, func(_ context.Context, call shardCall) (*rpc.Empty, rpc.Payload, error) {
		return &rpc.Empty{}, rpc.Payload{}, call.drive.replaceWithTombstone(call.key, call.OutputIds)
	})
	handleShardMethod(s, createTombstoneMethod, func(_ context.Context, call shardCall) (*rpc.Empty, rpc.Payload, error) {
		return &rpc.Empty{}, rpc.Payload{}, call.drive.createTombstone(call.key, call.OutputIds)
	})
	handleShardMethod(s, deleteTombstoneMethod, func(_ context.Context, call shardCall) (*rpc.Empty, rpc.Payload, error) {
		return &rpc.Empty{}, rpc.Payload{}, call.drive.deleteTombstone(call.key, call.OutputIds)
	})
}

// replaceWithTombstone creates the tombstone first, so that a crash leaves at least one of the files. If that needs space,
// the tombstone takes the inode and the directory entry of the shard file.
func (d *drive) replaceWithTombstone(key fileKey, outputIDs []uint64) error {
	d.recordExtentDeletion(key.extentID)
	createErr := d.createTombstone(key, outputIDs)
	if err := d.trim(key, 0, 0); err != nil || !errors.Is(createErr, ErrNoSpace) {
		return errors.Join(createErr, err)
	}
	return d.createTombstone(key, outputIDs)
}

// createTombstone does nothing on a drive that never had a file of the group.
func (d *drive) createTombstone(key fileKey, outputIDs []uint64) error {
	return d.runOnFile(key, func(*fileWriter) error {
		file, err := d.filesystem.Open(TombstonePath(key.extentID, outputIDs...), drivefs.ModeCreate)
		if errors.Is(err, fs.ErrNotExist) {
			return d.checkDirectory()
		}
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close(), d.filesystem.SyncDirectory(formatGroupDirectory(key.groupID())))
	})
}

// deleteTombstone does not sync: a tombstone that returns after a power loss is still true.
func (d *drive) deleteTombstone(key fileKey, outputIDs []uint64) error {
	return d.runOnFile(key, func(*fileWriter) error {
		if err := d.filesystem.Remove(TombstonePath(key.extentID, outputIDs...)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}
