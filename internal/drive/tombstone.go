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

// tombstoneSuffix is short enough for a tombstone to fit the directory entry of a shard file in ext4.
const tombstoneSuffix = ".del"

// TombstonePath returns the path of the tombstone of an extent, relative to its drive directory.
func TombstonePath(extentID uint64) string {
	return fmt.Sprintf("%s/%016x%s", formatGroupDirectory(cluster.ExtentGroupID(extentID)), extentID, tombstoneSuffix)
}

// parseTombstoneName returns false for a name that TombstonePath does not produce in the group.
func parseTombstoneName(groupID uint32, name string) (extentID uint64, isTombstone bool) {
	extentID, err := strconv.ParseUint(strings.TrimSuffix(name, tombstoneSuffix), 16, 64)
	return extentID, err == nil && TombstonePath(extentID) == formatGroupDirectory(groupID)+"/"+name
}

// ReplaceWithTombstone is DeleteFinally that leaves a tombstone, unless the drive has no space for it even afterwards.
// It needs release.ExtentTombstones.
func (c *Client) ReplaceWithTombstone(ctx context.Context, shard Shard) error {
	_, err := writeTombstoneMethod.Call(ctx, c.transport, shard.NodeID, rpc.LaneData, newShardRequest(ClassClient, shard, 0, 0))
	return annotateError(shard, err)
}

// CreateTombstone is ReplaceWithTombstone that keeps the shard file. It needs release.EarlyTombstones.
func (c *Client) CreateTombstone(ctx context.Context, shard Shard) error {
	_, err := createTombstoneMethod.Call(ctx, c.transport, shard.NodeID, rpc.LaneData, newShardRequest(ClassClient, shard, 0, 0))
	return annotateError(shard, err)
}

// DeleteTombstone succeeds if the drive has no tombstone of extentID.
func (c *Client) DeleteTombstone(ctx context.Context, address Address, extentID uint64) error {
	shard := Shard{Address: address, ExtentID: extentID}
	_, err := deleteTombstoneMethod.Call(ctx, c.transport, shard.NodeID, rpc.LaneRepair, newShardRequest(ClassRepair, shard, 0, 0))
	return annotateError(shard, err)
}

func (s *Service) registerTombstoneHandlers() {
	handleShardMethod(s, writeTombstoneMethod, func(_ context.Context, call shardCall) (*rpc.Empty, rpc.Payload, error) {
		return &rpc.Empty{}, rpc.Payload{}, call.drive.replaceWithTombstone(call.key)
	})
	handleShardMethod(s, createTombstoneMethod, func(_ context.Context, call shardCall) (*rpc.Empty, rpc.Payload, error) {
		return &rpc.Empty{}, rpc.Payload{}, call.drive.createTombstone(call.key)
	})
	handleShardMethod(s, deleteTombstoneMethod, func(_ context.Context, call shardCall) (*rpc.Empty, rpc.Payload, error) {
		return &rpc.Empty{}, rpc.Payload{}, call.drive.deleteTombstone(call.key)
	})
}

// replaceWithTombstone creates the tombstone first, so that a crash leaves at least one of the files. If that needs space,
// the tombstone takes the inode and the directory entry of the shard file.
func (d *drive) replaceWithTombstone(key fileKey) error {
	d.recordExtentDeletion(key.extentID)
	createErr := d.createTombstone(key)
	if err := d.trim(key, 0, 0); err != nil || !errors.Is(createErr, ErrNoSpace) {
		return errors.Join(createErr, err)
	}
	return d.createTombstone(key)
}

// createTombstone does nothing on a drive that never had a file of the group.
func (d *drive) createTombstone(key fileKey) error {
	return d.runOnFile(key, func(*fileWriter) error {
		file, err := d.filesystem.Open(TombstonePath(key.extentID), drivefs.ModeCreate)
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
func (d *drive) deleteTombstone(key fileKey) error {
	return d.runOnFile(key, func(*fileWriter) error {
		if err := d.filesystem.Remove(TombstonePath(key.extentID)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}
