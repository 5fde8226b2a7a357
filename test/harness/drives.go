package harness

import (
	"cmp"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// DeleteDrives deletes the directories of driveCount random drives outside excludedSite, and returns the set of their IDs.
func (c *Cluster) DeleteDrives(driveCount int, excludedSite uint32, seed uint64) (map[uint64]bool, error) {
	clusterMap := c.Control.Map()
	drives := slices.SortedFunc(maps.Values(clusterMap.Drives), func(a, b *clusterpb.Drive) int { return cmp.Compare(a.Path, b.Path) })
	drives = slices.DeleteFunc(drives, func(d *clusterpb.Drive) bool { return clusterMap.Nodes[d.NodeId].Site == excludedSite })
	if driveCount > len(drives) {
		return nil, fmt.Errorf("-failed-drives is %d, and two sites have %d drives", driveCount, len(drives))
	}
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(drives), func(i, j int) { drives[i], drives[j] = drives[j], drives[i] })
	isDeleted := map[uint64]bool{}
	for _, target := range drives[:driveCount] {
		isDeleted[target.Id] = true
		if err := DeleteDriveDirectory(target.Path); err != nil {
			return nil, err
		}
	}
	log.Printf("deleted %d drives", driveCount)
	return isDeleted, nil
}

// DeleteDriveDirectory renames path first, so that a running node cannot create files during the deletion.
func DeleteDriveDirectory(path string) error {
	if err := os.Rename(path, path+".deleted"); err != nil {
		return err
	}
	return os.RemoveAll(path + ".deleted")
}
