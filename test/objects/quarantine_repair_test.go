package objects

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// quarantineObject writes and deletes key, and returns its locator once the extent is quarantined.
func (f *fixture) quarantineObject(key string) *clusterpb.Locator {
	f.putObject(key, generateBytes(1, 100_000))
	locator := f.getFirstLocator(key)
	f.deleteObject(key)
	f.waitForQuarantine(locator.ExtentId)
	return locator
}

func (f *fixture) waitForQuarantine(extentID uint64) {
	f.WaitUntil(func() error {
		row, err := f.Node(0).Control.GetExtent(f.t.Context(), extentID)
		if err == nil && row.State != clusterpb.Extent_QUARANTINED {
			return fmt.Errorf("the state is %v, expected QUARANTINED", row.State)
		}
		return err
	})
}

func (f *fixture) waitForValidShard(shard drive.Shard, blockCount uint32) {
	f.WaitUntil(func() error {
		states, err := f.Node(0).Drives.Verify(f.t.Context(), drive.ClassClient, shard, 0, blockCount)
		return errors.Join(err, states.Err(0))
	})
}

func TestQuarantinedExtentIsRebuilt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		locator, member := f.quarantineObject("key"), f.Node(0)
		shard := drive.LocateShard(member.Control.Map(), locator.ExtentId, 1)
		requireError(t, member.Drives.Delete(t.Context(), shard), nil)
		f.waitForValidShard(shard, locator.UnitBlockCount)
	}, "quarantine_period=1h", "scrub_period=20s")
}

// The rebuild of the first slot marks the extent as unrecoverable, before the other slots lose their files.
func TestQuarantinedExtentWithALostStripeIsRebuilt(t *testing.T) {
	runWithLostStripe(t, func(*fixture, *clusterpb.Locator) {})
}

func TestQuarantinedExtentWithALostStripeIsScrubbed(t *testing.T) {
	runWithLostStripe(t, func(f *fixture, intact *clusterpb.Locator) {
		shard := drive.LocateShard(f.Node(0).Control.Map(), intact.ExtentId, 11)
		offset := int64(intact.StripeBlock)*drive.BlockSize + 100
		requireError(f.t, f.findFilesystem(shard).FlipBit(drive.ShardFilePath(shard.ExtentID, shard.Slot), offset), nil)
		time.Sleep(time.Minute)
		states, err := f.Node(0).Drives.Verify(f.t.Context(), drive.ClassClient, shard, intact.StripeBlock, intact.UnitBlockCount)
		requireError(f.t, err, nil)
		if err := states.Err(intact.StripeBlock); err != nil {
			f.t.Errorf("the flipped bit remains after three scrub periods: %v", err)
		}
	})
}

// runWithLostStripe requires the rebuild of a quarantined extent whose first stripe is lost, and then calls test with its second.
func runWithLostStripe(t *testing.T, test func(f *fixture, intact *clusterpb.Locator)) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.putObject("lost", generateBytes(1, 1000))
		f.putObject("intact", generateBytes(2, 1000))
		lost, intact, member := f.getFirstLocator("lost"), f.getFirstLocator("intact"), f.Node(0)
		if lost.ExtentId != intact.ExtentId || lost.StripeBlock != 0 {
			t.Fatalf("the locators are {%v} and {%v}, expected the first stripes of one extent", lost, intact)
		}
		f.deleteObject("lost")
		f.deleteObject("intact")
		f.waitForQuarantine(lost.ExtentId)
		locateShard := func(slot int) drive.Shard { return drive.LocateShard(member.Control.Map(), lost.ExtentId, slot) }
		for slot := range 12 {
			requireError(t, f.findFilesystem(locateShard(slot)).FlipBit(drive.ShardFilePath(lost.ExtentId, slot), 100), nil)
		}
		for slot := range 3 {
			requireError(t, member.Drives.Delete(t.Context(), locateShard(slot)), nil)
			f.WaitUntil(func() error {
				states, err := member.Drives.Verify(t.Context(), drive.ClassClient, locateShard(slot), intact.StripeBlock, intact.UnitBlockCount)
				return errors.Join(err, states.Err(intact.StripeBlock))
			})
		}
		if row, err := member.Control.GetExtent(t.Context(), lost.ExtentId); !row.GetUnrecoverable() {
			t.Errorf("the extent is {%v} with error %v, expected an unrecoverable one", row, err)
		}
		test(f, intact)
	}, "quarantine_period=1h", "scrub_period=20s")
}

// The inventory does not find a flipped bit. Only a scrub or the hint of a reader does.
func TestDamagedBlockOfAQuarantinedExtentIsRepaired(t *testing.T) {
	for _, finder := range []string{"requested scrub", "periodic scrub", "hint"} {
		t.Run(finder, func(t *testing.T) {
			scrubPeriod := "scrub_period=1h"
			if finder == "periodic scrub" {
				scrubPeriod = "scrub_period=20s"
			}
			runWithCluster(t, func(t *testing.T, f *fixture) {
				locator, member := f.quarantineObject("key"), f.Node(0)
				shard := drive.LocateShard(member.Control.Map(), locator.ExtentId, 1)
				requireError(t, f.findFilesystem(shard).FlipBit(drive.ShardFilePath(shard.ExtentID, shard.Slot), 100), nil)
				switch finder {
				case "hint":
					member.Control.ReportDamage(shard.ExtentID, erasure.SlotSetOf(shard.Slot))
				case "requested scrub":
					f.scrubAndWait()
					if row, err := member.Control.GetExtent(t.Context(), shard.ExtentID); row.GetScrubbedMs() == 0 {
						t.Fatalf("after the scrub, the extent is {%v} with error %v, expected a scrubbed_ms", row, err)
					}
				}
				f.waitForValidShard(shard, locator.UnitBlockCount)
			}, "quarantine_period=1h", scrubPeriod)
		})
	}
}

func (f *fixture) scrubAndWait() {
	_, err := adminapi.StartScrub.Call(f.t.Context(), f.NewAdminClient(0), adminapi.Empty{})
	requireError(f.t, err, nil)
	f.WaitUntil(func() error {
		status, err := adminapi.GetStatus.Call(f.t.Context(), f.NewAdminClient(0), adminapi.Empty{})
		if err == nil && status.Scrub.RequestPending {
			return errors.New("the scrub is pending")
		}
		return err
	})
}
