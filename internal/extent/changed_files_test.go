package extent_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/fault"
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

func TestAppendAfterTheTrimOfAbortedStripesReportsNoDamage(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		var delaysNextStripe atomic.Bool
		f.dependencies.Hook = func(point fault.Point) {
			if point == extent.PointBeforeAppend && delaysNextStripe.Swap(false) {
				time.Sleep(10 * time.Second)
			}
		}
		writer := f.startWriter(writerConfig{})
		extentID := f.writeRecords(writer, 1000)[0].Locator.ExtentId
		time.Sleep(time.Second)
		delaysNextStripe.Store(true)
		wait := f.startWrite(writer.NewUpload(), 1000)
		time.Sleep(200 * time.Millisecond)
		f.Nodes[1].Stop()
		f.Nodes[4].Stop()
		f.writeRecords(writer, 1000) // The other drives sync its first stripe, which is aborted with the delayed one.
		_, err := wait()
		extenttest.RequireNoError(t, err)
		time.Sleep(15 * time.Second)
		extenttest.RequireEqual(t, "failover count", f.getCounter("tristore_extent_failovers_total"), 1)
		extenttest.RequireEqual(t, "missing slots", f.getRow(extentID).MissingSlots(), erasure.SlotSet{})
	})
}
