// Package clustersearch finds text on the disks of a test cluster.
package clustersearch

import (
	"bytes"
	"fmt"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/filesearch"
)

// FindText searches copies of all disks of cluster, so that no file changes meanwhile.
func FindText(cluster *testcluster.Cluster, text string) (paths []string, err error) {
	for _, nodeIndex := range cluster.ListNodes() {
		disks := cluster.CopyDisks(nodeIndex)
		indexPaths, err := filesearch.FindText(disks.Index, "/", text)
		if err != nil {
			return nil, err
		}
		paths = append(paths, indexPaths...)
		for _, filesystem := range disks.Drives {
			for _, entry := range filesystem.ListFiles() {
				file, err := filesystem.Open(entry.Name, drivefs.ModeReadCached)
				if err != nil {
					return nil, err
				}
				contents := make([]byte, entry.Size)
				if _, err := file.ReadAt(contents, 0); err != nil {
					return nil, err
				}
				if bytes.Contains(contents, []byte(text)) {
					paths = append(paths, fmt.Sprintf("node %d: %s", nodeIndex, entry.Name))
				}
			}
		}
	}
	return paths, nil
}
