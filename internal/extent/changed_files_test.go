package extent_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/extenttest"
)

// resizeFile truncates a file to its first block. If keepsSize is set, zeros replace the other blocks.
func resizeFile(memory *drivefs.Memory, name string, keepsSize bool) error {
	file, err := memory.Open(name, drivefs.ModeCreate)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if !keepsSize {
		size = drive.BlockSize
	}
	return errors.Join(err, file.Truncate(drive.BlockSize), file.Truncate(size), file.Sync())
}

// After the change of two shard files, the next record satisfies the durability rule, and the seal lists their slots.
func TestAppendDetectsChangedShardFile(t *testing.T) {
	changes := map[string]func(*drivefs.Memory, string) error{
		"deleted": (*drivefs.Memory).Remove,
		"replaced": func(m *drivefs.Memory, name string) error {
			return errors.Join(m.Remove(name), resizeFile(m, name, false))
		},
		"truncated":   func(m *drivefs.Memory, name string) error { return resizeFile(m, name, false) },
		"rolled back": func(m *drivefs.Memory, name string) error { return resizeFile(m, name, true) },
	}
	for name, changeFile := range changes {
		for _, state := range []string{"open", "idle", "restarted"} {
			t.Run(name+"/"+state, func(t *testing.T) {
				runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
					writer, changed := f.startWriter(writerConfig{}), erasure.SlotSetOf(0, 3)
					f.writeRecords(writer, 1000)
					extentID := f.writeRecords(writer, 1000)[0].Locator.ExtentId
					time.Sleep(time.Second)
					for slot := range changed.All() {
						extenttest.RequireNoError(t, changeFile(f.Nodes[slot].Memory, drive.ShardFilePath(extentID, slot)))
						if state == "restarted" {
							f.Nodes[slot].Stop()
							f.Nodes[slot].Start(f.Nodes[slot].Memory)
						}
					}
					if state != "open" {
						time.Sleep(30 * time.Second)
					}
					locator := f.writeRecords(writer, 1000)[0].Locator
					time.Sleep(time.Second)
					if valid := f.findValidSlots(f.Client, locator); !erasure.Geometry(locator.Geometry).IsDurable(valid) {
						t.Errorf("the acknowledged record is only in slots %v", valid)
					}
					extenttest.RequireNoError(t, writer.Close(t.Context()))
					extenttest.RequireEqual(t, "missing slots", f.getRow(extentID).MissingSlots(), changed)
				})
			})
		}
	}
}
