package recovery

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// Site 0 is silent, and two drives were offline during the deletion.
func TestStaleFileDoesNotHideADeletedExtent(t *testing.T) {
	geometry := erasure.DefaultGeometry(12)
	group := &clusterpb.Group{DriveIds: make([]uint64, 12)}
	var listed erasure.SlotSet
	for slot := range geometry.Slots().All() {
		if erasure.SlotSite(slot) != 0 {
			listed = listed.With(slot)
		}
	}
	for _, row := range []*clusterpb.Extent{{}, {State: clusterpb.Extent_SEALED, Geometry: uint32(geometry), BlockCount: 1}} {
		for _, present := range []erasure.SlotSet{erasure.SlotSet{}.With(2).With(5), listed} {
			table := filteredTable{isDeleted: map[uint64]bool{}, isUndecided: map[uint64]bool{}}
			table.classifyExtent(row, group, present, listed)
			if actual, expected := table.isOmitted(row.Id), present != listed; actual != expected {
				t.Errorf("for the extent {%v} with files in the slots %v, isOmitted is %t, expected %t", row, present, actual, expected)
			}
		}
	}
}

func TestCopiesMatchOnlyUnambiguousRuns(t *testing.T) {
	var locators []*clusterpb.Locator
	for _, seed := range []uint32{1, 10, 100, 5, 6} {
		locators = append(locators, &clusterpb.Locator{ChecksumSeed: seed, Length: 1})
	}
	makeRecord := func(seed, length uint32, versionID uint64) format.RecordEntry {
		return format.RecordEntry{Owner: format.Owner{VersionID: versionID}, Locator: &clusterpb.Locator{ChecksumSeed: seed, Length: length}}
	}
	relocations := matchCopies(locators, []format.RecordEntry{
		makeRecord(115, 3, 1),
		makeRecord(11, 2, 1),                     // Two runs match.
		makeRecord(6, 1, 1), makeRecord(6, 1, 2), // Two versions match.
		makeRecord(1, 2, 1), // The length differs.
	})
	if len(relocations) != 1 || len(relocations[0].OldLocators) != 3 || relocations[0].OldLocators[0] != locators[1] {
		t.Errorf("the relocations are %v, expected one of the locators 1 to 3", relocations)
	}
}

func TestSeedThatMatchesByChanceMovesNoVersion(t *testing.T) {
	makeLocators := func(seeds ...uint32) (locators []*clusterpb.Locator) {
		for _, seed := range seeds {
			locators = append(locators, &clusterpb.Locator{ExtentId: 1, StripeBlock: seed, ChecksumSeed: seed, Length: format.MaxRecordSize})
		}
		return locators
	}
	for name, test := range map[string]struct {
		version                    *indexpb.Object
		otherRecordCount, expected int
	}{
		"its own record":              {&indexpb.Object{VersionId: 7, Locators: makeLocators(1)}, maxUnverifiedPairs, 1},
		"a record of another version": {&indexpb.Object{VersionId: 8, Locators: makeLocators(1)}, 0, 0},
		"all parts":                   {&indexpb.Object{PartCount: 2, Locators: makeLocators(1, 2)}, maxUnverifiedPairs, 2},
		"one of two parts":            {&indexpb.Object{PartCount: 2, Locators: makeLocators(1, 3)}, 0, 0},
		"one part among few records":  {&indexpb.Object{PartCount: 1, Locators: makeLocators(1)}, 0, 1},
		"one part among many records": {&indexpb.Object{PartCount: 1, Locators: makeLocators(1)}, maxUnverifiedPairs, 0},
	} {
		var records []format.RecordEntry
		for _, locator := range makeLocators(1, 2) {
			records = append(records, format.RecordEntry{Owner: format.Owner{VersionID: 7}, Locator: locator})
		}
		records = append(records, slices.Repeat([]format.RecordEntry{{Locator: &clusterpb.Locator{}}}, test.otherRecordCount)...)
		if actual := matchVersions([]*indexpb.Object{test.version}, test.version.Locators, records, map[uint64]bool{1: true}); len(actual) != test.expected {
			t.Errorf("%s: %d relocations, expected %d", name, len(actual), test.expected)
		}
	}
}

func TestMissingSlotsDoNotHideADeletedExtent(t *testing.T) {
	geometry := erasure.DefaultGeometry(12)
	group := &clusterpb.Group{DriveIds: make([]uint64, 12)}
	for missingCount := range 13 {
		for _, present := range []erasure.SlotSet{{}, erasure.SlotSetOf(11)} {
			row := &clusterpb.Extent{State: clusterpb.Extent_SEALED, Geometry: uint32(geometry), BlockCount: 1}
			row.SetMissingSlots(geometry.Slots().Lowest(missingCount).Subtract(present))
			table := filteredTable{isDeleted: map[uint64]bool{}, isUndecided: map[uint64]bool{}}
			table.classifyExtent(row, group, present, geometry.Slots())
			if !table.isOmitted(row.Id) || present.IsEmpty() && !table.isDeleted[row.Id] {
				t.Errorf("with %d missing slots and files in the slots %v, the table is %+v, expected that it omits the extent", missingCount, present, table)
			}
		}
	}
}
