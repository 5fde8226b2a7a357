package drive

import (
	"fmt"

	"github.com/tristore/tristore/internal/cluster"
)

// Address identifies a drive and the node that serves it.
type Address struct {
	NodeID  uint32
	DriveID uint64
}

// Shard identifies the shard file of one slot of an extent on one drive.
type Shard struct {
	Address
	ExtentID uint64
	Slot     int
}

// ShardFile describes a file in a drive's inventory.
type ShardFile struct {
	ExtentID uint64
	Slot     int
	// BlockCount is the file's length. It includes unwritten blocks, such as space preallocated
	// for an extent that has not been trimmed.
	BlockCount uint32
}

// LocateDrive returns the address of a drive. The node ID is zero if clusterMap lacks the drive.
func LocateDrive(clusterMap *cluster.Map, driveID uint64) Address {
	return Address{NodeID: clusterMap.Drives[driveID].GetNodeId(), DriveID: driveID}
}

// LocateShard returns the shard in a slot of an extent. The address is zero if clusterMap lacks the slot.
func LocateShard(clusterMap *cluster.Map, extentID uint64, slot int) Shard {
	shard := Shard{ExtentID: extentID, Slot: slot}
	if driveIDs := clusterMap.Groups[cluster.ExtentGroupID(extentID)].GetDriveIds(); slot < len(driveIDs) {
		shard.Address = LocateDrive(clusterMap, driveIDs[slot])
	}
	return shard
}

// String formats the shard for errors and logs.
func (s Shard) String() string {
	return fmt.Sprintf("extent %016x slot %d on drive %016x", s.ExtentID, s.Slot, s.DriveID)
}
