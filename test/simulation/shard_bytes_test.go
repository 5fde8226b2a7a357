package simulation

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
)

// shardFile gives the harness the bytes of a shard without a request to its node.
type shardFile struct {
	filesystem *drivefs.Memory
	nodeIndex  int
	extentID   uint64
	slot       int
}

// locateShardFile returns the file on the drive that clusterMap assigns to slot.
func (s *simulation) locateShardFile(clusterMap *cluster.Map, extentID uint64, slot int) shardFile {
	entity := clusterMap.Drives[drive.LocateShard(clusterMap, extentID, slot).DriveID]
	nodeIndex := s.findNodeIndex(entity.NodeId)
	filesystem := s.cluster.Disks(nodeIndex).Drives[slices.Index(s.cluster.Config.Nodes[nodeIndex].Drives, entity.Path)]
	return shardFile{filesystem, nodeIndex, extentID, slot}
}

// describeExtent returns the row, the group and the maintainer of an extent, and the slots whose drives hold each block.
func (s *simulation) describeExtent(clusterMap *cluster.Map, row *clusterpb.Extent) string {
	const unsealedBlockCount = 32
	group := clusterMap.Groups[cluster.ExtentGroupID(row.Id)]
	var description strings.Builder
	fmt.Fprintf(&description, "row {%v}, geometry %v, group {%v}, maintainer %s", row, erasure.Geometry(row.Geometry), group, clusterMap.Nodes[clusterMap.GroupMaintainer(group)].GetName())
	var previous erasure.SlotSet
	for block := range row.BlockCount + unsealedBlockCount {
		var valid erasure.SlotSet
		for slot := range group.DriveIds {
			if s.locateShardFile(clusterMap, row.Id, slot).readValidBlocks(block, 1) != nil {
				valid = valid.With(slot)
			}
		}
		if valid != previous {
			fmt.Fprintf(&description, "; from block %d in slots %v", block, valid)
		}
		previous = valid
	}
	return description.String()
}

func (s *simulation) findNodeIndex(nodeID uint32) int {
	return slices.Index(s.cluster.ListNodeIDs(s.cluster.ListNodes()...), nodeID)
}

// readValidBlocks returns nil unless all blockCount blocks from firstBlock on have valid trailers.
func (f shardFile) readValidBlocks(firstBlock, blockCount uint32) []byte {
	file, err := f.filesystem.Open(drive.ShardFilePath(f.extentID, f.slot), drivefs.ModeRead)
	if err != nil {
		return nil
	}
	defer file.Close()
	blocks := make([]byte, blockCount*drive.BlockSize)
	_, _ = file.ReadAt(blocks, int64(firstBlock)*drive.BlockSize) // A block that was not read is invalid.
	if !drive.VerifyBlocks(blocks, f.extentID, f.slot, firstBlock).AllValid() {
		return nil
	}
	return blocks
}
