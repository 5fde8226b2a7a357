package rangestate

import (
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// relocate applies each relocation whose old locators a row holds, and fails if there is none.
func (c *change) relocate() (indexpb.Status, error) {
	arguments := c.mutation.Arguments
	relocations := arguments.GetRelocations()
	if arguments.GetOldLocator() != nil {
		relocations = []*indexpb.Relocation{{OldLocators: []*clusterpb.Locator{arguments.OldLocator}, NewLocator: arguments.NewLocator}}
	}
	if len(relocations) == 0 || slices.ContainsFunc(relocations, isMalformedRelocation) {
		return indexpb.Status_INVALID, nil
	}
	status := indexpb.Status_CONDITION_FAILED
	var remaining []*indexpb.Relocation
	var firstLocators []*clusterpb.Locator
	for _, relocation := range relocations {
		if isApplied, err := c.relocateVersion(relocation); err != nil {
			return 0, err
		} else if isApplied {
			status = indexpb.Status_OK
			continue
		}
		remaining = append(remaining, relocation)
		firstLocators = append(firstLocators, relocation.OldLocators[0])
	}
	if len(remaining) == 0 {
		return status, nil
	}
	err := visitLocatorRows(c.batch, c.mutation.Key, listExtentIDs(firstLocators), func(row locatorRow) {
		previousLocators := slices.Clone(*row.locators)
		isChanged := false
		for _, relocation := range remaining {
			isChanged = row.replaceLocators(relocation) || isChanged
		}
		if isChanged {
			c.saveLocatorRow(row, previousLocators)
			status = indexpb.Status_OK
		}
	})
	return status, err
}

// relocateVersion applies relocation to the version that it names, and reports whether that holds the old locators.
// A search would read every version of the key in the same extent.
func (c *change) relocateVersion(relocation *indexpb.Relocation) (bool, error) {
	if relocation.VersionId == 0 {
		return false, nil
	}
	key := c.mutation.Key
	version, isInHistory, err := loadVersion(c.batch, key, &indexpb.VersionSelector{HasVersionId: true, VersionId: relocation.VersionId})
	if version == nil || err != nil {
		return false, err
	}
	row, previousLocators := locatorRow{MakeObjectKey(key), version, &version.Locators}, slices.Clone(version.Locators)
	if isInHistory {
		row.rowKey = makeHistoryKey(key, version.VersionNumber)
	}
	if !row.replaceLocators(relocation) {
		return false, nil
	}
	c.saveLocatorRow(row, previousLocators)
	return true, nil
}

// saveLocatorRow writes a row whose locators were previousLocators, with its lookup rows.
func (c *change) saveLocatorRow(row locatorRow, previousLocators []*clusterpb.Locator) {
	version, isObject := row.message.(*indexpb.Object)
	if !isObject || row.rowKey[0] != prefixHistory {
		c.batch.Set(row.rowKey, indexpb.EncodeRow(row.message))
		return
	}
	previous := version.CloneVT()
	previous.Locators = previousLocators
	c.deleteLookupRows(previous) // Undelete would take a deletion of the history row for one of the version.
	c.setHistoryRow(version)
}

func isMalformedRelocation(relocation *indexpb.Relocation) bool {
	var oldBytes uint64
	for _, locator := range relocation.OldLocators {
		oldBytes += uint64(locator.Length)
	}
	return len(relocation.OldLocators) == 0 || relocation.NewLocator == nil || oldBytes != uint64(relocation.NewLocator.Length)
}

// replaceLocators applies relocation if the row holds its old locators consecutively, and reports whether it does.
func (r locatorRow) replaceLocators(relocation *indexpb.Relocation) bool {
	locators := *r.locators
	start := slices.IndexFunc(locators, relocation.OldLocators[0].EqualVT)
	end := start + len(relocation.OldLocators)
	if start < 0 || end > len(locators) || !slices.EqualFunc(locators[start:end], relocation.OldLocators, (*clusterpb.Locator).EqualVT) {
		return false
	}
	*r.locators = slices.Replace(locators, start, end, relocation.NewLocator)
	return true
}
