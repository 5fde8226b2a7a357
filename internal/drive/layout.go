package drive

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/cluster"
)

const shardsDirectory = "shards"

// fileKey identifies a shard file on a drive.
type fileKey struct {
	extentID uint64
	slot     int
}

func (k fileKey) groupID() uint32 { return cluster.ExtentGroupID(k.extentID) }

func (k fileKey) path() string { return ShardFilePath(k.extentID, k.slot) }

// ShardFilePath returns the path of a shard file, relative to its drive directory.
func ShardFilePath(extentID uint64, slot int) string {
	return fmt.Sprintf("%s/%d/%016x.%02d", shardsDirectory, cluster.ExtentGroupID(extentID), extentID, slot)
}

func formatGroupDirectory(groupID uint32) string {
	return fmt.Sprintf("%s/%d", shardsDirectory, groupID)
}

// parseShardFileName returns false for a name that ShardFilePath does not produce in the group.
func parseShardFileName(groupID uint32, name string) (fileKey, bool) {
	extentText, slotText, _ := strings.Cut(name, ".")
	extentID, extentErr := strconv.ParseUint(extentText, 16, 64)
	slot, slotErr := strconv.ParseUint(slotText, 10, 8)
	key := fileKey{extentID: extentID, slot: int(slot)}
	return key, extentErr == nil && slotErr == nil && key.path() == formatGroupDirectory(groupID)+"/"+name
}
