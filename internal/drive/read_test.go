package drive_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// A read fails with ENOMEM when the process has reached fs.aio-max-nr or its limit of descriptors.
func TestResourceShortageIsNotCorruption(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 4), nil)
		f.node.Memory.InjectErrors(func(operation drivefs.Operation, name string) error {
			if operation == drivefs.OperationRead && strings.HasPrefix(name, "shards") {
				return syscall.ENOMEM
			}
			return nil
		})
		if states, err := f.Client.Verify(f.Context(), drive.ClassScrub, f.shard, 0, 4); err == nil {
			f.Fatalf("the states are %v, expected an error", states)
		}
		f.requireFailure("")
	})
}
