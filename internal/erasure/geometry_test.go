package erasure

import (
	"errors"
	"fmt"
	"testing"
)

func TestDefaultGeometries(t *testing.T) {
	for _, test := range []struct {
		width    int
		expected string // the three-site geometry and the one without site 0
	}{
		{3, "[1+2 1+2 Reed-Solomon]"},
		{6, "[3+3 1+3 without site 0]"},
		{9, "[4+5 1+5 without site 0]"},
		{12, "[6+6 2+6 without site 0]"},
		{24, "[12+12 6+10 without site 0]"},
		{36, "[18+18 10+14 without site 0]"},
	} {
		geometries := GroupGeometries(test.width)
		if actual := fmt.Sprint(geometries[:min(2, len(geometries))]); actual != test.expected {
			t.Errorf("width %d: %s, expected %s", test.width, actual, test.expected)
		}
		for _, geometry := range geometries {
			if slots := geometry.DataSlots(); slots.Count() != geometry.DataShards() || !geometry.IsDecodable(slots) {
				t.Errorf("geometry %v: the data slots %v are not k independent slots", geometry, slots)
			}
		}
	}
}

func TestInvalidGeometriesAreRejected(t *testing.T) {
	for _, shape := range [][2]int{{6, 9}, {8, 12}, {0, 12}, {2, 10}, {70, 147}, {262, 12}} {
		if _, err := NewGeometry(shape[0], shape[1]); !errors.Is(err, ErrInvalidGeometry) {
			t.Errorf("NewGeometry(%d, %d): error %v, expected ErrInvalidGeometry", shape[0], shape[1], err)
		}
	}
	if err := (DefaultGeometry(12) | 1<<20).Validate(); !errors.Is(err, ErrInvalidGeometry) {
		t.Errorf("reserved bit: error %v, expected ErrInvalidGeometry", err)
	}
}

func TestDurableMeansSurvivingAnySitePlusAnyDrive(t *testing.T) {
	for _, geometry := range GroupGeometries(12) {
		for mask := range uint64(1 << 12) {
			synced := DecodeSlotSet(mask, nil)
			survives := true
			for site := range SiteCount {
				for lostSlot := range 12 {
					survivorCount := 0
					for slot := range synced.Intersect(geometry.Slots()).All() {
						if slot%3 != site && slot != lostSlot {
							survivorCount++
						}
					}
					survives = survives && survivorCount >= geometry.DataShards()
				}
			}
			if geometry.IsDurable(synced) != survives {
				t.Fatalf("geometry %v: IsDurable(%v) = %t, expected %t", geometry, synced, !survives, survives)
			}
		}
	}
}

func TestMargin(t *testing.T) {
	geometry := DefaultGeometry(36)
	available := geometry.Slots().OutsideSite(2).Without(0)
	if margin := geometry.Margin(available); margin != 5 {
		t.Errorf("margin %d, expected 5", margin)
	}
}

func TestFenceToleratesOneRolledBackDrive(t *testing.T) {
	geometry := DefaultGeometry(12)
	if geometry.IsFenced(SlotSetOf(0, 3)) {
		t.Error("two fenced slots count as a fence, although a rollback of one permits an acknowledgment")
	}
	if !geometry.IsFenced(SlotSetOf(0, 3, 6)) {
		t.Error("three fenced slots of one site do not count as a fence")
	}
	if IsGroupFenced(12, AllSlots(12).InSite(0)) {
		t.Error("one fenced site counts as a group fence, although a two-site writer avoids it")
	}
	for _, width := range []int{6, 9, 12, 24, 36} {
		if !IsGroupFenced(width, AllSlots(width).OutsideSite(1)) {
			t.Errorf("width %d: two fenced sites do not count as a group fence", width)
		}
	}
}
