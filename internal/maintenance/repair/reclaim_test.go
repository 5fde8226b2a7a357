package repair

import (
	"bytes"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivetest"
	"github.com/tristore/tristore/internal/erasure"
)

// reclaimFixture has an extent whose slot 0 was rebuilt elsewhere, and is in a quarantine of a day on former.
type reclaimFixture struct {
	*fixture
	stored *storedExtent
	former *drivetest.Node
}

func runWithFormerSlot(t *testing.T, test func(f reclaimFixture)) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.QuarantinePeriodMs = (24 * time.Hour).Milliseconds() })
		stored := f.writeExtent(1, true, 100_000, 100_000)
		former := f.FindNode(stored.Id, 0)
		f.replaceSlots(1, 0)
		f.requireRestored(stored, erasure.SlotSet{})
		time.Sleep(2 * sweepInterval)
		test(reclaimFixture{f, stored, former})
	})
}

func (f reclaimFixture) blockRebuild() {
	entity := f.Source.Map().Drives[f.former.Address().DriveID].CloneVT()
	entity.LacksRebuildSpace = true
	f.Source.Update(&clusterpb.MapUpdate{Drives: []*clusterpb.Drive{entity}})
}

func (f reclaimFixture) hasFormerFile() bool { return f.readShard(f.former, f.stored, 0) != nil }

func (f reclaimFixture) listFormerSlots() []*clusterpb.FormerSlot {
	return f.services[f.former.ID].AddFormerSlots([]*clusterpb.DriveReport{{Id: f.former.Address().DriveID}})[0].FormerSlots
}

func (f reclaimFixture) modifyRow(modify func(*clusterpb.Extent)) {
	row := f.getRow(f.stored)
	modify(row)
	_, err := f.table.UpdateExtent(f.Context(), row)
	f.requireNoError(err)
}

func TestFormerSlotIsReclaimedOnlyForABlockedRebuild(t *testing.T) {
	runWithFormerSlot(t, func(f reclaimFixture) {
		time.Sleep(time.Minute)
		byteCount := uint64(f.stored.BlockCount) * drive.BlockSize
		expected := &clusterpb.FormerSlot{GroupId: 1, Bytes: byteCount, ReclaimableBytes: byteCount}
		if actual := f.listFormerSlots(); !f.hasFormerFile() || len(actual) != 1 || !actual[0].EqualVT(expected) {
			f.Fatalf("the former slots are %v, expected the file of {%v}", actual, expected)
		}
		f.blockRebuild()
		time.Sleep(2 * reclamationInterval)
		if actual := f.listFormerSlots(); f.hasFormerFile() || len(actual) > 0 {
			f.Errorf("hasFormerFile is %t and the former slots are %v, expected neither", f.hasFormerFile(), actual)
		}
	})
}

// Each cause arises after the sweep has found the file reclaimable, and again after the successor has been verified.
func TestFormerSlotIsNotReclaimedWithoutProof(t *testing.T) {
	for cause, trigger := range map[string]func(reclaimFixture){
		"lost stripe": func(f reclaimFixture) { f.modifyRow(func(row *clusterpb.Extent) { row.Unrecoverable = true }) },
		"provisional seal": func(f reclaimFixture) {
			f.modifyRow(func(row *clusterpb.Extent) {
				row.State, row.HasProvisionalSeal = clusterpb.Extent_OPEN, true
				row.GroupGeneration = f.Source.Map().Groups[1].Generation // No sealer then takes it for abandoned.
			})
		},
		"missing successor": func(f reclaimFixture) {
			f.modifyRow(func(row *clusterpb.Extent) {
				row.SetMissingSlots(erasure.SlotSetOf(0))
				row.SalvagedShards = []*clusterpb.SalvagedShard{{Slot: 0}} // Repair then leaves it missing.
			})
		},
		"suspended deletions": func(f reclaimFixture) {
			header := f.Source.Map().Header.CloneVT()
			header.DeletionsSuspendedReason = "test"
			f.Source.Update(&clusterpb.MapUpdate{Header: header})
		},
		"fencing group": func(f reclaimFixture) {
			f.modifyGroup(1, func(group *clusterpb.Group) {
				group.State, group.Generation = clusterpb.Group_FENCING, group.Generation+1
			})
		},
	} {
		for _, isAfterVerification := range []bool{false, true} {
			t.Run(cause, func(t *testing.T) {
				runWithFormerSlot(t, func(f reclaimFixture) {
					f.blockRebuild()
					resume := func() {}
					if isAfterVerification {
						resume = f.pauseAt(PointAfterSuccessorCheck)
					}
					trigger(f)
					resume()
					time.Sleep(time.Minute)
					if !f.hasFormerFile() {
						f.Errorf("with isAfterVerification %t, the file was deleted", isAfterVerification)
					}
				})
			})
		}
	}
}

func TestFormerSlotIsReclaimedOnlyAfterItsSuccessorIsCorrect(t *testing.T) {
	for damage, trigger := range map[string]func(reclaimFixture){
		"corrupt block": func(f reclaimFixture) { f.corruptBlock(f.stored, 0, f.stored.BlockCount-1) },
		"wrong block":   func(f reclaimFixture) { f.falsifyBlock(f.stored, 0, f.stored.BlockCount-1) },
		"absent file": func(f reclaimFixture) {
			f.requireNoError(f.Client.Delete(f.Context(), drive.LocateShard(f.Source.Map(), f.stored.Id, 0)))
		},
	} {
		t.Run(damage, func(t *testing.T) {
			runWithFormerSlot(t, func(f reclaimFixture) {
				trigger(f)
				f.blockRebuild()
				resume := f.pauseAt(PointBeforeStaleDelete)
				defer resume()
				if !bytes.Equal(f.readShard(f.FindNode(f.stored.Id, 0), f.stored, 0), f.stored.shards[0]) {
					f.Error("the deletion began while the successor differed from what the writer wrote")
				}
			})
		})
	}
}

func TestFormerSlotIsNotReclaimedWhileItsSuccessorIsUnreachable(t *testing.T) {
	runWithFormerSlot(t, func(f reclaimFixture) {
		f.Network.Isolate(f.FindNode(f.stored.Id, 0).ID)
		f.blockRebuild()
		time.Sleep(3 * time.Minute)
		if row := f.getRow(f.stored); !f.hasFormerFile() || !row.MissingSlots().IsEmpty() {
			f.Errorf("hasFormerFile is %t and the row is {%v}, expected the file and no damage", f.hasFormerFile(), row)
		}
	})
}

func TestFormerSlotIsNotReclaimedBeforeTheRecoveryPointsHaveItsSuccessor(t *testing.T) {
	runWithFormerSlot(t, func(f reclaimFixture) {
		f.table.SetRecoveryPointAge(time.Hour)
		f.blockRebuild()
		time.Sleep(time.Minute)
		if !f.hasFormerFile() {
			f.Fatal("the file was deleted although a recovery would return the slot to it")
		}
		f.table.SetRecoveryPointAge(cluster.MaxRecoveryPointAge)
		f.waitUntil("the file is deleted", func() bool { return !f.hasFormerFile() })
	})
}

func TestPausedReclamationCannotDeleteFileOfDriveThatRejoined(t *testing.T) {
	runWithFormerSlot(t, func(f reclaimFixture) {
		f.blockRebuild()
		resume := f.pauseAt(PointBeforeStaleDelete)
		f.table.ReplaceSlot(1, 0, f.former.Address().DriveID)
		f.requireRestored(f.stored, erasure.SlotSet{})
		resume()
		time.Sleep(time.Second)
		f.requireRestored(f.stored, erasure.SlotSet{})
	})
}
