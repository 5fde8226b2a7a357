package drive_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// One copy of the superblock has the last fence, so a drive must not open with the other one alone.
func TestShortageOfDescriptorsAtAStartFailsNoDriveAndLosesNoFence(t *testing.T) {
	for _, prefix := range []string{"superblock.0", "superblock.1", "superblock"} {
		t.Run(prefix, func(t *testing.T) {
			runWithFixture(t, 1, func(f *fixture) {
				f.requireError(f.appendBlocks(0, 1), nil)
				_, err := f.Client.FenceExtent(f.Context(), f.shard, 1)
				f.requireError(err, nil)
				memory := f.node.Memory.Clone()
				memory.InjectErrors(func(operation drivefs.Operation, name string) error {
					if operation == drivefs.OperationRead && strings.HasPrefix(name, prefix) {
						return syscall.EMFILE
					}
					return nil
				})
				f.restartOn(memory)
				if reports := f.node.Service.Reports(); len(reports) > 0 {
					f.Fatalf("the reports during the shortage are %v, expected none", reports)
				}
				memory.InjectErrors(nil)
				waitForChecks()
				f.requireFailure("")
				f.requireError(f.appendBlocks(1, 1), drive.ErrFenced)
			})
		})
	}
}
