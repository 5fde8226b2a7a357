package seal

import (
	"errors"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
)

// findPreviousSubset returns the subset of all, which has no slot above 63, that precedes subset.
func findPreviousSubset(subset, all erasure.SlotSet) erasure.SlotSet {
	mask, _ := subset.Encode()
	return erasure.DecodeSlotSet(mask-1, nil).Intersect(all)
}

// The enumeration covers every state of every slot of a block that was acknowledged.
func TestAcknowledgedBlockIsNeverDroppedDespiteOneRollback(t *testing.T) {
	for _, geometry := range append(erasure.GroupGeometries(9), erasure.GroupGeometries(12)...) {
		all := geometry.Slots()
		for synced := all; !synced.IsEmpty(); synced = findPreviousSubset(synced, all) {
			if !geometry.CanAcknowledge(synced) {
				continue
			}
			for rolledBack := range synced.All() {
				// The survey knows least when every slot that did not sync the block says so.
				possible := synced.Without(rolledBack)
				for valid := possible; ; valid = findPreviousSubset(valid, possible) {
					unknown := possible.Subtract(valid)
					for unreachableCount := range unknown.Count() + 1 {
						unreachable := unknown.Lowest(unreachableCount)
						if evidence := (blockEvidence{valid, unreachable, unknown.Subtract(unreachable)}); evidence.decideStripe(geometry) == decisionDrop {
							t.Fatalf("geometry %v: block synced in %v is dropped on evidence %v", geometry, synced, evidence)
						}
					}
					if valid.IsEmpty() {
						break
					}
				}
			}
		}
	}
}

// A stripe was acknowledged in sites 1 and 2. Site 2 was rolled back, and three slots of site 1 do not respond.
func TestSealWaitsForFormerAndFailedDrivesAfterSiteRollback(t *testing.T) {
	const width = 36
	geometry, err := erasure.TwoSiteGeometry(width, 0)
	if err != nil {
		t.Fatal(err)
	}
	lost := erasure.SlotSet{}.With(10).With(13).With(19)
	states := make([]drive.BlockStates, width)
	for slot := 1; slot < width; slot += erasure.SiteCount {
		if !lost.Contains(slot) {
			states[slot] = drive.BlockStates{drive.BlockValid}
		}
	}
	for name, test := range map[string]struct {
		failed, formerHolders erasure.SlotSet
		expectedError         error
	}{
		"former drives": {formerHolders: lost, expectedError: extent.ErrSealUndecided},
		"failed drives": {failed: lost, expectedError: extent.ErrSealUndecided},
		"no holder":     {},
	} {
		survey := blockSurvey{states: states, lost: lost, failed: test.failed}
		seal, _, err := survey.findSeal(1, sealReader{
			readHeader: func(uint32) (format.UnitHeader, error) {
				return format.UnitHeader{Geometry: geometry, BlockCount: 1}, nil
			},
			findFormerHolders: func(uint32) erasure.SlotSet { return test.formerHolders },
		})
		if !errors.Is(err, test.expectedError) {
			t.Errorf("%s: findSeal returned %d blocks and error %v, expected error %v", name, seal.BlockCount, err, test.expectedError)
		}
	}
}

// A stripe was acknowledged in sites 1 and 2. Site 2 was rolled back, and every slot of site 1 was replaced.
func TestSealWaitsForFormerDrivesThatHoldTheOnlyHeadersAfterSiteRollback(t *testing.T) {
	const width = 36
	replaced := erasure.AllSlots(width).InSite(1)
	survey := blockSurvey{states: make([]drive.BlockStates, width), lost: replaced}
	seal, _, err := survey.findSeal(1, sealReader{findFormerHolders: func(uint32) erasure.SlotSet { return replaced }})
	if !errors.Is(err, extent.ErrSealUndecided) {
		t.Errorf("findSeal returned %d blocks and error %v, expected error %v", seal.BlockCount, err, extent.ErrSealUndecided)
	}
}

func TestEmptySealMayBeLostOnlyBeyondASiteAndOneDrive(t *testing.T) {
	reader := sealReader{findFormerHolders: func(uint32) erasure.SlotSet { return erasure.SlotSet{} }}
	for _, width := range []int{9, 12, 36} {
		all := erasure.AllSlots(width)
		for lost, expected := range map[erasure.SlotSet]bool{all: true, all.OutsideSite(2): true, all.InSite(0).With(1): false} {
			survey := blockSurvey{states: make([]drive.BlockStates, width), lost: lost}
			if seal, _, err := survey.findSeal(1, reader); err != nil || seal.MayBeLost != expected {
				t.Errorf("width %d, lost slots %v: findSeal returned %+v and error %v, expected MayBeLost %t", width, lost, seal, err, expected)
			}
		}
	}
}

func TestSealMayBeLostIfTheNextHeaderIsCorruptInDurableSlots(t *testing.T) {
	reader := sealReader{findFormerHolders: func(uint32) erasure.SlotSet { return erasure.SlotSet{} }}
	all := erasure.AllSlots(12)
	for corrupt, expected := range map[erasure.SlotSet]bool{all: true, all.Without(0): true, all.OutsideSite(2): false} {
		survey := blockSurvey{states: make([]drive.BlockStates, 12), prefix: cluster.Seal{Geometry: uint32(erasure.DefaultGeometry(12)), BlockCount: 3}}
		for slot := range corrupt.All() {
			survey.states[slot] = drive.BlockStates{drive.BlockCorrupt}
		}
		if seal, _, err := survey.findSeal(1, reader); err != nil || seal.MayBeLost != expected {
			t.Errorf("corrupt slots %v: findSeal returned %+v and error %v, expected MayBeLost %t", corrupt, seal, err, expected)
		}
	}
}
