// Package clustersearch finds text on the disks of a test cluster.
package clustersearch

import (
	"bytes"
	"fmt"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/filesearch"
)

// FindText returns the files of cluster that contain text.
func FindText(cluster *testcluster.Cluster, text string) (paths []string, err error) {
	err = VisitFiles(cluster, func(path string, contents []byte) {
		if bytes.Contains(contents, []byte(text)) {
			paths = append(paths, path)
		}
	})
	return paths, err
}

// VisitFiles is filesearch.VisitFiles for copies of all disks of cluster, so that no file changes meanwhile.
func VisitFiles(cluster *testcluster.Cluster, visit func(path string, contents []byte)) error {
	for _, nodeIndex := range cluster.ListNodes() {
		disks := cluster.CopyDisks(nodeIndex)
		if err := filesearch.VisitFiles(disks.Index, "/", visit); err != nil {
			return err
		}
		for _, filesystem := range disks.Drives {
			for _, entry := range filesystem.ListFiles() {
				file, err := filesystem.Open(entry.Name, drivefs.ModeReadCached)
				if err != nil {
					return err
				}
				contents := make([]byte, entry.Size)
				if _, err := file.ReadAt(contents, 0); err != nil {
					return err
				}
				visit(fmt.Sprintf("node %d: %s", nodeIndex, entry.Name), contents)
			}
		}
	}
	return nil
}
