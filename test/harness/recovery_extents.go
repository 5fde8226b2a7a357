package harness

import (
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/cluster"
)

// IsRecoveryFile reports whether path is that of a shard file of a recovery extent.
func IsRecoveryFile(path string) bool {
	extentText, _, _ := strings.Cut(filepath.Base(path), ".")
	extentID, err := strconv.ParseUint(extentText, 16, 64)
	return err == nil && cluster.IsRecoveryExtent(extentID)
}

// RecoveryExtentBound is the last check of a cluster whose objects were all deleted.
type RecoveryExtentBound struct{ firstPaths map[string]bool }

// CheckFiles takes the paths of all shard files. It returns nil once no object extent remains, and every file of its
// first call is gone. Recovery extents never cease, so this shows that they do not accumulate.
func (b *RecoveryExtentBound) CheckFiles(paths []string) error {
	if b.firstPaths == nil {
		b.firstPaths = map[string]bool{}
		for _, path := range paths {
			b.firstPaths[path] = true
		}
	}
	for _, path := range paths {
		if !IsRecoveryFile(path) || b.firstPaths[path] {
			return fmt.Errorf("%s remains after every object was deleted, among %d shard files", path, len(paths))
		}
	}
	if len(paths) == 0 {
		return errors.New("no recovery extent exists")
	}
	return nil
}
